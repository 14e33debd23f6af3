package com.sowatch.client.logic;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SharingModeTest extends ClusterFixture {
  @Test
  void turningPeersOffMovesToTheServerWithoutLatePiecesAndBack() {
    TestViewer seeder = cluster.addSeeder(TITLE, 2);
    viewer.play(TITLE, 0);
    assertAssignedSource(viewer.fetchPieces(5), seeder);

    viewer.agent.setSharingMode(SharingMode.OFF);
    viewer.poll();
    viewer.startedTransfers.clear();
    cluster.runFor(400_000);
    assertAssignedSource(viewer.startedTransfers, server);

    viewer.agent.setSharingMode(SharingMode.DOWNLOAD_ONLY);
    cluster.runFor(40_000);
    assertAssignedSource(viewer.fetchPieces(5), seeder);
    assertThat(viewer.latePieceCount).isZero();
  }
}
