package com.sowatch.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.lab.baseline.Policy;
import com.sowatch.lab.check.Measurements;
import com.sowatch.lab.check.Metric;
import com.sowatch.lab.scenario.Scenario;
import com.sowatch.lab.scenario.ScenarioLoader;
import com.sowatch.lab.workload.World;
import com.sowatch.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The production clients against one overloaded leader. */
class OverloadTest {
  /** A pace takes effect over rounds of all viewers, so a step is 2.5 of their mean intervals. */
  enum ViewerKind {
    POLLING(1, 10),
    HINTS(0, 25);

    final int pollingShare;
    final int stepSeconds;

    ViewerKind(int pollingShare, int stepSeconds) {
      this.pollingShare = pollingShare;
      this.stepSeconds = stepSeconds;
    }

    double computeRate(Measurements run, Metric metric, int startStep, int endStep) {
      return (double) sumSeries(run, metric, startStep * stepSeconds, endStep * stepSeconds)
          / ((endStep - startStep) * stepSeconds);
    }
  }

  private static final String SMALL_WORLD =
      """
      extends: %s
      warm_up: 40s
      duration: %ds
      network: {isps: 6, groups: 60, groups_per_metro: 5}
      catalogue: {titles: 60}
      servers: {classes: {standard: {clusters: 10, machines: 1}}}
      viewers: {count: 2000, polling_share: %d}
      trackers: {count: 3, shards: 1, %s}
      timeline: [%s]
      """;

