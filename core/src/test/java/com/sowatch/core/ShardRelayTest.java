package com.sowatch.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.sowatch.core.retention.WakeRequest;
import com.sowatch.protocol.Acknowledgement;
import com.sowatch.protocol.Assignment;
import com.sowatch.protocol.Cadence;
import com.sowatch.protocol.Capabilities;
import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.Holding;
import com.sowatch.protocol.LeaseWindow;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.RangeSet;
import com.sowatch.protocol.Reachability;
import com.sowatch.protocol.Relay;
import com.sowatch.protocol.RendezvousNotice;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.SlotTime;
import com.sowatch.protocol.Ticket;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The viewers and the holder are in ISP 0, behind NATs that cannot connect. */
class ShardRelayTest {
  private static final Cadence CADENCE = new Cadence(2_000_000, 4_000, 30_000, 100, 20, 70, 0);

  private final ShardFixture fixture = new ShardFixture();
  private final ScriptedClient server = fixture.addServer(4, 100);
  private final ScriptedClient holder = addPeer(0, Reachability.INDEPENDENT_MAPPING, 4, 50);

  @Test
  void listLeasesTheSourceAndTheRelayAndTellsTheSourceToDial() {
    ScriptedClient relay = addRelay(1, 1);

    Assignment assignment = requestAssignment(addViewer());

    assertThat(assignment.sourceId()).isEqualTo(holder.peerId);
    assertThat(assignment.relay().relayId()).isEqualTo(relay.peerId);
    assertThat(assignment.relay().ticket().titleId()).isEqualTo(Relay.VIEWER_END);
    assertThat(assignment.endpoint()).isEqualTo(relay.sender.getAddress().withPort(relay.port));
    assertThat(countLeases(holder)).isOne();
    assertThat(countLeases(relay)).isOne();
    assertThat(fixture.notices)
        .singleElement()
        .satisfies(addressed -> {
          var notice = (RendezvousNotice) addressed.notice();
          assertThat(addressed.recipient().getPeerId()).isEqualTo(holder.peerId);
          assertThat(notice.endpoint()).isEqualTo(assignment.endpoint());
          assertThat(notice.relayTicket().titleId()).isEqualTo(Relay.SOURCE_END);
          assertThat(notice.relayTicket().leaseId())
              .isEqualTo(assignment.relay().ticket().leaseId());
        });
  }

  @Test
  void relaysWindowFollowsTheSourcesOnItsOwnClock() {
    ScriptedClient relay = addRelay(1, 1);
    relay.clockOffsetMs = holder.clockOffsetMs + 3_010;
    relay.sendHeartbeat();
    ScriptedClient viewer = addViewer();
    viewer.cadence = CADENCE;

    Assignment assignment = requestAssignment(viewer);

    LeaseWindow window = assignment.ticket().window();
    assertThat(window.isWhole()).isFalse();
    assertThat(assignment.relay().ticket().window())
        .isEqualTo(new LeaseWindow((window.firstCell() + 25) % 64, window.cellCount()));
  }

  @Test
  void nextLeaderChargesAndRenewsBothLeases() {
    ScriptedClient relay = addRelay(1, 1);
    ScriptedClient viewer = addViewer();
    Assignment first = requestAssignment(viewer);

    fixture.electLeader();
    fixture.advanceTime(14_000);

    assertThat(requestAssignment(addViewer()).sourceId()).isEqualTo(server.peerId);
    Assignment renewed = viewer.requestList(Purpose.REFRESH, 5).list().assignments().getFirst();
    assertThat(renewed.relay().ticket().leaseId()).isEqualTo(first.relay().ticket().leaseId());
    assertThat(renewed.relay().ticket().expiryMs())
        .isGreaterThan(first.relay().ticket().expiryMs());

    viewer.leases = List.of();
    viewer.sendHeartbeat();
    assertThat(countLeases(holder) + countLeases(relay)).isZero();
  }

