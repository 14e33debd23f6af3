package com.sowatch.tracker.linux;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpeedProbeTest {
  @TempDir private Path procDirectory;

  @Test
  void multipliesTheSharesThatStealAndTheRunQueueLeave() throws IOException {
    var probe = new SpeedProbe(procDirectory);
    writeCounters(1_000, 5_000, 7_000, 9_000);
    assertThat(probe.measureSpeed(0)).isEmpty();
    assertThat(probe.measureStealShare()).isZero();

    writeCounters(1_100, 5_100, 7_300, 9_100);

    assertThat(probe.measureStealShare()).isEqualTo(0.5);
    assertThat(probe.measureSpeed(1_000)).hasValue(0.5 * 0.75);
    assertThat(probe.measureSpeed(2_000)).hasValue(1);
    assertThat(probe.measureSpeed(60_000)).isEmpty();
  }

  @Test
  void systemWithoutCountersHasNoSpeed() {
    var probe = new SpeedProbe(procDirectory);

    assertThat(probe.measureSpeed(0)).isEmpty();
    assertThat(probe.measureSpeed(1_000)).isEmpty();
  }

  private void writeCounters(int userTicks, int stealTicks, int runNanos, int waitNanos)
      throws IOException {
    Files.writeString(
        procDirectory.resolve("stat"),
        "cpu  " + userTicks + " 0 0 99 9 0 0 " + stealTicks + " 0 0\n");
    Path thread = Files.createDirectories(procDirectory.resolve("self/task/7"));
    Files.writeString(thread.resolve("schedstat"), runNanos + " " + waitNanos + " 3\n");
  }
}
