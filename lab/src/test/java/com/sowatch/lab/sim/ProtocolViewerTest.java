package com.sowatch.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.sowatch.lab.baseline.Policy;
import com.sowatch.lab.check.TestScenarios;
import com.sowatch.lab.report.Report;
import com.sowatch.lab.report.RunDescription;
import com.sowatch.lab.scenario.Scenario;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Compares one workload with full viewers only, and with 80% of protocol viewers. */
final class ProtocolViewerTest {
  private static final JsonNode FULL = createReport(0);
  private static final JsonNode MIXED = createReport(0.8);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "list_count",
        "datagrams_per_viewer_second",
        "datagrams_per_viewer_second_worst_5s",
        "datagrams_from_trackers_per_viewer_second"
      })
  void trackersGetTheSameLoad(String key) {
    assertThat(MIXED.get(key).asDouble()).isCloseTo(FULL.get(key).asDouble(), withinPercentage(10));
  }

  @ParameterizedTest
  @ValueSource(strings = {"join", "refresh", "repair", "heartbeat"})
  void protocolViewersSendTheSameMixOfExchanges(String purpose) {
    String path = "/exchange_share_by_purpose/" + purpose;

    assertThat(MIXED.at("/clients/protocol_viewer" + path).asDouble())
        .isPositive()
        .isCloseTo(FULL.at("/clients/full_viewer" + path).asDouble(), withinPercentage(10));
  }

  @Test
  void onlyFullViewersAreScored() {
    double fullShare =
        MIXED.at("/clients/full_viewer/count").asDouble() / MIXED.get("viewer_count").asDouble();

    assertThat(MIXED.get("violation_examples")).isEmpty();
    assertThat(MIXED.get("viewer_count")).isEqualTo(FULL.get("viewer_count"));
    assertThat(fullShare).isCloseTo(0.2, within(0.03));
    assertThat(MIXED.get("piece_count").asDouble())
        .isCloseTo(fullShare * FULL.get("piece_count").asDouble(), withinPercentage(3));
    assertThat(MIXED.get("server_share").asDouble())
        .isCloseTo(FULL.get("server_share").asDouble(), within(0.03));
    assertThat(MIXED.get("model").asString()).contains("Protocol viewers");
    assertThat(FULL.get("clients").has("protocol_viewer")).isFalse();
  }

  @Test
  void protocolViewersGetAsManyPiecesWithoutTransfers() {
    assertThat(
            MIXED.at("/totals/computed_pieces").asDouble()
                + MIXED.at("/totals/transfers").asDouble())
        .isCloseTo(FULL.at("/totals/transfers").asDouble(), withinPercentage(10));
  }

  @Test
  void datagramsAreTheExchangesOfAllClientsAndTheProbes() {
    double viewerCount = MIXED.get("viewer_count").asDouble();
    double perSecond =
        MIXED
                .get("clients")
                .valueStream()
                .mapToDouble(kind ->
                    kind.get("exchanges_per_viewer_second").asDouble()
                        * kind.path("count").asDouble(viewerCount))
                .sum()
            + MIXED.at("/totals/probes").asDouble() / MIXED.at("/run/scored_seconds").asDouble();

    assertThat(MIXED.get("datagrams_per_viewer_second").asDouble())
        .isCloseTo(perSecond / viewerCount, withinPercentage(0.2));
  }

  private static JsonNode createReport(double protocolViewerShare) {
    Scenario scenario =
        TestScenarios.loadScenario("protocol-viewers.yaml")
            .withProtocolViewerShare(protocolViewerShare);
    return Report.createReport(
            RunDescription.describeRun(scenario, "sim", Policy.SOWATCH.getName(), 1, 1, List.of()),
            Simulation.run(scenario, 1, Policy.SOWATCH, _ -> {}))
        .json();
  }
}