  @Test
  void relayForwardsNoMoreAtOnceThanItsDownlinkAllows() {
    addRelay(1, 8).relaySlotCount = 2;
    fixture.advanceTime(2_000);

    assertThat(Stream.generate(() -> requestAssignment(addViewer()).sourceId()).limit(3))
        .containsExactly(holder.peerId, holder.peerId, server.peerId);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "old viewer",
        "old source",
        "no offer",
        "filtered",
        "third ISP",
        "blocked",
        "traversal off"
      })
  void serverIsListedWithoutAUsableRelay(String obstacle) {
    ScriptedClient relay = addRelay(obstacle.equals("third ISP") ? 2 : 1, 1);
    ScriptedClient viewer = addViewer();
    switch (obstacle) {
      case "old viewer" -> viewer.capabilities = Capabilities.NONE;
      case "old source" -> holder.capabilities = Capabilities.NONE;
      case "no offer" -> relay.relaySlotCount = 0;
      case "filtered" -> relay.setReachability(Reachability.INDEPENDENT_MAPPING);
      case "blocked" ->
          fixture.shard.setPolicy(
              new ShardPolicy(2, Set.of(relay.peerId), Set.of(), Set.of(), Set.of()));
      case "traversal off" ->
          fixture.shard.setPolicy(ShardPolicy.DEFAULT.withTraversal(Traversal.OFF));
      default -> {}
    }
    fixture.advanceTime(2_000);

    assertThat(requestAssignment(viewer).sourceId()).isEqualTo(server.peerId);
  }

  @Test
  void nearHolderThatConnectsReplacesARelayedOne() {
    addRelay(1, 1);
    ScriptedClient viewer = addViewer();
    assertThat(requestAssignment(viewer).relay()).isNotNull();
    ScriptedClient open = addPeer(1, Reachability.OPEN, 1, 50);

    Assignment assignment = viewer.requestList(Purpose.REFRESH, 5).list().assignments().getFirst();

    assertThat(assignment.sourceId()).isEqualTo(open.peerId);
    assertThat(assignment.relay()).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"NO_PATH", "UNREACHABLE", "CORRUPT"})
  void reportedPeerIsRelayedAtOnceOnlyIfItsDirectPathDidNotOpen(FailureKind kind) {
    addRelay(1, 1);
    ScriptedClient viewer = addViewer();
    viewer.setReachability(Reachability.INDEPENDENT_MAPPING);
    viewer.sendHeartbeat();
    assertThat(requestAssignment(viewer).relay()).isNull();

    viewer.reportFailure(holder.peerId, kind, 5);
    Assignment assignment = viewer.requestList(Purpose.REFRESH, 5).list().assignments().getFirst();

    boolean isRelayExpected = kind == FailureKind.NO_PATH;
    assertThat(assignment.sourceId()).isEqualTo(isRelayExpected ? holder.peerId : server.peerId);
    assertThat(assignment.relay() != null).isEqualTo(isRelayExpected);
  }

  @Test
  void relayedLeaseIsWidenedOnlyIntoTimeThatItsRelayHas() {
    ScriptedClient relay = addRelay(1, 0);
    relay.relaySlotCount = 1;
    relay.extraCells = new LeaseWindow(10, 15).getCells();
    relay.sendHeartbeat();
    ScriptedClient viewer = addViewer();
    viewer.cadence = CADENCE;
    Assignment first = requestAssignment(viewer);
    assertThat(viewer.requestList(Purpose.REFRESH, 5).list().assignments())
        .extracting(assignment -> assignment.ticket().window())
        .hasSize(2)
        .startsWith(first.ticket().window());

    relay.extraCells = new LeaseWindow(60, 29).getCells();
    relay.sendHeartbeat();
    List<Assignment> widened = viewer.requestList(Purpose.REFRESH, 5).list().assignments();

    assertThat(widened).hasSize(1);
    Ticket relayTicket = widened.getFirst().relay().ticket();
    assertThat(relayTicket.leaseId()).isEqualTo(first.relay().ticket().leaseId());
    assertThat(relayTicket.window().getCells() & ~relay.extraCells).isZero();
    fixture.electLeader();
    assertThat(relay.sendHeartbeat().acknowledgement().getLeasedTime())
        .isEqualTo(SlotTime.of(0, relayTicket.window().getCells()));
    assertThat(holder.sendHeartbeat().acknowledgement().getLeasedTime())
        .isEqualTo(SlotTime.of(0, widened.getFirst().ticket().window().getCells()));
  }

  @Test
  void relayIsAskedForMoreSlotTimeUntilItCarriesEveryPiece() {
    ScriptedClient relay = addRelay(1, 0);
    relay.relaySlotCount = 1;
    relay.extraCells = new LeaseWindow(10, 15).getCells();
    relay.sendHeartbeat();
    ScriptedClient viewer = addViewer();
    viewer.cadence = CADENCE;
    assertThat(ScriptedClient.getSourceIds(viewer.requestList(Purpose.JOIN, 5)))
        .containsExactly(holder.peerId, server.peerId);

    assertThat(getDemandWeight(relay)).isGreaterThan(Acknowledgement.SAME_ISP_WEIGHT);

    relay.extraCells = new LeaseWindow(60, 29).getCells();
    relay.sendHeartbeat();
    for (int piece = 5; piece < 8; piece++) {
      assertThat(ScriptedClient.getSourceIds(viewer.requestList(Purpose.REFRESH, piece)))
          .containsExactly(holder.peerId);
      fixture.advanceTime(8_000);
    }
    assertThat(getDemandWeight(relay)).isOne();
  }

  @Test
  void silentRelayIsNotRenewed() {
    ScriptedClient relay = addRelay(1, 1);
    ScriptedClient viewer = addViewer();
    requestAssignment(viewer);
    fixture.sources.remove(relay);
    fixture.advanceTime(20_000);

    assertThat(ScriptedClient.getSourceIds(viewer.requestList(Purpose.REFRESH, 5)))
        .containsExactly(server.peerId);
  }

  @Test
  void failingRelayIsSuspendedAndBothItAndTheSourceStayListed() {
    ScriptedClient relay = addRelay(1, 4);
    for (int i = 0; i < 4; i++) {
      ScriptedClient viewer = addViewer();
      assertThat(requestAssignment(viewer).relay()).isNotNull();
      assertThat(
              ScriptedClient.getSourceIds(
                  viewer.reportFailure(relay.peerId, FailureKind.SUSPECTED, 5)))
          .containsExactly(server.peerId);
    }

    assertThat(requestAssignment(addViewer()).sourceId()).isEqualTo(server.peerId);
    relay.reportHoldings(new Holding(ShardFixture.TITLE, RangeSet.of(70, 80)));
    assertThat(fixture.findSourceId(0, 75)).isEqualTo(relay.peerId);
    ScriptedClient other = addRelay(1, 1);
    assertThat(requestAssignment(addViewer()).relay().relayId()).isEqualTo(other.peerId);
  }

  @Test
  void suspensionOutlastsChangesOfLeaderAndThenEnds() {
    ScriptedClient relay = addRelay(1, 4);
    for (int i = 0; i < 4; i++) {
      ScriptedClient viewer = addViewer();
      requestAssignment(viewer);
      viewer.reportFailure(relay.peerId, FailureKind.SUSPECTED, 5);
    }

    for (int i = 0; i < 2; i++) {
      fixture.electLeader();
      fixture.advanceTime(50_000);
      assertThat(requestAssignment(addViewer()).sourceId()).isEqualTo(server.peerId);
    }
    fixture.advanceTime(40_000);
    assertThat(requestAssignment(addViewer()).relay()).isNotNull();
  }

  @Test
  void twoViewersThatReportInTurnDoNotSuspendARelay() {
    ScriptedClient relay = addRelay(1, 4);
    List<ScriptedClient> viewers = List.of(addViewer(), addViewer());
    for (int i = 0; i < 4; i++) {
      ScriptedClient viewer = viewers.get(i % 2);
      fixture.advanceTime(40_000);
      viewer.sendHeartbeat();
      assertThat(requestAssignment(viewer).relay()).isNotNull();
      viewer.reportFailure(relay.peerId, FailureKind.SUSPECTED, 5);
    }

    assertThat(requestAssignment(addViewer()).relay()).isNotNull();
  }

  @Test
  void relayOnTheEndpointOfItsSourceIsNotUsed() {
    ScriptedClient relay = addRelay(0, 1);
    holder.shareAddress(relay);
    holder.port = relay.port;
    holder.slotCount = 1;
    fixture.advanceTime(6_000);

    assertThat(requestAssignment(addViewer()).sourceId()).isEqualTo(server.peerId);
  }

  @Test
  void lowerRelaySlotCountStopsTheExcessRenewals() {
    ScriptedClient relay = addRelay(1, 3);
    List<ScriptedClient> viewers = Stream.generate(this::addViewer).limit(3).toList();
    assertThat(viewers).allMatch(viewer -> requestAssignment(viewer).relay() != null);

    relay.relaySlotCount = 1;
    relay.sendHeartbeat();

    assertThat(viewers.stream().map(viewer -> viewer.requestList(Purpose.REFRESH, 5)))
        .filteredOn(reply -> reply.list().assignments().getFirst().relay() != null)
        .hasSize(1);
  }

  @Test
  void delayedOfferDoesNotShiftTheRelaysWindow() {
    addRelay(1, 1);
    holder.clockOffsetMs -= 1_800;
    holder.sendHeartbeat();
    ScriptedClient viewer = addViewer();
    viewer.cadence = CADENCE;

    Assignment assignment = requestAssignment(viewer);

    assertThat(assignment.relay().ticket().window().firstCell())
        .isCloseTo(assignment.ticket().window().firstCell(), within(1));
  }

  @Test
  void leaseIsReplacedOnceItsTwoClocksHaveDiverged() {
    ScriptedClient relay = addRelay(1, 2);
    ScriptedClient viewer = addViewer();
    viewer.cadence = CADENCE;
    requestAssignment(viewer);
    relay.clockOffsetMs += 2_000;
    fixture.advanceTime(4_000);

    Assignment assignment = viewer.requestList(Purpose.REFRESH, 5).list().assignments().getFirst();

    LeaseWindow window = assignment.ticket().window();
    assertThat(assignment.relay().ticket().window())
        .isEqualTo(new LeaseWindow((window.firstCell() + 16) % 64, window.cellCount()));
  }

  @Test
  void oneViewerWithManyAddressesExcludesAPeerForNobodyElse() {
    ScriptedClient accuser = addViewer();
    accuser.setReachability(Reachability.OPEN);
    accuser.sendHeartbeat();
    assertThat(requestAssignment(accuser).sourceId()).isEqualTo(holder.peerId);
    for (int group = 10; group < 210; group++) {
      accuser.moveTo(Role.VIEWER, group);
      accuser.setOriginPort(40_000);
      accuser.sendHeartbeat();
      accuser.sendHeartbeat();
      fixture.advanceTime(4_100);
      accuser.reportFailure(holder.peerId, FailureKind.NO_PATH, 5);
      ScriptedClient viewer = addViewer();
      viewer.setReachability(Reachability.OPEN);
      viewer.sendHeartbeat();

      assertThat(requestAssignment(viewer).sourceId()).isEqualTo(holder.peerId);
      viewer.leases = List.of();
      viewer.sendHeartbeat();
    }
  }

  @Test
  void uploadsDoNotCountAgainstARelaysDownlink() {
    ScriptedClient relay = addRelay(1, 2);
    relay.relaySlotCount = 1;
    relay.reportHoldings(new Holding(ShardFixture.TITLE, RangeSet.of(70, 80)));
    assertThat(fixture.findSourceId(0, 75)).isEqualTo(relay.peerId);

    assertThat(requestAssignment(addViewer()).relay()).isNotNull();
  }

  @Test
  void newLeaderWakesADormantHolderAndADormantRelay() {
    ScriptedClient relay = addRelay(1, 1);
    for (ScriptedClient peer : List.of(holder, relay)) {
      fixture.sources.remove(peer);
      peer.slotCount = 0;
      peer.wakeShardId = 1;
      peer.sendHeartbeat();
    }
    for (int i = 0; i < 2; i++) {
      fixture.electLeader();
      fixture.advanceTime(14_000);
    }

    assertThat(requestAssignment(addViewer()).sourceId()).isEqualTo(server.peerId);

    assertThat(fixture.shard.takeWakeRequests())
        .extracting(WakeRequest::peerId)
        .containsExactlyInAnyOrder(holder.peerId, relay.peerId);
  }

  @Test
  void dormantOpenPeerIsWokenToRelay() {
    ScriptedClient relay = fixture.addViewer(1);
    relay.setReachability(Reachability.OPEN);
    relay.slotCount = 0;
    relay.relaySlotCount = 1;
    relay.wakeShardId = 1;
    relay.reportHoldings(new Holding(ShardFixture.TITLE + 1, RangeSet.of(0, 50)));

    assertThat(requestAssignment(addViewer()).sourceId()).isEqualTo(server.peerId);

    assertThat(fixture.shard.takeWakeRequests())
        .singleElement()
        .matches(wake -> wake.peerId() == relay.peerId);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void distantHolderIsRelayedOnlyInPlaceOfAServerOutsideTheIsp(boolean hasNearServer) {
    addRelay(2, 1);
    long expectedId = hasNearServer ? fixture.addServer(2, 9).peerId : holder.peerId;
    ScriptedClient viewer = addViewer();
    viewer.moveTo(Role.VIEWER, 2);
    viewer.setReachability(Reachability.DEPENDENT_MAPPING);

    assertThat(requestAssignment(viewer).sourceId()).isEqualTo(expectedId);
  }

  @Test
  void listHasAtMostTwoRelays() {
    addRelay(1, 8);
    ScriptedClient viewer = addViewer();

    Reply reply = viewer.send(viewer.buildExchange(Purpose.JOIN, viewer.buildDemand(5, 1, 3)));

    assertThat(ScriptedClient.getSourceIds(reply))
        .containsExactly(holder.peerId, holder.peerId, server.peerId);
  }

  private ScriptedClient addPeer(
      int group, Reachability reachability, int slotCount, int endPiece) {
    ScriptedClient peer = fixture.addPeer(group, slotCount, 0, endPiece);
    peer.setReachability(reachability);
    peer.capabilities = Capabilities.RELAYED_PATHS;
    peer.slotKilobitsPerSecond = 10_000;
    peer.sendHeartbeat();
    peer.sendHeartbeat();
    return peer;
  }

  private ScriptedClient addRelay(int group, int slotCount) {
    ScriptedClient relay = addPeer(group, Reachability.OPEN, slotCount, 1);
    relay.relaySlotCount = slotCount;
    relay.sendHeartbeat();
    return relay;
  }

  private ScriptedClient addViewer() {
    ScriptedClient viewer = fixture.addViewer(0);
    viewer.setReachability(Reachability.DEPENDENT_MAPPING);
    viewer.capabilities = Capabilities.RELAYED_PATHS;
    return viewer;
  }

  private static Assignment requestAssignment(ScriptedClient viewer) {
    return viewer.requestList(Purpose.JOIN, 5).list().assignments().getFirst();
  }

  private static int getDemandWeight(ScriptedClient source) {
    return source.sendHeartbeat().acknowledgement().demandWeight();
  }

  private static int countLeases(ScriptedClient source) {
    return source.sendHeartbeat().acknowledgement().leaseCount();
  }
}
