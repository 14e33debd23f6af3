package com.sowatch.cli.tracker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sowatch.launcher.LocalCluster;
import com.sowatch.launcher.LocalTracker;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class SingleFounderTest {
  @Test
  void clusterOfOneRefusesAnotherTrackerAndRestartsWithoutOperator(@TempDir Path directory)
      throws Exception {
    try (var cluster = LocalCluster.start(new LocalCluster.Settings(directory, 1, 1))) {
      LocalTracker joiner = cluster.addTracker();
      await()
          .atMost(Duration.ofSeconds(60))
          .untilAsserted(() -> assertThat(joiner.getLogFile()).content().contains("cannot grow"));
      joiner.kill();

      cluster.getTracker(1).kill();
      cluster.getTracker(1).start();

      assertThat(cluster.waitUntilReady().nodes()).hasSize(1);
    }
  }
}
