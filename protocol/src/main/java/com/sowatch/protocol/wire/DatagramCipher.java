package com.sowatch.protocol.wire;

import com.sowatch.protocol.auth.RejectedException;
import com.sowatch.protocol.auth.RejectionCause;
import com.sowatch.protocol.auth.SessionKey;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * AES-128-GCM over one reused plaintext buffer. A datagram is a header, a nonce, the ciphertext and
 * a tag. The header is the associated data, so its direction byte stops reflection.
 */
final class DatagramCipher {
  private static final int TAG_BYTES = 16;
  static final int OVERHEAD_BYTES = NonceSequence.NONCE_BYTES + TAG_BYTES;
  private static final String TRANSFORMATION = "AES/GCM/NoPadding";

  private final byte[] plaintext = new byte[Datagrams.MAX_BYTES];
  private final UnsafeBuffer plaintextView = new UnsafeBuffer(plaintext);
  private final ByteBuffer input = ByteBuffer.allocate(Datagrams.MAX_BYTES);
  private final ByteBuffer output = ByteBuffer.allocate(Datagrams.MAX_BYTES);

  /** One for both directions: it skips the key expansion when it gets the same key again. */
  private final Cipher cipher = createCipher();

  private final NonceSequence nonces;

  DatagramCipher(NonceSequence nonces) {
    this.nonces = nonces;
  }

  /** Returns the buffer to which the caller writes the next datagram's header. */
  ByteBuffer startHeader(byte direction) {
    return Datagrams.startHeader(output, direction);
  }

  /** Returns the buffer to which the caller writes the plaintext, after writing the header. */
  MutableDirectBuffer startPlaintext() {
    plaintextView.wrap(plaintext, 0, Datagrams.MAX_BYTES - OVERHEAD_BYTES - output.position());
    return plaintextView;
  }

  /** Returns the datagram, padded to {@code minDatagramLength} and valid until the next header. */
  ByteBuffer sealDatagram(SessionKey key, int plaintextLength, int minDatagramLength) {
    int headerLength = output.position();
    int paddedLength = Math.max(plaintextLength, minDatagramLength - headerLength - OVERHEAD_BYTES);
    Arrays.fill(plaintext, plaintextLength, paddedLength, (byte) 0);
    nonces.writeNext(output);
    try {
      initCipher(Cipher.ENCRYPT_MODE, key, output.array(), headerLength);
      int length = cipher.doFinal(plaintext, 0, paddedLength, output.array(), output.position());
      return output.limit(output.position() + length).position(0);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(TRANSFORMATION + " failed to encrypt", e);
    }
  }

  /** Returns a copy of {@code datagram}, positioned at the peer id. The caller reads the header. */
  ByteBuffer loadDatagram(ByteBuffer datagram, byte direction) throws RejectedException {
    Datagrams.checkHeader(datagram, direction);
    datagram.get(datagram.position(), input.array(), 0, datagram.remaining());
    return input.limit(datagram.remaining()).position(Datagrams.PEER_ID_OFFSET);
  }

  /** Returns the plaintext of the loaded datagram, whose header the caller has read. */
  DirectBuffer openDatagram(SessionKey key) throws RejectedException {
    if (input.remaining() < OVERHEAD_BYTES) {
      throw new RejectedException(RejectionCause.MALFORMED, "datagram is truncated");
    }
    int offset = input.position() + NonceSequence.NONCE_BYTES;
    try {
      initCipher(Cipher.DECRYPT_MODE, key, input.array(), input.position());
      int length = cipher.doFinal(input.array(), offset, input.limit() - offset, plaintext, 0);
      plaintextView.wrap(plaintext, 0, length);
      return plaintextView;
    } catch (AEADBadTagException e) {
      throw new RejectedException(RejectionCause.FORGED, "datagram has a wrong tag");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(TRANSFORMATION + " failed to decrypt", e);
    }
  }

  private void initCipher(int mode, SessionKey key, byte[] datagram, int headerLength)
      throws GeneralSecurityException {
    cipher.init(
        mode,
        new SecretKeySpec(key.getDatagramKey(), "AES"),
        new GCMParameterSpec(8 * TAG_BYTES, datagram, headerLength, NonceSequence.NONCE_BYTES));
    cipher.updateAAD(datagram, 0, headerLength);
  }

  private static Cipher createCipher() {
    try {
      return Cipher.getInstance(TRANSFORMATION);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK lacks " + TRANSFORMATION, e);
    }
  }
}
