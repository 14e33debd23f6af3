package com.sowatch.protocol.wire;

import java.nio.ByteBuffer;
import java.security.SecureRandom;

/**
 * 96-bit nonces that count up from a random start. Every leader, restart and client that seals
 * under one session key has its own sequence, and no state is stored: two sequences of n nonces
 * overlap with probability n / 2^95.
 */
final class NonceSequence {
  static final int NONCE_BYTES = 12;

  private int high;
  private long low;

  NonceSequence(int high, long low) {
    this.high = high;
    this.low = low;
  }

  static NonceSequence startAtRandom() {
    SecureRandom random = new SecureRandom();
    return new NonceSequence(random.nextInt(), random.nextLong());
  }

  void writeNext(ByteBuffer buffer) {
    buffer.putInt(high).putLong(low);
    if (++low == 0) {
      high++;
    }
  }
}
