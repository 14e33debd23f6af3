package com.sowatch.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.lab.scenario.Scenario;
import com.sowatch.lab.scenario.ScenarioLoader;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class HostSettingsTest {
  @Test
  void defaultThreadCountCoversTheViewersOfJoinEvents() throws IOException {
    // 20,000 viewers, and 1,000,000 that join.
    Scenario scenario = ScenarioLoader.loadScenario(Path.of("../scenarios/one-title.yaml"));

    assertThat(HostSettings.chooseThreadCount(scenario, 10)).isEqualTo(5);
    assertThat(HostSettings.chooseThreadCount(scenario, 1)).isEqualTo(20);
  }
}
