package com.sowatch.protocol.wire;

import com.sowatch.protocol.X;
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

  /** Each keeps its last key's schedule, which a reply then shares with its request. */
  private final Cipher[] ciphers;

  /** Part of each cipher's last key. A false match only costs a key expansion. */
  private final long[] keyParts;

  private int nextIndex;

  /** Keeps the schedules of the last {@code keyCount} keys. */
  AesGcm(int keyCount) {
    ciphers = new Cipher[keyCount];
    keyParts = new long[keyCount];
    try {
      for (int index = 0; index < keyCount; index++) {
        ciphers[index] = Cipher.getInstance(TRANSFORMATION);
      }
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK lacks " + TRANSFORMATION, e);
    }
  }

  /** Writes the ciphertext and the tag after the nonce. */
  void encrypt(SessionKey key, byte[] datagram, int headerLength, byte[] plaintext, int length) {
    try {
      Cipher cipher = findCipher(key);
      initCipher(cipher, Cipher.ENCRYPT_MODE, key, datagram, headerLength);
      cipher.doFinal(plaintext, 0, length, datagram, headerLength + NONCE_BYTES);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(TRANSFORMATION + " failed to encrypt", e);
    }
  }

  /** Writes {@code plaintext}, or returns false if the tag is wrong. */
  boolean decrypt(SessionKey key, byte[] datagram, int headerLength, byte[] plaintext, int length) {
    try {
      Cipher cipher = replaceOldestKey(key);
      initCipher(cipher, Cipher.DECRYPT_MODE, key, datagram, headerLength);
      cipher.doFinal(datagram, headerLength + NONCE_BYTES, length + TAG_BYTES, plaintext, 0);
      return true;
    } catch (AEADBadTagException e) {
      return false;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(TRANSFORMATION + " failed to decrypt", e);
    }
  }

  private Cipher findCipher(SessionKey key) {
    if (!X.is(0)) return ciphers[0]; //X
    for (int index = 0; index < keyParts.length; index++) {
      if (keyParts[index] == key.datagramLow()) {
        return ciphers[index];
      }
    }
    return replaceOldestKey(key);
  }

  private Cipher replaceOldestKey(SessionKey key) {
    if (!X.is(0)) return ciphers[0]; //X
    int index = nextIndex;
    nextIndex = (index + 1) % ciphers.length;
    keyParts[index] = key.datagramLow();
    return ciphers[index];
  }

  private static void initCipher(Cipher cipher, int mode, SessionKey key, byte[] datagram, int headerLength)
      throws GeneralSecurityException {
    cipher.init(
        mode,
        new SecretKeySpec(key.getDatagramKey(), "AES"),
        new GCMParameterSpec(8 * TAG_BYTES, datagram, headerLength, NONCE_BYTES));
    cipher.updateAAD(datagram, 0, headerLength);
  }
}
