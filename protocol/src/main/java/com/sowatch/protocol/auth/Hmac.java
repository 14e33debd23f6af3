package com.sowatch.protocol.auth;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** HMAC-SHA256 without checked exceptions. Not thread-safe. */
final class Hmac {
  static final int OUTPUT_BYTES = 32;
  private static final String ALGORITHM = "HmacSHA256";

  private final Mac mac;

  Hmac() {
    try {
      mac = Mac.getInstance(ALGORITHM);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK lacks " + ALGORITHM, e);
    }
  }

  /** Returns a key that is independent of the key for any other {@code label}. */
  static byte[] deriveKey(byte[] secret, String label) {
    return new Hmac().setKey(secret).computeMac(label.getBytes(StandardCharsets.UTF_8));
  }

  Hmac setKey(byte[] key) {
    try {
      mac.init(new SecretKeySpec(key, ALGORITHM));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(ALGORITHM + " refused a key of " + key.length + " bytes", e);
    }
    return this;
  }

  byte[] computeMac(byte[] message) {
    return mac.doFinal(message);
  }

  /** Consumes {@code message}. */
  byte[] computeMac(ByteBuffer message) {
    mac.update(message);
    return mac.doFinal();
  }
}
