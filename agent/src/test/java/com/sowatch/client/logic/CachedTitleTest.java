package com.sowatch.client.logic;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.RangeSet;
import com.sowatch.protocol.Timing;
import com.sowatch.protocol.Title;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CachedTitleTest {
  private static final Title WATCHED = ClusterFixture.createTitle(1, 4_000);

  private final TestCluster cluster = new TestCluster(12, 1);
  private final TestServer server = cluster.addServer(200);

  /** Titles of 11 different shards, none of them that of {@link #WATCHED}. */
  private final List<Title> others =
      IntStream.range(0, 12)
          .filter(shardId -> shardId != cluster.directory.findShard(WATCHED.id(), 0))
          .map(shardId ->
              IntStream.range(2, 1_000)
                  .filter(titleId -> cluster.directory.findShard(titleId, 0) == shardId)
                  .findFirst()
                  .orElseThrow())
          .mapToObj(titleId -> ClusterFixture.createTitle(titleId, 4_000))
          .toList();

  private final Title cached = others.getLast();

  @Test
  void cachedTitlesCostLessThanOneHeartbeatInThirtySeconds() {
    TestViewer plain = addPeer(List.of());
    TestViewer caching = addPeer(others);
    plain.sentExchanges.clear();
    caching.sentExchanges.clear();

    cluster.runFor(1_200_000);

    assertThat(caching.sentExchanges)
        .filteredOn(exchange -> exchange.wakeShardId() != null)
        .hasSizeBetween(8 * 4, 8 * 6)
        .allMatch(exchange -> exchange.offer() != null && exchange.offer().budget() == 0);
    assertThat(caching.sentExchanges).hasSizeLessThan(plain.sentExchanges.size() + 60);
  }

  @Test
  void dormantPeerWithOneSlotIsWokenAndThenSleepsAgain() {
    TestViewer peer = addPeer(others);
    cluster.runFor(2L * Timing.HOLDINGS_RETENTION_MS);

    TestViewer viewer = assertServes(peer);

    viewer.leave();
    cluster.runFor(20_000);
    peer.sentExchanges.clear();
    cluster.runFor(120_000);
    assertThat(peer.sentExchanges)
        .noneMatch(exchange -> exchange.shardId() == cluster.directory.findShard(cached.id(), 0));
    assertServes(peer);
  }

  @Test
  void wokenLinkOffersItsSlotInItsSecondExchange() {
    TestViewer peer = addPeer(List.of(cached));
    peer.sentExchanges.clear();

    assertServes(peer);

    assertThat(peer.sentExchanges)
        .filteredOn(exchange -> exchange.wakeShardId() != null)
        .map(exchange -> Objects.requireNonNull(exchange.offer()).budget())
        .startsWith(0, 1);
  }

  @Test
  void leasedLinkSendsEveryThirteenSeconds() {
    TestViewer peer = addPeer(List.of(cached));
    assertServes(peer);
    peer.sentExchanges.clear();

    cluster.runFor(130_000);

    assertThat(peer.sentExchanges)
        .filteredOn(exchange -> exchange.wakeShardId() != null)
        .hasSizeBetween(9, 11);
  }

  @Test
  void newLeaderWakesPeerThatItHasNotHeard() {
    TestViewer peer = addPeer(List.of(cached));

    cluster.getShard(cached, 0).electLeader();
    cluster.runFor(10_000);

    assertServes(peer);
  }

  @Test
  void peerIsWokenThroughTheShardOfItsNextTitle() {
    TestViewer peer = addPeer(List.of(cached));

    peer.play(others.getFirst(), 0);
    cluster.runFor(60_000);

    assertServes(peer);
  }

  @Test
  void departedPeerIsNeverListedAndTheNextIsWoken() {
    TestViewer departed = addPeer(List.of(cached));
    departed.inventory.addPieces(cached.id(), 100, 200);
    TestViewer peer = addPeer(List.of(cached));
    cluster.runFor(300_000);
    departed.isCrashed = true;
    TestViewer viewer = cluster.addViewer(0);

    viewer.play(cached, 0);
    viewer.fetchPieces(10);

    assertThat(viewer.startedTransfers)
        .noneMatch(transfer -> transfer.getSource().getSourceId() == departed.getPeerId());
    ClusterFixture.assertAssignedSource(viewer.fetchPieces(2), peer);
  }

  @Test
  void busyPeerComesOnceItHasIdleTime() {
    TestViewer peer = addPeer(List.of(cached));
    peer.inventory.addPieces(WATCHED.id(), 0, WATCHED.getPieceCount());
    cluster.runFor(10_000);
    List<TestViewer> occupants = Stream.generate(() -> cluster.addViewer(0)).limit(3).toList();
    occupants.forEach(occupant -> occupant.play(WATCHED, 0));
    cluster.runFor(30_000);
    peer.sentExchanges.clear();
    TestViewer viewer = cluster.addViewer(0);
    viewer.play(cached, 0);
    cluster.runFor(100_000);
    assertThat(peer.sentExchanges).noneMatch(exchange -> exchange.wakeShardId() != null);

    occupants.forEach(TestViewer::leave);
    cluster.runFor(25_000);

    ClusterFixture.assertAssignedSource(viewer.fetchPieces(3), peer);
  }

  @Test
  void nextHolderIsWokenBeforeTheRangeEnds() {
    for (int start = 0; start < 200; start += 100) {
      TestViewer holder = cluster.addViewer(2);
      holder.inventory.addPieces(cached.id(), start, start + 100);
      holder.play(WATCHED, 0);
    }
    cluster.runFor(30_000);
    TestViewer viewer = cluster.addViewer(0);
    viewer.play(cached, 70);
    viewer.fetchPieces(10);

    viewer.startedTransfers.clear();

    cluster.runFor(160_000);

    assertThat(viewer.startedTransfers)
        .hasSizeGreaterThan(35)
        .noneMatch(transfer -> transfer.getSource().getSourceId() == server.getPeerId());
  }

  @Test
  void dormantLinksLeaveUnreachableShardAlone() {
    TestViewer peer = addPeer(List.of(cached));
    cluster.getShard(cached, 0).isReachable = false;
    peer.sentExchanges.clear();

    cluster.runFor(900_000);

    assertThat(peer.sentExchanges)
        .filteredOn(exchange -> exchange.wakeShardId() != null)
        .hasSizeBetween(2, 16);
    cluster.getShard(cached, 0).isReachable = true;
    cluster.runFor(220_000);
    assertServes(peer);
  }

  @Test
  void onlyCopyOutlastsNewerPiecesThatOthersHold() {
    IntStream.range(0, 6).forEach(_ -> cluster.addSeeder(WATCHED, 1));
    cluster.runFor(60_000);
    TestViewer peer = cluster.addViewer(1);
    peer.inventory.setCapacity(153);
    peer.inventory.addPieces(cached.id(), 0, 100);
    peer.play(WATCHED, 0);

    cluster.runFor(1_200_000);

    assertThat(peer.inventory.getReportedPieces(cached.id())).isEqualTo(RangeSet.of(0, 100));
  }

  private TestViewer addPeer(List<Title> titles) {
    TestViewer peer = cluster.addViewer(1);
    titles.forEach(title -> peer.inventory.addPieces(title.id(), 0, 100));
    peer.play(WATCHED, 0);
    cluster.runFor(30_000);
    return peer;
  }

  private TestViewer assertServes(TestViewer peer) {
    TestViewer viewer = cluster.addViewer(0);
    viewer.play(cached, 0);
    viewer.fetchPieces(6);
    ClusterFixture.assertAssignedSource(viewer.fetchPieces(10), peer);
    return viewer;
  }
}
