package com.sowatch.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.sowatch.lab.baseline.Policy;
import com.sowatch.lab.check.Measurements;
import com.sowatch.lab.check.Metric;
import com.sowatch.lab.scenario.ScenarioLoader;
import com.sowatch.lab.workload.World;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A fault must do harm while it lasts, or the schedules that draw it would prove nothing. */
class ClientFaultTest {
  private static final int FAULT_SECOND = 30;
  private static final int SEED_COUNT = 3;

  @TempDir static Path directory;
  private static List<Measurements> faultFreeRuns;

  @BeforeAll
  static void runWithoutFaults() throws IOException {
    faultFreeRuns = runTimeline("[]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "pause_viewers, select: {share: 0.5}, duration: 20s",
        "change_viewer_addresses",
        "restart_viewers",
        "pause_servers, duration: 20s",
        "change_server_addresses",
        "partition_servers_from_isp, isp: 0, duration: 20s"
      })
  void faultTakesEffectAndDeliveryRecovers(String event) throws IOException {
    List<Measurements> runs = runTimeline("[{at: %ds, event: %s}]".formatted(FAULT_SECOND, event));

    for (int runCount : List.of(1, SEED_COUNT)) {
      List<Measurements> actual = runs.subList(0, runCount);
      List<Measurements> expected = faultFreeRuns.subList(0, runCount);
      assertThat(countFailedTransfers(actual, 5))
          .isGreaterThan(1.5 * countFailedTransfers(expected, 5));
      assertThat(countFailedTransfers(actual, 20))
          .isGreaterThan(1.2 * countFailedTransfers(expected, 20));
    }
    assertRecovery(runs);
  }

  /** Shards ignore most replays, so {@code DatagramReplayerTest} shows that they are sent. */
  @Test
  void deliveryOutlastsReplays() throws IOException {
    assertRecovery(
        runTimeline(
            "[{at: 30s, event: replay_datagrams, share: 1, duration: 20s, max_delay: 60s}]"));
  }

  private static void assertRecovery(List<Measurements> runs) {
    double directCount = 0;
    for (int i = 0; i < SEED_COUNT; i++) {
      assertThat(runs.get(i).getViolationExamples()).isEmpty();
      assertThat(getFinalPeerShare(runs.get(i)))
          .isCloseTo(getFinalPeerShare(faultFreeRuns.get(i)), within(0.1));
      directCount += sumSeconds(runs.get(i), Metric.DIRECT_PIECES, 120, 150);
    }
    assertThat(sumSeconds(runs.getFirst(), Metric.DIRECT_PIECES, 120, 150)).isLessThan(10);
    assertThat(directCount / SEED_COUNT).isLessThan(10);
  }

  private static double countFailedTransfers(List<Measurements> runs, int seconds) {
    return runs.stream()
        .mapToDouble(run ->
            sumSeconds(run, Metric.INCOMPLETE_TRANSFERS, FAULT_SECOND, FAULT_SECOND + seconds))
        .sum();
  }

  /** Returns a run for each seed from 1 on. */
  private static List<Measurements> runTimeline(String timeline) throws IOException {
    String text =
        """
        extends: %s
        network: {datagrams: {loss: 0.05}}
        viewers: {faults: {corrupt_share: 0, false_holdings_share: 0, false_accusation_share: 0}}
        timeline: %s
        """
            .formatted(Path.of("../scenarios/fault-base.yaml").toAbsolutePath(), timeline);
    var scenario =
        ScenarioLoader.loadScenario(Files.writeString(directory.resolve("test.yaml"), text));
    return IntStream.rangeClosed(1, SEED_COUNT)
        .mapToObj(seed ->
            Simulation.run(World.createWorld(scenario, seed), Policy.SOWATCH, 0, 1, _ -> {})
                .measurements())
        .toList();
  }

  private static double getFinalPeerShare(Measurements measurements) {
    double peerBytes =
        sumSeconds(measurements, Metric.LOCAL_PEER_BYTES, 120, 150)
            + sumSeconds(measurements, Metric.CROSS_ISP_PEER_BYTES, 120, 150);
    return peerBytes / sumSeconds(measurements, Metric.PLAYED_BYTES, 120, 150);
  }

  private static double sumSeconds(Measurements measurements, Metric metric, int start, int end) {
    return Arrays.stream(measurements.getSeries(metric), start, end).asDoubleStream().sum();
  }
}
