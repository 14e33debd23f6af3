package com.sowatch.protocol;

import java.nio.ByteBuffer;
import java.util.Base64;

/**
 * The SHA-256 of a source's SubjectPublicKeyInfo, by which viewers authenticate it. The text form
 * is the pin of RFC 7469: base64 with padding.
 */
public record KeyFingerprint(long word0, long word1, long word2, long word3) {
  public static final int BYTES = 32;

  /** Reads what {@link #toString} wrote; throws {@link IllegalArgumentException} if malformed. */
  public static KeyFingerprint parse(String text) {
    return fromDigest(Base64.getDecoder().decode(text));
  }

  public static KeyFingerprint fromDigest(byte[] digest) {
    Arguments.checkRange("key fingerprint length", digest.length, BYTES, BYTES);
    ByteBuffer words = ByteBuffer.wrap(digest);
    return new KeyFingerprint(words.getLong(), words.getLong(), words.getLong(), words.getLong());
  }

  @Override
  public String toString() {
    ByteBuffer digest = ByteBuffer.allocate(BYTES);
    digest.putLong(word0).putLong(word1).putLong(word2).putLong(word3);
    return Base64.getEncoder().encodeToString(digest.array());
  }
}
