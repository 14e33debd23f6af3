package com.sowatch.tracker.control;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ColdStartTest {
  @TempDir private Path directory;

  @Test
  void silentHostsDoNotProveThatTheClusterHasKeptRunning() throws Exception {
    try (var group = new MockControlGroup(directory)) {
      MockControlGroup.Node node = group.addNode();
      node.isPartitioned = true;
      List<Integer> nodeIds = List.of(1, 2, 3);

      assertThatThrownBy(() -> node.store.getColdStartDetector().isColdStart(nodeIds, nodeIds))
          .hasMessageContaining("no title id can be assigned");
    }
  }
}
