package com.sowatch.cli.lab;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class ClusterNatTest {
  @Test
  @Timeout(300)
  void realTrackerClassifiesAndConnectsPeersBehindModelledRouters(@TempDir Path directory)
      throws IOException {
    Path file = directory.resolve("report.json");

    JsonNode report =
        LabInvocation.runLab(
                "run",
                LabInvocation.SCENARIOS.resolve("routers.yaml"),
                "--mode=cluster",
                "--seed=1",
                "--tracker-jvm-option=-XX:TieredStopAtLevel=1",
                "--tracker-jvm-option=-XX:+UseSerialGC",
                "--report=" + file)
            .readCleanReport(file);

    JsonNode totals = report.get("totals");
    assertThat(totals.get("notices").asLong()).isGreaterThan(20);
    assertThat(report.get("failed_path_share").asDouble()).isLessThan(0.3);
    assertThat(
            totals.get("misclassified_exchanges").asLong()
                + totals.get("unclassified_exchanges").asLong())
        .isLessThan(totals.get("resident_exchanges").asLong() / 10);
  }
}
