package com.sowatch.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.lab.baseline.Policy;
import com.sowatch.lab.check.Measurements;
import com.sowatch.lab.check.Metric;
import com.sowatch.lab.scenario.Scenario;
import com.sowatch.lab.scenario.ScenarioLoader;
import com.sowatch.lab.workload.World;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OutageReturnTest {
  private static final int WINDOW_SECONDS = 10;
  private static final String SCENARIO =
      """
      extends: %s
      warm_up: 60s
      duration: 180s
      network: {isps: 2, groups: 4}
      catalogue: {titles: 20}
      servers: {classes: {standard: {clusters: 4, machines: 1}}}
      viewers: {count: 1500}
      trackers: {count: 3, shards: 1}
      timeline:
        - {at: 20s, event: kill_tracker, tracker: all}
        - {at: 140s, event: restart_tracker, tracker: all}
      """;

  @Test
  void serverShareIsNormalThirtySecondsAfterAnOutageOfAllTrackers(@TempDir Path directory)
      throws IOException {
    String text = SCENARIO.formatted(Path.of("../scenarios/steady.yaml").toAbsolutePath());
    Scenario scenario =
        ScenarioLoader.loadScenario(Files.writeString(directory.resolve("test.yaml"), text));

    Measurements measurements =
        Simulation.run(World.createWorld(scenario, 1), Policy.SOWATCH, 0.1, 1, _ -> {})
            .measurements();

    assertThat(computeServerShare(measurements, 170))
        .isLessThanOrEqualTo(computeServerShare(measurements, 10) + 0.02);
  }

  private static double computeServerShare(Measurements measurements, int startSecond) {
    double serverBytes =
        sumWindow(measurements, Metric.LOCAL_SERVER_BYTES, startSecond)
            + sumWindow(measurements, Metric.CROSS_ISP_SERVER_BYTES, startSecond);
    double peerBytes =
        sumWindow(measurements, Metric.LOCAL_PEER_BYTES, startSecond)
            + sumWindow(measurements, Metric.CROSS_ISP_PEER_BYTES, startSecond);
    return serverBytes / (serverBytes + peerBytes);
  }

  private static double sumWindow(Measurements measurements, Metric metric, int startSecond) {
    return Arrays.stream(measurements.getSeries(metric), startSecond, startSecond + WINDOW_SECONDS)
        .asDoubleStream()
        .sum();
  }
}
