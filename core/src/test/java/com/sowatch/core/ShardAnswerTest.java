package com.sowatch.core;

import static com.sowatch.core.ScriptedClient.getSourceIds;
import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.alto.MapTopology;
import com.sowatch.core.table.ShardTable;
import com.sowatch.protocol.Cadence;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.Holding;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.RangeSet;
import com.sowatch.protocol.Reachability;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.ViewerIds;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ShardAnswerTest {
  private final ShardFixture fixture = new ShardFixture();

  @Test
  void unmetDemandReachesTheServerBeyondAFullOne() {
    fixture.addServer(0, 0);
    ScriptedClient distant = fixture.addServer(4, 0);
    joinViewer();
    assertThat(distant.sendHeartbeat().acknowledgement().demandWeight()).isGreaterThan(2);
  }

  @Test
  void unmetDemandReachesTheServerBesideAFailingOne() {
    long failingId = fixture.addServer(0, 9).peerId;
    ScriptedClient neighbour = fixture.addServer(0, 0);
    ScriptedClient viewer = joinViewer();
    assertThat(neighbour.sendHeartbeat().acknowledgement().demandWeight()).isEqualTo(2);

    viewer.reportFailure(failingId, FailureKind.UNREACHABLE, 5);

    assertThat(neighbour.sendHeartbeat().acknowledgement().demandWeight()).isGreaterThan(2);
  }

  @Test
  void unmetDemandSkipsServersThatMoreBudgetWouldNotMakeUsable() {
    ScriptedClient full = fixture.addServer(0, 0);
    ScriptedClient withoutTitle = fixture.addServer(0, 0);
    withoutTitle.reportHoldings(new Holding(0, RangeSet.of(0, 1)));
    ScriptedClient otherFamily = fixture.addServer(0, 0);
    otherFamily.moveToIpv6();
    fixture.advanceTime(4_000);

    joinViewer();

    assertThat(List.of(full, withoutTitle, otherFamily))
        .extracting(server -> server.sendHeartbeat().acknowledgement().demandWeight() > 2)
        .containsExactly(true, false, false);
  }

  @Test
  void newLeaderRenewsNoLeaseThatALowerLimitHasRetired() {
    ScriptedClient peer = fixture.addPeer(0, 2, 0, 50);
    ScriptedClient retired = joinViewer();
    ScriptedClient renewed = joinViewer();
    peer.slotCount = 1;
    fixture.advanceTime(22_000);
    assertThat(retired.requestList(Purpose.REFRESH, 5).list()).isNull();
    assertThat(renewed.requestList(Purpose.REFRESH, 5).list()).isNotNull();

    fixture.electLeader();
    fixture.advanceTime(4_000);

    assertThat(renewed.requestList(Purpose.REFRESH, 5).list()).isNotNull();
    assertThat(retired.requestList(Purpose.REFRESH, 5).list()).isNull();
  }

  @Test
  void newLeaderDoesNotWaitForAPeerThatIsKnownToBeUnreachable() {
    long serverId = fixture.addServer(0, 1).peerId;
    ScriptedClient peer = fixture.addPeer(0, 1, 0, 50);
    peer.setReachability(Reachability.INDEPENDENT_MAPPING);
    peer.sendHeartbeat();
    ScriptedClient viewer = fixture.addViewer(0);
    viewer.setReachability(Reachability.INDEPENDENT_MAPPING);
    viewer.requestList(Purpose.JOIN, 5);
    fixture.electLeader();
    fixture.advanceTime(4_000);

    peer.moveTo(Role.VIEWER, 1);
    peer.turnToHttps();
    peer.sendHeartbeat();

    Reply reply = viewer.requestList(Purpose.REFRESH, 5);
    assertThat(reply.refusal()).isNull();
    assertThat(getSourceIds(reply)).containsExactly(serverId);
  }

  @Test
  void viewerThatReachesNoServerIsGivenEachOneOnce() {
    List<Long> serverIds =
        IntStream.range(0, 20).mapToObj(i -> fixture.addServer(i % 2, 9).peerId).toList();
    ScriptedClient viewer = fixture.addViewer(0);
    List<Long> listedIds = new ArrayList<>(getSourceIds(viewer.requestList(Purpose.JOIN, 5)));

    while (listedIds.size() < serverIds.size()) {
      fixture.advanceTime(1_000);
      listedIds.addAll(
          getSourceIds(viewer.reportFailure(listedIds.getLast(), FailureKind.UNREACHABLE, 5)));
    }

    assertThat(listedIds).containsExactlyInAnyOrderElementsOf(serverIds);
  }

  @Test
  void slowViewerDoesNotHideAPeersFreeWindow() {
    ScriptedClient peer = fixture.addPeer(0, 1, 0, 50);
    peer.slotKilobitsPerSecond = 8_000;
    peer.sendHeartbeat();
    for (int downlinkMs : List.of(5_000, 100)) {
      ScriptedClient viewer = fixture.addViewer(0);
      viewer.cadence = new Cadence(1_000_000, 8_000, 30_000, downlinkMs, 20, 150, 0);
      assertThat(viewer.requestList(Purpose.JOIN, 5).list()).isNotNull();
    }
  }

  @Test
  void titleWithLargerPiecesDoesNotHideAPeersFreeWindow() {
    ScriptedClient peer = fixture.addPeer(0, 1, 0, 50);
    peer.slotKilobitsPerSecond = 8_000;
    peer.sendHeartbeat();
    for (int pieceBytes : List.of(5_000_000, 1_000_000)) {
      ScriptedClient viewer = fixture.addViewer(0);
      viewer.cadence = new Cadence(pieceBytes, 8_000, 30_000, 100, 20, 150, 0);
      assertThat(viewer.requestList(Purpose.JOIN, 5).list()).isNotNull();
    }
  }

  /** The search meets one of the two ISPs first. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void peersOfAServerOnlyIspHideNoOtherPeerAndReturnWithTheUndo(int group) {
    for (int i = 0; i < 3_000; i++) {
      fixture.addPeer(group, 1, 0, 50);
    }
    long peerId = fixture.addPeer(2 - group, 1, 0, 50).peerId;
    fixture.shard.setPolicy(
        new ShardPolicy(2, Set.of(), Set.of(), Set.of("isp" + group / 2), Set.of()));
    fixture.advanceTime(2_000);
    assertThat(fixture.findSourceId(4, 5)).isEqualTo(peerId);

    fixture.shard.setPolicy(ShardPolicy.DEFAULT);
    assertThat(fixture.findSourceId(4, 5)).isBetween(1L, 3_000L);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void dormantPeersOfAServerOnlyIspHideNoOtherAndReturnWithTheUndo(int group) {
    for (int i = 1; i <= 300; i++) {
      ScriptedClient peer = fixture.addViewer(i == 300 ? 2 - group : group);
      peer.slotCount = 0;
      peer.wakeShardId = 1;
      peer.reportHoldings(new Holding(ShardFixture.TITLE, RangeSet.of(0, 50)));
      if (i == 150) {
        fixture.shard.setPolicy(
            new ShardPolicy(2, Set.of(), Set.of(), Set.of("isp" + group / 2), Set.of()));
      }
    }
    fixture.addServer(4, 9);
    fixture.findSourceId(4, 5);
    assertThat(fixture.shard.takeWakeRequests())
        .singleElement()
        .matches(wake -> wake.peerId() == 300);

    fixture.shard.setPolicy(ShardPolicy.DEFAULT);
    fixture.findSourceId(4, 5);
    assertThat(fixture.shard.takeWakeRequests())
        .singleElement()
        .matches(wake -> wake.peerId() < 300);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void overloadedShardWakesNoPeer(int queueMs) {
    ScriptedClient peer = fixture.addViewer(0);
    peer.slotCount = 0;
    peer.wakeShardId = 1;
    peer.reportHoldings(new Holding(ShardFixture.TITLE, RangeSet.of(0, 50)));
    fixture.addServer(4, 9);
    fixture.shard.setQueueMs(queueMs);

    fixture.findSourceId(0, 5);

    assertThat(fixture.shard.takeWakeRequests()).hasSize(1 - queueMs);
  }

  @Test
  void peersLastFreeWindowIsFoundAmongHundredsOfBusyPeers() {
    for (int i = 0; i <= 600; i++) {
      ScriptedClient peer = fixture.addPeer(0, 1, 0, 50);
      peer.slotKilobitsPerSecond = 8_000;
      peer.sendHeartbeat();
      ScriptedClient viewer = fixture.addViewer(0);
      viewer.cadence =
          new Cadence(i == 600 ? 5_000_000 : 6_800_000, 8_000, 30_000, 100, 20, 150, 0);
      viewer.requestList(Purpose.JOIN, 5);
    }
    ScriptedClient viewer = fixture.addViewer(0);
    viewer.cadence = new Cadence(1_000_000, 8_000, 30_000, 100, 20, 150, 0);
    assertThat(viewer.requestList(Purpose.JOIN, 5).list()).isNotNull();
  }

  /** The refused viewers' pieces fit no window. */
  @ParameterizedTest
  @CsvSource({"600, 0", "3000, 4"})
  void peersLastFreeWindowIsFoundRightAfterRefusals(int busyPeerCount, int group) {
    for (int i = 0; i <= busyPeerCount; i++) {
      ScriptedClient peer = fixture.addPeer(i == busyPeerCount ? group : 0, 1, 0, 50);
      peer.slotKilobitsPerSecond = 8_000;
      peer.sendHeartbeat();
      assertThat(joinWithPieceSize(i == busyPeerCount ? 5_000_000 : 6_800_000).list()).isNotNull();
    }

    for (int i = 0; i < 2; i++) {
      assertThat(joinWithPieceSize(5_000_000).list()).isNull();
      assertThat(joinWithPieceSize(1_000_000).list()).isNotNull();
    }
  }

  private Reply joinWithPieceSize(int pieceBytes) {
    ScriptedClient viewer = fixture.addViewer(0);
    viewer.cadence = new Cadence(pieceBytes, 8_000, 30_000, 100, 20, 150, 0);
    return viewer.requestList(Purpose.JOIN, 5);
  }

  @Test
  void blockedPeersHideNoOtherPeerAndReturnWithTheUndo() {
    Set<Long> blockedIds = new HashSet<>();
    for (int i = 0; i < 3_000; i++) {
      blockedIds.add(fixture.addPeer(0, 1, 0, 50).peerId);
    }
    long peerId = fixture.addPeer(2, 1, 0, 50).peerId;
    fixture.shard.setPolicy(new ShardPolicy(2, blockedIds, Set.of(), Set.of(), Set.of()));
    assertThat(fixture.findSourceId(0, 5)).isEqualTo(peerId);

    fixture.shard.setPolicy(ShardPolicy.DEFAULT);
    assertThat(fixture.findSourceId(0, 5)).isIn(blockedIds);
  }

  @Test
  void backoffOutlastsElectionsDoublesAndEnds() {
    long peerId = fixture.addPeer(0, 9, 0, 50).peerId;
    List<ScriptedClient> viewers = List.of(joinViewer(), joinViewer(), joinViewer());
    viewers.get(0).reportFailure(peerId, FailureKind.REFUSED, 5);
    fixture.electLeader();
    viewers.get(1).reportFailure(peerId, FailureKind.REFUSED, 5);
    fixture.electLeader();
    fixture.advanceTime(16_000);
    viewers.get(2).reportFailure(peerId, FailureKind.REFUSED, 5);

    for (int second = 14; second <= 42; second += 14) {
      fixture.electLeader();
      fixture.advanceTime(14_000);
      assertThat(fixture.findSourceId(0, 5)).isEqualTo(second < 30 ? 0 : peerId);
    }
    fixture.sources.clear();
    fixture.advanceTime(400_000);
    assertThat(fixture.table.getRecordCount()).as("the map version and the epoch").isEqualTo(2);
  }

  @Test
  void onlyTheLeaseHistoryStartsWithThePeersId() {
    long peerId = fixture.addPeer(0, 9, 0, 50).peerId;
    joinViewer().reportFailure(peerId, FailureKind.REFUSED, 5);

    List<Long> ids = new ArrayList<>();
    fixture.table.forEachRecord(
        ShardTable.Kind.SHARED_ENDPOINT, (_, value) -> ids.add(value.getLong()));

    assertThat(ids).hasSize(3).containsOnlyOnce(peerId);
  }

  @Test
  void urgentRequestPrefersAPeerToAFailedServer() {
    long serverId = fixture.addServer(0, 9).peerId;
    ScriptedClient viewer = joinViewer();
    long peerId = fixture.addPeer(0, 1, 0, 50).peerId;
    viewer.isUrgent = true;
    assertThat(getSourceIds(viewer.reportFailure(serverId, FailureKind.UNREACHABLE, 5)))
        .containsExactly(peerId);
  }

  @Test
  void oneViewerCannotKeepAPeerUnlisted() {
    ScriptedClient peer = fixture.addPeer(0, 9, 0, 50);
    ScriptedClient viewer = joinViewer();
    viewer.reportFailure(peer.peerId, FailureKind.UNREACHABLE, 5);
    peer.sendHeartbeat();
    viewer.reportFailure(peer.peerId, FailureKind.UNREACHABLE, 5);
    assertThat(fixture.findSourceId(0, 5)).isEqualTo(peer.peerId);
  }

  @Test
  void oneReportUnlistsOnlyAPeerThatAlsoMissesAHeartbeat() {
    ScriptedClient peer = fixture.addPeer(0, 9, 0, 50);
    joinViewer().reportFailure(peer.peerId, FailureKind.UNREACHABLE, 5);
    assertThat(fixture.findSourceId(0, 5)).isEqualTo(peer.peerId);

    fixture.sources.remove(peer);
    fixture.advanceTime(5_100);

    assertThat(fixture.findSourceId(0, 5)).isZero();
  }

  @Test
  void viewersWithoutALeaseCannotBanAPeer() {
    long peerId = fixture.addPeer(0, 9, 0, 50).peerId;
    for (int i = 0; i < 4; i++) {
      fixture.addViewer(0).reportFailure(peerId, FailureKind.CORRUPT, 99);
    }
    fixture.advanceTime(60_000);
    assertThat(fixture.findSourceId(0, 5)).isEqualTo(peerId);
  }

  @Test
  void idsOfOneSubjectCountAsOneAccuser() {
    long peerId = fixture.addPeer(0, 9, 0, 50).peerId;
    for (int device = 1; device <= 5; device++) {
      reportCorruption(ViewerIds.MIN_SUBJECT_ID + device, peerId);
      assertThat(fixture.findSourceId(0, 5)).as("neither banned nor backed off").isEqualTo(peerId);
      fixture.advanceTime(40_000);
      fixture.electLeader();
      fixture.advanceTime(40_000);
    }

    reportCorruption(ViewerIds.MIN_SUBJECT_ID + (1L << ViewerIds.DEVICE_BITS), peerId);

    fixture.advanceTime(60_000);
    assertThat(fixture.findSourceId(0, 5)).isZero();
  }

  @Test
  void accusersInDifferentTermsBanAPeer() {
    long peerId = fixture.addPeer(0, 9, 0, 50).peerId;
    for (int i = 0; i < 2; i++) {
      joinViewer().reportFailure(peerId, FailureKind.CORRUPT, 5);
      fixture.electLeader();
      fixture.advanceTime(60_000);
    }
    assertThat(fixture.findSourceId(0, 5)).isZero();
  }

  @Test
  void twoLateAccusersBanAPeer() {
    long peerId = fixture.addPeer(0, 9, 0, 50).peerId;
    List<ScriptedClient> viewers = List.of(joinViewer(), joinViewer());
    fixture.advanceTime(40_000);
    fixture.electLeader();
    fixture.advanceTime(40_000);
    viewers.forEach(viewer -> viewer.reportFailure(peerId, FailureKind.CORRUPT, 99));
    assertThat(fixture.findSourceId(0, 5)).isZero();
  }

  @Test
  void slotOfADeadViewerIsFreedInShortTerms() {
    long peerId = fixture.addPeer(0, 1, 0, 50).peerId;
    joinViewer();
    for (int i = 0; i < 10; i++) {
      fixture.electLeader();
      fixture.advanceTime(20_000);
    }
    assertThat(fixture.findSourceId(0, 5)).isEqualTo(peerId);
  }

  @Test
  void loweredLeaseLimitStillRenewsOneLease() {
    ScriptedClient server = fixture.addServer(0, 2);
    List<ScriptedClient> viewers = List.of(joinViewer(), joinViewer());
    server.slotCount = 1;
    server.sendHeartbeat();
    assertThat(
            viewers.stream()
                .filter(viewer -> viewer.requestList(Purpose.REFRESH, 5).list() != null))
        .hasSize(1);
  }

  @Test
  void reportedServerIsRenewedAsTheLastChoice() {
    long serverId = fixture.addServer(0, 1).peerId;
    ScriptedClient viewer = joinViewer();
    viewer.reportFailure(serverId, FailureKind.UNREACHABLE, 5);
    assertThat(viewer.requestList(Purpose.REFRESH, 5).list()).isNotNull();
  }

  @Test
  void freeWindowIsGrantedAfterAWholeSlot() {
    ScriptedClient server = fixture.addServer(0, 2);
    server.slotKilobitsPerSecond = 20_000;
    server.sendHeartbeat();
    var cadence = new Cadence(2_000_000, 4_000, 8_000, 200, 50, 100, 0);
    for (int i = 0; i < 3; i++) {
      ScriptedClient viewer = fixture.addViewer(0);
      viewer.cadence = i == 1 ? null : cadence;
      assertThat(viewer.requestList(Purpose.JOIN, 5).list()).isNotNull();
    }
  }

  @ParameterizedTest
  @CsvSource({"true, false", "true, true", "false, false", "false, true"})
  void peerBehindNatIsNotRenewedWithoutUdp(boolean hasMoved, boolean isLeaderNew) {
    long serverId = fixture.addServer(0, 1).peerId;
    ScriptedClient peer = fixture.addPeer(0, 1, 0, 50);
    peer.setReachability(Reachability.INDEPENDENT_MAPPING);
    peer.sendHeartbeat();
    ScriptedClient viewer = fixture.addViewer(0);
    viewer.setReachability(Reachability.INDEPENDENT_MAPPING);
    assertThat(getSourceIds(viewer.requestList(Purpose.JOIN, 5))).containsExactly(peer.peerId);
    peer.moveTo(Role.VIEWER, hasMoved ? 1 : 0);
    peer.turnToHttps();
    peer.sendHeartbeat();
    peer.sendHeartbeat();
    if (isLeaderNew) {
      fixture.electLeader();
      fixture.advanceTime(14_000);
    }
    assertThat(getSourceIds(viewer.requestList(Purpose.REFRESH, 5))).containsExactly(serverId);
  }

  @Test
  void traversalOffExcludesAPeerBehindTheSameRouter() {
    fixture.shard.setPolicy(ShardPolicy.DEFAULT.withTraversal(Traversal.OFF));
    ScriptedClient peer = fixture.addPeer(0, 1, 0, 50);
    ScriptedClient viewer = fixture.addViewer(0);
    viewer.shareAddress(peer);
    for (ScriptedClient client : List.of(peer, viewer)) {
      client.setReachability(Reachability.INDEPENDENT_MAPPING);
      client.localEndpoint = Endpoint.parse("192.168.0.2:4000");
      client.sendHeartbeat();
    }
    assertThat(viewer.requestList(Purpose.JOIN, 5).list()).isNull();
  }

  @Test
  void drainedGroupIsFoundOnAMapThatNoRequestHasUsed() {
    fixture.topology = MapTopology.EMPTY;
    fixture.electLeader();
    fixture.addServer(4, 1);
    fixture.shard.setTopology(ShardFixture.createTopology(2));
    fixture.shard.setPolicy(
        new ShardPolicy(2, Set.of(), Set.of(), Set.of(), Set.of("isp2:metro4:group")));
    assertThat(
            fixture
                .shard
                .getServerInspector()
                .listServers(null, fixture.nowMs)
                .getFirst()
                .isDrained())
        .isTrue();
  }

  private void reportCorruption(long viewerId, long peerId) {
    var viewer = new ScriptedClient(fixture, viewerId, Role.VIEWER, 0);
    assertThat(ScriptedClient.getSourceIds(viewer.requestList(Purpose.JOIN, 5))).contains(peerId);
    viewer.reportFailure(peerId, FailureKind.CORRUPT, 5);
  }

  private ScriptedClient joinViewer() {
    ScriptedClient viewer = fixture.addViewer(0);
    viewer.requestList(Purpose.JOIN, 5);
    return viewer;
  }
}
