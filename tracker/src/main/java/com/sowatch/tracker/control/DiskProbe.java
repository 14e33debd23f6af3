package com.sowatch.tracker.control;

import com.sowatch.replication.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes a small file again and again. Replicas alone notice neither a write that never returns
 * nor, while they are idle, a full disk. One thread writes; any thread may ask.
 */
final class DiskProbe {
  static final Duration INTERVAL = Duration.ofSeconds(2);
  static final Duration WRITE_TIMEOUT = Duration.ofSeconds(10);

  private static final Logger LOG = LoggerFactory.getLogger(DiskProbe.class);
  private static final String TIMEOUT_PROBLEM =
      "a write to data_directory has taken over " + WRITE_TIMEOUT.toSeconds() + " s";

  /** A single slow write is common on a busy disk. */
  private static final int MIN_SLOW_WRITE_COUNT = 2;

  private final Path file;
  private final Duration electionTimeout;
  private final LongSupplier nanoClock;
  private volatile @Nullable Long writeStartNs;
  private volatile String failure = "";
  private volatile int slowWriteCount;

  DiskProbe(Path file, Duration electionTimeout, LongSupplier nanoClock) {
    this.file = file;
    this.electionTimeout = electionTimeout;
    this.nanoClock = nanoClock;
  }

  void writeFile() throws IOException {
    long startNs = nanoClock.getAsLong();
    writeStartNs = startNs;
    try {
      DurableFiles.writeAtomically(file, new byte[4096]); // A new file needs a free block.
      Duration duration = Duration.ofNanos(nanoClock.getAsLong() - startNs);
      // Only a timely write ends a failure; otherwise each late one would restart the timeouts.
      failure = duration.compareTo(WRITE_TIMEOUT) > 0 ? TIMEOUT_PROBLEM : "";
      recordDuration(duration);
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
        ? TIMEOUT_PROBLEM
        : failure;
  }

  /** Returns whether a candidate would lose its election while it stores its own vote. */
  boolean isSlow() {
    return slowWriteCount >= MIN_SLOW_WRITE_COUNT;
  }

  private void recordDuration(Duration duration) {
    int count = duration.compareTo(electionTimeout) > 0 ? slowWriteCount + 1 : 0;
    slowWriteCount = count;
    if (count == MIN_SLOW_WRITE_COUNT) {
      LOG.warn(
          "a write to data_directory took {} ms, so this node is given no leadership",
          duration.toMillis());
    }
  }
}
