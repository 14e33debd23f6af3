package com.sowatch.protocol.wire;

import com.sowatch.protocol.auth.SessionKey;

/**
 * AES-128-GCM under a session's datagram key. {@code datagram} holds {@code headerLength} bytes of
 * associated data, the nonce, {@code length} bytes of ciphertext and the tag. Not thread-safe.
 */
public interface AesGcm {
  int NONCE_BYTES = 12;
  int TAG_BYTES = 16;

  /** Returns the JDK's implementation, which needs no native library. */
  static AesGcm createPortable() {
    return new JdkAesGcm();
  }

  /** Writes the ciphertext and the tag after the nonce. */
  void encrypt(SessionKey key, byte[] datagram, int headerLength, byte[] plaintext, int length);

  /** Writes {@code plaintext}. Returns false if the tag is wrong, and it must then be ignored. */
  boolean decrypt(SessionKey key, byte[] datagram, int headerLength, byte[] plaintext, int length);
}
