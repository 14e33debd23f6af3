package com.sowatch.lab.bytes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sowatch.lab.check.Measurements;
import com.sowatch.lab.report.Report;
import com.sowatch.lab.report.RunDescription;
import com.sowatch.lab.report.RunResult;
import com.sowatch.lab.scenario.Scenario;
import com.sowatch.lab.scenario.ScenarioLoader;
import com.sowatch.lab.workload.Geography;
import com.sowatch.lab.workload.World;
import com.sowatch.source.runtime.MonotonicClock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

class BytesRunTest {
  private static final Path SMALL_SCENARIO = Path.of("src/test/resources/bytes/small.yaml");

  /** Asserts only lower bounds on times, which a loaded machine cannot break. */
  @Test
  void runsRealTransfersOnShapedLinksAndLeavesNothingBehind() throws Exception {
    String missingRequirement = BytesRun.findMissingRequirement();
    assumeTrue(missingRequirement == null, missingRequirement);
    Scenario scenario = ScenarioLoader.loadScenario(SMALL_SCENARIO);
    Set<ProcessHandle> processes = new HashSet<>();
    Set<ProcessHandle> earlierProcesses =
        ProcessHandle.current().descendants().collect(Collectors.toSet());

    RunResult result =
        BytesRun.runScenario(
            SMALL_SCENARIO,
            scenario,
            1,
            _ -> {},
            _ -> ProcessHandle.current().descendants().forEach(processes::add));

    JsonNode report =
        Report.createReport(
                RunDescription.describeRun(scenario, "bytes", "sowatch", 1, 1, List.of()), result)
            .json();
    assertThat(report.path("violation_examples")).isEmpty();
    assertThat(report.at("/totals/checked_listings").asLong()).isPositive();
    assertThat(report.at("/totals/local_peer_bytes").asLong()).isPositive();
    assertThat(report.at("/totals/misclassified_exchanges").asLong())
        .isLessThan(report.at("/totals/timely_acknowledgements").asLong() / 4);
    assertThat(report.path("cross_isp_share").asDouble()).isPositive();
    // At 10 Mbit/s, a piece takes 200 ms, less one offloaded packet of 64 KB that may pass early.
    assertThat(report.path("fetch_p50_ms").asLong()).isGreaterThan(148);
    assertThat(report.at("/network/round_trips/same_metro/p50_ms").asDouble()).isGreaterThan(9);
    assertThat(report.at("/network/round_trips/other_isp/p50_ms").asDouble()).isGreaterThan(59);
    // The namespaces are unnamed, so they end with the processes: core, tracker, account, 2 ISPs.
    processes.removeAll(earlierProcesses);
    assertThat(processes).hasSizeGreaterThanOrEqualTo(5);
    for (ProcessHandle process : processes) {
      waitUntilNamespaceIsReleased(process);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          timeline: [{event: leave, at: 2s}]               | the event leave at 2 s
          viewers: {slot_mbit: 4}                          | viewers.slot_mbit: 4.0
          viewers: {share_cached_titles: false}            | viewers.share_cached_titles: false
          viewers: {faults: {false_accusation_share: 0.1}} | false_accusation_share
          trackers: {split_hot_titles: false}              | trackers.split_hot_titles: false
          network: {clock_drift: 0.01}                     | network.clock_drift: 0.01
          network: {groups: 65}                            | 65 groups; the limit is 64
          """)
  void refusesUnsupportedSettingByName(String setting, String description, @TempDir Path directory)
      throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("scenario.yaml"),
            "extends: " + SMALL_SCENARIO.toAbsolutePath() + "\n" + setting + "\n");
    Scenario scenario = ScenarioLoader.loadScenario(file);

    assertThatThrownBy(() -> BytesRun.runScenario(file, scenario, 1, _ -> {}, _ -> {}))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessage("bytes mode does not support " + description);
  }

  @ParameterizedTest
  @CsvSource({
    "11000, 20000, 5, 0",
    "14000, 20000, 5, 1",
    "6000, 6000, 5, 1",
    "11000, 40000, 5, 1",
    "11000, 20000, 150, 1"
  })
  void voidsRunWhoseRoundTripOrLagIsOff(int p50Us, int p99Us, int lagMs, int expectedReasonCount)
      throws IOException {
    assumeTrue(OS.LINUX.isCurrentOs(), "the result names Linux's congestion control");
    Scenario scenario = ScenarioLoader.loadScenario(SMALL_SCENARIO);
    var measurements = new Measurements(Recording.createSettings(scenario, 0));
    Histogram roundTrips =
        measurements.getHistogram(RoundTripProbe.getHistogramName(Geography.Proximity.SAME_METRO));
    roundTrips.recordValueWithCount(p50Us, 90);
    roundTrips.recordValueWithCount(p99Us, 10);
    measurements.getHistogram(IspProcess.LAG_PREFIX + 1).recordValue(lagMs);

    RunResult result =
        Fidelity.createResult(new Topology(World.createWorld(scenario, 1)), measurements, false, 1);

    assertThat(result.voidReasons()).hasSize(expectedReasonCount);
  }

  /** An orphan may stay a zombie, which has no namespace but still counts as alive. */
  private static void waitUntilNamespaceIsReleased(ProcessHandle process)
      throws InterruptedException {
    long deadlineMs = MonotonicClock.readMs() + 30_000;
    while (Files.exists(Path.of("/proc/" + process.pid() + "/ns/net"))) {
      assertThat(MonotonicClock.readMs())
          .as("process %s is still running", process)
          .isLessThan(deadlineMs);
      Thread.sleep(20);
    }
  }
}
