package com.sowatch.tracker.control;

import com.sowatch.replication.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes a small file again and again. Replicas alone notice neither a write that never returns
 * nor, while they are idle, a full disk. One thread writes; any thread may ask.
 */
final class DiskProbe {
  static final Duration INTERVAL = Duration.ofSeconds(2);
  static final Duration WRITE_TIMEOUT = Duration.ofSeconds(10);

  private final Path file;
  private final LongSupplier nanoClock;
  private volatile @Nullable Long writeStartNs;
  private volatile String failure = "";

  DiskProbe(Path file, LongSupplier nanoClock) {
    this.file = file;
    this.nanoClock = nanoClock;
  }

  void writeFile() throws IOException {
    writeStartNs = nanoClock.getAsLong();
    try {
      DurableFiles.writeAtomically(file, new byte[4096]); // A new file needs a free block.
      failure = "";
    } catch (IOException e) {
      failure = "cannot write to data_directory: " + e.getMessage();
      throw e;
    } finally {
      writeStartNs = null;
    }
  }

  /** Returns why the disk counts as failed, or an empty string. */
  String findProblem() {
    Long startNs = writeStartNs;
    return startNs != null && nanoClock.getAsLong() - startNs > WRITE_TIMEOUT.toNanos()
        ? "a write to data_directory has taken over " + WRITE_TIMEOUT.toSeconds() + " s"
        : failure;
  }
}
