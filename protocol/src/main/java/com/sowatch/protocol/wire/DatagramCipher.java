package com.sowatch.protocol.wire;

import com.sowatch.protocol.auth.RejectedException;
import com.sowatch.protocol.auth.RejectionCause;
import com.sowatch.protocol.auth.SessionKey;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * AES-128-GCM over one reused plaintext buffer. A datagram is a header, a nonce, the ciphertext and
 * a tag. The header is the associated data, so its direction byte stops reflection.
 */
final class DatagramCipher {
  static final int OVERHEAD_BYTES = AesGcm.NONCE_BYTES + AesGcm.TAG_BYTES;

  private final byte[] plaintext = new byte[Datagrams.MAX_BYTES];
  private final ArrayBuffer plaintextView = new ArrayBuffer(plaintext);
  private final ByteBuffer input = ByteBuffer.allocate(Datagrams.MAX_BYTES);
  private final ByteBuffer output = ByteBuffer.allocate(Datagrams.MAX_BYTES);
  private final AesGcm cipher = new AesGcm();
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
    return plaintextView.setLength(Datagrams.MAX_BYTES - OVERHEAD_BYTES - output.position());
  }

  /** Returns the length of the datagram without padding, after its header has been written. */
  int getUnpaddedLength(int plaintextLength) {
    return output.position() + plaintextLength + OVERHEAD_BYTES;
  }

  /** Returns the datagram, padded to {@code minDatagramLength} and valid until the next header. */
  ByteBuffer sealDatagram(SessionKey key, int plaintextLength, int minDatagramLength) {
    int headerLength = output.position();
    int paddedLength = Math.max(plaintextLength, minDatagramLength - headerLength - OVERHEAD_BYTES);
    Arrays.fill(plaintext, plaintextLength, paddedLength, (byte) 0);
    nonces.writeNext(output);
    cipher.encrypt(key, output.array(), headerLength, plaintext, paddedLength);
    return output.limit(headerLength + paddedLength + OVERHEAD_BYTES).position(0);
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
    int length = input.remaining() - OVERHEAD_BYTES;
    if (!cipher.decrypt(key, input.array(), input.position(), plaintext, length)) {
      throw new RejectedException(RejectionCause.FORGED, "datagram has a wrong tag");
    }
    return plaintextView.setLength(length);
  }
}
