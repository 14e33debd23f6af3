package com.sowatch.client.logic;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Timing;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SourceLifecycleTest extends ClusterFixture {
  @Test
  void leavingViewerReleasesLeaseAndFallsSilent() {
    viewer.play(TITLE, 0);
    viewer.fetchPieces(2);

    viewer.leave();
    cluster.runFor(100);
    viewer.sentExchanges.clear();

    assertThat(cluster.countLeases()).isZero();
    cluster.runFor(60_000);
    assertThat(viewer.sentExchanges).isEmpty();
  }

  @Test
  void viewerRejoinsSameTitleAfterLeaving() {
    viewer.play(TITLE, 0);
    viewer.fetchPieces(1);
    viewer.leave();
    cluster.runFor(1_000);

    viewer.play(TITLE, 10);

    assertAssignedSource(viewer.fetchPieces(2), server);
  }

  @Test
  void crashedViewerFreesSlotWhenLeaseExpires() {
    viewer.play(TITLE, 0);
    viewer.fetchPieces(1);
    viewer.isCrashed = true;

    cluster.runFor(Timing.LEASE_MS + 5_000);

    assertThat(cluster.countLeases()).isZero();
  }

  @Test
  void stoppedPeerServesCachedTitlesOfSeveralShards() {
    TestViewer peer = cluster.addViewer(3);
    IntStream.range(0, 10).forEach(titleId -> peer.inventory.addPieces(titleId, 0, 100));
    peer.play(TITLE, 0);
    peer.stop();
    cluster.runFor(15_000);

    for (int titleId = 0; titleId < 10; titleId++) {
      viewer.play(createTitle(titleId, 4_000), 0);
      viewer.fetchPieces(5);
      assertAssignedSource(viewer.fetchPieces(1), peer);
    }
  }

  @Test
  void peerWithHugeCacheRegistersAndPlays() {
    TestViewer peer = cluster.addViewer(3);
    for (int titleId = 10_000; titleId > TITLE.id(); titleId--) {
      for (int start = 0; start < 1_000; start += 200) {
        peer.inventory.addPieces(titleId, start, start + 10);
      }
    }
    peer.play(TITLE, 0);
    assertAssignedSource(peer.fetchPieces(5), server);

    viewer.play(createTitle(2, 4_000), 0);

    assertAssignedSource(viewer.fetchPieces(2), peer);
    assertThat(peer.sentExchanges)
        .anyMatch(exchange -> !requireNonNull(exchange.offer()).update().isComplete());
  }

  @Test
  void fragmentedTitleIsReportedByItsLongestRanges() {
    TestViewer peer = cluster.addViewer(1);
    peer.inventory.addPieces(TITLE.id(), 0, 50);
    IntStream.range(50, 200).forEach(i -> peer.inventory.addPieces(TITLE.id(), 2 * i, 2 * i + 1));
    peer.play(TITLE, 0);
    cluster.runFor(1_000);

    viewer.play(TITLE, 0);

    assertAssignedSource(viewer.fetchPieces(3), peer);
  }

  @Test
  void evictedPiecesAreNotListedDespiteReplayedExchanges() {
    TestViewer seeder = cluster.addSeeder(TITLE, 1);
    List<Exchange> earlierExchanges = List.copyOf(seeder.sentExchanges);
    // Otherwise it would fetch the evicted pieces again, to play them.
    seeder.play(TITLE, TITLE.getPieceCount() - 1);
    seeder.inventory.setCapacity(500);
    cluster.runFor(5_000);
    cluster.getShard(TITLE, 0).electLeader();
    cluster.runFor(5_000);
    earlierExchanges.forEach(exchange -> cluster.sendExchange(seeder, exchange));
    cluster.runFor(100);

    viewer.play(TITLE, 0);
    viewer.fetchPieces(3);

    assertAssignedSource(viewer.startedTransfers, server);
  }

  @Test
  void peerRegistersAgainAfterShardHasExpiredIt() {
    TestViewer seeder = cluster.addSeeder(TITLE, 1);
    seeder.isCrashed = true;
    cluster.runFor(Timing.HOLDINGS_RETENTION_MS + 30_000);
    seeder.isCrashed = false;
    seeder.poll();
    cluster.runFor(1_000);

    viewer.play(TITLE, 0);

    assertAssignedSource(viewer.fetchPieces(2), seeder);
  }

  @Test
  void restartedPeerOffersSlotsOnlyAfterEarlierBudgetsExpire() {
    TestViewer seeder = cluster.addSeeder(TITLE, 1);
    seeder.sentExchanges.clear();
    seeder.restart();
    seeder.play(TITLE, 0);

    cluster.runFor(Timing.BUDGET_RECLAIM_MS - 1);
    assertThat(seeder.sentExchanges)
        .allMatch(exchange -> requireNonNull(exchange.offer()).leaseLimit() == 0);
    cluster.runFor(5_000);
    viewer.play(TITLE, 0);

    assertAssignedSource(viewer.fetchPieces(2), seeder);
  }

  @Test
  void restartedServerOffersSlotsOnceEveryShardHasConfirmed() {
    cluster.getShard(TITLE, 1).isReachable = false;
    server.sentExchanges.clear();
    server.restart();
    cluster.runFor(10_000);
    assertThat(server.sentExchanges)
        .allMatch(exchange -> requireNonNull(exchange.offer()).leaseLimit() == 0);

    cluster.getShard(TITLE, 1).isReachable = true;
    cluster.runFor(4_000);
    viewer.play(TITLE, 0);

    assertAssignedSource(viewer.fetchPieces(2), server);
  }

  @Test
  void loweredSlotsMoveExcessViewerWithoutLatePiece() {
    TestViewer seeder = cluster.addSeeder(TITLE, 2);
    seeder.agent.setSlotRate(0); // Whole slots only.
    TestViewer other = cluster.addViewer(0);
    cluster.runFor(11_000);
    viewer.play(TITLE, 0);
    other.play(TITLE, 0);
    cluster.runFor(10_000);

    seeder.agent.setSlotCount(1, cluster.nowMs);
    seeder.poll();
    cluster.runFor(15_000);
    viewer.acceptedTransfers.clear();
    other.acceptedTransfers.clear();
    cluster.runFor(20_000); // The excess viewer first plays its buffer of 16 s.

    assertThat(List.of(viewer, other))
        .allMatch(node -> node.latePieceCount == 0)
        .extracting(node ->
            node.acceptedTransfers.stream()
                .map(transfer -> transfer.getSource().getSourceId())
                .distinct()
                .toList())
        .containsExactlyInAnyOrder(List.of(seeder.getPeerId()), List.of(server.getPeerId()));
  }

  @Test
  void peerThatGetsItsSlotsLateOffersItsCachedTitle() {
    TestViewer seeder = cluster.addSeeder(TITLE, 1);
    seeder.agent.setSlotCount(0, cluster.nowMs);
    seeder.agent.stop(cluster.nowMs);
    seeder.poll();
    cluster.runFor(20_000);

    seeder.agent.setSlotCount(1, cluster.nowMs);
    seeder.poll();
    cluster.runFor(10_000);
    viewer.play(TITLE, 0);

    assertAssignedSource(viewer.fetchPieces(2), seeder);
  }

  @Test
  void stoppingServerHandsOverItsViewersThenStops() {
    viewer.play(TITLE, 0);
    viewer.fetchPieces(1);
    TestServer successor = cluster.addServer(30);

    server.agent.stop(cluster.nowMs);
    server.poll();
    cluster.runUntil(server.agent::isStopped);

    assertAssignedSource(viewer.fetchPieces(2), successor);
    assertThat(viewer.latePieceCount).isZero();
  }
}
