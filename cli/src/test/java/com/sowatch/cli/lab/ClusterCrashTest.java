package com.sowatch.cli.lab;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.cli.CpuPriority;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.JsonNode;

/**
 * Runs 500 viewers against three tracker processes through SIGKILL of a leader and of all of them.
 * The checker must find no violation, and each test shows that its promise was at stake in each
 * phase.
 */
class ClusterCrashTest {
  /** Seconds of scoring in crashes.yaml. */
  enum Phase {
    AFTER_LEADER_KILL(5, 32),
    AFTER_KILL_OF_ALL(36, 65);

    final int startSecond;
    final int endSecond;

    Phase(int startSecond, int endSecond) {
      this.startSecond = startSecond;
      this.endSecond = endSecond;
    }
  }

  private static JsonNode report;

  @BeforeAll
  @Timeout(300)
  static void runScenario(@TempDir Path directory) throws Exception {
    Path file = directory.resolve("report.json");
    report =
        CpuPriority.runWithHighPriority(() ->
                LabInvocation.runLab(
                    "run",
                    LabInvocation.SCENARIOS.resolve("crashes.yaml"),
                    "--mode=cluster",
                    "--seed=1",
                    "--audit-share=1",
                    "--tracker-jvm-option=-XX:TieredStopAtLevel=1",
                    "--tracker-jvm-option=-XX:+UseSerialGC",
                    "--report=" + file))
            .readCleanReport(file);
  }

  @Test
  void killsALeaderAndThenEveryTracker() {
    List<String> kills =
        report
            .get("applied_events")
            .valueStream()
            .map(JsonNode::asString)
            .filter(event -> event.contains("kill_tracker"))
            .toList();

    assertThat(kills).hasSize(4);
    assertThat(kills.getFirst()).doesNotContain("led 0 viewers");
    assertThat(sumSeries("/lists", 34, 36)).isZero();
    assertThat(report.get("list_p99_ms").isNumber()).isTrue();
    assertThat(report.get("viewers_per_tracker_core").asLong()).isPositive();
  }

  @ParameterizedTest
  @EnumSource
  void rejectsCorruptPieces(Phase phase) {
    assertKept("hash", "/corrupt_transfers", phase, 1);
  }

  @ParameterizedTest
  @EnumSource
  void fillsSlotsWithoutExceedingThem(Phase phase) {
    assertKept("slots", "/saturating_leases", phase, 20);
  }

  @ParameterizedTest
  @EnumSource
  void keepsServingTheNewMap(Phase phase) {
    assertKept("map_version", "/lists_by_map_version/2", phase, 100);
    assertThat(report.at("/series/lists_by_map_version").propertyNames()).containsExactly("1", "2");
  }

  @ParameterizedTest
  @EnumSource
  void keepsAcknowledgedHoldingsWithoutResending(Phase phase) {
    assertKept("durability", "/audits", phase, 150);
  }

  @ParameterizedTest
  @EnumSource
  void neverListsPeersThatLeftBeforeTheKill(Phase phase) {
    int departureSecond = phase == Phase.AFTER_LEADER_KILL ? 4 : 31;
    assertThat(report.at("/series/viewers/" + departureSecond).asLong())
        .isLessThan(report.at("/series/viewers/" + (departureSecond - 1)).asLong() - 20);
    assertThat(sumSeries("/checked_listings", departureSecond + 20, phase.endSecond))
        .isGreaterThan(100);
    assertThat(report.at("/violations/silence").asLong()).isZero();
  }

  @ParameterizedTest
  @EnumSource
  void keepsDeliveringFromPeers(Phase phase) {
    assertKept("live_source", "/local_peer_bytes", phase, 200 * 2_000_000L);
  }

  @Test
  void deliversFromServersWhileEveryTrackerIsDown() {
    assertThat(sumSeries("/direct_pieces", 34, 50)).isGreaterThan(20);
    assertThat(report.at("/violations/live_source").asLong()).isZero();
  }

  private static void assertKept(String promise, String evidence, Phase phase, long minimum) {
    assertThat(sumSeries(evidence, phase.startSecond, phase.endSecond))
        .as(evidence)
        .isGreaterThanOrEqualTo(minimum);
    assertThat(report.get("violations").get(promise).asLong()).isZero();
  }

  private static long sumSeries(String pointer, int startSecond, int endSecond) {
    JsonNode series = report.requiredAt("/series" + pointer);
    return IntStream.range(startSecond, endSecond)
        .mapToLong(second -> series.get(second).asLong())
        .sum();
  }
}
