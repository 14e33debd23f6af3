package com.sowatch.client.logic;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.SourceFailure;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.Track;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A peer whose path is not open yet never delays a piece. */
class NewSourceTest {
  private static final Title TITLE = new Title(7, 400_000_000, 2_000_000, 4_000);

  private final TestCluster cluster = new TestCluster(1, 1);
  private final TestServer server = cluster.addServer(100);

  @Test
  void threeUnreachableNeighboursDelayNoPieceAndAreNotTriedAgain() {
    List<Long> neighbourIds = List.of(addSeeder(), addSeeder(), addSeeder());
    TestViewer viewer = addViewer();
    viewer.unreachableSourceIds.addAll(neighbourIds);
    long joinMs = cluster.nowMs;

    viewer.play(TITLE, 0);
    viewer.fetchPieces(20);

    assertThat(viewer.startedTransfers.get(0).startedMs).isEqualTo(joinMs);
    assertThat(viewer.startedTransfers).hasSizeLessThan(22).allMatch(this::isFromServer);
    assertThat(viewer.latePieceCount).isZero();
    assertThat(viewer.dialedSourceIds).containsExactlyInAnyOrderElementsOf(neighbourIds);
    assertThat(viewer.getReportedFailures())
        .extracting(SourceFailure::kind)
        .containsOnly(FailureKind.NO_PATH);
  }

  @Test
  void viewerKeepsItsServersLeaseWhileANewPeerFails() {
    TestViewer viewer = addViewer();
    viewer.play(TITLE, 0);
    long leaseId = viewer.fetchPieces(3).get(2).getTicket().leaseId();

    // A hint brings the viewer to the seeder while that is still being added.
    viewer.unreachableSourceIds.add(viewer.getPeerId() + 1);
    assertThat(viewer.unreachableSourceIds).containsExactly(addSeeder());

    assertThat(viewer.fetchPieces(8))
        .allMatch(transfer -> transfer.getTicket().leaseId() == leaseId);
    assertThat(viewer.dialedSourceIds).hasSize(1);
    assertThat(viewer.latePieceCount).isZero();
  }

  @Test
  void onlyTheFirstPieceAfterAJoinOrASeekIsDirect() {
    addSeeder();
    TestViewer viewer = addViewer();

    for (int firstPiece : new int[] {0, 100}) {
      viewer.play(TITLE, firstPiece);
      assertThat(viewer.fetchPieces(4))
          .allMatch(transfer -> isFromServer(transfer) == (transfer.getPiece() == firstPiece));
    }
  }

  @Test
  void listIsRequestedWhileTheFirstPieceOfAnOpenTitleIsFetched() {
    TestViewer viewer = addViewer();
    viewer.followReaders(
        TITLE, List.of(new Track(0, TITLE.getPieceCount(), TITLE.pieceDurationMs())));
    cluster.runFor(200);

    viewer.readAt(0);

    assertThat(viewer.startedTransfers).singleElement().matches(Transfer::isDirect);
    assertThat(viewer.sentExchanges).anyMatch(exchange -> exchange.purpose() == Purpose.JOIN);
  }

  @Test
  void readerThatKeepsJumpingStillUsesPeers() {
    addSeeder();
    TestViewer viewer = addViewer();
    viewer.followReaders(
        TITLE, List.of(new Track(0, TITLE.getPieceCount(), TITLE.pieceDurationMs())));

    for (int piece = 0; piece < 100; piece += 10) {
      int awaitedPiece = piece;
      viewer.readAt((long) piece * TITLE.pieceBytes());
      cluster.runUntil(() -> viewer.containsPiece(TITLE.id(), awaitedPiece));
    }

    assertThat(viewer.acceptedTransfers.get(0).isDirect()).isTrue();
    assertThat(viewer.acceptedTransfers).filteredOn(Transfer::isDirect).hasSizeLessThanOrEqualTo(4);
  }

  private long addSeeder() {
    return cluster.addSeeder(TITLE, 1).getPeerId();
  }

  private TestViewer addViewer() {
    TestViewer viewer = cluster.addViewer(0);
    viewer.agent.setStartDirect(true);
    return viewer;
  }

  private boolean isFromServer(Transfer transfer) {
    return transfer.getSource().getSourceId() == server.getPeerId();
  }
}
