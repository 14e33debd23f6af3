package com.sowatch.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.core.assignment.HeartbeatScheduler;
import com.sowatch.core.retention.WakeRequest;
import com.sowatch.protocol.Acknowledgement;
import com.sowatch.protocol.Assignment;
import com.sowatch.protocol.Cadence;
import com.sowatch.protocol.Capabilities;
import com.sowatch.protocol.Hint;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Timing;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The intervals of viewers that accept hints, and the hints that they get. */
class ShardHintTest {
  private static final int MAX_POLLING_MS =
      HeartbeatScheduler.POLLING_INTERVAL_MS + HeartbeatScheduler.JITTER_MS;

  private final ShardFixture fixture = new ShardFixture();

  @Test
  void viewerOnAServerSendsOnlyToRefresh() {
    fixture.addServer(0, 1);

    assertThat(getIntervalMs(addViewer(0).requestList(Purpose.JOIN, 5))).isBetween(19_000, 21_000);
  }

  @Test
  void sourceSendsTwiceForEachRefreshAndReturnsWhileItIsListed() {
    fixture.addServer(0, 1);
    ScriptedClient source = fixture.addPeer(0, 1, 0, 5);
    fixture.sources.remove(source);
    source.acceptHints();

    Acknowledgement acknowledgement = source.requestList(Purpose.JOIN, 5).acknowledgement();

    assertThat(acknowledgement.intervalMs()).isBetween(9_750, 10_250);
    fixture.advanceTime(acknowledgement.intervalMs() + acknowledgement.returnDelayMs());
    assertThat(fixture.findSourceId(0, 2)).isEqualTo(source.peerId);
  }

  @Test
  void viewerWithoutTheCapabilityOrOverHttpsPollsAndGetsNoHint() {
    fixture.addServer(0, 2);
    ScriptedClient earlierRelease = addViewer(0);
    earlierRelease.capabilities = Capabilities.NONE;
    ScriptedClient httpsViewer = addViewer(0);
    httpsViewer.turnToHttps();

    assertThat(getIntervalMs(earlierRelease.requestList(Purpose.JOIN, 5)))
        .isLessThanOrEqualTo(MAX_POLLING_MS);
    assertThat(getIntervalMs(httpsViewer.requestList(Purpose.JOIN, 5))).isBetween(12_750, 13_250);
    fixture.addPeer(0, 2, 0, 50);
    assertThat(takeHintedIds()).isEmpty();
  }

  @Test
  void viewerOverHttpsAsksBeforeItsSourcesRangeEnds() {
    fixture.addPeer(0, 1, 0, 6);
    ScriptedClient viewer = addViewer(0);
    viewer.turnToHttps();

    Reply reply = viewer.requestList(Purpose.JOIN, 5);

    assertThat(reply.list()).isNotNull();
    assertThat(getIntervalMs(reply)).isLessThanOrEqualTo(MAX_POLLING_MS);
  }

  @Test
  void viewerAsksBeforeItsSourcesRangeEndsAtItsOwnBitrate() {
    fixture.addPeer(0, 1, 0, 11);
    fixture.addPeer(0, 4, 100, 106);
    ScriptedClient slowViewer = addViewer(0);
    slowViewer.cadence = new Cadence(2_000_000, 4_000, 4_000, 100, 125, 100, 600);
    ScriptedClient fastViewer = addViewer(0);
    fastViewer.cadence = new Cadence(2_000_000, 1_600, 4_000, 100, 125, 100, 600);

    assertThat(getIntervalMs(slowViewer.requestList(Purpose.JOIN, 5))).isGreaterThan(19_000);
    assertThat(getIntervalMs(fastViewer.requestList(Purpose.JOIN, 100))).isLessThan(6 * 1_600);
  }

