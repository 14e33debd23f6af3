package com.sowatch.replication.storage;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/** File operations whose effect survives power loss once they return. */
public final class DurableFiles {
  private static final int SYNCED_BLOCK_BYTES = 1 << 20;

  private DurableFiles() {}

  public static void createDirectories(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      createDirectories(getParent(directory));
      Files.createDirectories(directory);
      syncParent(directory);
    }
  }

  public static void writeAtomically(Path file, byte[] content) throws IOException {
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    Files.write(temporaryFile, content, CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
    move(temporaryFile, file);
  }

  /**
   * Opens a large file for writes that are synced in small blocks. One sync of the whole file would
   * make the Raft logs on the same disk wait for all of it; see journal/map-distribution.md.
   */
  public static OutputStream openSyncedOutput(Path file) throws IOException {
    return new BufferedOutputStream(
        Files.newOutputStream(file, CREATE, TRUNCATE_EXISTING, WRITE, DSYNC), SYNCED_BLOCK_BYTES);
  }

  public static void move(Path source, Path target) throws IOException {
    Files.move(source, target, ATOMIC_MOVE);
    syncParent(target);
  }

  /** Makes the creation, renaming or deletion of {@code path} durable. */
  static void syncParent(Path path) throws IOException {
    syncDirectory(getParent(path));
  }

  public static void syncDirectory(Path path) throws IOException {
    try (FileChannel directory = FileChannel.open(path)) {
      directory.force(true);
    }
  }

  /** Returns the CRC-32C of {@code length} bytes from the absolute {@code offset}. */
  static int computeChecksum(ByteBuffer buffer, int offset, int length) {
    var checksum = new CRC32C();
    checksum.update(buffer.slice(offset, length));
    return (int) checksum.getValue();
  }

  private static Path getParent(Path path) {
    return requireNonNull(path.toAbsolutePath().getParent());
  }
}
