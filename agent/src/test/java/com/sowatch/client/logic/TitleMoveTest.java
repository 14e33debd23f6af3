package com.sowatch.client.logic;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Title;
import java.util.stream.IntStream;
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

  @Test
  void peerThatHasFinishedItsTitleMovesWithASplit() {
    TestViewer peer = cluster.addViewer(1);
    peer.inventory.addPieces(TITLE.id(), 0, 990);
    peer.play(TITLE, 990);
    cluster.runFor(60_000);

    cluster.moveTitle(TITLE, 1);
    cluster.runFor(45_000);
    viewer.play(TITLE, 0);
    viewer.fetchPieces(5);

    assertAssignedSource(viewer.fetchPieces(5), peer);
  }

  @Test
  void peerThatWatchesNothingMovesItsCachedTitleWithASplit() {
    TestViewer peer = cluster.addViewer(1);
    peer.play(TITLE, 0);
    peer.fetchPieces(30);
    peer.stop();
    cluster.runFor(30_000);

    cluster.moveTitle(TITLE, 1);
    cluster.runFor(45_000);
    viewer.play(TITLE, 0);
    viewer.fetchPieces(10);

    assertAssignedSource(viewer.fetchPieces(5), peer);
  }

  @Test
  void homeOfASplitTitleKeepsNoRecordOfItsHolders() {
    cluster.moveTitle(TITLE, 1);
    Title playedTitle =
        IntStream.iterate(2, id -> id + 1)
            .mapToObj(id -> createTitle(id, 4_000))
            .filter(title -> cluster.getShard(title, 0).equals(cluster.getShard(TITLE, 2)))
            .findFirst()
            .orElseThrow();
    TestViewer peer = cluster.addViewer(1);
    peer.inventory.addPieces(TITLE.id(), 0, 200);

    peer.play(playedTitle, 0);
    cluster.runFor(45_000);

    assertThat(cluster.getShard(TITLE, 1).hasMember(peer)).isTrue();
    assertThat(cluster.getShard(TITLE, 0).hasMember(peer)).isFalse();
  }
}
