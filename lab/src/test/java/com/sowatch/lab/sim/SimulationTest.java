package com.sowatch.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.sowatch.lab.baseline.Policy;
import com.sowatch.lab.check.Measurements;
import com.sowatch.lab.check.Metric;
import com.sowatch.lab.report.Report;
import com.sowatch.lab.report.RunDescription;
import com.sowatch.lab.report.RunResult;
import com.sowatch.lab.scenario.Scenario;
import com.sowatch.lab.scenario.ScenarioLoader;
import com.sowatch.lab.workload.World;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

class SimulationTest {
  /** Shrinks what {@code --scale} leaves alone, and costs seconds for each run. */
  private static final String SMALL_WORLD =
      """
      warm_up: 30s
      network: {isps: 6, groups: 60, groups_per_metro: 5}
      catalogue: {titles: 20}
      servers: {classes: {standard: {clusters: 12, slots: 30000}}}
      """;

  /** One server, at a round trip of 60 ms from every viewer. */
  private static final String ONE_SERVER =
      """
      warm_up: 20s
      duration: 40s
      network: {isps: 1, groups: 1}
      catalogue: {titles: 1}
      servers: {classes: {standard: {clusters: 1, machines: 1, uplink_mbit: %d, in_isp_share: 0}}}
      viewers: {count: %d, downlink_mbit: {min: 100, max: 100}, sessions: {seeks_per_hour: 0}}
      """;

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "steady",
        "flash-crowd",
        "cost-change",
        "mass-departure",
        "tracker-failure",
        "peak",
        "lean-servers",
        "server-outage",
        "long-tail",
        "overload"
      })
  void referenceScenarioRunsWithoutViolation(String name) throws IOException {
    Scenario scenario =
        loadScenario(name, SMALL_WORLD).withScale(0.0002).withDuration(Duration.ofSeconds(320));

    RunResult result = runScenario(scenario, Policy.SOWATCH, 1, 1);

    assertThat(result.measurements().getViolationExamples()).isEmpty();
    assertThat(result.measurements().getTotal(Metric.PIECES)).isGreaterThan(20_000);
  }

  @Test
  void reportDependsOnSeedAndNotOnThreadCount() throws IOException {
    Scenario scenario =
        loadScenario(
                "steady",
                SMALL_WORLD.replace("30s", "10s")
                    + """
                    duration: 10s
                    timeline: [{at: 1s, event: kill_tracker, tracker: busiest}]
                    """)
            .withScale(0.0061);

    JsonNode report = createReport(scenario, Policy.SOWATCH, 1, 1);

    assertThat(createReport(scenario, Policy.SOWATCH, 1, 4)).isEqualTo(report);
    assertThat(createReport(scenario, Policy.SOWATCH, 2, 4).get("piece_count"))
        .isNotEqualTo(report.get("piece_count"));
    assertThat(report.at("/diagnostics/terms").values()).anyMatch(term -> term.asInt() > 1);
  }

  @Test
  void policiesRankByDeliveryCostAndNoneBeatsTheBound() throws IOException {
    Scenario scenario = loadScenario("steady", SMALL_WORLD + "duration: 30s").withScale(0.001);
    double previousCost = 0;
    for (Policy policy :
        List.of(Policy.SOWATCH, Policy.VIEWER_RANKED, Policy.RANDOM, Policy.SERVERS_ONLY)) {
      JsonNode report = createReport(scenario, policy, 1, 1);
      double serverShare = report.get("server_share").asDouble();
      double cost = serverShare + report.get("cross_isp_share").asDouble();

      assertThat(cost).as(policy.getName()).isGreaterThan(previousCost);
      assertThat(report.get("late_share").asDouble()).as(policy.getName()).isLessThan(0.001);
      if (policy == Policy.SOWATCH) {
        // Early fetching adds holders, and so lowers this policy's own reference.
        assertThat(report.get("server_share_bound").asDouble()).isBetween(0.005, serverShare);
      } else if (policy == Policy.VIEWER_RANKED) {
        assertThat(report.get("server_share_bound").asDouble()).isGreaterThan(0.01);
      }
      assertThat(report.get("delivery_cost_bound").asDouble())
          .as(policy.getName())
          .isStrictlyBetween(0.01, cost);
      previousCost = cost;
    }
  }

  @Test
  void stickyViewersCostLessThanThoseThatForgetTheirPeers() throws IOException {
    Scenario scenario = loadScenario("steady", SMALL_WORLD + "duration: 30s").withScale(0.001);

    JsonNode sticky = createReport(scenario, Policy.VIEWER_RANKED_STICKY, 1, 1);

    double cost = sticky.get("delivery_cost").asDouble();
    assertThat(cost)
        .isLessThan(
            0.8
                * createReport(scenario, Policy.VIEWER_RANKED, 1, 1)
                    .get("delivery_cost")
                    .asDouble());
    assertThat(cost).isGreaterThan(sticky.get("delivery_cost_bound").asDouble());
    assertThat(sticky.get("late_share").asDouble()).isLessThan(0.0001);
    assertThat(sticky.get("violation_count").asInt()).isZero();
  }

  @Test
  void nearestHerdsInFlashCrowdAndProductDoesNot() throws IOException {
    Scenario scenario =
        loadScenario("flash-crowd", SMALL_WORLD + "viewers: {count: 1000}\nduration: 140s")
            .withScale(0.005);
    String busyShare = "/diagnostics/cohorts/title_premiere/attempt_share_by_outcome/busy";

    assertThat(createReport(scenario, Policy.NEAREST, 1, 1).at(busyShare).asDouble())
        .isGreaterThan(0.3);
    assertThat(createReport(scenario, Policy.SOWATCH, 1, 1).at(busyShare).asDouble(0))
        .isLessThan(0.001);
  }

  @Test
  void transferTakesTwoRoundTripsPlusItsBytesAtTheDownlinkRate() throws IOException {
    Scenario scenario = loadScenario("steady", ONE_SERVER.formatted(10_000, 20));

    Measurements measurements = runScenario(scenario, Policy.SERVERS_ONLY, 1, 1).measurements();

    assertThat(measurements.getHistogram(Measurements.FETCH_TIME).getValueAtPercentile(50))
        .isCloseTo(2 * 60 + 160, within(2L));
  }

  @Test
  void firstPieceFromAServerTakesOneMoreRoundTripForTls() throws IOException {
    Scenario scenario = loadScenario("steady", ONE_SERVER.formatted(10_000, 400));

    JsonNode report = createReport(scenario, Policy.SERVERS_ONLY, 1, 1);

    assertThat(report.get("first_piece_p50_ms").asLong()).isCloseTo(3 * 60 + 160, within(4L));
  }

  @Test
  void extraBytesAreThoseReceivedAndNotPlayed() throws IOException {
    String overrides =
        ONE_SERVER
            .formatted(10_000, 200)
            .replace("seeks_per_hour: 0}", "seeks_per_hour: 120}, cache_pieces: 8");

    JsonNode report = createReport(loadScenario("steady", overrides), Policy.SERVERS_ONLY, 1, 1);

    double receivedShare = report.get("server_share").asDouble();
    assertThat(receivedShare).isGreaterThan(1.1);
    // They differ by the change in buffered pieces.
    assertThat(report.get("extra_byte_share").asDouble())
        .isCloseTo(receivedShare - 1, within(0.02));
    assertThat(report.get("map_cost_per_byte").asDouble() / receivedShare).isBetween(40.0, 60.0);
  }

  @Test
  void saturatedUplinkDeliversItsCapacity() throws IOException {
    Scenario scenario = loadScenario("steady", ONE_SERVER.formatted(200, 100));

    Measurements measurements = runScenario(scenario, Policy.SERVERS_ONLY, 1, 1).measurements();

    double mbitPerSecond = measurements.getTotal(Metric.CROSS_ISP_SERVER_BYTES) * 8e-6 / 40;
    assertThat(mbitPerSecond).isCloseTo(200, within(20.0));
    assertThat(measurements.getTotal(Metric.LATE_PIECES)).isGreaterThan(100);
  }

  @Test
  void copiesKeepThePromisesAndTheBudget() throws IOException {
    Scenario scenario =
        loadScenario("steady-copies", SMALL_WORLD)
            .withScale(0.0003)
            .withDuration(Duration.ofSeconds(400));

    var measurements = runScenario(scenario, Policy.SOWATCH, 1, 1).measurements();

    assertThat(measurements.getViolationExamples()).isEmpty();
    assertThat(
            (double) measurements.getTotal(Metric.EXTRA_BYTES)
                / measurements.getTotal(Metric.PLAYED_BYTES))
        .isBetween(0.06, 0.28);
  }

  private Scenario loadScenario(String baseName, String overrides) throws IOException {
    Path base = Path.of("../scenarios", baseName + ".yaml").toAbsolutePath();
    return ScenarioLoader.loadScenario(
        Files.writeString(directory.resolve("test.yaml"), "extends: " + base + "\n" + overrides));
  }

  private static RunResult runScenario(
      Scenario scenario, Policy policy, long seed, int threadCount) {
    return Simulation.run(World.createWorld(scenario, seed), policy, 0.1, threadCount, _ -> {});
  }

  private static JsonNode createReport(
      Scenario scenario, Policy policy, long seed, int threadCount) {
    return Report.createReport(
            RunDescription.describeRun(scenario, "sim", policy.getName(), seed, 1, List.of()),
            runScenario(scenario, policy, seed, threadCount))
        .json();
  }
}
