package com.sowatch.protocol;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.PublicKey;
import java.util.Base64;

/**
 * The SHA-256 of a source's SubjectPublicKeyInfo, by which viewers authenticate it. The text form
 * is the pin of RFC 7469: base64 with padding.
 */
public record KeyFingerprint(long word0, long word1, long word2, long word3) {
  public static final int BYTES = 32;

  public static KeyFingerprint fromPublicKey(PublicKey key) {
    try {
      return fromBytes(MessageDigest.getInstance("SHA-256").digest(key.getEncoded()));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JVM has SHA-256", e);
    }
  }

  /** Reads what {@link #toString} wrote; throws {@link IllegalArgumentException} if malformed. */
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static KeyFingerprint parse(String text) {
    return fromBytes(Base64.getDecoder().decode(text));
  }

  private static KeyFingerprint fromBytes(byte[] digest) {
    Arguments.checkRange("key fingerprint length", digest.length, BYTES, BYTES);
    ByteBuffer words = ByteBuffer.wrap(digest);
    return new KeyFingerprint(words.getLong(), words.getLong(), words.getLong(), words.getLong());
  }

  @JsonValue
  @Override
  public String toString() {
    ByteBuffer digest = ByteBuffer.allocate(BYTES);
    digest.putLong(word0).putLong(word1).putLong(word2).putLong(word3);
    return Base64.getEncoder().encodeToString(digest.array());
  }
}
