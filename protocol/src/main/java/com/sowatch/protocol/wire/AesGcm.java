package com.sowatch.protocol.wire;

import com.sowatch.protocol.auth.SessionKey;
import java.security.GeneralSecurityException;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * AES-128-GCM under a session's datagram key. {@code datagram} holds {@code headerLength} bytes of
 * associated data, the nonce, {@code length} bytes of ciphertext and the tag. Not thread-safe.
 */
final class AesGcm {
  static final int NONCE_BYTES = NonceSequence.NONCE_BYTES;
  static final int TAG_BYTES = 16;

  private static final String TRANSFORMATION = "AES/GCM/NoPadding";

  /** It keeps only the last key's schedule, which a reply shares if it is sealed at once. */
  private final Cipher cipher;

  AesGcm() {
    try {
      cipher = Cipher.getInstance(TRANSFORMATION);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK lacks " + TRANSFORMATION, e);
    }
  }

  /** Writes the ciphertext and the tag after the nonce. */
  void encrypt(SessionKey key, byte[] datagram, int headerLength, byte[] plaintext, int length) {
    try {
      initCipher(Cipher.ENCRYPT_MODE, key, datagram, headerLength);
      cipher.doFinal(plaintext, 0, length, datagram, headerLength + NONCE_BYTES);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(TRANSFORMATION + " failed to encrypt", e);
    }
  }

  /** Writes {@code plaintext}, or returns false if the tag is wrong. */
  boolean decrypt(SessionKey key, byte[] datagram, int headerLength, byte[] plaintext, int length) {
    try {
      initCipher(Cipher.DECRYPT_MODE, key, datagram, headerLength);
      cipher.doFinal(datagram, headerLength + NONCE_BYTES, length + TAG_BYTES, plaintext, 0);
      return true;
    } catch (AEADBadTagException e) {
      return false;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(TRANSFORMATION + " failed to decrypt", e);
    }
  }

  private void initCipher(int mode, SessionKey key, byte[] datagram, int headerLength)
      throws GeneralSecurityException {
    cipher.init(
        mode,
        new SecretKeySpec(key.getDatagramKey(), "AES"),
        new GCMParameterSpec(8 * TAG_BYTES, datagram, headerLength, NONCE_BYTES));
    cipher.updateAAD(datagram, 0, headerLength);
  }
}
