package com.sowatch.client.logic;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.SourceFailure;
import com.sowatch.protocol.Title;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A viewer whose own link is the bottleneck. */
class SlowDownlinkTest extends ClusterFixture {
  @Test
  void slowViewersBlameNobodyAndReturnToThePeer() {
    Title title = createTitle(2, 8_000);
    TestViewer peer = cluster.addSeeder(title, 3);
    List<TestViewer> slowViewers = List.of(viewer, cluster.addViewer(0));
    for (TestViewer slowViewer : slowViewers) {
      slowViewer.downlinkBytesPerMs = 375;
      slowViewer.play(title, 0);
    }
    cluster.runFor(6_000);

    TestViewer other = cluster.addViewer(0);
    other.play(title, 0);

    assertAssignedSource(other.fetchPieces(3), peer);
    cluster.runFor(60_000);
    assertAssignedSource(viewer.fetchPieces(5), peer);
    assertThat(slowViewers)
        .flatMap(TestViewer::getReportedFailures)
        .allMatch(failure -> failure.kind() == FailureKind.SUSPECTED);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 500, 1_500, 3_000})
  void pieceIsOnTimeWhenItsPeerDies(int deathMs) {
    TestViewer peer = playFromPeerAt5Mbit();
    cluster.runFor(deathMs);

    peer.isCrashed = true;

    assertAssignedSource(viewer.fetchPieces(3), server);
    assertThat(viewer.latePieceCount).isZero();
    assertThat(viewer.getReportedFailures())
        .contains(new SourceFailure(peer.getPeerId(), FailureKind.UNREACHABLE));
  }

  @Test
  void firstPieceIsOnTimeWhenItsPeerIsDead() {
    cluster.addSeeder(TITLE, 1).isCrashed = true;
    viewer.downlinkBytesPerMs = 625;

    viewer.play(TITLE, 0);

    assertAssignedSource(viewer.fetchPieces(1), server);
    assertThat(viewer.latePieceCount).isZero();
  }

  @Test
  void pauseOfTheLinkBlamesNobody() {
    playFromPeerAt5Mbit();
    cluster.runFor(500);

    viewer.downlinkBytesPerMs = 0;
    cluster.runFor(600);
    viewer.downlinkBytesPerMs = 625;

    viewer.fetchPieces(3);
    assertThat(viewer.getReportedFailures())
        .extracting(SourceFailure::kind)
        .containsOnly(FailureKind.SUSPECTED);
  }

  /** Returns as a transfer starts. */
  private TestViewer playFromPeerAt5Mbit() {
    TestViewer peer = cluster.addSeeder(TITLE, 1);
    viewer.downlinkBytesPerMs = 625;
    viewer.play(TITLE, 0);
    cluster.runUntil(() -> viewer.startedTransfers.size() == 6);
    return peer;
  }

  @Test
  void outageOfTheViewerBlamesNobody() {
    TestViewer peer = cluster.addSeeder(TITLE, 1);
    viewer.play(TITLE, 0);
    viewer.fetchPieces(5);

    viewer.downlinkBytesPerMs = 0;
    viewer.isOffline = true;
    cluster.runFor(20_000);
    viewer.sentExchanges.clear();
    viewer.downlinkBytesPerMs = Integer.MAX_VALUE;
    viewer.isOffline = false;

    viewer.fetchPieces(5);
    assertThat(viewer.getReportedFailures())
        .doesNotContain(new SourceFailure(peer.getPeerId(), FailureKind.UNREACHABLE));
  }
}
