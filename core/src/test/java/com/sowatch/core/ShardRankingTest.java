package com.sowatch.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.core.ranking.Explanation;
import com.sowatch.core.reputation.LeaseHistories;
import com.sowatch.core.table.ShardTable;
import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.Holding;
import com.sowatch.protocol.HoldingsUpdate;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.RangeExtension;
import com.sowatch.protocol.RangeSet;
import com.sowatch.protocol.RefusalReason;
import com.sowatch.protocol.Reply;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardRankingTest {
  private final ShardFixture fixture = new ShardFixture();

  @Test
  void prefersOwnGroupThenIspThenOtherIspsThenServers() {
    long serverId = fixture.addServer(0, 1).peerId;
    long otherIspId = fixture.addPeer(4, 1, 0, 50).peerId;
    long sameGroupId = fixture.addPeer(0, 1, 0, 50).peerId;
    long sameIspId = fixture.addPeer(1, 1, 0, 50).peerId;

    assertThat(IntStream.range(0, 4).mapToLong(_ -> fixture.findSourceId(0, 5)))
        .containsExactly(sameGroupId, sameIspId, otherIspId, serverId);
  }

  @Test
  void takesTheHolderClosestAheadAndLeavesTheOtherForWhoNeedsIt() {
    long farAheadId = fixture.addPeer(0, 1, 0, 400).peerId;
    long justAheadId = fixture.addPeer(0, 1, 0, 20).peerId;

    assertThat(fixture.findSourceId(0, 5)).isEqualTo(justAheadId);
    assertThat(fixture.findSourceId(0, 300)).isEqualTo(farAheadId);
  }

  @Test
  void viewerOnAServerClaimsItsOnlyPeerFromAViewerThatHasAChoice() {
    long farAheadId = fixture.addPeer(0, 1, 0, 400).peerId;
    fixture.addServer(0, 5);
    ScriptedClient occupant = fixture.addViewer(0);
    occupant.requestList(Purpose.JOIN, 5);
    long alternativeId = fixture.addPeer(1, 1, 0, 200).peerId;
    ScriptedClient claimant = fixture.addViewer(0);

    claimant.requestList(Purpose.JOIN, 300);

    assertThat(ScriptedClient.getSourceIds(occupant.requestList(Purpose.REFRESH, 6)))
        .containsExactly(farAheadId);

    assertThat(claimant.requestList(Purpose.HEARTBEAT, 301).list()).isNull();
    assertThat(ScriptedClient.getSourceIds(occupant.requestList(Purpose.HEARTBEAT, 7)))
        .containsExactly(alternativeId);
    occupant.requestList(Purpose.HEARTBEAT, 8);
    assertThat(fixture.findSourceId(0, 5)).as("kept for the claimant").isNotEqualTo(farAheadId);
    assertThat(ScriptedClient.getSourceIds(claimant.requestList(Purpose.HEARTBEAT, 302)))
        .containsExactly(farAheadId);
  }

  @Test
  void heartbeatReplacesADistantPeerButNotANearOne() {
    fixture.addPeer(4, 1, 0, 50);
    ScriptedClient viewer = fixture.addViewer(0);
    viewer.requestList(Purpose.JOIN, 5);
    long sameIspId = fixture.addPeer(1, 1, 0, 50).peerId;

    assertThat(ScriptedClient.getSourceIds(viewer.requestList(Purpose.HEARTBEAT, 6)))
        .containsExactly(sameIspId);
    fixture.addPeer(0, 1, 0, 50);
    assertThat(viewer.requestList(Purpose.HEARTBEAT, 7).list()).isNull();
  }

  @Test
  void distantViewerLeavesTheLastSlotOfAPeerToANearOne() {
    long lastSlotId = fixture.addPeer(2, 1, 0, 20).peerId;
    long spareSlotsId = fixture.addPeer(4, 3, 0, 50).peerId;

    assertThat(fixture.findSourceId(0, 5)).isEqualTo(spareSlotsId);
    assertThat(fixture.findSourceId(2, 5)).isEqualTo(lastSlotId);
  }

  @Test
  void loadedPeersGetAtMostHalfTheAssignmentsOfIdleOnesInALargeSwarm() {
    var random = new SplittableRandom(1);
    Set<Long> loadedIds = new HashSet<>();
    for (int i = 0; i < 1_000; i++) {
      ScriptedClient peer =
          fixture.addPeer(i / 2 % ShardFixture.GROUP_COUNT, 3, 0, random.nextInt(1, 900));
      if (i % 2 == 0) {
        peer.loadPercent = 80;
        peer.sendHeartbeat();
        loadedIds.add(peer.peerId);
      }
    }

    // Demand for half of all slots, so that idle peers alone could only just carry it.
    List<Long> sourceIds =
        IntStream.range(0, 1_500)
            .mapToObj(_ ->
                fixture.findSourceId(random.nextInt(ShardFixture.GROUP_COUNT), random.nextInt(450)))
            .toList();

    long loadedCount = sourceIds.stream().filter(loadedIds::contains).count();
    assertThat(sourceIds).doesNotContain(0L);
    assertThat(loadedCount).isLessThanOrEqualTo((sourceIds.size() - loadedCount) / 2);
  }

  @Test
  void prefersAnIdleSourceToALoadedOne() {
    ScriptedClient loaded = fixture.addPeer(0, 5, 0, 50);
    loaded.loadPercent = 90;
    loaded.sendHeartbeat();
    long idleId = fixture.addPeer(0, 5, 0, 50).peerId;

    assertThat(IntStream.range(0, 5).mapToLong(_ -> fixture.findSourceId(0, 5)))
        .containsOnly(idleId);
  }

  @Test
  void heartbeatExtendsARangeOrMovesTheViewerOffAServer() {
    fixture.addServer(0, 5);
    ScriptedClient viewer = fixture.addViewer(0);
    viewer.requestList(Purpose.JOIN, 5);
    ScriptedClient peer = fixture.addPeer(0, 1, 0, 7);
    assertThat(ScriptedClient.getSourceIds(viewer.requestList(Purpose.HEARTBEAT, 6)))
        .containsExactly(peer.peerId);

    peer.reportHoldings(new Holding(ShardFixture.TITLE, RangeSet.of(0, 9)));
    Reply reply = viewer.requestList(Purpose.HEARTBEAT, 7);
    assertThat(reply.list()).isNull();
    assertThat(reply.acknowledgement().extensions())
        .containsExactly(new RangeExtension(viewer.leases.getFirst().leaseId(), 9));
  }

  @Test
  void everyAssignmentCoversAllPiecesAskedFor() {
    fixture.addPeer(0, 5, 0, 7);
    long peerId = fixture.addPeer(1, 2, 0, 20).peerId;
    long serverId = fixture.addServer(0, 5).peerId;
    ScriptedClient viewer = fixture.addViewer(0);

    Reply reply = viewer.send(viewer.buildExchange(Purpose.JOIN, viewer.buildDemand(5, 6, 3)));
    assertThat(ScriptedClient.getSourceIds(reply)).containsExactly(peerId, peerId, serverId);
  }

  @Test
  void urgentRepairGetsAServerAtAnotherSite() {
    long nearServerId = fixture.addServer(0, 5).peerId;
    fixture.addServer(0, 5);
    long farServerId = fixture.addServer(4, 5).peerId;
    fixture.addPeer(0, 5, 0, 50);
    ScriptedClient viewer = fixture.addViewer(0);
    viewer.isUrgent = true;

    assertThat(ScriptedClient.getSourceIds(viewer.requestList(Purpose.JOIN, 5)))
        .containsExactly(nearServerId);
    assertThat(
            ScriptedClient.getSourceIds(
                viewer.reportFailure(nearServerId, FailureKind.UNREACHABLE, 5)))
        .containsExactly(farServerId);
  }

  @Test
  void twoAccusersBanACorruptPeerForGoodAndOneCannot() {
    long peerId = fixture.addPeer(0, 9, 0, 50).peerId;
    fixture.advanceTime(30_000);
    ScriptedClient first = fixture.addViewer(0);
    first.requestList(Purpose.JOIN, 5);
    IntStream.range(0, 5).forEach(_ -> first.reportFailure(peerId, FailureKind.CORRUPT, 5));
    ScriptedClient neverAssigned = fixture.addViewer(0);
    neverAssigned.reportFailure(peerId, FailureKind.CORRUPT, 99);

    ScriptedClient second = fixture.addViewer(0);
    assertThat(ScriptedClient.getSourceIds(second.requestList(Purpose.JOIN, 5)))
        .containsExactly(peerId);
    second.reportFailure(peerId, FailureKind.CORRUPT, 5);
    fixture.electLeader();
    fixture.advanceTime(120_000);
    assertThat(fixture.findSourceId(0, 5)).isZero();
  }

  @Test
  void twoAccusersBanAPeerLongAfterTheirLeasesAndManyOthersHaveEnded() {
    long peerId = fixture.addPeer(0, 9, 0, 50).peerId;
    List<ScriptedClient> viewers = endLeases(LeaseHistories.MAX_VIEWER_COUNT + 1);
    fixture.advanceTime(600_000);
    fixture.electLeader();
    for (int index : List.of(0, 0)) {
      viewers.get(index).reportFailure(peerId, FailureKind.CORRUPT, 99);
    }
    fixture.advanceTime(60_000);
    assertThat(fixture.findSourceId(0, 5)).isEqualTo(peerId);

    viewers.get(2).reportFailure(peerId, FailureKind.CORRUPT, 99);

    fixture.advanceTime(60_000);
    assertThat(fixture.findSourceId(0, 5)).isZero();
  }

  @Test
  void peerWithThousandsOfViewersIsBannedByTwoOfTheFirstAndByNoStranger() {
    long peerId = fixture.addPeer(0, 9, 0, 50).peerId;
    List<ScriptedClient> viewers = endLeases(3_000);
    viewers.get(3).reportFailure(peerId, FailureKind.CORRUPT, 99);
    viewers.get(3).reportFailure(peerId, FailureKind.CORRUPT, 99);
    for (int i = 0; i < 1_000; i++) {
      fixture.addViewer(0).reportFailure(peerId, FailureKind.CORRUPT, 99);
    }
    fixture.electLeader();
    fixture.advanceTime(14_000);
    assertThat(fixture.findSourceId(0, 5)).isEqualTo(peerId);

    viewers.get(100).reportFailure(peerId, FailureKind.CORRUPT, 99);

    fixture.advanceTime(60_000);
    assertThat(fixture.findSourceId(0, 5)).isZero();
  }

  @Test
  void fourAccusersBanAPeerEvenIfTheirLeasesAreForgotten() {
    long peerId = fixture.addPeer(0, 9, 0, 50).peerId;
    endLeases(8_192); // These fill the archive.
    List<ScriptedClient> viewers = endLeases(2 * LeaseHistories.MAX_VIEWER_COUNT);
    for (int i = 0; i < 3; i++) {
      viewers.get(i).reportFailure(peerId, FailureKind.CORRUPT, 99);
      viewers.get(i).reportFailure(peerId, FailureKind.CORRUPT, 99);
    }
    for (int i = 0; i < 8; i++) {
      fixture.addViewer(0).reportFailure(peerId, FailureKind.CORRUPT, 99);
    }
    fixture.electLeader();
    fixture.advanceTime(14_000);
    assertThat(fixture.findSourceId(0, 5)).isEqualTo(peerId);

    viewers.get(3).reportFailure(peerId, FailureKind.CORRUPT, 99);

    assertThat(fixture.findSourceId(0, 5)).isZero();
  }

  /** Any further bytes of that record are read as a filter and accusers. */
  @Test
  void recordWithThePeersIdHasOnlyTheLatestViewers() {
    long peerId = fixture.addPeer(0, 9, 0, 50).peerId;
    endLeases(80);

    List<Integer> lengths = new ArrayList<>();
    fixture.table.forEachRecord(
        ShardTable.Kind.SHARED_ENDPOINT,
        (_, value) -> {
          if (value.getLong() == peerId) {
            lengths.add(value.remaining());
          }
        });

    assertThat(lengths).containsExactly((1 + LeaseHistories.MAX_VIEWER_COUNT) * Integer.BYTES);
  }

  private List<ScriptedClient> endLeases(int viewerCount) {
    List<ScriptedClient> viewers =
        Stream.generate(() -> fixture.addViewer(0)).limit(viewerCount).toList();
    for (ScriptedClient viewer : viewers) {
      viewer.requestList(Purpose.JOIN, 5);
      viewer.leases = List.of();
      viewer.sendHeartbeat();
    }
    return viewers;
  }

  @Test
  void newLeaderCountsCorruptionUnderLeasesThatItsPredecessorReleased() {
    long peerId = fixture.addPeer(0, 9, 0, 50).peerId;
    List<ScriptedClient> viewers = List.of(fixture.addViewer(0), fixture.addViewer(0));
    for (ScriptedClient viewer : viewers) {
      viewer.requestList(Purpose.JOIN, 5);
      viewer.leases = List.of();
      viewer.sendHeartbeat();
    }
    fixture.electLeader();

    viewers.forEach(viewer -> viewer.reportFailure(peerId, FailureKind.CORRUPT, 99));
    fixture.advanceTime(60_000);
    assertThat(fixture.findSourceId(0, 5)).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {60_000, 390_000})
  void corruptionCountsAfterAPartitionThatOutlastsTheLease(int partitionMs) {
    long peerId = fixture.addPeer(0, 9, 0, 50).peerId;
    List<ScriptedClient> viewers = List.of(fixture.addViewer(0), fixture.addViewer(0));
    for (ScriptedClient viewer : viewers) {
      viewer.requestList(Purpose.JOIN, 5);
    }
    fixture.advanceTime(partitionMs);

    viewers.forEach(viewer -> viewer.reportFailure(peerId, FailureKind.CORRUPT, 99));
    fixture.advanceTime(60_000);
    assertThat(fixture.findSourceId(0, 5)).isZero();
  }

  @Test
  void slowPeerIsBackedOffThenProbedWithOneLease() {
    long peerId = fixture.addPeer(0, 9, 0, 50).peerId;
    for (int i = 0; i < 2; i++) {
      ScriptedClient viewer = fixture.addViewer(0);
      viewer.requestList(Purpose.JOIN, 5);
      viewer.reportFailure(peerId, FailureKind.SUSPECTED, 5);
      viewer.reportFailure(peerId, FailureKind.SLOW, 5);
    }
    assertThat(fixture.findSourceId(0, 5)).isZero();

    fixture.advanceTime(18_000);
    assertThat(IntStream.range(0, 2).mapToLong(_ -> fixture.findSourceId(0, 5)))
        .containsExactly(peerId, 0L);
  }

  @Test
  void viewerReturnsToASlowPeerSoonerThanToAnUnreachableOne() {
    long peerId = fixture.addPeer(0, 9, 0, 50).peerId;
    long serverId = fixture.addServer(0, 9).peerId;
    ScriptedClient first = fixture.addViewer(0);
    ScriptedClient second = fixture.addViewer(0);
    first.requestList(Purpose.JOIN, 5);
    second.requestList(Purpose.JOIN, 5);
    first.reportFailure(peerId, FailureKind.SLOW, 5);
    second.reportFailure(peerId, FailureKind.UNREACHABLE, 5);

    fixture.advanceTime(34_000);

    assertThat(ScriptedClient.getSourceIds(second.requestList(Purpose.REPAIR, 13)))
        .containsExactly(serverId);
    assertThat(ScriptedClient.getSourceIds(first.requestList(Purpose.REPAIR, 13)))
        .containsExactly(peerId);
  }

  @Test
  void policyExcludesSourcesIspsAndTitles() {
    long blockedId = fixture.addPeer(2, 9, 0, 50).peerId;
    fixture.addPeer(0, 9, 0, 50);
    long peerId = fixture.addPeer(4, 9, 0, 50).peerId;
    long serverId = fixture.addServer(2, 9).peerId;

    fixture.shard.setPolicy(
        new ShardPolicy(2, Set.of(blockedId), Set.of(), Set.of("isp0"), Set.of()));
    assertThat(fixture.findSourceId(2, 5)).isEqualTo(peerId);
    assertThat(fixture.findSourceId(0, 5)).isEqualTo(serverId);
    fixture.shard.setPolicy(
        new ShardPolicy(2, Set.of(), Set.of(ShardFixture.TITLE), Set.of(), Set.of()));
    assertThat(fixture.addViewer(0).requestList(Purpose.JOIN, 5).refusal().reason())
        .isEqualTo(RefusalReason.TITLE_WITHDRAWN);
  }

  @Test
  void policyDrainsTheServersOfAGroupButNotItsPeers() {
    fixture.addServer(0, 9);
    long remoteServerId = fixture.addServer(4, 9).peerId;
    long peerId = fixture.addPeer(0, 9, 0, 20).peerId;
    String groupName =
        fixture
            .shard
            .explain(fixture.addViewer(0).sender.getAddress(), ShardFixture.TITLE, 0, fixture.nowMs)
            .viewerGroup();

    fixture.shard.setPolicy(new ShardPolicy(2, Set.of(), Set.of(), Set.of(), Set.of(groupName)));

    assertThat(fixture.findSourceId(0, 5)).isEqualTo(peerId);
    assertThat(fixture.findSourceId(0, 60)).isEqualTo(remoteServerId);
  }

  @Test
  void explainRanksWithoutReserving() {
    long serverId = fixture.addServer(0, 1).peerId;
    long peerId = fixture.addPeer(1, 1, 0, 50).peerId;

    Explanation explanation =
        fixture.shard.explain(
            fixture.addViewer(0).sender.getAddress(), ShardFixture.TITLE, 5, fixture.nowMs);
    assertThat(explanation.candidates())
        .extracting(Explanation.Candidate::sourceId)
        .containsExactly(peerId, serverId);
    assertThat(fixture.shard.getStatistics().leaseCount()).isZero();
  }

  @Test
  void equalHoldersFillEvenly() {
    IntStream.range(0, 20).forEach(_ -> fixture.addPeer(0, 8, 0, 50));

    Map<Long, Long> leaseCounts =
        IntStream.range(0, 40)
            .mapToObj(_ -> fixture.findSourceId(0, 5))
            .collect(Collectors.groupingBy(id -> id, Collectors.counting()));

    assertThat(leaseCounts.values()).hasSize(20).containsOnly(2L);
  }

  @Test
  void successiveViewersSpreadOverEqualIdleHolders() {
    IntStream.range(0, 10).forEach(_ -> fixture.addPeer(0, 8, 0, 50));
    Set<Long> sourceIds = new HashSet<>();

    for (int i = 0; i < 100; i++) {
      ScriptedClient viewer = fixture.addViewer(0);
      sourceIds.addAll(ScriptedClient.getSourceIds(viewer.requestList(Purpose.JOIN, 5)));
      viewer.leases = List.of();
      viewer.sendHeartbeat();
    }

    assertThat(sourceIds).hasSize(10);
  }

  @Test
  void banOutlastsTheRetentionOfHoldings() {
    ScriptedClient peer = fixture.addPeer(0, 9, 0, 50);
    for (int i = 0; i < 2; i++) {
      ScriptedClient viewer = fixture.addViewer(0);
      viewer.requestList(Purpose.JOIN, 5);
      viewer.reportFailure(peer.peerId, FailureKind.CORRUPT, 5);
      fixture.sources.remove(peer);
      fixture.advanceTime(400_000);
      peer.restart(
          new HoldingsUpdate(
              0, 1, true, List.of(new Holding(ShardFixture.TITLE, RangeSet.of(0, 50)))));
    }

    assertThat(fixture.findSourceId(0, 5)).isZero();
  }
}
