package com.sowatch.cli.tracker;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.cli.CommandRunner;
import com.sowatch.launcher.LocalCluster;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class PartialStatusTest {
  /** With this election timeout, tracker 1 goes on leading its shard for many seconds. */
  @Test
  void sumOfLeasesNamesTheShardsThatItOmits(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster =
        LocalCluster.start(
            new LocalCluster.Settings(directory, 3, 3),
            _ -> Map.of("election_timeout_ms", 3_000))) {
      cluster.waitForStatus(status ->
          status.isBalanced() && status.nodes().stream().allMatch(node -> node.leaderCount() == 1));
      // A later status, so that the shards that answer it are on their final leaders.
      cluster.waitForStatus(
          status -> !status.fleet().isUnknown() && status.fleet().omittedShardCount() == 0);

      cluster.getTracker(2).kill();
      cluster.getTracker(3).kill();

      assertThat(CommandRunner.forCluster(cluster).tryCommand("status").output())
          .contains("without the leases of 2 shards that did not answer");
    }
  }
}
