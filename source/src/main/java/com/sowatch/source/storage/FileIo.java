package com.sowatch.source.storage;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/** Complete positional reads and writes. */
public final class FileIo {
  private FileIo() {}

  /** Fills {@code buffer}, whose position is 0, and returns it flipped. */
  public static ByteBuffer readFully(FileChannel file, long offset, ByteBuffer buffer)
      throws IOException {
    while (buffer.hasRemaining()) {
      if (file.read(buffer, offset + buffer.position()) < 0) {
        throw new EOFException("the file ends before offset " + (offset + buffer.limit()));
      }
    }
    return buffer.flip();
  }

  /** Writes all of {@code buffer}, whose position is 0. */
  public static void writeFully(FileChannel file, long offset, ByteBuffer buffer)
      throws IOException {
    while (buffer.hasRemaining()) {
      file.write(buffer, offset + buffer.position());
    }
  }
}