  @Test
  void sourceWithACloseFollowerPolls() {
    fixture.addServer(0, 1);
    ScriptedClient source = fixture.addPeer(0, 1, 0, 7);
    source.acceptHints();
    source.requestList(Purpose.JOIN, 7);

    addViewer(0).requestList(Purpose.JOIN, 5);

    assertThat(getIntervalMs(source.requestList(Purpose.HEARTBEAT, 7)))
        .isLessThanOrEqualTo(MAX_POLLING_MS);
  }

  @Test
  void viewersInLockstepOnAServerPoll() {
    fixture.addServer(0, 5);
    for (int i = 0; i < 4; i++) {
      addViewer(0).requestList(Purpose.JOIN, 5);
    }

    assertThat(getIntervalMs(addViewer(0).requestList(Purpose.JOIN, 5)))
        .isLessThanOrEqualTo(MAX_POLLING_MS);
  }

  @Test
  void serverForAnUrgentPieceIsLeftAtTheNextPoll() {
    fixture.addServer(0, 1);
    long peerId = fixture.addPeer(0, 1, 0, 50).peerId;
    ScriptedClient viewer = fixture.addPeer(0, 1, 0, 5);
    viewer.acceptHints();
    viewer.isUrgent = true;

    checkProvisionalServer(viewer.requestList(Purpose.JOIN, 5));

    viewer.isUrgent = false;
    assertThat(viewer.requestList(Purpose.HEARTBEAT, 6).list().assignments())
        .map(Assignment::sourceId)
        .containsExactly(peerId);
  }

  @Test
  void viewerThatGetsAServerBeforeTheSourcesReachANewLeaderPolls() {
    ScriptedClient server = fixture.addServer(0, 1);
    fixture.addPeer(0, 1, 0, 50);
    fixture.advanceTime(100);
    fixture.electLeader();
    fixture.sources.retainAll(List.of(server));
    fixture.advanceTime(4_000);
    ScriptedClient viewer = fixture.addPeer(0, 1, 0, 5);
    viewer.acceptHints();

    checkProvisionalServer(viewer.requestList(Purpose.JOIN, 5));

    fixture.advanceTime(MAX_POLLING_MS);
    assertThat(getIntervalMs(viewer.requestList(Purpose.HEARTBEAT, 6)))
        .isLessThanOrEqualTo(MAX_POLLING_MS);
    fixture.advanceTime(6_000);
    assertThat(getIntervalMs(viewer.requestList(Purpose.HEARTBEAT, 8)))
        .isGreaterThan(MAX_POLLING_MS);
  }

  private static void checkProvisionalServer(Reply reply) {
    assertThat(reply.list().assignments())
        .singleElement()
        .returns(true, Assignment::isServer)
        .returns(2, Assignment::leadSeconds);
    assertThat(getIntervalMs(reply)).isLessThanOrEqualTo(MAX_POLLING_MS);
  }

  @Test
  void newPeerHintsOneViewerThatItCanServeBetter() {
    fixture.addServer(0, 3);
    ScriptedClient laterViewer = addViewer(0);
    laterViewer.requestList(Purpose.JOIN, 300);
    ScriptedClient distantViewer = addViewer(4);
    distantViewer.requestList(Purpose.JOIN, 5);
    ScriptedClient nearViewer = addViewer(0);
    long sequence = nearViewer.requestList(Purpose.JOIN, 5).sequence();
    fixture.advanceTime(8_000);

    long peerId = fixture.addPeer(0, 1, 0, 50).peerId;
    fixture.advanceTime(100);

    assertThat(fixture.notices)
        .containsExactly(new Batch.AddressedNotice(nearViewer.sender, new Hint(0, 1, sequence)));
    assertThat(ScriptedClient.getSourceIds(nearViewer.requestList(Purpose.HEARTBEAT, 7)))
        .containsExactly(peerId);
  }

  @Test
  void peerWhosePiecesTheViewerHasPassedCausesNoHint() {
    fixture.addServer(0, 1);
    addViewer(0).requestList(Purpose.JOIN, 5);
    fixture.advanceTime(12_000);

    fixture.addPeer(0, 1, 0, 7);

    assertThat(takeHintedIds()).isEmpty();
  }

