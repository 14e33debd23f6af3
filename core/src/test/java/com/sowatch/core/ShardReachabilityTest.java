package com.sowatch.core;

import static com.sowatch.core.ScriptedClient.getSourceIds;
import static com.sowatch.protocol.Reachability.DEPENDENT_MAPPING;
import static com.sowatch.protocol.Reachability.INDEPENDENT_MAPPING;
import static com.sowatch.protocol.Reachability.OPEN;
import static com.sowatch.protocol.Reachability.UDP_BLOCKED;
import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.core.ranking.Explanation;
import com.sowatch.protocol.Assignment;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.KeyFingerprint;
import com.sowatch.protocol.PathKind;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.Reachability;
import com.sowatch.protocol.RendezvousNotice;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Role;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ShardReachabilityTest {
  private static final Endpoint LOCAL = Endpoint.parse("192.168.1.5:7000");

  private final ShardFixture fixture = new ShardFixture();
  private final ScriptedClient server = fixture.addServer(4, 100);

  @ParameterizedTest
  @CsvSource({
    "OPEN, OPEN, DIRECT",
    "OPEN, INDEPENDENT_MAPPING, RENDEZVOUS",
    "OPEN, DEPENDENT_MAPPING, RENDEZVOUS",
    "OPEN, UDP_BLOCKED,",
    "INDEPENDENT_MAPPING, OPEN, DIRECT",
    "INDEPENDENT_MAPPING, INDEPENDENT_MAPPING, RENDEZVOUS",
    "INDEPENDENT_MAPPING, DEPENDENT_MAPPING,",
    "INDEPENDENT_MAPPING, UDP_BLOCKED,",
    "DEPENDENT_MAPPING, OPEN, DIRECT",
    "DEPENDENT_MAPPING, INDEPENDENT_MAPPING,",
    "DEPENDENT_MAPPING, DEPENDENT_MAPPING,",
    "DEPENDENT_MAPPING, UDP_BLOCKED,",
    "UDP_BLOCKED, OPEN, TCP",
    "UDP_BLOCKED, INDEPENDENT_MAPPING,",
    "UDP_BLOCKED, DEPENDENT_MAPPING,",
    "UDP_BLOCKED, UDP_BLOCKED,",
    "WEBRTC, WEBRTC, RENDEZVOUS",
    "WEBRTC, OPEN,",
    "WEBRTC, UNKNOWN,",
    "WEBRTC, INDEPENDENT_MAPPING,",
    "WEBRTC, SERVERS_ONLY,",
    "SERVERS_ONLY, WEBRTC,",
    "SERVERS_ONLY, OPEN,",
    "OPEN, WEBRTC,",
    "UNKNOWN, WEBRTC,",
    "INDEPENDENT_MAPPING, WEBRTC,"
  })
  void assignsExactlyThePairsThatConnect(
      Reachability viewerClass, Reachability sourceClass, PathKind expectedKind) {
    ScriptedClient peer = addPeer(0, sourceClass, 1);

    Assignment assignment = requestAssignment(addViewer(0, viewerClass));

    assertThat(assignment.sourceId()).isEqualTo(expectedKind == null ? server.peerId : peer.peerId);
    assertThat(assignment.pathKind()).isEqualTo(expectedKind == null ? PathKind.TCP : expectedKind);
    assertThat(fixture.notices)
        .hasSize(expectedKind == PathKind.RENDEZVOUS && !sourceClass.isBrowser() ? 1 : 0);
  }

  @Test
  void pairsThatFailedInAnotherShardGiveNoRightToAccuse() {
    ScriptedClient peer = addPeer(0, Reachability.OPEN, 1);
    for (int i = 0; i < 6; i++) {
      ScriptedClient stranger = addViewer(0, Reachability.OPEN);
      assertThat(
              ScriptedClient.getSourceIds(
                  stranger.reportFailure(peer.peerId, FailureKind.NO_PATH, 5)))
          .containsExactly(server.peerId);
      stranger.reportFailure(peer.peerId, FailureKind.CORRUPT, 5);
    }

    assertThat(requestAssignment(addViewer(0, Reachability.OPEN)).sourceId())
        .isEqualTo(peer.peerId);
  }

  @ParameterizedTest
  @CsvSource({
    "OFF, INDEPENDENT_MAPPING, false",
    "OFF, OPEN, true",
    "BLIND, DEPENDENT_MAPPING, true"
  })
  void policySelectsThePairs(Traversal traversal, Reachability sourceClass, boolean isAssigned) {
    fixture.shard.setPolicy(ShardPolicy.DEFAULT.withTraversal(traversal));
    addPeer(0, sourceClass, 1);

    assertThat(requestAssignment(addViewer(0, INDEPENDENT_MAPPING)).isServer())
        .isEqualTo(!isAssigned);
  }

  @Test
  void assignmentAndNoticeNameTheObservedEndpoints() {
    ScriptedClient peer = addPeer(0, INDEPENDENT_MAPPING, 1);
    peer.keyFingerprint = new KeyFingerprint(1, 2, 3, 4);
    peer.setOriginPort(50_123);
    peer.sendHeartbeat();
    ScriptedClient viewer = addViewer(0, INDEPENDENT_MAPPING);

    Assignment assignment = requestAssignment(viewer);

    assertThat(assignment.endpoint()).isEqualTo(peer.sender.getOrigin());
    assertThat(assignment.keyFingerprint()).isEqualTo(peer.keyFingerprint);
    assertThat(assignment.localEndpoint()).isNull();
    assertThat(fixture.notices)
        .containsExactly(
            new Batch.AddressedNotice(
                peer.sender,
                new RendezvousNotice(
                    peer.incarnation,
                    assignment.ticket().leaseId(),
                    viewer.peerId,
                    fixture.nowMs + 500_000,
                    viewer.sender.getOrigin())));
  }

  @Test
  void noNoticeNamesAnEndpointThatHasNotEchoedItsCookie() {
    addPeer(0, INDEPENDENT_MAPPING, 1);
    ScriptedClient viewer = fixture.addViewer(0);
    viewer.setReachability(INDEPENDENT_MAPPING);
    viewer.isRendezvousRequested = true;
    assertThat(requestAssignment(viewer).pathKind()).isEqualTo(PathKind.RENDEZVOUS);
    assertThat(fixture.notices).as("before any echo").isEmpty();

    long ownCookie = viewer.mappingCookie;
    Sender ownSender = viewer.sender;
    viewer.setOriginPort(53);
    assertThat(viewer.requestList(Purpose.HEARTBEAT, 0).acknowledgement().mapping()).isNotNull();
    assertThat(fixture.notices).as("from a forged port").isEmpty();

    viewer.mappingCookie = ownCookie;
    viewer.sender = ownSender;
    assertThat(viewer.requestList(Purpose.HEARTBEAT, 0).acknowledgement().mapping()).isNull();
    assertThat(fixture.notices).hasSize(1);
  }

  @Test
  void noNoticeGoesToTheForgedOriginOfAnAttestedSource() {
    ScriptedClient peer = addPeer(0, INDEPENDENT_MAPPING, 1);
    peer.sender =
        new ScriptedClient.RoutedSender(
            peer.peerId, Role.VIEWER, peer.sender.getAddress(), Endpoint.parse("203.0.113.9:53"));
    peer.sendHeartbeat();

    assertThat(requestAssignment(addViewer(0, OPEN)).sourceId()).isEqualTo(peer.peerId);
    assertThat(fixture.notices).isEmpty();
  }

  @Test
  void noticesNeedALeaseAndAreRateLimited() {
    addPeer(0, INDEPENDENT_MAPPING, 1);
    ScriptedClient viewer = addViewer(0, INDEPENDENT_MAPPING);
    viewer.isRendezvousRequested = true;
    viewer.sendHeartbeat();
    assertThat(fixture.notices).isEmpty();

    requestAssignment(viewer);
    for (int i = 0; i < 50; i++) {
      viewer.requestList(Purpose.HEARTBEAT, 0);
    }
    assertThat(fixture.notices).hasSize(4);

    fixture.advanceTime(1_000);
    viewer.requestList(Purpose.HEARTBEAT, 0);
    assertThat(fixture.notices).hasSize(5);
  }

  @Test
  void oneViewerCannotNotifyManySourcesQuickly() {
    for (int i = 0; i < 20; i++) {
      addPeer(0, INDEPENDENT_MAPPING, 8);
    }
    ScriptedClient viewer = addViewer(0, INDEPENDENT_MAPPING);
    for (int i = 0; i < 40; i++) {
      viewer.leases = List.of();
      requestAssignment(viewer);
    }

    assertThat(fixture.notices).hasSize(10);
  }

  @Test
  void newLeaderRepeatsANoticeToTheSourcesLatestOrigin() {
    ScriptedClient peer = addPeer(0, DEPENDENT_MAPPING, 1);
    ScriptedClient viewer = addViewer(0, OPEN);
    requestAssignment(viewer);
    fixture.notices.clear();

    fixture.electLeader();
    peer.setOriginPort(41_000);
    fixture.advanceTime(4_000);
    viewer.isRendezvousRequested = true;
    viewer.requestList(Purpose.HEARTBEAT, 0);
    viewer.requestList(Purpose.HEARTBEAT, 0);

    assertThat(fixture.notices)
        .extracting(Batch.AddressedNotice::recipient)
        .containsExactly(peer.sender);
  }

  @Test
  void onlyANeighbourLearnsTheLocalEndpointWhateverTheClasses() {
    ScriptedClient peer = addPeer(0, DEPENDENT_MAPPING, 2);
    peer.localEndpoint = LOCAL;
    peer.sendHeartbeat();
    addPeer(0, OPEN, 1);
    ScriptedClient neighbour = addViewer(0, DEPENDENT_MAPPING);
    neighbour.localEndpoint = LOCAL.withPort(7_001);
    neighbour.shareAddress(peer);
    ScriptedClient stranger = addViewer(0, OPEN);
    stranger.localEndpoint = LOCAL.withPort(7_001);

    assertThat(List.of(requestAssignment(neighbour), requestAssignment(stranger)))
        .allMatch(assignment -> assignment.sourceId() == peer.peerId)
        .extracting(Assignment::localEndpoint)
        .containsExactly(LOCAL, null);
  }

  @Test
  void openPeerIsKeptForTheViewerThatNeedsIt() {
    ScriptedClient open = addPeer(0, OPEN, 1);
    ScriptedClient filtered = addPeer(1, INDEPENDENT_MAPPING, 1);
    ScriptedClient dependentViewer = addViewer(0, DEPENDENT_MAPPING);

    assertThat(requestAssignment(addViewer(0, INDEPENDENT_MAPPING)).sourceId())
        .isEqualTo(filtered.peerId);
    assertThat(requestAssignment(dependentViewer).sourceId()).isEqualTo(open.peerId);
  }

  @Test
  void changedClassMovesTheSourceAndEndsItsLeases() {
    ScriptedClient peer = addPeer(0, INDEPENDENT_MAPPING, 2);
    ScriptedClient viewer = addViewer(0, INDEPENDENT_MAPPING);
    requestAssignment(viewer);

    peer.setReachability(DEPENDENT_MAPPING);
    peer.sendHeartbeat();

    assertThat(getSourceIds(viewer.requestList(Purpose.HEARTBEAT, 0)))
        .containsExactly(server.peerId);
    assertThat(requestAssignment(addViewer(0, OPEN)).sourceId()).isEqualTo(peer.peerId);
    assertThat(fixture.shard.getStatistics().viewerCounts())
        .isEqualTo(Map.of(OPEN, 1, INDEPENDENT_MAPPING, 1, DEPENDENT_MAPPING, 1));
  }

  @Test
  void httpsViewerLosesAnUnclassifiedSourceThatTurnsOutFiltered() {
    ScriptedClient peer = addPeer(0, Reachability.UNKNOWN, 1);
    ScriptedClient viewer = fixture.addViewer(0);
    viewer.setReachability(Reachability.UNKNOWN);
    viewer.turnToHttps();
    assertThat(requestAssignment(viewer).sourceId()).isEqualTo(peer.peerId);

    peer.setReachability(INDEPENDENT_MAPPING);
    peer.sendHeartbeat();

    assertThat(getSourceIds(viewer.requestList(Purpose.REFRESH, 0))).containsExactly(server.peerId);
  }

  @Test
  void turnToHttpsEndsLeasesAndGrantsNoRendezvous() {
    ScriptedClient peer = addPeer(0, INDEPENDENT_MAPPING, 2);
    ScriptedClient viewer = addViewer(0, INDEPENDENT_MAPPING);
    requestAssignment(viewer);

    peer.turnToHttps();
    peer.sendHeartbeat();

    assertThat(getSourceIds(viewer.requestList(Purpose.REFRESH, 0))).containsExactly(server.peerId);
    assertThat(requestAssignment(addViewer(0, OPEN)).isServer()).isTrue();
    assertThat(fixture.shard.getStatistics().viewerCounts()).containsEntry(UDP_BLOCKED, 1);
  }

  @Test
  void viewerThatTurnsToHttpsLosesItsSourceBehindNat() {
    ScriptedClient peer = addPeer(0, INDEPENDENT_MAPPING, 1);
    ScriptedClient viewer = addViewer(0, INDEPENDENT_MAPPING);
    assertThat(requestAssignment(viewer).sourceId()).isEqualTo(peer.peerId);

    viewer.turnToHttps();

    assertThat(getSourceIds(viewer.requestList(Purpose.REFRESH, 0))).containsExactly(server.peerId);
  }

  @Test
  void failedPairOutlastsAnElectionButNotAChangeOfMappingDuringOne() {
    ScriptedClient peer = addPeer(0, INDEPENDENT_MAPPING, 1);
    ScriptedClient viewer = addViewer(0, INDEPENDENT_MAPPING);
    requestAssignment(viewer);
    viewer.reportFailure(peer.peerId, FailureKind.NO_PATH, 0);

    fixture.electLeader();
    fixture.advanceTime(200_000);
    assertThat(getSourceIds(viewer.requestList(Purpose.REFRESH, 0))).containsExactly(server.peerId);

    fixture.electLeader();
    peer.setOriginPort(40_002);
    fixture.advanceTime(14_000);
    assertThat(getSourceIds(viewer.requestList(Purpose.REFRESH, 0))).contains(peer.peerId);
  }

  @Test
  void failedPairIsRarelyLoggedAgainAndEndsAtMostTwoMinutesLateAfterAnElection() {
    ScriptedClient peer = addPeer(0, INDEPENDENT_MAPPING, 1);
    ScriptedClient viewer = addViewer(0, INDEPENDENT_MAPPING);
    requestAssignment(viewer);
    viewer.reportFailure(peer.peerId, FailureKind.NO_PATH, 0);
    fixture.advanceTime(360_000);
    long loggedBytes = fixture.loggedBytes;

    fixture.advanceTime(110_000);

    assertThat(fixture.loggedBytes - loggedBytes).isLessThan(100);
    fixture.electLeader();
    fixture.advanceTime(120_000);
    assertThat(getSourceIds(viewer.requestList(Purpose.REFRESH, 0))).containsExactly(server.peerId);
    fixture.advanceTime(130_000);
    assertThat(getSourceIds(viewer.requestList(Purpose.REFRESH, 0))).contains(peer.peerId);
  }

  @Test
  void failedPairOfADependentMappingOutlastsNewPortsButNotANewAddress() {
    ScriptedClient peer = addPeer(0, DEPENDENT_MAPPING, 1);
    ScriptedClient viewer = addViewer(0, OPEN);
    assertThat(requestAssignment(viewer).sourceId()).isEqualTo(peer.peerId);
    viewer.reportFailure(peer.peerId, FailureKind.NO_PATH, 0);

    fixture.electLeader();
    peer.setOriginPort(40_002);
    fixture.advanceTime(200_000);
    assertThat(getSourceIds(viewer.requestList(Purpose.REFRESH, 0))).containsExactly(server.peerId);

    peer.moveTo(Role.VIEWER, 1);
    peer.setOriginPort(40_002);
    fixture.advanceTime(14_000);
    assertThat(getSourceIds(viewer.requestList(Purpose.REFRESH, 0))).contains(peer.peerId);
  }

  /** The second count is above the number of pairs that a source keeps. */
  @ParameterizedTest
  @ValueSource(ints = {13, 129})
  void laterFailuresDisplaceNoFailedPair(int failureCount) {
    ScriptedClient peer = addPeer(0, OPEN, 2);
    ScriptedClient served = addViewer(0, OPEN);
    requestAssignment(served);
    ScriptedClient first = addViewer(0, INDEPENDENT_MAPPING);
    assertThat(requestAssignment(first).sourceId()).isEqualTo(peer.peerId);
    first.reportFailure(peer.peerId, FailureKind.NO_PATH, 0);
    for (int i = 1; i < failureCount; i++) {
      served.reportDelivery(0, 1);
      failToConnect(peer, 1);
      fixture.advanceTime(1_000);
    }
    fixture.electLeader();
    fixture.advanceTime(60_000);

    assertThat(explainSources(first)).containsExactly(server.peerId);
    assertThat(explainSources(addViewer(0, OPEN)).contains(peer.peerId))
        .isEqualTo(failureCount == 13);
    fixture.advanceTime(600_000);
    assertThat(explainSources(first)).contains(peer.peerId);
  }

  @Test
  void failedPairsBlameNeitherEndAndNoLongerOutrankTheServer() {
    List<ScriptedClient> peers =
        List.of(addPeer(0, OPEN, 1), addPeer(0, OPEN, 1), addPeer(0, OPEN, 1));
    ScriptedClient viewer = addViewer(0, INDEPENDENT_MAPPING);
    Reply reply = viewer.requestList(Purpose.JOIN, 0);
    for (int i = 0; i < peers.size(); i++) {
      reply = viewer.reportFailure(getSourceIds(reply).getFirst(), FailureKind.NO_PATH, 0);
    }
    fixture.advanceTime(200_000);

    assertThat(getSourceIds(reply)).containsExactly(server.peerId);
    assertThat(explainSources(viewer)).containsExactly(server.peerId);
    assertThat(explainSources(addViewer(0, OPEN))).hasSize(4);
    ScriptedClient fourth = addPeer(0, INDEPENDENT_MAPPING, 1);
    assertThat(requestAssignment(viewer).sourceId()).isEqualTo(fourth.peerId);
  }

  @ParameterizedTest
  @CsvSource({
    "NO_PATH, true, true",
    "NO_PATH, false, true",
    "UNREACHABLE, true, true",
    "UNREACHABLE, false, true",
    "CORRUPT, true, false"
  })
  void changedMappingExcusesAFailedPath(
      FailureKind kind, boolean hasSourceMoved, boolean isExcused) {
    ScriptedClient peer = addPeer(0, INDEPENDENT_MAPPING, 1);
    ScriptedClient viewer = addViewer(0, INDEPENDENT_MAPPING);
    requestAssignment(viewer);

    (hasSourceMoved ? peer : viewer).setOriginPort(41_000);
    viewer.reportFailure(peer.peerId, kind, 0);
    fixture.advanceTime(4_000);

    assertThat(getSourceIds(viewer.requestList(Purpose.REFRESH, 0)))
        .containsExactly(isExcused ? peer.peerId : server.peerId);
  }

  @Test
  void sourceIsBackedOffOnlyByThreeFailuresInARow() {
    ScriptedClient peer = addPeer(0, INDEPENDENT_MAPPING, 4);
    failToConnect(peer, 2);
    ScriptedClient served = addViewer(0, INDEPENDENT_MAPPING);
    requestAssignment(served);
    served.reportDelivery(0, 1);

    failToConnect(peer, 3);

    assertThat(requestAssignment(addViewer(0, INDEPENDENT_MAPPING)).isServer()).isTrue();
  }

  @Test
  void viewerThatFailsWithEveryoneGetsOpenPeers() {
    for (int i = 0; i < 6; i++) {
      addPeer(0, INDEPENDENT_MAPPING, 1);
    }
    ScriptedClient distantOpen = addPeer(2, OPEN, 1);
    ScriptedClient viewer = addViewer(0, INDEPENDENT_MAPPING);
    Reply reply = viewer.requestList(Purpose.JOIN, 0);
    for (int i = 0; i < 4; i++) {
      reply = viewer.reportFailure(getSourceIds(reply).getFirst(), FailureKind.NO_PATH, 0);
    }

    assertThat(getSourceIds(reply)).containsExactly(distantOpen.peerId);
  }

  private void failToConnect(ScriptedClient peer, int viewerCount) {
    for (int i = 0; i < viewerCount; i++) {
      ScriptedClient viewer = addViewer(0, INDEPENDENT_MAPPING);
      assertThat(requestAssignment(viewer).sourceId()).isEqualTo(peer.peerId);
      viewer.reportFailure(peer.peerId, FailureKind.NO_PATH, 0);
    }
  }

  private List<Long> explainSources(ScriptedClient viewer) {
    Explanation explanation =
        fixture.shard.explain(viewer.sender.getAddress(), ShardFixture.TITLE, 0, fixture.nowMs);
    return explanation.candidates().stream().map(Explanation.Candidate::sourceId).toList();
  }

  private ScriptedClient addPeer(int group, Reachability reachability, int slotCount) {
    ScriptedClient peer = fixture.addPeer(group, slotCount, 0, 100);
    peer.setReachability(reachability);
    peer.sendHeartbeat();
    return peer;
  }

  /** The viewer has a stamp and a mapping to echo. */
  private ScriptedClient addViewer(int group, Reachability reachability) {
    ScriptedClient viewer = fixture.addViewer(group);
    viewer.setReachability(reachability);
    viewer.sendHeartbeat();
    return viewer;
  }

  private static Assignment requestAssignment(ScriptedClient viewer) {
    return viewer.requestList(Purpose.REPAIR, 0).list().assignments().getFirst();
  }
}
