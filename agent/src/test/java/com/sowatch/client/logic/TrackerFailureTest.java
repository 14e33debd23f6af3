package com.sowatch.client.logic;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Acknowledgement;
import com.sowatch.protocol.Assignment;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.SourceList;
import com.sowatch.protocol.Stamp;
import com.sowatch.protocol.Ticket;
import com.sowatch.protocol.Timing;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TrackerFailureTest extends ClusterFixture {
  private final TestViewer seeder = cluster.addSeeder(TITLE, 2);

  @Test
  void failoverIsInvisible() {
    viewer.play(TITLE, 0);
    viewer.fetchPieces(5);

    cluster.getShard(TITLE, 0).isReachable = false;
    cluster.runFor(1_500);
    cluster.getShard(TITLE, 0).electLeader();
    cluster.getShard(TITLE, 0).isReachable = true;

    viewer.fetchPieces(15);
    assertAssignedSource(viewer.acceptedTransfers, seeder);
    assertThat(viewer.latePieceCount).isZero();
  }

  @Test
  void fallsBackToNextShardAndReturns() {
    viewer.play(TITLE, 0);
    viewer.fetchPieces(2);

    cluster.getShard(TITLE, 0).isReachable = false;
    cluster.runFor(90_000);
    assertAssignedSource(viewer.fetchPieces(3), seeder);
    cluster.getShard(TITLE, 0).isReachable = true;
    cluster.runFor(60_000);

    assertSettledOnShard(0);
  }

  @Test
  void playsFromServerWhileAllTrackersAreDownThenReturnsToPeer() {
    viewer.play(TITLE, 0);
    viewer.fetchPieces(2);

    cluster.shards.forEach(shard -> shard.isReachable = false);
    cluster.runFor(120_000);
    assertThat(viewer.fetchPieces(2)).allMatch(Transfer::isDirect);
    cluster.shards.forEach(TestCluster.TestShard::electLeader);
    cluster.shards.forEach(shard -> shard.isReachable = true);
    cluster.runFor(60_000);

    assertSettledOnShard(0);
  }

  @ParameterizedTest
  @CsvSource({"1, 10500", "0, 21000"})
  void heartbeatsAskForRankingsAfterOutage(int slotCount, int intervalMs) {
    TestViewer peer = cluster.addViewer(slotCount);
    peer.play(TITLE, 0);
    peer.fetchPieces(2);
    cluster.shards.forEach(shard -> shard.isReachable = false);
    cluster.runFor(60_000);
    cluster.shards.forEach(shard -> shard.isReachable = true);
    cluster.runUntil(() -> !peer.acceptedTransfers.getLast().isDirect());
    peer.sentExchanges.clear();

    cluster.runFor(intervalMs);

    assertThat(peer.sentExchanges).extracting(Exchange::purpose).contains(Purpose.REFRESH);
    assertThat(peer.sentExchanges).hasSizeLessThanOrEqualTo(3);
  }

  @Test
  void totalOutageCausesNoRetryStorm() {
    var largeCluster = new TestCluster(12, 1);
    largeCluster.addServer(4);
    largeCluster.runFor(10_000);
    TestViewer node = largeCluster.addViewer(0);
    node.play(TITLE, 0);
    node.fetchPieces(2);
    largeCluster.shards.forEach(shard -> shard.isReachable = false);
    largeCluster.runFor(20_000);
    node.sentExchanges.clear();

    largeCluster.runFor(100_000);

    assertThat(node.sentExchanges).hasSizeBetween(12, 25);
    assertThat(node.sentExchanges)
        .extracting(Exchange::shardId)
        .containsOnly(largeCluster.directory.findShard(TITLE.id(), 0));
  }

  @Test
  void redirectedJoinSendsOneExchangeToWrongShard() {
    cluster.moveTitle(TITLE, 1);
    viewer.play(TITLE, 0);

    viewer.fetchPieces(3);

    assertThat(viewer.sentExchanges)
        .filteredOn(exchange -> exchange.shardId() == cluster.directory.findShard(TITLE.id(), 0))
        .hasSize(1);
    assertThat(viewer.acceptedTransfers).noneMatch(Transfer::isDirect);
    assertThat(viewer.latePieceCount).isZero();
  }

  @Test
  void playingViewersFollowTitleToAnotherShardAndBack() {
    TestViewer peer = cluster.addViewer(1);
    seeder.leave();
    peer.play(TITLE, 0);
    peer.fetchPieces(5);
    viewer.play(TITLE, 0);

    for (int rank : new int[] {1, 0}) {
      cluster.moveTitle(TITLE, rank);
      cluster.runFor(90_000);
      viewer.sentExchanges.clear();
      peer.sentExchanges.clear();
      assertAssignedSource(viewer.fetchPieces(5), peer);
      for (TestViewer node : List.of(viewer, peer)) {
        assertThat(node.sentExchanges)
            .extracting(Exchange::shardId)
            .containsOnly(cluster.directory.findShard(TITLE.id(), rank));
        assertThat(node.latePieceCount).isZero();
      }
    }
  }

  @Test
  void restartedViewerAcceptsNoListFromOlderMap() {
    viewer.persistedMapVersion = 2;
    viewer.restart();
    viewer.play(TITLE, 0);
    assertThat(viewer.fetchPieces(3)).allMatch(Transfer::isDirect);

    cluster.publishMap(3);
    viewer.fetchPieces(1);

    assertAssignedSource(viewer.fetchPieces(2), seeder);
    assertThat(viewer.persistedMapVersion).isEqualTo(3);
  }

  @Test
  void viewerOfAnotherClusterAcceptsItsLowerMapVersion() {
    viewer.persistedMapVersion = 2;
    viewer.restart();
    viewer.agent.resetCluster(cluster.directory);
    viewer.play(TITLE, 0);
    assertAssignedSource(viewer.fetchPieces(3), seeder);
    assertThat(viewer.persistedMapVersion).isEqualTo(2);
  }

  @Test
  void listFromOlderMapIsDiscarded() {
    viewer.persistedMapVersion = 2;
    viewer.restart();
    viewer.play(TITLE, 0);

    receiveList(viewer.sentExchanges.getLast(), 1);

    assertThat(viewer.startedTransfers).isEmpty();
  }

  @Test
  void listFromAbandonedShardRaisesMapVersion() {
    viewer.play(TITLE, 0);
    Exchange join = viewer.sentExchanges.getLast();
    viewer.leave();

    receiveList(join, 3);

    assertThat(viewer.persistedMapVersion).isEqualTo(3);
  }

  private void receiveList(Exchange join, long mapVersion) {
    var assignment =
        new Assignment(
            server.getPeerId(),
            true,
            server.getAddress(),
            Limits.MAX_PIECE_COUNT,
            new Ticket(
                1, viewer.getPeerId(), TITLE.id(), server.incarnation, Long.MAX_VALUE, 0, 0));

    viewer.receiveReply(
        new Reply(
            join.shardId(),
            join.incarnation(),
            join.sequence(),
            new Acknowledgement(new Stamp(1, 0, 0), false, 4_000, 0, 0, 1, List.of(), List.of(), 0),
            new SourceList(mapVersion, TITLE.id(), 0, List.of(assignment)),
            null,
            null));
  }

  private void assertSettledOnShard(int rank) {
    viewer.sentExchanges.clear();
    assertAssignedSource(viewer.fetchPieces(5), seeder);
    cluster.runFor(Timing.REFRESH_MS);
    assertThat(viewer.sentExchanges)
        .extracting(Exchange::shardId)
        .containsOnly(cluster.directory.findShard(TITLE.id(), rank));
    assertThat(viewer.latePieceCount).isZero();
  }
}
