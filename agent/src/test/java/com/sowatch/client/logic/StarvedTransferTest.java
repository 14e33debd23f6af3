package com.sowatch.client.logic;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.SourceFailure;
import com.sowatch.protocol.Title;
import com.sowatch.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A peer with one slot and a server share a downlink of 3 Mbit/s, for a title of 4 Mbit/s. */
class StarvedTransferTest extends ClusterFixture {
  private static final int STEP_MS = 50;
  private static final int DOWNLINK_BYTES_PER_MS = 375;

  @ParameterizedTest
  @ValueSource(ints = {128_000, 250_000, 500_000})
  void peerThatAServerStarvesIsKept(int pieceBytes) {
    TestViewer peer = startReader(pieceBytes);

    starveSource(peer, server);

    assertThat(viewer.getReportedFailures()).isEmpty();
    assertThat(viewer.latePieceCount).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {128_000, 250_000, 500_000})
  void serverThatAPeerStarvesIsKept(int pieceBytes) {
    TestViewer peer = startReader(pieceBytes);

    starveSource(server, peer);

    assertThat(viewer.getReportedFailures()).isEmpty();
    assertThat(viewer.latePieceCount).isZero();
  }

  @Test
  @ExpectedFailure("paths-1")
  void starvedPeerIsKeptIfTwoPiecesFillTheDeadline() {
    TestViewer peer = startReader(1_000_000);

    starveSource(peer, server);

    assertThat(viewer.getReportedFailures())
        .noneMatch(failure -> failure.sourceId() == peer.getPeerId());
  }

  @ParameterizedTest
  @CsvSource({"128000, 5", "250000, 5", "500000, 5", "250000, 0", "500000, 0"})
  void peerThatIsAlsoSlowAloneIsReplacedInTime(int pieceBytes, int peerBytesPerMs) {
    TestViewer peer = startReader(pieceBytes);
    cluster.runUntil(() -> peer.gate.getUploadCount() > 0 && server.gate.getUploadCount() > 0);
    int piece =
        viewer.startedTransfers.stream()
            .filter(transfer -> !transfer.getSource().isServer())
            .toList()
            .getLast()
            .getPiece();

    peer.uploadBytesPerMs = peerBytesPerMs;
    cluster.runUntil(() -> viewer.containsPiece(1, piece));

    assertThat(viewer.latePieceCount).isZero();
    cluster.runFor(5_000);
    assertThat(viewer.getReportedFailures())
        .extracting(SourceFailure::sourceId)
        .containsOnly(peer.getPeerId());
  }

  /** For 30 s, {@code starved} sends almost nothing while {@code dominant} is uploading. */
  private void starveSource(TestNode starved, TestNode dominant) {
    for (int elapsedMs = 0; elapsedMs < 30_000; elapsedMs += STEP_MS) {
      int dominantCount = dominant.gate.getUploadCount();
      int totalCount = dominantCount + starved.gate.getUploadCount();
      starved.uploadBytesPerMs = dominantCount > 0 ? 5 : 1_000;
      // TestViewer divides its downlink equally, but here the dominant transfers get all of it.
      viewer.downlinkBytesPerMs =
          dominantCount > 0
              ? DOWNLINK_BYTES_PER_MS * totalCount / dominantCount
              : DOWNLINK_BYTES_PER_MS;
      cluster.runFor(STEP_MS);
    }
  }

  /** Returns the peer. */
  private TestViewer startReader(int pieceBytes) {
    var title = new Title(1, 100_000_000, pieceBytes, pieceBytes / 500);
    TestViewer peer = cluster.addViewer(1);
    peer.inventory.addPieces(title.id(), 1, title.getPieceCount());
    peer.play(title, 1);
    cluster.runFor(1_000);
    viewer.downlinkBytesPerMs = DOWNLINK_BYTES_PER_MS;
    viewer.agent.setStartDirect(true);
    openTitle(title);
    new TestReader(viewer, title, 0, 0, _ -> 500_000);
    return peer;
  }
}
