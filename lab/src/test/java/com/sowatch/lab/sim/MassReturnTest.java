package com.sowatch.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.lab.baseline.Policy;
import com.sowatch.lab.report.Report;
import com.sowatch.lab.report.RunDescription;
import com.sowatch.lab.scenario.Scenario;
import com.sowatch.lab.scenario.ScenarioLoader;
import com.sowatch.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MassReturnTest {
  @Test
  @ExpectedFailure("K31")
  void meetsTheGate(@TempDir Path directory) throws IOException {
    Scenario scenario =
        ScenarioLoader.loadScenario(
            Files.writeString(
                directory.resolve("small.yaml"),
                """
                extends: %s
                warm_up: 40s
                duration: 280s
                network: {isps: 6, groups: 60, groups_per_metro: 5}
                catalogue: {titles: 60}
                servers: {classes: {standard: {clusters: 10, machines: 1}}}
                viewers: {count: 500}
                """
                    .formatted(Path.of("../scenarios/mass-return.yaml").toAbsolutePath())));
    Report reference = runScenario(scenario.withTimeline(scenario.timeline().subList(1, 2)));

    assertThat(runScenario(scenario).withReference(reference).json().at("/gate/misses")).isEmpty();
  }

  private static Report runScenario(Scenario scenario) {
    return Report.createReport(
        RunDescription.describeRun(scenario, "sim", "sowatch", 1, 1, List.of()),
        Simulation.run(scenario, 1, Policy.SOWATCH, _ -> {}));
  }
}
