package com.sowatch.protocol.auth;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.function.Function;

/** Unpadded base64url, which is safe in headers, URLs and files. Errors never quote the input. */
final class TextForm {
  private TextForm() {}

  static String encodeBytes(byte[] bytes) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }

  static byte[] decodeBytes(String name, String text) {
    try {
      return Base64.getUrlDecoder().decode(text);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(name + " is not base64url", e);
    }
  }

  /** Decodes {@code text}, all of whose bytes {@code reader} must consume. */
  static <T> T decodeValue(String name, String text, Function<ByteBuffer, T> reader) {
    ByteBuffer buffer = ByteBuffer.wrap(decodeBytes(name, text));
    T value;
    try {
      value = reader.apply(buffer);
    } catch (BufferUnderflowException e) {
      throw new IllegalArgumentException(name + " is truncated", e);
    }
    if (buffer.hasRemaining()) {
      throw new IllegalArgumentException(name + " has " + buffer.remaining() + " trailing bytes");
    }
    return value;
  }
}
