package com.sowatch.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.lab.baseline.Policy;
import com.sowatch.lab.check.Measurements;
import com.sowatch.lab.check.Metric;
import com.sowatch.lab.scenario.Scenario;
import com.sowatch.lab.scenario.ScenarioLoader;
import com.sowatch.lab.workload.World;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HoldingsRetentionTest {
  /** When the sources of long-silence.yaml resume, in seconds of scoring. */
  private static final int RESUME_SECOND = 304;

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void acknowledgedHoldingsOutlastFiveMinutesOfSilence(long seed) throws IOException {
    Scenario scenario = ScenarioLoader.loadScenario(Path.of("../scenarios/long-silence.yaml"));

    Measurements measurements =
        Simulation.run(World.createWorld(scenario, seed), Policy.SOWATCH, 1, 1, _ -> {})
            .measurements();

    assertThat(measurements.getViolationExamples()).isEmpty();
    long[] auditCounts = measurements.getSeries(Metric.AUDITS);
    assertThat(Arrays.stream(auditCounts, RESUME_SECOND, RESUME_SECOND + 2).sum())
        .isGreaterThan(30);
  }
}
