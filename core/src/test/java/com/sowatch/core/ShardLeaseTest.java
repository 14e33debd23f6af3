package com.sowatch.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.RefusalReason;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.SourceList;
import com.sowatch.protocol.Stamp;
import com.sowatch.protocol.Ticket;
import com.sowatch.protocol.Timing;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShardLeaseTest {
  private final ShardFixture fixture = new ShardFixture();

  @Test
  void assignsNoMoreThanTheBudgetThenRefuses() {
    long peerId = fixture.addPeer(0, 2, 0, 50).peerId;
    long serverId = fixture.addServer(0, 1).peerId;

    assertThat(IntStream.range(0, 3).mapToLong(_ -> fixture.findSourceId(0, 5)))
        .containsExactly(peerId, peerId, serverId);
    Reply reply = fixture.addViewer(0).requestList(Purpose.JOIN, 5);
    assertThat(reply.refusal().reason()).isEqualTo(RefusalReason.NO_SOURCE);
    assertThat(reply.refusal().retryAfterMs()).isPositive();
  }

  @Test
  void retransmissionAndRenewalTakeNoNewSlot() {
    ScriptedClient peer = fixture.addPeer(0, 3, 0, 50);
    ScriptedClient viewer = fixture.addViewer(0);
    Exchange join = viewer.buildExchange(Purpose.JOIN, viewer.buildDemand(5, 1, 1));

    SourceList first = viewer.send(join).list();
    assertThat(viewer.send(join).list()).isEqualTo(first);
    viewer.requestList(Purpose.REFRESH, 6);
    assertThat(peer.sendHeartbeat().acknowledgement().leaseCount()).isEqualTo(1);
  }

  @Test
  void replacedLeaseStaysChargedUntilTheViewerOmitsIt() {
    ScriptedClient farPeer = fixture.addPeer(4, 1, 0, 50);
    ScriptedClient viewer = fixture.addViewer(0);
    viewer.requestList(Purpose.JOIN, 5);
    long nearPeerId = fixture.addPeer(0, 1, 0, 50).peerId;

    assertThat(ScriptedClient.getSourceIds(viewer.requestList(Purpose.REFRESH, 6)))
        .containsExactly(nearPeerId);
    assertThat(fixture.findSourceId(4, 5)).isZero();
    viewer.requestList(Purpose.HEARTBEAT, 7);
    assertThat(fixture.findSourceId(4, 5)).isEqualTo(farPeer.peerId);
  }

  @Test
  void leaseOfASilentViewerExpiresButNotEarly() {
    long peerId = fixture.addPeer(0, 1, 0, 50).peerId;
    fixture.findSourceId(0, 5);

    fixture.advanceTime(Timing.LEASE_MS + 1_000);
    assertThat(fixture.findSourceId(0, 5)).isZero();
    fixture.advanceTime(2_000);
    assertThat(fixture.findSourceId(0, 5)).isEqualTo(peerId);
  }

  @Test
  void newLeaderHonoursARenewalThatWasNeverLogged() {
    fixture.addPeer(0, 1, 0, 50);
    ScriptedClient viewer = fixture.addViewer(0);
    viewer.requestList(Purpose.JOIN, 5);
    fixture.advanceTime(20_000);
    viewer.requestList(Purpose.REFRESH, 10);

    fixture.electLeader();
    fixture.advanceTime(Timing.LEASE_MS);
    assertThat(fixture.findSourceId(0, 5)).isZero();
    fixture.advanceTime(3_000);
    assertThat(fixture.findSourceId(0, 5)).isNotZero();
  }

  @Test
  void loweredSlotsEndOnlyTheExcessLeases() {
    ScriptedClient peer = fixture.addPeer(0, 3, 0, 50);
    long serverId = fixture.addServer(0, 9).peerId;
    List<ScriptedClient> viewers =
        IntStream.range(0, 3).mapToObj(_ -> fixture.addViewer(0)).toList();
    viewers.forEach(viewer -> viewer.requestList(Purpose.JOIN, 5));

    peer.slotCount = 1;
    peer.sendHeartbeat();
    assertThat(
            viewers.stream()
                .flatMap(viewer ->
                    ScriptedClient.getSourceIds(viewer.requestList(Purpose.REFRESH, 6)).stream()))
        .containsExactly(serverId, serverId, peer.peerId);
  }

  @Test
  void restartedViewerCannotReleaseItsEarlierLease() {
    fixture.addPeer(0, 1, 0, 50);
    ScriptedClient viewer = fixture.addViewer(0);
    viewer.requestList(Purpose.JOIN, 5);
    viewer.incarnation = 2;
    viewer.stamp = Stamp.NONE;
    viewer.leases = List.of();

    assertThat(viewer.requestList(Purpose.JOIN, 5).refusal().reason())
        .isEqualTo(RefusalReason.ECHO_REQUIRED);
    assertThat(viewer.requestList(Purpose.JOIN, 5).refusal().reason())
        .isEqualTo(RefusalReason.NO_SOURCE);
  }

  @Test
  void ticketExpiresOnTheSourcesClock() {
    fixture.addPeer(0, 1, 0, 50);
    Ticket ticket =
        fixture.addViewer(0).requestList(Purpose.JOIN, 5).list().assignments().getFirst().ticket();
    assertThat(ticket.expiryMs()).isEqualTo(fixture.nowMs + 500_000 + Timing.LEASE_MS);
  }

  @Test
  void stateReturnsToEmptyAfterEveryoneLeaves() {
    fixture.addPeer(0, 2, 0, 50);
    fixture.addServer(0, 2);
    IntStream.range(0, 5).forEach(group -> fixture.findSourceId(group, 5));
    fixture.sources.clear();

    fixture.advanceTime(Timing.HOLDINGS_RETENTION_MS + 10_000);
    fixture.shard.takeLoad(fixture.nowMs);
    assertThat(fixture.shard.getStatistics())
        .isEqualTo(new ShardStatistics(0, 0, 0, 1, 0, Map.of()));
    assertThat(fixture.table.getRecordCount()).as("the map version and the epoch").isEqualTo(2);
  }

  @Test
  void leaseBeyondTheBudgetIsRenewedWithinTheLeaseLimit() {
    ScriptedClient peer = fixture.addPeer(0, 1, 0, 50);
    ScriptedClient viewer = fixture.addViewer(0);
    viewer.requestList(Purpose.JOIN, 5);

    peer.recalledSlotCount = 1;
    peer.sendHeartbeat();

    Reply reply = viewer.requestList(Purpose.REFRESH, 6);
    assertThat(ScriptedClient.getSourceIds(reply)).containsExactly(peer.peerId);
  }

  @Test
  void viewerOnADistantPeerAttractsTheSlotsOfItsOwnIsp() {
    ScriptedClient samePeer = fixture.addPeer(1, 0, 0, 50);
    ScriptedClient otherPeer = fixture.addPeer(2, 0, 0, 50);
    fixture.addPeer(4, 1, 0, 50);

    fixture.addViewer(0).requestList(Purpose.JOIN, 5);

    assertThat(samePeer.sendHeartbeat().acknowledgement().demandWeight()).isGreaterThan(1);
    assertThat(otherPeer.sendHeartbeat().acknowledgement().demandWeight()).isEqualTo(1);
  }
}
