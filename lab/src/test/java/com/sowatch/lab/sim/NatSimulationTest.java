package com.sowatch.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.lab.baseline.Policy;
import com.sowatch.lab.check.Measurements;
import com.sowatch.lab.check.Metric;
import com.sowatch.lab.check.Promise;
import com.sowatch.lab.scenario.Scenario;
import com.sowatch.lab.scenario.ScenarioLoader;
import com.sowatch.lab.workload.World;
import com.sowatch.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs one title of a few hundred viewers behind modelled routers. */
class NatSimulationTest {
  private static final String SCENARIO =
      """
      extends: %s
      warm_up: 30s
      duration: 40s
      network: {isps: 2, groups: 4, reachability: {%s}}
      catalogue: {titles: 1}
      servers: {classes: {standard: {clusters: 2, machines: 1}}}
      viewers: {count: 400, sessions: {seeks_per_hour: 30}, faults: {unreachable_share: 0}}
      %s
      """;

  private static final String HOMES_MIX =
      "open: 0.1, independent_mapping: 0.72, dependent_mapping: 0.15, udp_blocked: 0.03";

  private static final int BROWSER_COUNT = 1_000;

  /** The gate's allowance while viewers reach no quorum. */
  private static final double MAX_OUTAGE_SEND_RATE = 0.34;

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({
    "SOWATCH, independent_mapping",
    "SOWATCH, accepting_input",
    "VIEWER_RANKED_STICKY, independent_mapping",
    "VIEWER_RANKED_STICKY, accepting_input",
    "VIEWER_RANKED, independent_mapping"
  })
  void peersBehindNatConnectByRendezvous(Policy policy, String kind) throws IOException {
    Measurements measurements = runScenario(policy, kind + ": 1", "");

    assertThat(computePeerShare(measurements)).isGreaterThan(0.7);
    assertThat(measurements.getTotal(Metric.NOTICES)).isPositive();
    assertThat(measurements.getTotal(Metric.FAILED_PATHS))
        .isLessThan(measurements.getTotal(Metric.PATHS) / 10);
    assertPlaysWithoutFault(measurements);
  }

  @ParameterizedTest
  @CsvSource({
    "SOWATCH, 'dependent_mapping: 0.7, udp_blocked: 0.3'",
    "SOWATCH, 'open: 0.5, independent_mapping: 0.5, failed_pair_share: 1'",
    "VIEWER_RANKED_STICKY, 'dependent_mapping: 0.7, udp_blocked: 0.3'",
    "VIEWER_RANKED_STICKY, 'open: 0.5, independent_mapping: 0.5, failed_pair_share: 1'"
  })
  void serversCarryViewersThatCanReachNoPeer(Policy policy, String mix) throws IOException {
    Measurements measurements = runScenario(policy, mix, "");

    assertThat(computePeerShare(measurements)).isZero();
    assertPlaysWithoutFault(measurements);
  }

  @ParameterizedTest
  @EnumSource(names = {"SOWATCH", "VIEWER_RANKED_STICKY"})
  void viewersWithoutHolePunchingUseOpenPeers(Policy policy) throws IOException {
    Measurements measurements =
        runScenario(policy, "open: 0.4, dependent_mapping: 0.4, udp_blocked: 0.2", "");

    // Open viewers alone could account for 0.4.
    assertThat(computePeerShare(measurements)).isGreaterThan(0.6);
    assertPlaysWithoutFault(measurements);
  }

  /** Few open peers hold a given piece, so many pieces of the others need a relay. */
  @ParameterizedTest
  @ValueSource(strings = {"", "timeline: [{at: 5s, event: kill_tracker, tracker: busiest}]"})
  void openPeersRelayBetweenRoutersThatCannotConnect(String overrides) throws IOException {
    Measurements measurements =
        runScenario(
            Policy.SOWATCH, "open: 0.1, dependent_mapping: 0.8, udp_blocked: 0.1", overrides);

    assertThat(measurements.getTotal(Metric.RELAYED_BYTES))
        .isGreaterThan(measurements.getTotal(Metric.PLAYED_BYTES) / 50);
    assertThat(measurements.getTotal(Metric.RELAY_DETOUR_BYTES)).isZero();
    assertPlaysWithoutFault(measurements);
  }

  @Test
  void withoutTraversalNoPeerBehindNatUploads() throws IOException {
    Measurements measurements =
        runScenario(Policy.SOWATCH, "independent_mapping: 1", "trackers: {traversal: off}");

    assertThat(computePeerShare(measurements)).isZero();
    assertThat(measurements.getTotal(Metric.NOTICES)).isZero();
    assertPlaysWithoutFault(measurements);
  }

  @Test
  void checkerFlagsRankingThatIsBlindToReachability() throws IOException {
    Measurements measurements =
        runScenario(Policy.SOWATCH, HOMES_MIX, "trackers: {traversal: blind}");

    assertThat(measurements.getViolationExamples())
        .isNotEmpty()
        .allMatch(violation ->
            violation.promise() == Promise.LIVE_SOURCE
                && violation.description().contains("which is"));
  }

