package com.sowatch.lab.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sowatch.lab.check.Measurements;
import com.sowatch.lab.check.Metric;
import com.sowatch.lab.check.RecorderSettings;
import com.sowatch.lab.scenario.Scenario;
import com.sowatch.lab.scenario.ScenarioLoader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StabilityTest {
  private static final String KILL = "{at: 20s, event: kill_tracker, tracker: 0}";

  private final Measurements measurements =
      new Measurements(
          new RecorderSettings(0, 150_000, 30, RecorderSettings.DEFAULT_AUDIT_SHARE, null));

  @TempDir Path directory;

  @BeforeEach
  void fillNormalLevels() {
    for (Metric metric :
        List.of(
            Metric.PIECES,
            Metric.GATED_PIECES,
            Metric.PLAYED_BYTES,
            Metric.RESIDENT_EXCHANGES,
            Metric.LISTS,
            Metric.LIST_REQUESTS)) {
      fillSeconds(metric, 0, 150, 100);
    }
    fillSeconds(Metric.LOCAL_SERVER_BYTES, 0, 150, 5);
  }

  @Test
  void retryStormMissesGate() throws IOException {
    fillSeconds(Metric.RESIDENT_EXCHANGES, 23, 28, 150);
    assertThat(createReport(KILL).isGateMet()).isTrue();

    fillSeconds(Metric.RESIDENT_EXCHANGES, 23, 24, 200);
    assertThat(createReport(KILL).listNotes())
        .containsExactly("send_rate_ratio_beyond_allowance is 1.6; the limit is 1.5");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          200 | {at: 20s, event: pause_tracker, tracker: 0, duration: 10s}
          340 | {at: 20s, event: pause_tracker, tracker: all, duration: 10s}
          """)
  void faultAllowsAbsoluteSendRateUntilRecoveryIsDue(int allowedCount, String timeline)
      throws IOException {
    fillSeconds(Metric.VIEWER_DELTA, 0, 1, 1_000);
    fillSeconds(Metric.RESIDENT_EXCHANGES, 20, 60, allowedCount);
    assertThat(createReport(timeline).isGateMet()).isTrue();

    fillSeconds(Metric.RESIDENT_EXCHANGES, 30, 31, allowedCount + 1);
    assertThat(createReport(timeline).isGateMet()).isFalse();

    // A crowd's viewers do not raise the allowance.
    fillSeconds(Metric.VIEWER_DELTA, 21, 22, 1_000);
    assertThat(createReport(timeline).isGateMet()).isFalse();

    fillSeconds(Metric.RESIDENT_EXCHANGES, 20, 65, allowedCount);
    assertThat(createReport(timeline).isGateMet()).isFalse();
  }

  @Test
  void hintBurstMissesGate() throws IOException {
    fillSeconds(Metric.VIEWER_DELTA, 0, 1, 1_000);
    fillSeconds(Metric.HINTS, 0, 150, 19);
    assertThat(createReport(KILL).isGateMet()).isTrue();

    fillSeconds(Metric.HINTS, 30, 31, 50);
    assertThat(createReport(KILL).listNotes())
        .singleElement()
        .asString()
        .startsWith("hint_rate_worst_5s is 0.025");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          50 | {at: 20s, event: kill_tracker, tracker: busiest}
          50 | {at: 20s, event: partition_tracker, tracker: 1, duration: 60s, traffic: clients}
          50 | {at: 20s, event: degrade_datagrams, duration: 60s, datagrams: {loss: 0.2}}
          50 | {at: 20s, event: kill_tracker, tracker: 0}, {at: 20s, event: kill_tracker, tracker: 3}
          70 | {at: 20s, event: partition_tracker, tracker: all, duration: 20s, traffic: clients}
          70 | {at: 20s, event: degrade_datagrams, duration: 20s, datagrams: {loss: 1}}
          70 | {at: 20s, event: partition_viewers, duration: 20s, from: [trackers]}
          90 | {at: 20s, event: kill_tracker, tracker: 0}, {at: 20s, event: kill_tracker, tracker: 1}, {at: 60s, event: restart_tracker, tracker: 1}
          60 | {at: 20s, event: kill_tracker, tracker: busiest}, {at: 25s, event: restart_tracker, tracker: previous}, {at: 30s, event: pause_tracker, tracker: another, duration: 50s}
          """)
  void serverShareMustRecoverOnTime(int recoverySecond, String timeline) throws IOException {
    fillSeconds(Metric.LOCAL_SERVER_BYTES, 20, recoverySecond, 95);
    assertThat(createReport(timeline).json().at("/stability/server_share_rise").asDouble())
        .isZero();

    fillSeconds(Metric.LOCAL_SERVER_BYTES, 20, recoverySecond + 1, 95);
    assertThat(createReport(timeline).listNotes())
        .containsExactly("server_share_rise is 9%; the limit is 2%");
  }

  @Test
  void refusalsAreExcusedOnlyWithoutQuorum() throws IOException {
    String outage = "{at: 20s, event: pause_tracker, tracker: all, duration: 10s}";
    fillSeconds(Metric.REFUSED_LIST_REQUESTS, 20, 60, 50);
    assertThat(createReport(outage).isGateMet()).isTrue();
    assertThat(createReport(KILL).isGateMet()).isFalse();

    fillSeconds(Metric.REFUSED_LIST_REQUESTS, 20, 61, 50);
    assertThat(createReport(outage).isGateMet()).isFalse();
  }

  @Test
  void deferredRefreshesAreExcusedOnlyAroundAFault() throws IOException {
    String pause = "{at: 20s, event: pause_tracker, tracker: 0, duration: 10s}";
    fillSeconds(Metric.DEFERRED_LIST_REQUESTS, 20, 60, 50);
    assertThat(createReport(pause).isGateMet()).isTrue();

    fillSeconds(Metric.DEFERRED_LIST_REQUESTS, 20, 61, 50);
    assertThat(createReport(pause).isGateMet()).isFalse();
  }

  @Test
  void referenceSeparatesWorkloadFromFault() throws IOException {
    String crowd = "{at: 20s, event: join, viewers: 10, over: 60s}";
    fillSeconds(Metric.LOCAL_SERVER_BYTES, 20, 80, 10);
    Report reference = createReport(crowd);
    Report report = createReport(crowd + "," + KILL);
    assertThat(report.isGateMet()).isFalse();
    assertThat(report.withReference(reference).isGateMet()).isTrue();
    assertThatThrownBy(() -> report.withReference(report)).hasMessageContaining("has faults");

    fillSeconds(Metric.LOCAL_SERVER_BYTES, 20, 80, 13);
    assertThat(createReport(crowd + "," + KILL).withReference(reference).listNotes())
        .containsExactly("server_share_rise is 3%; the limit is 2%");
  }

  @Test
  void earlyFaultDoesNotRemoveAStabilityLimit() throws IOException {
    assertThat(createReport(KILL.replace("20s", "4s")).listNotes())
        .anyMatch(note -> note.startsWith("send_rate_ratio is unknown"))
        .anyMatch(note -> note.startsWith("server_share_rise is unknown"));
    assertThat(createReport(KILL.replace("20s", "9s")).isGateMet()).isFalse();
  }

  @Test
  void runWithoutListsOrAnsweredAuditsIsVoid() throws IOException {
    fillSeconds(Metric.LISTS, 0, 150, 0);
    fillSeconds(Metric.STARTED_AUDITS, 20, 21, 1);
    assertThat(createReport(KILL).listNotes())
        .contains("no list was received while scoring", "no audit of holdings was answered");
  }

  private void fillSeconds(Metric metric, int start, int end, long value) {
    Arrays.fill(measurements.getSeries(metric), start, end, value);
  }

  private Report createReport(String timeline) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("scenario.yaml"),
            "extends: %s\nduration: 150s\ntrackers: {zones: 3}\ntimeline: [%s]\n"
                .formatted(Path.of("../scenarios/steady.yaml").toAbsolutePath(), timeline));
    Scenario scenario = ScenarioLoader.loadScenario(file);
    return Report.createReport(
        RunDescription.describeRun(scenario, "sim", "sowatch", 1, 1, List.of()),
        new RunResult(measurements, Map.of(), List.of()));
  }
}
