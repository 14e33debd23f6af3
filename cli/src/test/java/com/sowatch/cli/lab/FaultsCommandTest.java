package com.sowatch.cli.lab;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.cli.CommandRunner;
import com.sowatch.protocol.io.Json;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class FaultsCommandTest {
  @Test
  void jsonOptionPrintsTheSummary() {
    JsonNode summary =
        Json.MAPPER.readTree(
            CommandRunner.runLocal(
                "lab", "faults", "../scenarios/fault-base.yaml", "--count=1", "--json"));

    assertThat(summary.get("schedule_count").asInt()).isOne();
    assertThat(summary.get("failed_seeds")).isEmpty();
    assertThat(summary.get("piece_count").asLong()).isPositive();
  }
}
