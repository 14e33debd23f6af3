package com.sowatch.tracker.control;

import static com.sowatch.replication.HostSettings.DEFAULT_ELECTION_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskProbeTest extends ModelCluster {
  @TempDir Path directory;

  @Test
  void failedWriteIsReportedUntilOneSucceeds() throws IOException {
    var probe =
        new DiskProbe(
            directory.resolve("missing/probe"), DEFAULT_ELECTION_TIMEOUT, System::nanoTime);

    assertThatIOException().isThrownBy(probe::writeFile);
    assertThat(probe.findProblem()).contains("cannot write");

    Files.createDirectory(directory.resolve("missing"));
    probe.writeFile();
    assertThat(probe.findProblem()).isEmpty();
  }

  @Test
  void diskIsSlowWhileConsecutiveWritesExceedElectionTimeout() throws IOException {
    var nowNs = new AtomicLong();
    var writeNs = new AtomicLong(DEFAULT_ELECTION_TIMEOUT.toNanos() + 1);
    var probe =
        new DiskProbe(
            directory.resolve("probe"),
            DEFAULT_ELECTION_TIMEOUT,
            () -> nowNs.addAndGet(writeNs.get()));

    probe.writeFile();
    assertThat(probe.isSlow()).isFalse();
    probe.writeFile();
    assertThat(probe.isSlow()).isTrue();
    writeNs.decrementAndGet();
    probe.writeFile();
    assertThat(probe.isSlow()).isFalse();
  }

  @Test
  void lateWriteIsReportedUntilOneIsTimely() throws IOException {
    var nowNs = new AtomicLong();
    var writeNs = new AtomicLong(DiskProbe.WRITE_TIMEOUT.toNanos() + 1);
    var probe =
        new DiskProbe(
            directory.resolve("probe"),
            DEFAULT_ELECTION_TIMEOUT,
            () -> nowNs.addAndGet(writeNs.get()));

    probe.writeFile();
    assertThat(probe.findProblem()).contains("has taken over 10 s");
    writeNs.decrementAndGet();
    probe.writeFile();
    assertThat(probe.findProblem()).isEmpty();
  }

  @Test
  void trackerWithSlowDiskIsGivenNoLeadership() {
    foundCluster(3, 6);
    slowDiskIds.add(2);

    runUntilBalanced(Set.of());

    assertThat(leaderIds).doesNotContainValue(2);
    assertThat(layout.successorIds()).doesNotContain(2);
  }

  @Test
  void writeInProgressIsReportedAfterTimeout() {
    var writeEndNs = new CompletableFuture<Long>();
    Thread testThread = Thread.currentThread();
    var readCount = new AtomicLong();
    // The writer blocks in its second reading of the clock, so its first write does not end.
    var probe =
        new DiskProbe(
            directory.resolve("probe"),
            DEFAULT_ELECTION_TIMEOUT,
            () -> {
              if (Thread.currentThread().equals(testThread)) {
                return DiskProbe.WRITE_TIMEOUT.toNanos() + 1;
              }
              return readCount.getAndIncrement() == 0 ? 0 : writeEndNs.join();
            });
    assertThat(probe.findProblem()).isEmpty();

    try (var writer = new RepeatingTask("writer", Duration.ZERO, probe::writeFile)) {
      writer.start();
      try {
        await().pollInSameThread().until(() -> probe.findProblem().contains("has taken over 10 s"));
      } finally {
        writeEndNs.complete(0L);
      }
    }
  }
}
