package com.sowatch.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Acknowledgement;
import com.sowatch.protocol.Assignment;
import com.sowatch.protocol.Cadence;
import com.sowatch.protocol.Holding;
import com.sowatch.protocol.LeaseWindow;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.RangeSet;
import com.sowatch.protocol.RefusalReason;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.SlotTime;
import com.sowatch.protocol.Timing;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sources have 10 Mbit/s a slot, so a piece takes 1.6 s and a setup. */
class ShardWindowTest {
  private final ShardFixture fixture = new ShardFixture();

  @Test
  void oneSlotCarriesTwoViewersAtHalfItsRateOrFourAtAnEighth() {
    assertThat(fillSource(setSlotRate(fixture.addPeer(0, 1, 0, 400), 10_000), 4_000, 0, 5))
        .hasSize(2);
    assertThat(fillSource(setSlotRate(fixture.addPeer(0, 1, 500, 900), 10_000), 16_000, 0, 505))
        .hasSize(4);
  }

  @Test
  void oneSlotOfAFastServerCarriesAsManyViewersAsTheirDownlinksAllow() {
    ScriptedClient server = setSlotRate(fixture.addServer(0, 1), 250_000);

    assertThat(fillSource(server, 4_000, 150, 5)).hasSizeGreaterThanOrEqualTo(10);
  }

  @Test
  void serverGivesWholeSlotsWithAShortLeadUntilAQuarterOfThemIsLeased() {
    setSlotRate(fixture.addServer(0, 16), 250_000);
    ScriptedClient first = addViewer(1_000, 0);
    first.cadence = first.cadence.withStartMs(LeaseWindow.FRAME_MS);
    Reply reply = first.send(first.buildExchange(Purpose.JOIN, first.buildDemand(5, 1, 2)));
    assertThat(getAssignments(reply))
        .singleElement()
        .matches(assignment -> assignment.ticket().window().isWhole())
        .matches(assignment -> assignment.leadSeconds() == 2);

    assertThat(
            IntStream.range(1, 5)
                .mapToObj(i -> addViewer(4_000, 0).requestList(Purpose.JOIN, 20 * i)))
        .extracting(list -> getWindow(list).isWhole())
        .containsExactly(true, true, false, false);
  }

  @Test
  void sourceThatReportsNoRateAndViewerWithoutCadenceGetWholeSlots() {
    fixture.addPeer(0, 1, 0, 400);
    setSlotRate(fixture.addPeer(0, 1, 500, 900), 10_000);

    assertThat(getWindow(addViewer(4_000, 0).requestList(Purpose.JOIN, 5)))
        .isEqualTo(LeaseWindow.WHOLE);
    assertThat(getWindow(fixture.addViewer(0).requestList(Purpose.JOIN, 505)))
        .isEqualTo(LeaseWindow.WHOLE);
  }

  @Test
  void serverBridgesThePiecesBeforeAPeersWindowAndIsThenDropped() {
    ScriptedClient peer = setSlotRate(fixture.addPeer(0, 1, 0, 400), 10_000);
    ScriptedClient server = setSlotRate(fixture.addServer(0, 5), 10_000);
    assertThat(ScriptedClient.getSourceIds(addViewer(4_000, 0).requestList(Purpose.JOIN, 5)))
        .containsExactly(peer.peerId);
    ScriptedClient second = addViewer(4_000, 0);

    assertThat(ScriptedClient.getSourceIds(second.requestList(Purpose.JOIN, 5)))
        .containsExactly(peer.peerId, server.peerId);

    second.cadence = second.cadence.withStartMs(LeaseWindow.FRAME_MS);
    assertThat(ScriptedClient.getSourceIds(second.requestList(Purpose.HEARTBEAT, 7)))
        .containsExactly(peer.peerId);
  }

  @Test
  void newLeaderChargesTheInheritedWindowsAndLeasesTheRest() {
    ScriptedClient peer = setSlotRate(fixture.addPeer(0, 1, 0, 400), 10_000);
    LeaseWindow inherited = getWindow(addViewer(4_000, 0).requestList(Purpose.JOIN, 5));

    fixture.electLeader();
    peer.sendHeartbeat();

    assertThat(peer.sendHeartbeat().acknowledgement().getLeasedTime())
        .isEqualTo(SlotTime.of(0, inherited.getCells()));
    assertThat(fillSource(peer, 4_000, 0, 5))
        .singleElement()
        .matches(window -> (window.getCells() & inherited.getCells()) == 0);
  }

