package com.sowatch.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.lab.baseline.Policy;
import com.sowatch.lab.check.Measurements;
import com.sowatch.lab.check.Metric;
import com.sowatch.lab.scenario.ScenarioLoader;
import com.sowatch.lab.workload.World;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The operator's control of peers, with real viewers' logic. */
class RolloutTest {
  @TempDir private Path directory;

  @Test
  void peersFollowTheCohortAndStopWithinTwentySeconds() throws IOException {
    String text =
        """
        extends: %s
        timeline:
          - {at: -1h, event: change_peers, rollout_percent: 30}
          - {at: 30s, event: change_peers}
          - {at: 90s, event: change_peers, enabled: false}
        """
            .formatted(Path.of("../scenarios/fault-base.yaml").toAbsolutePath());
    var scenario =
        ScenarioLoader.loadScenario(Files.writeString(directory.resolve("test.yaml"), text));

    Measurements actual =
        Simulation.run(World.createWorld(scenario, 1), Policy.SOWATCH, 0, 1, _ -> {})
            .measurements();

    assertThat(actual.getTotal(Metric.FORBIDDEN_PEER_BYTES)).isZero();
    assertThat(sumPeerBytes(actual, 0, 30)).isPositive();
    assertThat(sumPeerBytes(actual, 60, 90)).isGreaterThan(2 * sumPeerBytes(actual, 0, 30));
    assertThat(sumPeerBytes(actual, 110, 150)).isZero();
    assertThat(actual.getTotal(Metric.STALL_MS)).isZero();
  }

  private static long sumPeerBytes(Measurements measurements, int start, int end) {
    return Arrays.stream(measurements.getSeries(Metric.LOCAL_PEER_BYTES), start, end).sum()
        + Arrays.stream(measurements.getSeries(Metric.CROSS_ISP_PEER_BYTES), start, end).sum();
  }
}
