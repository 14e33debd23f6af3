package com.sowatch.tracker.map;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RenumberingTest {
  @Test
  void missingVersionIsAbandonedOnlyOnceNoMemberMayHaveIt(@TempDir Path directory)
      throws Exception {
    try (var cluster = new TestCluster(directory, 5)) {
      cluster.nodes.get(0).pushFullMaps(10);
      cluster.assertConverges(1, 10);
      cluster.nodes.get(0).stopNode();
      cluster.nodes.get(1).stopNode();
      cluster.nodes.get(2).pushCostPatch(20);
      cluster.nodes.subList(2, 5).forEach(TestCluster.Node::stopNode);
      cluster.nodes.subList(3, 5).forEach(node -> node.isMember = false);
      cluster.table.put(ControlMapCluster.RENUMBERING_KEY, "");
      cluster.nodes.get(0).startNode();
      cluster.nodes.get(1).startNode();

      Thread.sleep(Duration.ofSeconds(5));
      assertThat(cluster.table).containsKey(ControlMapCluster.RENUMBERING_KEY);

      cluster.nodes.get(2).isMember = false;
      TestCluster.waitUntil(() -> !cluster.table.containsKey(ControlMapCluster.RENUMBERING_KEY));
      long version = VersionInfo.parseVersion(cluster.table.get(MapPublisher.HEAD_KEY));
      assertThat(version).isGreaterThan(2);
      cluster.assertConverges(version, 10);
    }
  }
}
