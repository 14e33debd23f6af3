package com.sowatch.server.media;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;

/** Reads the playing time that the start of an indexed DASH file states, in MP4 or WebM. */
final class IndexDuration {
  private static final int SIDX_TYPE = 0x73696478;
  private static final int EBML_ID = 0x1A45DFA3;
  private static final long SEGMENT_ID = 0x18538067;
  private static final long INFO_ID = 0x1549A966;
  private static final long TIMESTAMP_SCALE_ID = 0x2AD7B1;
  private static final long DURATION_ID = 0x4489;

  private IndexDuration() {}

  /** Returns 0 if {@code start} states none. */
  static double parseSeconds(ByteBuffer start) {
    try {
      ByteBuffer input = start.slice();
      double seconds =
          input.duplicate().getInt() == EBML_ID ? parseWebmSeconds(input) : parseMp4Seconds(input);
      return Double.isFinite(seconds) ? seconds : 0;
    } catch (BufferUnderflowException _) {
      return 0; // An element is malformed, or ends after these bytes.
    }
  }

  /** Adds up the first segment index (ISO/IEC 14496-12, section 8.16.3). */
  private static double parseMp4Seconds(ByteBuffer input) {
    for (int size = input.getInt(); input.getInt() != SIDX_TYPE; size = input.getInt()) {
      skipBytes(input, size - 8L);
    }
    int version = input.getInt() >>> 24;
    skipBytes(input, Integer.BYTES);
    long timescale = Integer.toUnsignedLong(input.getInt());
    skipBytes(input, version == 0 ? 10 : 18);
    double duration = 0;
    for (int count = Short.toUnsignedInt(input.getShort()); count > 0; count--) {
      duration += (double) Integer.toUnsignedLong((int) input.getLong());
      skipBytes(input, Integer.BYTES);
    }
    return duration / (double) timescale;
  }

  /** Reads the Info element (RFC 9559, section 5.1.2). */
  private static double parseWebmSeconds(ByteBuffer input) {
    long scaleNs = 1_000_000;
    double duration = 0;
    for (long infoEnd = Long.MAX_VALUE; input.position() < infoEnd; ) {
      long id = readVariableInteger(input);
      long markedSize = readVariableInteger(input);
      long size = markedSize - Long.highestOneBit(markedSize);
      if (id == INFO_ID) {
        infoEnd = input.position() + size;
      } else if (id == TIMESTAMP_SCALE_ID) {
        scaleNs = readUnsigned(input, size);
      } else if (id == DURATION_ID) {
        duration = size == Float.BYTES ? input.getFloat() : input.getDouble();
      } else if (id != SEGMENT_ID) {
        skipBytes(input, size);
      }
    }
    return duration * (double) scaleNs / 1e9;
  }

  /** The result includes the bit that marks the integer's length. */
  private static long readVariableInteger(ByteBuffer input) {
    int firstByte = Byte.toUnsignedInt(input.duplicate().get());
    return readUnsigned(input, Integer.numberOfLeadingZeros(firstByte) - 23L);
  }

  private static long readUnsigned(ByteBuffer input, long byteCount) {
    long value = 0;
    for (long index = 0; index < byteCount; index++) {
      value = value << 8 | Byte.toUnsignedLong(input.get());
    }
    return value;
  }

  private static void skipBytes(ByteBuffer input, long byteCount) {
    if (byteCount < 0 || byteCount > input.remaining()) {
      throw new BufferUnderflowException();
    }
    input.position(input.position() + (int) byteCount);
  }
}
