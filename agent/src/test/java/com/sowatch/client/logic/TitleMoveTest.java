package com.sowatch.client.logic;

import org.junit.jupiter.api.Test;

class TitleMoveTest extends ClusterFixture {
  @Test
  void cachedCopyOfASplitTitleServesTheViewersOfItsPartition() {
    cluster.moveTitle(TITLE, 1);
    TestViewer peer = cluster.addViewer(1);
    peer.inventory.addPieces(TITLE.id(), 0, 200);
    peer.play(createTitle(2, 4_000), 0);
    cluster.runFor(45_000);

    viewer.play(TITLE, 0);
    viewer.fetchPieces(12);

    assertAssignedSource(viewer.fetchPieces(5), peer);
  }
}
