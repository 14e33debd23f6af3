package com.sowatch.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.lab.scenario.Scenario;
import com.sowatch.lab.scenario.ScenarioLoader;
import com.sowatch.launcher.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TrackerTimelineTest {
  @Test
  void recoveryAfterTheEndVoidsTheRun(@TempDir Path directory) throws Exception {
    Scenario scenario =
        ScenarioLoader.loadScenario(
            Files.writeString(
                directory.resolve("scenario.yaml"),
                """
                extends: %s
                warm_up: 10s
                duration: 60s
                trackers: {count: 3, shards: 1}
                timeline: [{at: 1s, event: restart_tracker, tracker: 0}]
                """
                    .formatted(Path.of("../scenarios/steady.yaml").toAbsolutePath())));
    try (var cluster =
        LocalCluster.start(new LocalCluster.Settings(directory.resolve("run"), 3, 1))) {
      var fleet = new LocalFleet(cluster, List.of());
      var state = new RunState(cluster.getAdminClient().getDirectory());

      // By this clock the restart, and so the recovery, come after the end of the run.
      new TrackerTimeline(scenario, fleet, state, new ClusterMonitor(fleet, state))
          .applyEvents(RunClock.startAt(Instant.now().minusSeconds(71)));

      assertThat(state.voidReasons).singleElement().asString().contains("too late");
    }
  }
}
