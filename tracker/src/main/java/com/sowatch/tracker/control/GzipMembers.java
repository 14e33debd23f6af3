package com.sowatch.tracker.control;

import com.google.common.primitives.Bytes;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.zip.CRC32;
import java.util.zip.GZIPInputStream;
import java.util.zip.Inflater;
import java.util.zip.InflaterInputStream;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/**
 * Reads the members of a gzip file one by one. {@link GZIPInputStream} joins them, and takes a
 * damaged header for the end of the file. Not thread-safe.
 */
final class GzipMembers {
  /** How the JDK starts a member, without the last byte. It does not occur in compressed data. */
  private static final byte[] HEADER = {0x1f, (byte) 0x8b, 8, 0, 0, 0, 0, 0, 0};

  private static final int TRAILER_BYTES = 8;

  private final byte[] bytes;
  private int offset;

  GzipMembers(byte[] bytes) {
    this.bytes = bytes;
  }

  /**
   * Returns the next member's content, or null if the file ends before or inside it.
   *
   * @throws IOException if the member is damaged
   */
  byte @Nullable [] readMember() throws IOException {
    int startOffset = offset;
    if (bytes.length - offset <= HEADER.length + 1) {
      return null;
    }
    var input = new ByteArrayInputStream(bytes, offset, bytes.length - offset);
    new GZIPInputStream(input).close(); // Consumes only the header.
    int dataOffset = bytes.length - input.available();
    byte[] content;
    int trailerOffset;
    try (var inflater = new Inflater(true)) {
      content = new InflaterInputStream(input, inflater).readAllBytes();
      trailerOffset = dataOffset + (int) inflater.getBytesRead();
    } catch (EOFException e) {
      if (hasMemberEnd(startOffset)) {
        throw e;
      }
      return null;
    }
    int trailerLength = Math.min(TRAILER_BYTES, bytes.length - trailerOffset);
    offset = trailerOffset + trailerLength;
    if (!Arrays.equals(bytes, trailerOffset, offset, createTrailer(content), 0, trailerLength)
        || (trailerLength < Integer.BYTES && hasMemberEnd(startOffset))) {
      throw new ZipException("the checksum at offset " + trailerOffset + " does not match");
    }
    return trailerLength == TRAILER_BYTES ? content : null;
  }

  /** Damage can make a decoder run past a member's end. A trailer ends in its size's high bytes. */
  private boolean hasMemberEnd(int startOffset) {
    byte[] rest = Arrays.copyOfRange(bytes, startOffset + HEADER.length + 1, bytes.length);
    return Bytes.indexOf(rest, HEADER) >= 0
        || (rest.length > TRAILER_BYTES && (rest[rest.length - 1] | rest[rest.length - 2]) == 0);
  }

  private static byte[] createTrailer(byte[] content) {
    var checksum = new CRC32();
    checksum.update(content);
    return ByteBuffer.allocate(TRAILER_BYTES)
        .order(ByteOrder.LITTLE_ENDIAN)
        .putInt((int) checksum.getValue())
        .putInt(content.length)
        .array();
  }
}
