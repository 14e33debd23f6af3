package com.sowatch.tracker.map;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SharedAddressTest {
  @Test
  void replacementAtAddressOfDeadMemberCountsOnce(@TempDir Path directory) throws Exception {
    try (var cluster = new TestCluster(directory, 4)) {
      for (TestCluster.Node node : cluster.nodes.subList(2, 4)) {
        node.stopNode();
        node.url = cluster.nodes.get(node.index - 2).url;
      }

      assertThatIOException()
          .isThrownBy(() -> cluster.nodes.getFirst().pushFullMaps(10))
          .withMessageContaining("the same admin.url");

      cluster.nodes.getLast().isMember = false;
      assertThat(cluster.nodes.getFirst().pushFullMaps(10)).isEqualTo(1);
    }
  }
}
