package com.sowatch.cli.lab;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.admin.TitleRegistration;
import com.sowatch.launcher.LocalCluster;
import com.sowatch.launcher.PortBlock;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Runs two hosts against the same trackers, and merges their results. */
class MultiHostTest {
  @Test
  @Timeout(300)
  void hostsShareOneWorkloadAndFailEachOthersTransfers(@TempDir Path directory) throws Exception {
    try (var cluster =
            LocalCluster.start(new LocalCluster.Settings(directory.resolve("trackers"), 1, 2));
        var executor = Executors.newCachedThreadPool()) {
      // Its id is also that of the lab's most popular title.
      cluster
          .getAdminClient()
          .registerTitle(new TitleRegistration("other", "1".repeat(64), 5_000, 1_000, 2_000));
      PortBlock ports = cluster.reservePorts();
      Instant startTime = Instant.now().plusSeconds(10);
      List<Future<LabInvocation>> hosts =
          IntStream.range(0, 2)
              .mapToObj(index ->
                  executor.submit(() ->
                      LabInvocation.runLab(
                          "host",
                          LabInvocation.SCENARIOS.resolve("hosts.yaml"),
                          "--host-index=" + index,
                          "--host-count=2",
                          "--host-addresses=" + ports.getAddress(0) + "," + ports.getAddress(1),
                          "--start-time=" + startTime,
                          "--trackers=" + cluster.getTracker(1).getAdminUrl(),
                          "--key-file=" + cluster.getKeyFile(),
                          "--result=" + directory.resolve("host-" + index))))
              .toList();
      for (Future<LabInvocation> host : hosts) {
        assertThat(host.get().status()).as(host.get().output()).isZero();
      }
    }
    Path file = directory.resolve("report.json");

    JsonNode report =
        LabInvocation.runLab(
                "merge",
                directory.resolve("host-1"),
                directory.resolve("host-0"),
                "--report=" + file)
            .readCleanReport(file);

    assertThat(report.get("viewer_count").asInt()).isBetween(330, 480);
    assertThat(report.get("refusals").has("not_granted")).isFalse();
    assertThat(report.at("/run/tracker_count").asInt()).isEqualTo(1);
    assertThat(report.get("viewers_per_tracker_core").asLong()).isPositive();
    assertThat(report.at("/totals/checked_listings").asLong()).isGreaterThan(200);
    long refusedCount = report.at("/totals/refused_transfers").asLong();
    assertThat(refusedCount).isPositive();
    // Half of all transfers cross hosts, so losing their messages would leave half incomplete.
    // Refusals are retried at once, and would hide that.
    assertThat(report.at("/totals/incomplete_transfers").asLong())
        .isBetween(20L, (report.at("/totals/transfers").asLong() - refusedCount) / 3);
  }
}
