package com.sowatch.client.logic;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Title;
import com.sowatch.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** The demo's first two viewers, with its original timing: joins 2 s apart, and no lead. */
class CloseFollowerTest extends ClusterFixture {
  private static final Title DEMO_TITLE =
      new Title(1, 19_500_000, Title.DEFAULT_PIECE_BYTES, 3_200);

  @Test
  void followerGetsMostPiecesFromAViewerTwoSecondsAhead() {
    assertThat(countPeerPieces(2_000, true)).isGreaterThan(DEMO_TITLE.getPieceCount() / 2);
  }

  @Test
  void followerGetsMostPiecesFromAViewerTenSecondsAhead() {
    assertThat(countPeerPieces(10_000, true)).isGreaterThan(DEMO_TITLE.getPieceCount() / 2);
  }

  @Test
  void followerLeavesItsServerForAViewerTwoSecondsAhead() {
    assertThat(countPeerPieces(2_000, false)).isPositive();
  }

  @Test
  @ExpectedFailure("K30")
  void followerOnAServerGetsMostPiecesFromAViewerTwoSecondsAhead() {
    assertThat(countPeerPieces(2_000, false)).isGreaterThan(DEMO_TITLE.getPieceCount() / 2);
  }

  private long countPeerPieces(int leadMs, boolean isLeaderFreeAtJoin) {
    cluster.isStartDirect = true;
    server.uploadBytesPerMs = 40_000;
    TestViewer leader = cluster.addViewer(2);
    leader.uploadBytesPerMs = 40_000;
    leader.agent.setSlotCount(isLeaderFreeAtJoin ? 2 : 0, cluster.nowMs);
    leader.play(DEMO_TITLE, 0);
    cluster.runFor(leadMs);
    TestViewer follower = cluster.addViewer(2);
    follower.play(DEMO_TITLE, 0);
    if (!isLeaderFreeAtJoin) {
      cluster.scheduleEvent(
          cluster.nowMs + 1_500,
          () -> {
            leader.agent.setSlotCount(2, cluster.nowMs);
            leader.poll();
          });
    }
    return follower.fetchPieces(DEMO_TITLE.getPieceCount()).stream()
        .filter(transfer -> !transfer.getSource().isServer())
        .count();
  }
}
