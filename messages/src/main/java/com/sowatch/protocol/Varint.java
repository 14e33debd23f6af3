package com.sowatch.protocol;

import java.nio.ByteBuffer;

/** Unsigned LEB128 for non-negative ints. */
final class Varint {
  private Varint() {}

  static int getLength(int value) {
    return (38 - Integer.numberOfLeadingZeros(value | 1)) / 7;
  }

  static void write(ByteBuffer buffer, int value) {
    int remainder = value;
    while (remainder > 0x7f) {
      buffer.put((byte) (remainder | 0x80));
      remainder >>>= 7;
    }
    buffer.put((byte) remainder);
  }

  static int read(ByteBuffer buffer) {
    long value = 0;
    for (int shift = 0; shift < 35 && buffer.hasRemaining(); shift += 7) {
      byte next = buffer.get();
      value |= (long) (next & 0x7f) << shift;
      if (next >= 0) {
        Arguments.checkRange("varint", value, 0, Integer.MAX_VALUE);
        return (int) value;
      }
    }
    throw new IllegalArgumentException("varint is truncated or longer than 5 bytes");
  }
}