  @Test
  void claimHintsTheOccupantAndThenTheClaimant() {
    long farAheadId = fixture.addPeer(0, 1, 0, 400).peerId;
    fixture.addServer(0, 205);
    addBystanders(200, 500);
    ScriptedClient occupant = addViewer(0);
    occupant.requestList(Purpose.JOIN, 5);
    fixture.addPeer(1, 1, 0, 200);
    occupant.requestList(Purpose.REFRESH, 5);
    ScriptedClient claimant = addViewer(0);
    claimant.requestList(Purpose.JOIN, 300);
    claimant.requestList(Purpose.HEARTBEAT, 300);
    assertThat(takeHintedIds()).containsExactly(occupant.peerId);

    assertThat(getIntervalMs(occupant.requestList(Purpose.HEARTBEAT, 6)))
        .as("the time until the occupant frees the slot")
        .isLessThanOrEqualTo(MAX_POLLING_MS);
    fixture.advanceTime(4_000);
    occupant.requestList(Purpose.HEARTBEAT, 7);

    assertThat(takeHintedIds()).containsExactly(claimant.peerId);
    assertThat(ScriptedClient.getSourceIds(claimant.requestList(Purpose.HEARTBEAT, 301)))
        .containsExactly(farAheadId);
  }

  @Test
  void wakeRequestHintsThePeerOnce() {
    ScriptedClient peer = fixture.addPeer(0, 1, 0, 50);
    peer.acceptHints();
    addBystanders(200, 500);
    peer.sendHeartbeat();

    fixture.shard.forwardWake(new WakeRequest(peer.peerId, 0, 3));
    fixture.shard.forwardWake(new WakeRequest(peer.peerId, 0, 3));

    assertThat(takeHintedIds()).containsExactly(peer.peerId);
  }

  @Test
  void hintsStayWithinTheBudgetAndStopUnderOverload() {
    fixture.addServer(0, 1_000);
    addBystanders(1_000, 5);

    for (int i = 0; i < 50; i++) {
      for (int j = 0; j < 5; j++) {
        fixture.addPeer(0, 1, 0, 50);
      }
      fixture.advanceTime(100);
    }
    assertThat(takeHintedIds()).hasSizeBetween(50, (int) (0.02 * 1_000 * 5));

    fixture.shard.setQueueMs(1);
    fixture.advanceTime(1_000);
    fixture.addPeer(0, 1, 0, 50);
    assertThat(takeHintedIds()).isEmpty();
  }

  @Test
  void silenceBeforeHeartbeatsAreDueIsNoSignOfIsolation() {
    fixture.addServer(0, 400);
    addBystanders(400, 5);
    fixture.advanceTime(2_000);
    assertThat(fixture.shard.getContact(fixture.nowMs).senderCount()).isOne();

    fixture.advanceTime(Timing.REFRESH_MS);

    assertThat(fixture.shard.getContact(fixture.nowMs).senderCount()).isGreaterThan(200);
  }

  /** Adds viewers from {@code piece} on, and waits for the budget of hints that they bring. */
  private void addBystanders(int count, int piece) {
    for (int i = 0; i < count; i++) {
      addViewer(0).requestList(Purpose.JOIN, piece + 3 * (i % 10));
    }
    fixture.advanceTime(1_000);
  }

  private ScriptedClient addViewer(int group) {
    ScriptedClient viewer = fixture.addViewer(group);
    viewer.acceptHints();
    return viewer;
  }

  private List<Long> takeHintedIds() {
    fixture.advanceTime(100);
    List<Long> peerIds = new ArrayList<>();
    for (Batch.AddressedNotice addressed : fixture.notices) {
      if (addressed.notice() instanceof Hint) {
        peerIds.add(addressed.recipient().getPeerId());
      }
    }
    fixture.notices.clear();
    return peerIds;
  }

  private static int getIntervalMs(Reply reply) {
    assertThat(reply.refusal()).isNull();
    return reply.acknowledgement().intervalMs();
  }
}