  @Test
  void narrowedLeaseStaysChargedUntilItsWiderTicketHasExpired() {
    ScriptedClient peer = setSlotRate(fixture.addPeer(2, 1, 0, 400), 10_000);
    ScriptedClient viewer = fixture.addViewer(0);
    viewer.requestList(Purpose.JOIN, 5);
    viewer.cadence = createCadence(4_000, 0);
    LeaseWindow narrowed = getWindow(viewer.requestList(Purpose.REFRESH, 6));
    assertThat(narrowed.isWhole()).isFalse();

    fixture.advanceTime(Timing.LEASE_MS);
    viewer.cadence = viewer.cadence.withStartMs(LeaseWindow.FRAME_MS);
    viewer.requestList(Purpose.REFRESH, 14);
    assertThat(peer.sendHeartbeat().acknowledgement().getLeasedTime()).isEqualTo(SlotTime.of(1));

    fixture.advanceTime(Timing.DRIFT_MARGIN_MS);
    viewer.requestList(Purpose.HEARTBEAT, 15);
    fixture.electLeader();
    assertThat(peer.sendHeartbeat().acknowledgement().getLeasedTime())
        .isEqualTo(SlotTime.of(0, narrowed.getCells()));
  }

  @Test
  void newLeaderChargesOnlyTheLatestWindowOfALease() {
    ScriptedClient peer = setSlotRate(fixture.addPeer(2, 2, 0, 400), 10_000);
    ScriptedClient viewer = addViewer(4_000, 0);
    viewer.requestList(Purpose.JOIN, 5);
    viewer.cadence = null;
    assertThat(getWindow(viewer.requestList(Purpose.REFRESH, 5))).isEqualTo(LeaseWindow.WHOLE);

    fixture.electLeader();

    assertThat(peer.sendHeartbeat().acknowledgement().getLeasedTime()).isEqualTo(SlotTime.of(1));
    assertThat(fixture.shard.getStatistics().leaseCount()).isOne();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 7, 14})
  void nearLeaseGrowsIntoAdjacentFreeCellsAndReplacesTheServer(int earlierCellCount) {
    ScriptedClient peer = fixture.addPeer(0, 0, 0, 400);
    peer.extraCells = new LeaseWindow(60, 15).getCells();
    setSlotRate(peer, 10_000);
    ScriptedClient server = setSlotRate(fixture.addServer(0, 5), 10_000);
    ScriptedClient viewer = addViewer(4_000, 0);
    viewer.cadence = viewer.cadence.withStartMs(LeaseWindow.FRAME_MS);
    Reply first = viewer.requestList(Purpose.JOIN, 5);
    assertThat(ScriptedClient.getSourceIds(first)).containsExactly(peer.peerId, server.peerId);

    peer.extraCells = new LeaseWindow(60 - earlierCellCount, 29).getCells();
    peer.sendHeartbeat();
    List<Assignment> widened = getAssignments(viewer.requestList(Purpose.REFRESH, 5));

    assertThat(widened)
        .extracting(assignment -> assignment.ticket().leaseId())
        .containsExactly(getAssignments(first).getFirst().ticket().leaseId());
    long cells = widened.getFirst().ticket().window().getCells();
    assertThat(getAssignments(first).getFirst().ticket().window().getCells() & ~cells).isZero();
    assertThat(cells & ~peer.extraCells).isZero();
    fixture.electLeader();
    assertThat(peer.sendHeartbeat().acknowledgement().getLeasedTime())
        .isEqualTo(SlotTime.of(0, cells));
  }

  @Test
  void nearPeerThatCarriesTooFewPiecesOutbidsItsOtherShards() {
    ScriptedClient peer = fixture.addPeer(0, 0, 0, 400);
    peer.extraCells = new LeaseWindow(60, 15).getCells();
    setSlotRate(peer, 10_000);
    setSlotRate(fixture.addServer(0, 5), 10_000);
    addViewer(4_000, 0).requestList(Purpose.JOIN, 5);
    // The title's record of shortages keeps only the latest viewers.
    for (int i = 0; i < 10; i++) {
      addViewer(4_000, 0).requestList(Purpose.JOIN, 500);
    }

    assertThat(peer.sendHeartbeat().acknowledgement().demandWeight())
        .isGreaterThan(Acknowledgement.SAME_ISP_WEIGHT);
  }

  @Test
  void dormantPeerIsWokenForThePiecesThatANearLeaseDoesNotCarry() {
    ScriptedClient peer = fixture.addPeer(0, 0, 0, 400);
    peer.extraCells = new LeaseWindow(60, 15).getCells();
    setSlotRate(peer, 10_000);
    setSlotRate(fixture.addServer(0, 5), 10_000);
    ScriptedClient dormant = fixture.addViewer(1);
    dormant.slotCount = 0;
    dormant.wakeShardId = 1;
    dormant.reportHoldings(new Holding(ShardFixture.TITLE, RangeSet.of(0, 50)));

    addViewer(4_000, 0).requestList(Purpose.JOIN, 5);

    assertThat(fixture.shard.takeWakeRequests())
        .singleElement()
        .matches(wake -> wake.peerId() == dormant.peerId);
  }

  @Test
  void distantViewerLeavesAPeerThatAViewerOfItsIspLacks() {
    ScriptedClient needed = setSlotRate(fixture.addPeer(0, 2, 0, 400), 10_000);
    ScriptedClient distant = addViewer(4_000, 0);
    distant.moveTo(Role.VIEWER, 2);
    distant.requestList(Purpose.JOIN, 5);
    ScriptedClient other = setSlotRate(fixture.addPeer(4, 4, 0, 400), 10_000);
    assertThat(ScriptedClient.getSourceIds(distant.requestList(Purpose.REFRESH, 5)))
        .containsExactly(needed.peerId);

    // This viewer needs whole slots, so the distant one's window is not worth a claim to it.
    ScriptedClient near = fixture.addViewer(0);
    near.send(near.buildExchange(Purpose.JOIN, near.buildDemand(5, 1, 2)));
    needed.sendHeartbeat();

    assertThat(ScriptedClient.getSourceIds(distant.requestList(Purpose.REFRESH, 5)))
        .containsExactly(other.peerId);
  }

  @Test
  void windowsStayWithinTheCellsOfABudget() {
    ScriptedClient peer = fixture.addPeer(0, 0, 0, 400);
    peer.extraCells = new LeaseWindow(50, 30).getCells();

    assertThat(fillSource(setSlotRate(peer, 10_000), 4_000, 0, 5))
        .singleElement()
        .matches(window -> (window.getCells() & ~peer.extraCells) == 0);
  }

  @Test
  void windowOutsideTheLeaseLimitIsNotRenewed() {
    ScriptedClient peer = setSlotRate(fixture.addPeer(0, 1, 0, 400), 10_000);
    ScriptedClient kept = addViewer(4_000, 0);
    ScriptedClient evicted = addViewer(4_000, 0);
    long cells = getWindow(kept.requestList(Purpose.JOIN, 5)).getCells();
    evicted.requestList(Purpose.JOIN, 5);

    peer.slotCount = 0;
    peer.extraCells = cells;
    peer.sendHeartbeat();

    assertThat(getWindow(kept.requestList(Purpose.REFRESH, 5)).getCells()).isEqualTo(cells);
    assertThat(evicted.requestList(Purpose.REFRESH, 5).refusal().reason())
        .isEqualTo(RefusalReason.NO_SOURCE);
  }

  @Test
  void leadIsShortFromACostlySourceAndDeepFromTheOnlyNearOne() {
    setSlotRate(fixture.addPeer(2, 4, 0, 400), 10_000);
    ScriptedClient viewer = addViewer(4_000, 0);
    assertThat(getAssignments(viewer.requestList(Purpose.JOIN, 5)))
        .singleElement()
        .matches(assignment -> assignment.leadSeconds() <= 2);

    ScriptedClient near = setSlotRate(fixture.addPeer(0, 1, 0, 400), 10_000);
    viewer.requestList(Purpose.REFRESH, 5);
    assertThat(getAssignments(viewer.requestList(Purpose.REFRESH, 5)))
        .hasSize(2)
        .allMatch(
            assignment -> assignment.sourceId() == near.peerId && assignment.leadSeconds() >= 60);

    setSlotRate(fixture.addPeer(1, 1, 0, 400), 10_000);
    assertThat(getAssignments(viewer.requestList(Purpose.REFRESH, 5)))
        .singleElement()
        .matches(assignment -> assignment.leadSeconds() == 16);
  }

  @Test
  void laterPiecesOfANearPeerAreFetchedEarly() {
    ScriptedClient distant = setSlotRate(fixture.addPeer(2, 4, 0, 400), 10_000);
    ScriptedClient near = setSlotRate(fixture.addPeer(0, 1, 40, 540), 10_000);
    ScriptedClient viewer = addViewer(4_000, 0);
    viewer.requestList(Purpose.JOIN, 5);

    Reply reply = viewer.requestList(Purpose.REFRESH, 5);

    assertThat(ScriptedClient.getSourceIds(reply)).containsExactly(distant.peerId, near.peerId);
    Assignment early = getAssignments(reply).getLast();
    assertThat(5 + early.skippedPieceCount()).isBetween(40, 43);
    assertThat(early.endPiece()).isEqualTo(540);
    assertThat(early.leadSeconds()).isGreaterThan(4 * early.skippedPieceCount());
  }

  @Test
  void uploaderFetchesItsLaterPiecesEarlyForOneViewerOfItsIspThatUploadsNothing() {
    setSlotRate(fixture.addPeer(2, 8, 0, 400), 10_000);
    addViewer(4_000, 0).requestList(Purpose.JOIN, 50);
    List<Integer> earlyPieces = new ArrayList<>();
    for (int group : new int[] {4, 1, 1}) {
      ScriptedClient uploader = setSlotRate(fixture.addPeer(group, 1, 0, 1), 10_000);
      uploader.cadence = createCadence(4_000, 0);
      uploader.requestList(Purpose.JOIN, 5);
      earlyPieces.add(
          5
              + getAssignments(uploader.requestList(Purpose.REFRESH, 5))
                  .getLast()
                  .skippedPieceCount());
    }

    assertThat(earlyPieces).containsExactly(5, 58, 5);
  }

  /** Adds viewers until one is refused, and checks that their windows on one slot are disjoint. */
  private List<LeaseWindow> fillSource(
      ScriptedClient source, int intervalMs, int downlinkMs, int piece) {
    List<LeaseWindow> windows = new ArrayList<>();
    long cells = 0;
    for (Reply reply = addViewer(intervalMs, downlinkMs).requestList(Purpose.JOIN, piece);
        reply.list() != null;
        reply = addViewer(intervalMs, downlinkMs).requestList(Purpose.JOIN, piece)) {
      for (Assignment assignment : getAssignments(reply)) {
        LeaseWindow window = assignment.ticket().window();
        assertThat(assignment.sourceId()).isEqualTo(source.peerId);
        assertThat(cells & window.getCells()).isZero();
        cells |= window.getCells();
      }
      windows.add(getAssignments(reply).getFirst().ticket().window());
    }
    return windows;
  }

  private ScriptedClient addViewer(int intervalMs, int downlinkMs) {
    ScriptedClient viewer = fixture.addViewer(0);
    viewer.cadence = createCadence(intervalMs, downlinkMs);
    return viewer;
  }

  private static Cadence createCadence(int intervalMs, int downlinkMs) {
    return new Cadence(2_000_000, intervalMs, 0, downlinkMs, 125, 70, 1_000);
  }

  private static ScriptedClient setSlotRate(ScriptedClient source, int kilobitsPerSecond) {
    source.slotKilobitsPerSecond = kilobitsPerSecond;
    source.sendHeartbeat();
    return source;
  }

  private static List<Assignment> getAssignments(Reply reply) {
    return reply.list().assignments();
  }

  private static LeaseWindow getWindow(Reply reply) {
    assertThat(getAssignments(reply)).hasSize(1);
    return getAssignments(reply).getFirst().ticket().window();
  }
}
