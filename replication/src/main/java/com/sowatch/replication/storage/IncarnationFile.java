package com.sowatch.replication.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The incarnations of other replicas that this one knows, after a checksum (4 bytes). */
public final class IncarnationFile {
  private final Path file;
  private final @Nullable ByteBuffer initialContent;
  private boolean isClosed;

  IncarnationFile(Path file) throws IOException {
    this.file = file;
    ByteBuffer content =
        ByteBuffer.wrap(Files.exists(file) ? Files.readAllBytes(file) : new byte[0]);
    boolean isIntact =
        content.limit() > Integer.BYTES && content.getInt() == computeChecksum(content);
    initialContent = isIntact ? content : null;
  }

  /** Returns null if the file was missing or damaged. Other members have the same entries. */
  public @Nullable ByteBuffer getInitialContent() {
    return initialContent;
  }

  /** Calls {@code encoder} under the lock, so that no write replaces a later state. */
  public synchronized void writeContent(Supplier<byte[]> encoder) throws IOException {
    if (!isClosed) {
      byte[] entries = encoder.get();
      ByteBuffer content =
          ByteBuffer.allocate(Integer.BYTES + entries.length).put(Integer.BYTES, entries);
      DurableFiles.writeAtomically(file, content.putInt(0, computeChecksum(content)).array());
    }
  }

  synchronized void close() {
    isClosed = true;
  }

  private static int computeChecksum(ByteBuffer content) {
    return DurableFiles.computeChecksum(content, Integer.BYTES, content.limit() - Integer.BYTES);
  }
}
