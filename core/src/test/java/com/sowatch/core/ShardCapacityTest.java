package com.sowatch.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.core.assignment.LeaseLedger;
import com.sowatch.core.member.TitleSet;
import com.sowatch.core.routing.RoutingTable;
import com.sowatch.core.runtime.HeapDivider;
import com.sowatch.core.shard.ShardParts;
import com.sowatch.core.table.ShardTable;
import com.sowatch.protocol.Holding;
import com.sowatch.protocol.HoldingsUpdate;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.RangeSet;
import com.sowatch.protocol.Refusal;
import com.sowatch.protocol.RefusalReason;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Role;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardCapacityTest {
  private final ShardFixture fixture = new ShardFixture();

  @Test
  void growingTitlesCannotExceedTheRangeTotal() {
    ScriptedClient peer = addCachePeer(Limits.MAX_SCOPE_COUNT, createRanges(4));
    assertThat(countStoredRanges()).isEqualTo(8_192);

    peer.reportHoldings(new Holding(0, createRanges(5)));

    assertThat(countStoredRanges()).isEqualTo(8_192);
  }

  @Test
  void largeRecordsOfManyPeersShareOneLogRate() {
    var peers = IntStream.range(0, 8).mapToObj(_ -> addCachePeer(2_000, createRanges(4))).toList();
    long startBytes = fixture.loggedBytes;
    for (int step = 1; step <= 100; step++) {
      fixture.advanceTime(100);
      for (ScriptedClient peer : peers) {
        peer.update = new HoldingsUpdate(1, 1_000 + step, true, List.of());
        peer.sendHeartbeat();
      }
    }
    assertThat(fixture.loggedBytes - startBytes).isBetween(1L << 20, 12L << 20);
  }

  @Test
  void frequentExchangesOfLargeRecordsLogLittleAndDelayNoOtherPeer() {
    var peers = new ArrayList<ScriptedClient>();
    for (int i = 0; i < 5; i++) {
      peers.add(addCachePeer(2_000, createRanges(4)));
    }
    assertThat(countStoredRanges()).isEqualTo(40_000);
    ScriptedClient spaced = peers.removeLast();
    long startBytes = 0;

    for (int step = 1; step <= 450; step++) {
      startBytes = step == 150 ? fixture.loggedBytes : startBytes;
      fixture.advanceTime(100);
      for (ScriptedClient peer : peers) {
        peer.update = new HoldingsUpdate(1, 1_000 + step, true, List.of());
        peer.sendHeartbeat();
      }
      if (step % 40 == 0) {
        assertThat(spaced.sendHeartbeat().refusal()).isNull();
      }
    }

    assertThat(fixture.loggedBytes - startBytes).isLessThan(8L << 20);
  }

  @Test
  void largestRecordsThatExhaustTheSharedRateShutOutNoSmallerOne() {
    var peers =
        IntStream.range(0, 32).mapToObj(_ -> addPeer(2_000, createRanges(4), null)).toList();
    ScriptedClient smaller = addPeer(300, RangeSet.of(50, 60), null);
    smaller.slotCount = 1;
    for (int round = 0; round < 15; round++) {
      fixture.advanceTime(2_000);
      peers.forEach(ScriptedClient::sendHeartbeat);
      assertThat(smaller.sendHeartbeat().refusal()).isNull();
    }
    assertThat(fixture.findSourceId(0, 55)).isEqualTo(smaller.peerId);
  }

  @Test
  void largeRecordsLeaveRoomForOrdinaryPeers() {
    var capacity = new ShardCapacity(4 << 20);
    fixture.shard.setCapacity(capacity);
    IntStream.range(0, 12).forEach(_ -> addCachePeer(2_000, createRanges(1)));

    assertThat(countStoredRanges()).isLessThan(capacity.getMaxRangeCount());
    long peerId = fixture.addPeer(0, 1, 0, 50).peerId;
    assertThat(fixture.findSourceId(0, 5)).isEqualTo(peerId);
  }

  @Test
  void rangesOfPeersWithoutADemandLeaveRoomForAViewersRanges() {
    fixture.shard.setCapacity(new ShardCapacity(1 << 20));
    for (int titleCount : List.of(250, 16, 1)) {
      IntStream.range(0, 20).forEach(_ -> addCachePeer(titleCount, createRanges(1)));
    }
    ScriptedClient viewer = fixture.addViewer(0);
    viewer.slotCount = 1;
    viewer.update =
        new HoldingsUpdate(0, 1, true, List.of(new Holding(ShardFixture.TITLE, createRanges(8))));

    assertThat(viewer.requestList(Purpose.JOIN, 50).acknowledgement().holdingsSequence()).isOne();
  }

  @Test
  void fullShardRefusesOnlyNewViewers() {
    fixture.shard.setCapacity(new ShardCapacity(100 << 10));
    ScriptedClient first = fixture.addViewer(0);
    first.sendHeartbeat();
    IntStream.range(1, 100).forEach(_ -> fixture.addViewer(0).sendHeartbeat());
    long serverId = fixture.addServer(0, 1).peerId;

    assertThat(fixture.addViewer(0).sendHeartbeat().refusal())
        .extracting(Refusal::reason)
        .isEqualTo(RefusalReason.OVERLOADED);
    assertThat(ScriptedClient.getSourceIds(first.requestList(Purpose.JOIN, 5)))
        .containsExactly(serverId);
  }

  @Test
  void serversTitlesAreBoundedAndLeaveRoomForViewers() {
    var share = new ShardCapacity(8 << 20);
    Holding[] library =
        IntStream.range(0, 79)
            .mapToObj(scope -> new Holding(scope, RangeSet.of(0, Limits.TITLES_PER_SCOPE)))
            .toArray(Holding[]::new);
    int refusedCount = 0;
    for (int index = 0; index < 1_500; index++) {
      fixture.shard.setCapacity(share);
      var server = new ScriptedClient(fixture, 100_000 + index, Role.SERVER, 0);
      server.slotCount = 1;
      server.update = new HoldingsUpdate(0, 1, true, List.of(library));
      refusedCount += server.sendHeartbeat().refusal() == null ? 0 : 1;
      server.sendHeartbeat();
    }

    long heapBytes = (1_500L - refusedCount) * 2 * TitleSet.computeEncodedLength(40_000);
    assertThat(heapBytes).isBetween(share.heapBytes() / 2, share.heapBytes());
    assertThat(fixture.findSourceId(0, 5)).isPositive();
    IntStream.range(0, 3_000).forEach(_ -> fixture.addViewer(0).requestList(Purpose.JOIN, 5));
    assertThat(
            heapBytes
                + (long) fixture.shard.getStatistics().memberCount() * ShardCapacity.MEMBER_BYTES)
        .isLessThan(share.heapBytes());
  }

  @Test
  void dormantPeersFillNeitherTheHeapNorTheRoomOfViewers() {
    long heapBytes = 32 << 20;
    fixture.shard.setCapacity(new ShardCapacity(heapBytes));
    long serverId = fixture.addServer(0, 1).peerId;
    for (int i = 0; i < 40_000; i++) {
      ScriptedClient peer = fixture.addViewer(0);
      peer.slotCount = 0;
      peer.wakeShardId = 0;
      peer.reportHoldings(
          IntStream.range(4 * i, 4 * i + 4)
              .mapToObj(titleId -> new Holding(titleId, RangeSet.of(0, 100)))
              .toArray(Holding[]::new));
    }

    // Such a peer was measured at about 1,500 bytes.
    assertThat(1_500L * fixture.shard.getStatistics().memberCount()).isLessThan(heapBytes / 2);
    assertThat(fixture.findSourceId(0, 5)).isEqualTo(serverId);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void smallerShareEvictsDormantPeersAndAdmitsViewersAtOnce(boolean hasNewLeader) {
    fixture.shard.setCapacity(new ShardCapacity(3 << 20));
    long serverId = fixture.addServer(0, 1).peerId;
    List<ScriptedClient> peers = new ArrayList<>();
    ScriptedClient peer = addDormantPeer();
    for (; fixture.shard.hasMember(peer.peerId); peer = addDormantPeer()) {
      peers.add(peer);
    }
    if (hasNewLeader) {
      fixture.electLeader();
      fixture.advanceTime(8_000);
    }

    fixture.shard.setCapacity(new ShardCapacity(2 << 20));

    assertThat(fixture.findSourceId(0, 5)).isEqualTo(serverId);
    fixture.advanceTime(200_000);
    List<ScriptedClient> evicted =
        peers.stream().filter(each -> each.sendHeartbeat().refusal() != null).toList();
    assertThat(evicted.size()).isBetween(peers.size() / 6, peers.size() / 3);
    fixture.advanceTime(100_000);
    assertThat(evicted).allMatch(each -> each.sendHeartbeat().refusal() != null);
    assertThat(countStoredRanges()).isGreaterThanOrEqualTo(20L * peers.size());
    fixture.advanceTime(100_000);
    assertThat(peers)
        .allMatch(each -> fixture.shard.hasMember(each.peerId) != evicted.contains(each));
    // The lists of the expired peers stay allocated, so a few more are evicted.
    peers.removeAll(evicted);
    assertThat(peers.stream().filter(each -> each.sendHeartbeat().refusal() != null).count())
        .isLessThan(evicted.size() / 5);
  }

  /** A large map, or the upgrade to a release that counts it, can leave a third of the share. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void thirdOfTheShareAdmitsViewersAndTheirHoldingsAtOnce(boolean hasNewLeader) {
    fillWithDormantPeers(new ShardCapacity(9 << 20));
    if (hasNewLeader) {
      fixture.electLeader();
    }

    fixture.shard.setCapacity(new ShardCapacity(3 << 20));

    long serverId = fixture.addServer(0, 1).peerId;
    ScriptedClient viewer = fixture.addViewer(0);
    viewer.slotCount = 1;
    viewer.update =
        new HoldingsUpdate(0, 1, true, List.of(new Holding(ShardFixture.TITLE, createRanges(1))));
    Reply reply = viewer.requestList(Purpose.JOIN, 50);
    assertThat(reply.refusal()).isNull();
    assertThat(ScriptedClient.getSourceIds(reply)).containsExactly(serverId);
    assertThat(reply.acknowledgement().holdingsSequence()).isOne();
  }

  @Test
  void stateAboveASmallerShareIsBoundedAndEndsWithTheDormantPeers() {
    fillWithDormantPeers(new ShardCapacity(9 << 20));
    fixture.addServer(0, 1);

    fixture.shard.setCapacity(new ShardCapacity(3 << 20));

    // The dormant peers have 47.5% of 9 MiB, and viewers may add a fifth of that.
    assertThat(countAdmittedViewers() * ShardCapacity.MEMBER_BYTES).isBetween(400 << 10, 880 << 10);
    fixture.advanceTime(400_000);
    assertThat(countAdmittedViewers() * ShardCapacity.MEMBER_BYTES).isBetween(1 << 20, 2 << 20);
  }

  @Test
  void newLeaderAdmitsViewersBeforeItHasLoadedTheDormantPeers() {
    fillWithDormantPeers(new ShardCapacity(3 << 20));
    fixture.electLeader();

    fixture.shard.setCapacity(new ShardCapacity(2 << 20));

    fixture.addServer(0, 1);
    assertThat(fixture.addViewer(0).requestList(Purpose.JOIN, 5).refusal()).isNull();
  }

  @Test
  void doublingAdmitsViewersToAShardThatOtherViewersFillTo60Percent() {
    var divider = new HeapDivider();
    divider.setHeapBytes(3 << 20);
    divider.setLocalShards(List.of(0, 1));
    divider.recordRouting(new RoutingTable(ShardFixture.DIRECTORY, Map.of(), null, 2), 0);
    long serverId = fixture.addServer(0, 1).peerId;
    for (int i = 0; i < 0.59 * (3 << 20) / ShardCapacity.MEMBER_BYTES; i++) {
      fixture.addViewer(0).sendHeartbeat();
    }

    fixture.shard.setCapacity(divider.computeCapacity(0, 0));

    assertThat(fixture.findSourceId(0, 5)).isEqualTo(serverId);
  }

  /**
   * The largest shard of docs/performance.md, in a heap of 6 GB with seven replicas, beside 1,600
   * MiB for the map, the catalogue and responses.
   */
  @Test
  void documentedShardFitsItsShareOfTheHeap() {
    int scaleDivisor = 20;
    fixture.shard.setCapacity(new ShardCapacity(((6L << 30) - (1_600L << 20)) / 7 / scaleDivisor));
    fixture.addServer(0, 60_000);

    for (int i = 0; i < 200_000 / scaleDivisor; i++) {
      ScriptedClient viewer = fixture.addViewer(i % ShardFixture.GROUP_COUNT);
      viewer.slotCount = 1;
      viewer.update =
          new HoldingsUpdate(0, 1, true, List.of(new Holding(ShardFixture.TITLE, createRanges(2))));
      Reply reply = viewer.send(viewer.buildExchange(Purpose.JOIN, viewer.buildDemand(5, 1, 2)));

      assertThat(reply.list().assignments()).hasSize(2);
      assertThat(reply.acknowledgement().holdingsSequence()).isOne();
    }
  }

  @Test
  void rapidlyReleasedLeasesAreNotKeptUntilTheyExpire() {
    fixture.addServer(0, 100);
    for (int i = 0; i < 2_000; i++) {
      ScriptedClient viewer = fixture.addViewer(0);
      viewer.send(viewer.buildExchange(Purpose.JOIN, viewer.buildDemand(5, 1, 8)));
      viewer.leases = List.of();
      viewer.sendHeartbeat();
    }
    fixture.findSourceId(0, 5);
    LeaseLedger ledger = ShardParts.getLedger(fixture.shard);
    assertThat(ledger.getScheduledCount()).isEqualTo(16_001);

    fixture.advanceTime(100);

    assertThat(ledger.getScheduledCount()).isOne();
    fixture.advanceTime(33_000);
    assertThat(ledger.getLeaseCount()).isZero();
  }

  @Test
  void longLeaseHistoriesStayWithinTheirShareOfTheHeapAndTheLog() {
    var capacity = new ShardCapacity(256 << 10);
    fixture.shard.setCapacity(capacity);
    fixture.addPeer(0, 1, 0, 50);
    for (int i = 0; i < 1_500; i++) {
      ScriptedClient viewer = fixture.addViewer(0);
      viewer.requestList(Purpose.JOIN, 5);
      viewer.leases = List.of();
      viewer.sendHeartbeat();
      fixture.advanceTime(300);
    }
    long entryCount = ShardParts.getTables(fixture.shard).histories.getArchivedCount();
    assertThat(entryCount).isEqualTo(capacity.getMaxExtraHistoryCount());
    assertThat(fixture.loggedBytes).isLessThan(1_500 * 600);

    fixture.electLeader();
    assertThat(ShardParts.getTables(fixture.shard).histories.getArchivedCount())
        .isEqualTo(entryCount);
    fixture.sources.clear();
    fixture.advanceTime(400_000);
    assertThat(ShardParts.getTables(fixture.shard).histories.getArchivedCount()).isZero();
  }

  @Test
  void newLeaderLoadsReportsOfTheLongestTitlesInLittleMemory() {
    IntStream.range(0, 4).forEach(_ -> addCachePeer(2_048, RangeSet.of(0, Limits.MAX_PIECE_COUNT)));
    fixture.electLeader();
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    fixture.advanceTime(1_000);

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(8L << 20);
  }

  private void fillWithDormantPeers(ShardCapacity capacity) {
    fixture.shard.setCapacity(capacity);
    boolean isAdmitted = true;
    while (isAdmitted) {
      isAdmitted = fixture.shard.hasMember(addDormantPeer().peerId);
    }
  }

  /** Sends joins of new viewers until the shard refuses to register one. */
  private int countAdmittedViewers() {
    for (int viewerCount = 0; ; viewerCount++) {
      ScriptedClient viewer = fixture.addViewer(0);
      viewer.requestList(Purpose.JOIN, 5);
      if (!fixture.shard.hasMember(viewer.peerId)) {
        return viewerCount;
      }
    }
  }

  private ScriptedClient addDormantPeer() {
    ScriptedClient peer = fixture.addViewer(0);
    peer.slotCount = 0;
    peer.wakeShardId = 1;
    peer.reportHoldings(
        IntStream.range(100, 120)
            .mapToObj(titleId -> new Holding(titleId, RangeSet.of(0, 100)))
            .toArray(Holding[]::new));
    return peer;
  }

  private ScriptedClient addCachePeer(int titleCount, RangeSet pieces) {
    return addPeer(titleCount, pieces, 0);
  }

  private ScriptedClient addPeer(int titleCount, RangeSet pieces, @Nullable Integer wakeShardId) {
    ScriptedClient peer = fixture.addViewer(0);
    peer.slotCount = 0;
    peer.wakeShardId = wakeShardId;
    for (int start = 0; start < titleCount; start += 50) {
      fixture.advanceTime(100);
      peer.reportHoldings(
          IntStream.range(start, Math.min(start + 50, titleCount))
              .mapToObj(titleId -> new Holding(titleId, pieces))
              .toArray(Holding[]::new));
    }
    return peer;
  }

  private static RangeSet createRanges(int rangeCount) {
    return RangeSet.of(IntStream.range(0, 2 * rangeCount).toArray());
  }

  private long countStoredRanges() {
    long[] count = {0};
    fixture.table.forEachRecord(
        ShardTable.Kind.SOURCE, (_, value) -> count[0] += (value.remaining() - 17) / Long.BYTES);
    return count[0];
  }
}
