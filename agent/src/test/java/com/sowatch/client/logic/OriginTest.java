package com.sowatch.client.logic;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Title;
import com.sowatch.protocol.Track;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster with two origins and no server. */
class OriginTest {
  private static final Title TITLE = ClusterFixture.createTitle(1, 4_000);

  private final TestCluster cluster = new TestCluster(3, 1);
  private final TestOrigin first = new TestOrigin(cluster);
  private final TestOrigin second = new TestOrigin(cluster);
  private final TestViewer viewer = cluster.addViewer(2);

  @BeforeEach
  void startPlayback() {
    cluster.runFor(5_000);
    viewer.play(TITLE, 0);
    cluster.runFor(20_000);
  }

  @Test
  void loneViewerFetchesAheadAndSendsOnlyHeartbeats() {
    viewer.sentExchanges.clear();
    viewer.startedTransfers.clear();

    cluster.runFor(120_000);

    assertThat(viewer.startedTransfers)
        .hasSize(30)
        .allMatch(transfer -> transfer.getSource().equals(new DirectSource.Origin(0)));
    assertThat(viewer.startedTransfers)
        .allMatch(transfer -> transfer.startedMs < 5_000 + 4_000L * transfer.getPiece());
    assertThat(viewer.sentExchanges)
        .hasSizeLessThanOrEqualTo(31)
        .noneMatch(exchange -> exchange.purpose().isListRequest());
    assertThat(
            viewer.sentExchanges.stream()
                .mapToLong(exchange -> exchange.usage().directKibibytes())
                .sum())
        .isGreaterThan(28L * TITLE.pieceBytes() / 1_024);
  }

  @Test
  void laterViewerUsesThePeerUntilThatCrashes() {
    TestViewer later = cluster.addViewer(0);
    later.play(TITLE, 0);
    cluster.runFor(60_000);
    ClusterFixture.assertAssignedSource(later.acceptedTransfers.subList(1, 15), viewer);

    viewer.isCrashed = true;
    cluster.runFor(60_000);

    assertThat(later.containsPiece(TITLE.id(), 29)).isTrue();
    assertThat(later.latePieceCount).isZero();
  }

  @Test
  void viewerOnAnOriginMovesWithASplit() {
    cluster.moveTitle(TITLE, 1);
    cluster.runFor(30_000);
    TestViewer later = cluster.addViewer(0);

    later.play(TITLE, 0);
    cluster.runFor(60_000);

    ClusterFixture.assertAssignedSource(later.acceptedTransfers.subList(1, 15), viewer);
    assertThat(viewer.latePieceCount).isZero();
  }

  @Test
  void viewerOnAnOriginWakesADormantPeer() {
    Title cachedTitle =
        IntStream.iterate(2, id -> id + 1)
            .mapToObj(id -> ClusterFixture.createTitle(id, 4_000))
            .filter(title -> !cluster.getShard(title, 0).equals(cluster.getShard(TITLE, 0)))
            .findFirst()
            .orElseThrow();
    TestViewer peer = cluster.addViewer(2);
    peer.inventory.addPieces(cachedTitle.id(), 0, 200);
    peer.play(TITLE, 500);
    cluster.runFor(45_000);
    TestViewer later = cluster.addViewer(0);

    later.play(cachedTitle, 0);
    cluster.runFor(60_000);

    ClusterFixture.assertAssignedSource(later.acceptedTransfers.subList(6, 15), peer);
  }

  @Test
  void viewerLeavesTheOriginForAPeerThatAppears() {
    TestViewer ahead = cluster.addViewer(2);
    ahead.play(TITLE, 10);

    cluster.runFor(80_000);

    ClusterFixture.assertAssignedSource(viewer.acceptedTransfers.subList(11, 24), ahead);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void otherOriginReplacesAFaultyOneWithoutTrackers(boolean isCorrupt) {
    cluster.shards.forEach(shard -> shard.isReachable = false);
    first.isCorrupt = isCorrupt;
    first.isCrashed = !isCorrupt;

    cluster.runFor(60_000);

    assertThat(viewer.containsPiece(TITLE.id(), 19)).isTrue();
    assertThat(viewer.latePieceCount).isZero();
    assertThat(viewer.acceptedTransfers.getLast().getSource())
        .isEqualTo(new DirectSource.Origin(cluster.origins.indexOf(second)));
  }

  @Test
  void corruptOriginDoesNotCancelTheRequestsToADistantOne() {
    first.isCorrupt = true;
    second.roundTripMs = 600;
    viewer.blocks.hasHashes = true;
    viewer.followReaders(TITLE, List.of(new Track(0, TITLE.getPieceCount(), 4_000)));

    viewer.readAt(500L * TITLE.pieceBytes());
    cluster.runFor(15_000);

    assertThat(viewer.containsPiece(TITLE.id(), 500)).isTrue();
  }

  @Test
  void serverThatAppearsTakesOver() {
    TestServer server = cluster.addServer(30);
    cluster.runFor(20_000);
    viewer.acceptedTransfers.clear();

    cluster.runFor(20_000);

    ClusterFixture.assertAssignedSource(viewer.acceptedTransfers, server);
  }
}
