package com.sowatch.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.lab.baseline.Policy;
import com.sowatch.lab.check.Measurements;
import com.sowatch.lab.check.Metric;
import com.sowatch.lab.scenario.ScenarioLoader;
import com.sowatch.lab.workload.World;
import com.sowatch.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LeaderPlacementTest {
  private static final String SCENARIO =
      """
      extends: %s
      warm_up: 30s
      duration: 50s
      network: {isps: 6, groups: 60, groups_per_metro: 5}
      catalogue: {titles: 60}
      servers: {classes: {standard: {clusters: 10, machines: 1}}}
      viewers: {count: 1000}
      trackers: {count: 3, shards: 3, %s}
      timeline: [%s]
      """;

  @TempDir Path directory;

  /** The leader keeps its quorum in each case, so no election replaces it. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "partition_tracker, traffic: clients",
        "partition_tracker, traffic: replies",
        "slow_tracker_disk, commit_delay: 3500ms"
      })
  void leaderThatServesNobodyLosesItsShardWithin30Seconds(String event) throws IOException {
    Measurements run = runScenario(event + ", duration: 60s");

    long[] goodputs = run.getSeries(Metric.TIMELY_ACKNOWLEDGEMENTS);
    long normalCount = Arrays.stream(goodputs, 0, 10).sum();
    assertThat(Arrays.stream(goodputs, 11, 13).sum()).isLessThan(normalCount / 5 * 85 / 100);
    assertThat(Arrays.stream(goodputs, 40, 50).sum()).isGreaterThan(normalCount * 9 / 10);
    assertThat(run.getViolationExamples()).isEmpty();
  }

  /** The paused tracker's shard moves back to it 15 s after the pause. */
  @Test
  void plannedTransferLeavesNoNeedUnanswered() throws IOException {
    Measurements run = runScenario("pause_tracker, duration: 3s");

    assertThat(sumSeries(run, Metric.UNANSWERED_NEEDS))
        .isLessThan(sumSeries(run, Metric.ANSWER_NEEDS) / 200);
    assertThat(sumSeries(run, Metric.UNANSWERED_NEEDS) + sumSeries(run, Metric.POSTPONED_NEEDS))
        .isLessThan(sumSeries(run, Metric.ANSWER_NEEDS) / 100);
  }

  @ParameterizedTest
  @CsvSource({"1, false", "4, true"})
  void restartsInQuickSuccessionOverloadOnlyColdTrackers(int coldCostFactor, boolean isOverloaded)
      throws IOException {
    Measurements run = runRestarts(coldCostFactor);

    // A brief saturation discards heartbeats, and may end before it is paced.
    assertThat(run.getTotal(Metric.PACED_REPLIES) + run.getTotal(Metric.PEER_EXPIRIES) > 0)
        .isEqualTo(isOverloaded);
  }

  @ExpectedFailure("K27")
  @Test
  void coldTrackersPaceViewersAndExpireNoPeer() throws IOException {
    Measurements run = runRestarts(4);

    assertThat(run.getTotal(Metric.PEER_EXPIRIES)).isZero();
    assertThat(run.getTotal(Metric.PACED_REPLIES)).isPositive();
  }

  @ExpectedFailure("starved-survivor")
  @Test
  void survivorThatIsStarvedAfterAFailoverRepliesWithinThreeSeconds() throws IOException {
    Measurements run =
        runScenario(
            "cpu_limit: 2",
            "{at: 5s, tracker: 0, event: kill_tracker},"
                + " {at: 27s, tracker: all, event: throttle_tracker, duration: 20s, share: 0.35}");

    assertThat(sumSeries(run, Metric.UNANSWERED_NEEDS) + sumSeries(run, Metric.POSTPONED_NEEDS))
        .isLessThan(sumSeries(run, Metric.ANSWER_NEEDS) / 100);
  }

  private Measurements runRestarts(int coldCostFactor) throws IOException {
    return runScenario(
        "cpu_limit: 2, timing: {cold_cost_factor: %d}".formatted(coldCostFactor),
        IntStream.range(0, 3)
            .mapToObj(index ->
                "{at: %ds, tracker: %d, event: restart_tracker}".formatted(5 + 7 * index, index))
            .collect(Collectors.joining(",")));
  }

  private static long sumSeries(Measurements run, Metric metric) {
    return Arrays.stream(run.getSeries(metric), 27, 40).sum();
  }

  private Measurements runScenario(String event) throws IOException {
    return runScenario("", "{at: 10s, tracker: 0, event: %s}".formatted(event));
  }

  private Measurements runScenario(String settings, String events) throws IOException {
    Path base = Path.of("../scenarios/steady.yaml").toAbsolutePath();
    var scenario =
        ScenarioLoader.loadScenario(
            Files.writeString(
                directory.resolve("test.yaml"), SCENARIO.formatted(base, settings, events)));

    return Simulation.run(World.createWorld(scenario, 1), Policy.SOWATCH, 0, 1, _ -> {})
        .measurements();
  }
}
