package com.sowatch.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Acknowledgement;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Holding;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.RangeSet;
import com.sowatch.protocol.RefusalReason;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.Timing;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ShardLivenessTest {
  private final ShardFixture fixture = new ShardFixture();

  @Test
  void peerIsReplacedInListsAfterTwoLostHeartbeatsButNotAfterOne() {
    ScriptedClient peer = fixture.addPeer(0, 5, 0, 50);
    long serverId = fixture.addServer(0, 5).peerId;
    ScriptedClient viewer = fixture.addViewer(0);
    viewer.requestList(Purpose.JOIN, 5);
    fixture.sources.remove(peer);
    Acknowledgement last = peer.sendHeartbeat().acknowledgement();
    int returnMs = last.intervalMs() + last.returnDelayMs();

    assertThat(returnMs).isLessThan(Timing.STAMP_VALIDITY_MS - 2_000);
    fixture.advanceTime(returnMs);
    assertThat(viewer.requestList(Purpose.HEARTBEAT, 6).acknowledgement().extensions()).hasSize(1);
    fixture.advanceTime(1_000);
    assertThat(ScriptedClient.getSourceIds(viewer.requestList(Purpose.HEARTBEAT, 6)))
        .containsExactly(serverId);
  }

  @Test
  void overdueServerIsRankedLastAndListedUntilItsStampExpires() {
    ScriptedClient near = fixture.addServer(0, 5);
    ScriptedClient far = fixture.addServer(5, 1);
    fixture.sources.remove(near);

    fixture.advanceTime(Timing.STAMP_VALIDITY_MS - 100);
    assertThat(fixture.findSourceId(0, 5)).isEqualTo(far.peerId);
    assertThat(fixture.findSourceId(0, 5)).isEqualTo(near.peerId);
    fixture.advanceTime(100);
    assertThat(fixture.findSourceId(0, 5)).isZero();
  }

  @Test
  void pacedPeerStaysListedUntilItsTimeToReturn() {
    ScriptedClient peer = fixture.addPeer(0, 5, 0, 50);
    fixture.sources.clear();

    Reply reply =
        fixture.shard.handleExchange(
            peer.sender, peer.buildExchange(Purpose.HEARTBEAT, null), 13_000, fixture.nowMs);
    assertThat(reply.paceMs()).isEqualTo(13_000);

    fixture.advanceTime(14_000);
    assertThat(fixture.findSourceId(0, 5)).isEqualTo(peer.peerId);
  }

  @Test
  void descriptorNamesSilentServersAfterLiveOnes() {
    ScriptedClient near = fixture.addServer(0, 5);
    ScriptedClient far = fixture.addServer(5, 5);
    fixture.sources.remove(near);
    fixture.advanceTime(30_000);

    assertThat(
            fixture.shard.findServers(near.sender.getAddress(), ShardFixture.TITLE, fixture.nowMs))
        .extracting(server -> server.serverId())
        .containsExactly(far.peerId, near.peerId);
  }

  @Test
  void descriptorNamesAllServersOrNoneWhileNoDatagramArrives() {
    ScriptedClient first = fixture.addServer(0, 5);
    fixture.addServer(5, 5);
    fixture.sources.remove(first);
    fixture.advanceTime(15_000);
    fixture.sources.clear();

    Set<Integer> serverCounts = new LinkedHashSet<>();
    for (int second = 0; second < 400; second++) {
      fixture.advanceTime(1_000);
      serverCounts.add(
          fixture
              .shard
              .findServers(first.sender.getAddress(), ShardFixture.TITLE, fixture.nowMs)
              .size());
    }

    assertThat(serverCounts).containsExactly(2, 0);
  }

  @Test
  void descriptorNamesASecondServerOfASiteAfterTheOtherSites() {
    ScriptedClient first = fixture.addServer(0, 5);
    long secondId = fixture.addServer(0, 5).peerId;
    long farId = fixture.addServer(4, 5).peerId;

    assertThat(
            fixture.shard.findServers(first.sender.getAddress(), ShardFixture.TITLE, fixture.nowMs))
        .extracting(server -> server.serverId())
        .containsExactly(first.peerId, farId, secondId);
  }

  @Test
  void delayedExchangeCannotUndoTheEvictionOfEverything() {
    ScriptedClient peer = fixture.addViewer(0);
    peer.slotCount = 5;
    Exchange delayed = peer.reportHoldings(new Holding(ShardFixture.TITLE, RangeSet.of(0, 50)));
    peer.reportHoldings(new Holding(ShardFixture.TITLE, RangeSet.EMPTY));
    fixture.advanceTime(60_000);

    fixture.deliverExchange(peer.sender, delayed);
    peer.sendHeartbeat();

    assertThat(
            peer.send(peer.buildExchange(Purpose.AUDIT, null)).acknowledgement().storedHoldings())
        .isEmpty();
  }

  @Test
  void replayedHeartbeatCannotKeepAPeerListed() {
    ScriptedClient peer = fixture.addPeer(0, 50, 0, 50);
    fixture.sources.clear();
    Exchange heartbeat = peer.buildExchange(Purpose.HEARTBEAT, null);

    for (int elapsedMs = 0; elapsedMs < 20_000; elapsedMs += 1_000) {
      fixture.deliverExchange(peer.sender, heartbeat);
      assertThat(fixture.findSourceId(0, 5))
          .isEqualTo(elapsedMs < Timing.STAMP_VALIDITY_MS ? peer.peerId : 0);
      fixture.advanceTime(1_000);
    }
  }

  @Test
  void newLeaderListsAPeerFromStoredHoldingsOnlyAfterItsEcho() {
    ScriptedClient peer = fixture.addPeer(0, 5, 0, 50);
    fixture.sources.clear();
    fixture.advanceTime(300_000);
    fixture.electLeader();

    assertThat(peer.sendHeartbeat().acknowledgement().isEchoFresh()).isFalse();
    assertThat(fixture.findSourceId(0, 5)).isZero();
    peer.sendHeartbeat();
    assertThat(fixture.findSourceId(0, 5)).isEqualTo(peer.peerId);
    assertThat(
            peer.send(peer.buildExchange(Purpose.AUDIT, null)).acknowledgement().storedHoldings())
        .containsExactly(new Holding(ShardFixture.TITLE, RangeSet.of(0, 50)));
  }

  @Test
  void newLeaderDefersARefreshInsteadOfMovingItToAServer() {
    fixture.addPeer(0, 1, 0, 50);
    ScriptedClient server = fixture.addServer(0, 5);
    ScriptedClient viewer = fixture.addViewer(0);
    viewer.requestList(Purpose.JOIN, 5);
    fixture.electLeader();
    server.sendHeartbeat();
    server.sendHeartbeat();

    assertThat(viewer.requestList(Purpose.REFRESH, 6).refusal().reason())
        .isEqualTo(RefusalReason.DEFERRED);
    assertThat(ScriptedClient.getSourceIds(viewer.requestList(Purpose.REPAIR, 6)))
        .containsExactly(server.peerId);
  }

  @Test
  void newLeaderDefersAJoinUntilItHasHeardTheServer() {
    ScriptedClient server = fixture.addServer(0, 1);
    fixture.electLeader();

    assertThat(requestRefusalReason()).isEqualTo(RefusalReason.DEFERRED);
    server.sendHeartbeat();
    server.sendHeartbeat();
    assertThat(fixture.findSourceId(0, 5)).isEqualTo(server.peerId);
    assertThat(requestRefusalReason()).as("without a free slot").isEqualTo(RefusalReason.NO_SOURCE);
  }

  @Test
  void expiredServerDefersJoinsUntilItCountsAsDown() {
    fixture.addPeer(0, 1, 100, 150);
    fixture.sources.remove(fixture.addServer(0, 5));

    fixture.advanceTime(Timing.STAMP_VALIDITY_MS);
    assertThat(requestRefusalReason()).isEqualTo(RefusalReason.DEFERRED);
    fixture.advanceTime(Timing.STAMP_VALIDITY_MS);
    assertThat(requestRefusalReason()).isEqualTo(RefusalReason.NO_SOURCE);
  }

  @Test
  void shardThatHasHeardNobodyTakesNoServerForDown() {
    fixture.sources.remove(fixture.addServer(0, 5));

    fixture.advanceTime(120_000);

    assertThat(requestRefusalReason()).isEqualTo(RefusalReason.DEFERRED);
  }

  private RefusalReason requestRefusalReason() {
    return fixture.addViewer(0).requestList(Purpose.JOIN, 5).refusal().reason();
  }

  @Test
  void replayAfterFailoverDoesNotRestoreAnEvictedPiece() {
    ScriptedClient peer = fixture.addPeer(0, 5, 0, 50);
    Exchange earlier = peer.reportHoldings(new Holding(ShardFixture.TITLE, RangeSet.of(0, 51)));
    peer.reportHoldings(new Holding(ShardFixture.TITLE, RangeSet.of(10, 51)));
    fixture.electLeader();

    fixture.deliverExchange(peer.sender, earlier);
    fixture.advanceTime(5_000);
    assertThat(fixture.findSourceId(0, 5)).isZero();
    assertThat(fixture.findSourceId(0, 10)).isEqualTo(peer.peerId);
  }

  @Test
  void stampSentToAnotherAddressDoesNotVerifyThisOne() {
    ScriptedClient peer = fixture.addPeer(0, 5, 0, 50);
    peer.moveTo(Role.VIEWER, 3);

    peer.sendHeartbeat();
    assertThat(fixture.findSourceId(0, 5)).isZero();
    peer.sendHeartbeat();
    assertThat(
            fixture
                .addViewer(0)
                .requestList(Purpose.JOIN, 5)
                .list()
                .assignments()
                .getFirst()
                .endpoint())
        .isEqualTo(peer.sender.getAddress().withPort(8_000));
  }

  @Test
  void leaderKnowsWhetherServersReachIt() {
    fixture.advanceTime(20_000);
    assertThat(fixture.shard.getContact(fixture.nowMs).servers()).isEqualTo(ServerContact.UNKNOWN);
    fixture.addServer(0, 1);
    fixture.advanceTime(20_000);
    assertThat(fixture.shard.getContact(fixture.nowMs).servers()).isEqualTo(ServerContact.ACTIVE);

    fixture.sources.clear();
    fixture.electLeader();
    fixture.advanceTime(1_000);
    assertThat(fixture.shard.getContact(fixture.nowMs).servers()).isEqualTo(ServerContact.UNKNOWN);
    fixture.advanceTime(9_000);
    assertThat(fixture.shard.getContact(fixture.nowMs).servers()).isEqualTo(ServerContact.SILENT);
  }

  @Test
  void leaderExpectsHeartbeatsFromNeitherDormantNorDepartedPeers() {
    for (int i = 0; i < 10; i++) {
      fixture.addPeer(0, 1, 0, 50);
      ScriptedClient dormant = fixture.addViewer(0);
      dormant.slotCount = 0;
      dormant.wakeShardId = 0;
      dormant.reportHoldings(new Holding(ShardFixture.TITLE, RangeSet.of(0, 50)));
    }
    fixture.advanceTime(20_000);
    assertThat(fixture.shard.getContact(fixture.nowMs).senderCount()).isEqualTo(10);

    fixture.sources.subList(3, 10).clear();
    fixture.advanceTime(4_000);
    assertThat(fixture.shard.getContact(fixture.nowMs).senderCount()).isEqualTo(10);
    fixture.advanceTime(30_000);
    assertThat(fixture.shard.getContact(fixture.nowMs).senderCount()).isEqualTo(3);
  }

  @Test
  void leaderExpectsNoDatagramsFromHttpsViewersAlsoAfterAnElection() {
    fixture.addServer(0, 200);
    List<ScriptedClient> viewers = Stream.generate(() -> fixture.addViewer(0)).limit(120).toList();
    viewers.forEach(ScriptedClient::turnToHttps);
    viewers.forEach(viewer -> viewer.requestList(Purpose.JOIN, 5));
    assertThat(fixture.shard.getContact(fixture.nowMs).senderCount()).isOne();

    fixture.sources.clear();
    fixture.electLeader();
    fixture.advanceTime(1_000);
    viewers.subList(0, 30).forEach(viewer -> viewer.requestList(Purpose.HEARTBEAT, 5));

    assertThat(fixture.shard.getContact(fixture.nowMs).senderCount()).isZero();
  }

  @Test
  void serverThatSendsOnlyOverHttpsDoesNotShowThatDatagramsArrive() {
    fixture.addServer(0, 1).turnToHttps();

    fixture.advanceTime(12_000);

    assertThat(fixture.shard.getContact(fixture.nowMs).servers()).isEqualTo(ServerContact.SILENT);
  }

  @Test
  void serverThatGetsNoRepliesIsSilentOnceItsEchoHasExpired() {
    ScriptedClient server = fixture.addServer(0, 1);
    fixture.sources.clear();
    var lastStamp = server.stamp;
    for (int i = 0; i < 4; i++) {
      fixture.advanceTime(4_000);
      server.stamp = lastStamp;
      server.sendHeartbeat();
    }
    assertThat(fixture.shard.getContact(fixture.nowMs).servers()).isEqualTo(ServerContact.SILENT);

    server.sendHeartbeat();
    assertThat(fixture.shard.getContact(fixture.nowMs).servers()).isEqualTo(ServerContact.ACTIVE);
  }

  @Test
  void leaderExpectsNoHeartbeatsFromViewersThatHaveLeft() {
    fixture.addServer(0, 100);
    List<ScriptedClient> viewers = Stream.generate(() -> fixture.addViewer(0)).limit(10).toList();
    for (int round = 0; round < 5; round++) {
      viewers.forEach(viewer -> viewer.requestList(Purpose.REFRESH, 5));
      fixture.advanceTime(4_000);
    }
    assertThat(fixture.shard.getContact(fixture.nowMs).senderCount()).isEqualTo(11);

    for (ScriptedClient viewer : viewers.subList(0, 8)) {
      viewer.leases = List.of();
      viewer.sendHeartbeat();
      viewer.sendHeartbeat();
    }

    assertThat(fixture.shard.getContact(fixture.nowMs).senderCount()).isEqualTo(3);
  }

  @Test
  void viewerCannotTakeTheIdOfAServer() {
    ScriptedClient peer = fixture.addServer(0, 5);
    peer.moveTo(Role.VIEWER, 0);
    assertThat(peer.sendHeartbeat().refusal().reason()).isEqualTo(RefusalReason.INVALID);
  }

  @Test
  void refusesListsWhileItsMapIsOlderThanTheViewersOrTheShards() {
    fixture.addServer(0, 9);
    ScriptedClient viewer = fixture.addViewer(0);
    viewer.minMapVersion = 2;
    assertThat(viewer.requestList(Purpose.JOIN, 5).refusal().reason())
        .isEqualTo(RefusalReason.MAP_BEHIND);

    fixture.shard.setTopology(ShardFixture.createTopology(2));
    assertThat(viewer.requestList(Purpose.JOIN, 5).list().mapVersion()).isEqualTo(2);

    fixture.electLeader();
    fixture.advanceTime(7_000);
    assertThat(fixture.addViewer(0).requestList(Purpose.JOIN, 5).refusal().reason())
        .isEqualTo(RefusalReason.MAP_BEHIND);
  }

  @Test
  void limitsTheRateOfOneViewer() {
    ScriptedClient viewer = fixture.addViewer(0);
    IntStream.range(0, 200).forEach(_ -> viewer.sendHeartbeat());
    assertThat(viewer.sendHeartbeat().refusal().reason()).isEqualTo(RefusalReason.RATE_LIMITED);
    assertThat(fixture.addViewer(0).sendHeartbeat().refusal()).isNull();
  }
}