  private static final String LATE_SUCCESSOR_EVENTS =
      "{at: 10s, event: kill_tracker, tracker: 0}, {at: 19s, event: slow_tracker_disk,"
          + " tracker: all, duration: 2s, commit_delay: 1300ms}";

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "cpu_limit, POLLING",
    "packet_limit, POLLING",
    "cpu_limit, HINTS",
    "packet_limit, HINTS"
  })
  void membersAtThreeTimesCapacityHaveTimesToReturnFromTheStart(String limit, ViewerKind kind)
      throws IOException {
    Measurements run = runScenario(limit + ": 0.333", "", kind.pollingShare, 10 * kind.stepSeconds);

    assertThat(run.getTotal(Metric.UNANSWERED_NEEDS))
        .isLessThan(run.getTotal(Metric.ANSWER_NEEDS) / 100);
    if (limit.equals("cpu_limit") || kind == ViewerKind.POLLING) {
      assertReturnTimesAreHardlyUsedOncePaced(run, kind);
    }
    assertThat(kind.computeRate(run, Metric.TIMELY_ACKNOWLEDGEMENTS, 1, 10))
        .isGreaterThan(0.9 * kind.computeRate(run, Metric.TIMELY_ACKNOWLEDGEMENTS, 0, 1));
    assertThat(kind.computeRate(run, Metric.TIMELY_ACKNOWLEDGEMENTS, 5, 10))
        .isGreaterThan(0.9 * kind.computeRate(run, Metric.TIMELY_ACKNOWLEDGEMENTS, 1, 2));
    assertThat(run.getTotal(Metric.SERVER_EXPIRIES)).isZero();
  }

  @ParameterizedTest
  @EnumSource
  void burstThatTheNetworkDeviceDropsCausesNoLastingCollapse(ViewerKind kind) throws IOException {
    Measurements run =
        runScenario(
            "send_limit: 1.5",
            "{at: 10s, event: slow_tracker_disk, tracker: all, duration: 3s, commit_delay: 900ms}",
            kind);

    assertThat(sumSeries(run, Metric.TIMELY_ACKNOWLEDGEMENTS, 20, 60))
        .isGreaterThan(3 * sumSeries(run, Metric.TIMELY_ACKNOWLEDGEMENTS, 0, 10));
    assertThat(run.getTotal(Metric.SERVER_EXPIRIES)).isZero();
  }

  @ExpectedFailure("reply-policer")
  @Test
  void burstThatAnOutsidePolicerDropsCausesNoLastingCollapse() throws IOException {
    Measurements run =
        runScenario(
            "send_limit: 1.5, timing: {measures_send_loss: false}",
            "{at: 10s, event: slow_tracker_disk, tracker: all, duration: 3s, commit_delay: 900ms}");

    assertThat(sumSeries(run, Metric.TIMELY_ACKNOWLEDGEMENTS, 20, 60))
        .isGreaterThan(3 * sumSeries(run, Metric.TIMELY_ACKNOWLEDGEMENTS, 0, 10));
    assertThat(run.getTotal(Metric.SERVER_EXPIRIES)).isZero();
  }

  @ExpectedFailure("reply-policer")
  @Test
  void membersAboveAnOutsidePolicerOfRepliesArePaced() throws IOException {
    Measurements run = runScenario("send_limit: 0.7, timing: {measures_send_loss: false}", "");

    assertThat(countLateReplies(run, 60))
        .isLessThan(sumSeries(run, Metric.ANSWER_NEEDS, 60, 100) / 20);
  }

  @Test
  void queueInFrontOfTheSocketPacesViewersBeforeRepliesAreLate() throws IOException {
    Measurements run =
        runScenario(
            "packet_limit: 1.6, timing: {packet_queue: 3s}",
            "{at: 10s, event: throttle_tracker, tracker: all, duration: 20s, share: 0.55}",
            1,
            100);

    assertThat(countLateReplies(run, 0)).isLessThan(run.getTotal(Metric.ANSWER_NEEDS) / 100);
    assertThat(sumSeries(run, Metric.PACED_REPLIES, 10, 20)).isPositive();
    assertThat(sumSeries(run, Metric.PACED_REPLIES, 70, 100)).isZero();
    assertThat(run.getTotal(Metric.SERVER_EXPIRIES)).isZero();
  }

  @Test
  void slowSecondsRefuseNoJoinAndUnlistFewPeers() throws IOException {
    Measurements run =
        runScenario(
            "cpu_limit: 1.6",
            "{at: 10s, event: throttle_tracker, tracker: all, duration: 2s, share: 0.15}");

    assertThat(run.getTotal(Metric.REFUSED_LIST_REQUESTS)).isZero();
    assertThat(run.getTotal(Metric.EXPIRED_PEER_MS)).isLessThan(run.getTotal(Metric.PEER_MS) / 200);
    assertThat(sumSeries(run, Metric.PACED_REPLIES, 30, 100)).isZero();
  }

  @ExpectedFailure("queued-overload")
  @Test
  void lastingOverloadBehindAQueueLeavesFewNeedsUnanswered() throws IOException {
    Measurements run =
        runScenario(
            "packet_limit: 1.6, timing: {packet_queue: 3s}",
            "{at: 10s, event: throttle_tracker, tracker: all, duration: 90s, share: 0.5}");

    assertThat(run.getTotal(Metric.UNANSWERED_NEEDS))
        .isLessThan(run.getTotal(Metric.ANSWER_NEEDS) / 100);
  }

  /** A run can stay below the limit by chance, so the bug is fixed only once all do. */
  @ExpectedFailure("limit-probe")
  @Test
  void probeOfAPacketLimitPostponesFewExchanges() throws IOException {
    for (int seed = 1; seed <= 4; seed++) {
      assertReturnTimesAreHardlyUsedOncePaced(
          runScenario("packet_limit: 0.333", "", 0, 10 * ViewerKind.HINTS.stepSeconds, seed),
          ViewerKind.HINTS);
    }
  }

  private static void assertReturnTimesAreHardlyUsedOncePaced(Measurements run, ViewerKind kind) {
    assertThat(
            kind.computeRate(run, Metric.UNANSWERED_NEEDS, 5, 10)
                + kind.computeRate(run, Metric.POSTPONED_NEEDS, 5, 10))
        .isLessThan(kind.computeRate(run, Metric.ANSWER_NEEDS, 5, 10) / 100);
  }

  @ExpectedFailure("K26")
  @ParameterizedTest
  @ValueSource(strings = {"cpu_limit", "packet_limit"})
  void membersAtThreeTimesCapacityAreAnsweredFromTheStart(String limit) throws IOException {
    Measurements run = runScenario(limit + ": 0.333", "");

    assertThat(countLateReplies(run, 0)).isLessThan(run.getTotal(Metric.ANSWER_NEEDS) / 100);
  }

  @ExpectedFailure("K26")
  @Test
  void membersAtElevenTimesTheCpuAreAnsweredOrDelayedExplicitly() throws IOException {
    Measurements run = runScenario("cpu_limit: 0.09", "");

    assertThat(run.getTotal(Metric.UNANSWERED_NEEDS))
        .isLessThan(run.getTotal(Metric.ANSWER_NEEDS) / 100);
  }

  @ParameterizedTest
  @EnumSource
  void membersAtElevenTimesTheCpuGetMostOfTheCapacity(ViewerKind kind) throws IOException {
    long unlimitedCount = runScenario("", "", kind).getTotal(Metric.TIMELY_ACKNOWLEDGEMENTS);

    Measurements run = runScenario("cpu_limit: 0.09", "", kind);

    assertThat(run.getTotal(Metric.TIMELY_ACKNOWLEDGEMENTS))
        .isGreaterThan((long) (0.8 * 0.09 * unlimitedCount));
  }

  /** The leader needs 0.056 cores, of which its exchanges take a twentieth. */
  @ParameterizedTest
  @EnumSource
  void halfOfTheProcessCpuStopsOnlyTrackersThatDoNotAdapt(ViewerKind kind) throws IOException {
    String settings = "timing: {process_cores: 0.028, measures_scheduling_delay: %s}";

    Measurements rigid = runScenario(settings.formatted(false), "", kind);
    Measurements adaptive = runScenario(settings.formatted(true), "", kind);

    assertThat(sumSeries(rigid, Metric.TIMELY_ACKNOWLEDGEMENTS, 20, 100)).isZero();
    assertThat(adaptive.getTotal(Metric.TIMELY_ACKNOWLEDGEMENTS))
        .isGreaterThan(adaptive.getTotal(Metric.ANSWER_NEEDS) * 95 / 100);
  }

  @ParameterizedTest
  @EnumSource
  void membersAtElevenTimesTheCpuDisplaceNoServer(ViewerKind kind) throws IOException {
    Measurements run = runScenario("cpu_limit: 0.09", "", kind.pollingShare, 100);

    assertThat(run.getTotal(Metric.SERVER_EXPIRIES)).isZero();
  }

  @ParameterizedTest
  @EnumSource
  void needsDuringACutOfAllTrackersCountAsUnanswered(ViewerKind kind) throws IOException {
    Measurements run =
        runScenario(
            "",
            "{at: 10s, event: partition_tracker, tracker: all, duration: 10s, traffic: clients}",
            kind);

    assertThat(sumSeries(run, Metric.UNANSWERED_NEEDS, 10, 17))
        .isGreaterThan(sumSeries(run, Metric.ANSWER_NEEDS, 10, 17) * 9 / 10);
  }

  @Test
  void successorWithLateCommitsExpiresNoSource() throws IOException {
    Measurements run = runScenario("", LATE_SUCCESSOR_EVENTS);

    assertThat(sumSeries(run, Metric.PEER_EXPIRIES, 10, 40)).isZero();
  }

  @ExpectedFailure("K27")
  @Test
  void successorWithLateCommitsExpiresNoPollingSource() throws IOException {
    Measurements run = runScenario("", LATE_SUCCESSOR_EVENTS, ViewerKind.POLLING);

    assertThat(sumSeries(run, Metric.PEER_EXPIRIES, 10, 40)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"1300ms, false, 0", "2600ms, true, 0", "1300ms, false, 1", "2600ms, true, 1"})
  void successorWithLateCommitsLeavesNoViewerWithoutASource(
      String delay, boolean isRefused, int pollingShare) throws IOException {
    Measurements run =
        runScenario("", LATE_SUCCESSOR_EVENTS.replace("1300ms", delay), pollingShare, 100);

    Map<String, long[]> refusals = run.findSeries(Measurements.REFUSAL_PREFIX);
    assertThat(refusals.containsKey("OVERLOADED")).isEqualTo(isRefused);
    assertThat(refusals).doesNotContainKey("NO_SOURCE");
    assertThat(run.getTotal(Metric.SERVER_EXPIRIES)).isZero();
    assertThat(sumSeries(run, Metric.LATE_PIECES, 10, 40))
        .isLessThanOrEqualTo(sumSeries(run, Metric.PIECES, 10, 40) / 10_000);
  }

  @ParameterizedTest
  @EnumSource
  void membersAboveFixedLimitAreAllAnsweredFromTheStart(ViewerKind kind) throws IOException {
    // The limit is a multiple of the mean of three trackers, of which one has all the load.
    Measurements run =
        runScenario("admission_limit: 1", "", kind.pollingShare, 10 * kind.stepSeconds);

    assertThat(run.getTotal(Metric.UNANSWERED_NEEDS) + run.getTotal(Metric.POSTPONED_NEEDS))
        .isLessThan(run.getTotal(Metric.ANSWER_NEEDS) / 100);
    assertThat(kind.computeRate(run, Metric.TIMELY_ACKNOWLEDGEMENTS, 3, 10))
        .isGreaterThan(0.9 * kind.computeRate(run, Metric.TIMELY_ACKNOWLEDGEMENTS, 2, 3))
        .isLessThan(run.getSeries(Metric.TIMELY_ACKNOWLEDGEMENTS)[0] / 2.0);
    assertThat(run.getTotal(Metric.SERVER_EXPIRIES)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"cpu_limit, 0", "packet_limit, 0", "cpu_limit, 1", "packet_limit, 1"})
  void joinsAtThreeTimesCapacityAreDelayedAndDisplaceNoMember(String limit, int pollingShare)
      throws IOException {
    Measurements run =
        runScenario(
            limit + ": 1.43",
            "{at: 10s, event: join_storm, duration: 90s, offered_load: 4.3}",
            pollingShare,
            100);

    assertThat(countLateReplies(run, 10))
        .isLessThan(sumSeries(run, Metric.ANSWER_NEEDS, 10, 100) / 100);
    for (int second = 10; second < 100; second += 10) {
      assertThat(sumSeries(run, Metric.TIMELY_ACKNOWLEDGEMENTS, second, second + 10))
          .isGreaterThan(sumSeries(run, Metric.TIMELY_ACKNOWLEDGEMENTS, 0, 10) * 9 / 10);
    }
    assertThat(run.getTotal(Metric.SERVER_EXPIRIES)).isZero();
    if (limit.equals("cpu_limit")) {
      assertThat(run.getTotal(Metric.PEER_EXPIRIES)).isZero();
    } else {
      // The limit shows only by dropping datagrams, and a peer can lose all of its attempts.
      assertThat(run.getTotal(Metric.EXPIRED_PEER_MS))
          .isLessThan(run.getTotal(Metric.PEER_MS) / 1_000);
    }
  }

  @ParameterizedTest
  @EnumSource
  void outageNearThePacketLimitIsNoOverload(ViewerKind kind) throws IOException {
    Measurements run =
        runScenario(
            "packet_limit: 1.2",
            "{at: 10s, event: partition_tracker, tracker: all, duration: 10s, traffic: clients}",
            kind.pollingShare,
            100);

    assertThat(run.getTotal(Metric.PACED_REPLIES)).isZero();
    assertThat(sumSeries(run, Metric.REFUSED_LIST_REQUESTS, 30, 100)).isZero();
  }

  @ExpectedFailure("outage-retry-rate")
  @Test
  void outageRaisesTheSendRateByAtMostHalf() throws IOException {
    Measurements run =
        runScenario(
            "packet_limit: 1.2",
            "{at: 20s, event: partition_tracker, tracker: all, duration: 10s, traffic: clients}");

    long peakCount =
        IntStream.range(20, 60)
            .mapToLong(second -> sumSeries(run, Metric.RESIDENT_EXCHANGES, second, second + 5))
            .max()
            .orElseThrow();
    assertThat(4.0 * peakCount / sumSeries(run, Metric.RESIDENT_EXCHANGES, 0, 20))
        .isLessThanOrEqualTo(1.5);
  }

  @ParameterizedTest
  @EnumSource
  void lossyNetworkIsPacedOnlyBriefly(ViewerKind kind) throws IOException {
    Measurements run =
        runScenario(
            "",
            "{at: 0s, event: degrade_datagrams, duration: 100s, datagrams: {loss: 0.15}}",
            kind.pollingShare,
            100);

    assertThat(sumSeries(run, Metric.PACED_REPLIES, 50, 100)).isZero();
  }

  private Measurements runScenario(String trackerSettings, String event) throws IOException {
    return runScenario(trackerSettings, event, ViewerKind.HINTS);
  }

  private Measurements runScenario(String trackerSettings, String event, ViewerKind kind)
      throws IOException {
    return runScenario(trackerSettings, event, kind.pollingShare, 100);
  }

  private Measurements runScenario(
      String trackerSettings, String event, int pollingShare, int durationSeconds)
      throws IOException {
    return runScenario(trackerSettings, event, pollingShare, durationSeconds, 1);
  }

  private Measurements runScenario(
      String trackerSettings, String event, int pollingShare, int durationSeconds, long seed)
      throws IOException {
    Path base = Path.of("../scenarios/steady.yaml").toAbsolutePath();
    Scenario scenario =
        ScenarioLoader.loadScenario(
            Files.writeString(
                directory.resolve("test.yaml"),
                SMALL_WORLD.formatted(
                    base, durationSeconds, pollingShare, trackerSettings, event)));
    Measurements measurements =
        Simulation.run(World.createWorld(scenario, seed), Policy.SOWATCH, 0.1, 1, _ -> {})
            .measurements();
    assertThat(measurements.getViolationExamples()).isEmpty();
    return measurements;
  }

  /** Returns the needs from {@code startSecond} on that had no reply within 3 s. */
  private static long countLateReplies(Measurements run, int startSecond) {
    return sumSeries(run, Metric.UNANSWERED_NEEDS, startSecond, 100)
        + sumSeries(run, Metric.POSTPONED_NEEDS, startSecond, 100);
  }

  private static long sumSeries(Measurements run, Metric metric, int startSecond, int endSecond) {
    return Arrays.stream(run.getSeries(metric), startSecond, endSecond).sum();
  }
}
