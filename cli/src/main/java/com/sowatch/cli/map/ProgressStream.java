package com.sowatch.cli.map;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads a file and prints how far it has come. */
final class ProgressStream extends FilterInputStream {
  private final Progress progress;

  ProgressStream(Path file, PrintWriter writer) throws IOException {
    super(Files.newInputStream(file));
    progress = new Progress(file.toString(), Files.size(file), writer);
  }

  @Override
  public int read(byte[] bytes, int offset, int maxCount) throws IOException {
    int count = in.read(bytes, offset, maxCount);
    progress.addBytes(Math.max(0, count));
    return count;
  }
}
