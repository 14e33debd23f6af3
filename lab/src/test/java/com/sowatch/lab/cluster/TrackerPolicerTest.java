package com.sowatch.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.lab.scenario.Scenario;
import com.sowatch.lab.scenario.ScenarioLoader;
import com.sowatch.protocol.Endpoint;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class TrackerPolicerTest {
  @Test
  void everyTrackerGetsMultipleOfBusiestSteadyLoadOverAllItsPorts() throws IOException {
    Scenario scenario = ScenarioLoader.loadScenario(Path.of("../scenarios/packet-limit.yaml"));
    var policer = new TrackerPolicer(scenario, endpoint -> "node " + endpoint.port() / 10);
    long startMs = scenario.getWarmUpMs();
    for (long nowMs = 0; nowMs < startMs; nowMs++) {
      assertThat(policer.tryPassPacket(createEndpoint(10 + (int) nowMs % 2), nowMs)).isTrue();
    }

    int passedCount = 0;
    for (long nowMs = startMs; nowMs < startMs + 10_000; nowMs++) {
      for (int port = 20; port < 25; port++) {
        passedCount += policer.tryPassPacket(createEndpoint(port), nowMs) ? 1 : 0;
      }
    }

    // 1.2 times 1,000 a second, for 10 s and a burst of 0.2 s.
    assertThat(passedCount).isBetween(12_230, 12_250);
  }

  private static Endpoint createEndpoint(int port) {
    return Endpoint.fromSocketAddress(
        new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
  }
}