  /** A router admits a notice only from a tracker that its host has lately sent to. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "event: kill_tracker, tracker: busiest",
        "event: change_viewer_addresses, over: 5s"
      })
  void rendezvousResumesAfterAnEvent(String event) throws IOException {
    Measurements measurements =
        runScenario(
            Policy.SOWATCH, "independent_mapping: 1", "timeline: [{at: 0s, %s}]".formatted(event));

    assertThat(computePeerShare(measurements)).isGreaterThan(0.6);
    assertThat(measurements.getViolationExamples()).isEmpty();
    assertThat(measurements.getTotal(Metric.LATE_PIECES)).isZero();
  }

  private static void assertPlaysWithoutFault(Measurements measurements) {
    assertThat(measurements.getViolationExamples()).isEmpty();
    assertThat(measurements.getTotal(Metric.PIECES)).isGreaterThan(3_000);
    assertThat(measurements.getTotal(Metric.LATE_PIECES)).isZero();
    // An open viewer that loses its unsolicited reflection takes itself to be filtered.
    assertThat(measurements.getTotal(Metric.MISCLASSIFIED_EXCHANGES))
        .isLessThanOrEqualTo(measurements.getTotal(Metric.RESIDENT_EXCHANGES) / 100);
  }

  private static double computePeerShare(Measurements measurements) {
    return (double)
            (measurements.getTotal(Metric.LOCAL_PEER_BYTES)
                + measurements.getTotal(Metric.CROSS_ISP_PEER_BYTES))
        / measurements.getTotal(Metric.PLAYED_BYTES);
  }

  private Measurements runScenario(Policy policy, String mix, String overrides) throws IOException {
    String text =
        SCENARIO.formatted(Path.of("../scenarios/steady.yaml").toAbsolutePath(), mix, overrides);
    return runScenario(policy, text);
  }

  private Measurements runScenario(Policy policy, String text) throws IOException {
    Scenario scenario =
        ScenarioLoader.loadScenario(Files.writeString(directory.resolve("test.yaml"), text));
    return Simulation.run(World.createWorld(scenario, 1), policy, 0.1, 1, _ -> {}).measurements();
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.5, 1})
  void browsersConnectBySignals(double browserShare) throws IOException {
    Measurements measurements =
        runScenario(Policy.SOWATCH, "independent_mapping: 1, browser_share: " + browserShare, "");

    assertThat(computePeerShare(measurements)).isGreaterThan(0.6);
    assertThat(measurements.getTotal(Metric.FAILED_PATHS))
        .isLessThan(measurements.getTotal(Metric.PATHS) / 10);
    assertPlaysWithoutFault(measurements);
  }

  /** A surviving gateway paces its handshakes, which spreads the return. */
  @Test
  void browsersReturnFromADeadGatewayWithinTheSendRate() throws IOException {
    Measurements measurements = runBrowserOutage(0.5, "30s");

    assertPlaysWithoutFault(measurements);
    assertThat(computePeakSendRate(measurements)).isLessThan(MAX_OUTAGE_SEND_RATE);
  }

  @Test
  void browsersThatReturnAtOnceHaveNoLatePiece() throws IOException {
    assertPlaysWithoutFault(runBrowserOutage(1, "0s"));
  }

  @ExpectedFailure("browser-return")
  @Test
  void browsersThatReturnAtOnceStayWithinTheSendRate() throws IOException {
    assertThat(computePeakSendRate(runBrowserOutage(1, "0s"))).isLessThan(MAX_OUTAGE_SEND_RATE);
  }

  /**
   * That {@code share} of the browsers reaches no tracker for 30 s, from a time within {@code
   * spread}.
   */
  private Measurements runBrowserOutage(double share, String spread) throws IOException {
    String text =
        """
        extends: %s
        warm_up: 60s
        duration: 100s
        network: {isps: 2, groups: 4}
        catalogue: {titles: 4, ranks_per_title: 1}
        servers: {classes: {standard: {clusters: 4}}}
        viewers: {count: %d}
        timeline:
          - {at: 10s, event: partition_viewers, select: {share: %s}, over: %s, duration: 30s, from: [trackers]}
        """
            .formatted(
                Path.of("../scenarios/web-gateway-failure.yaml").toAbsolutePath(),
                BROWSER_COUNT,
                share,
                spread);
    return runScenario(Policy.SOWATCH, text);
  }

  /** Returns the datagrams for each browser and second in the busiest 5 s. */
  private static double computePeakSendRate(Measurements measurements) {
    long[] counts = measurements.getSeries(Metric.RESIDENT_EXCHANGES);
    return IntStream.rangeClosed(0, counts.length - 5)
            .mapToLong(start -> Arrays.stream(counts, start, start + 5).sum())
            .max()
            .orElseThrow()
        / (5.0 * BROWSER_COUNT);
  }
}
