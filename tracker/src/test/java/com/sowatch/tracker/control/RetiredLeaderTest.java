package com.sowatch.tracker.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RetiredLeaderTest {
  private static final int LEADER_ID = 1;

  @Test
  void removedLeaderIsFollowedOnlyUntilTheCopyHasALaterEpoch(@TempDir Path directory)
      throws Exception {
    try (var group = new MockControlGroup(directory)) {
      ControlStore store = group.addNode().store;
      store.setRemovedNodes(nodeId -> nodeId == LEADER_ID);
      store.confirmCopy();
      assertThat(store.fetchChanges(LEADER_ID, false)).isTrue();
      store.getCopy().applyTransaction(Transaction.createEpochStart(0));
      long revision = store.getCopy().getRevision();

      assertThat(store.fetchChanges(LEADER_ID, false)).isFalse();

      assertThat(store.getCopy().getRevision()).isEqualTo(revision);
    }
  }
}
