package com.sowatch.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.core.retention.WakeRequest;
import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.Holding;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.RangeSet;
import com.sowatch.protocol.RefusalReason;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Timing;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Members that send too rarely to be listed at all times. */
class ShardIntervalTest {
  private final ShardFixture fixture = new ShardFixture();
  private final long serverId = fixture.addServer(0, 9).peerId;

  @BeforeEach
  void endWarmUp() {
    fixture.advanceTime(Timing.STAMP_VALIDITY_MS);
  }

  @Test
  void peerWithALoadSendsEveryTwentySecondsUntilItHasALease() {
    ScriptedClient peer = addLoadedPeer();
    assertThat(getIntervalMs(peer.requestList(Purpose.REFRESH, 100))).isBetween(19_750, 20_250);

    assertThat(fixture.findSourceId(0, 5)).isEqualTo(peer.peerId);

    assertThat(getIntervalMs(peer.requestList(Purpose.HEARTBEAT, 100))).isBetween(9_750, 10_250);
  }

  @Test
  void unlistedPeerIsInNoReplyButKeepsItsViewerUntilItIsDue() {
    ScriptedClient peer = addLoadedPeer();
    ScriptedClient viewer = fixture.addViewer(0);
    viewer.requestList(Purpose.JOIN, 5);
    fixture.advanceTime(Timing.STAMP_VALIDITY_MS);

    assertThat(fixture.findSourceId(0, 5)).isEqualTo(serverId);
    Reply reply = viewer.requestList(Purpose.HEARTBEAT, 8);
    assertThat(reply.list()).isNull();
    assertThat(reply.acknowledgement().extensions()).isEmpty();
    assertThat(viewer.requestList(Purpose.REFRESH, 8).refusal().reason())
        .isEqualTo(RefusalReason.DEFERRED);

    // A scripted client does not advance its echo.
    peer.sendHeartbeat();
    peer.sendHeartbeat();
    assertThat(ScriptedClient.getSourceIds(viewer.requestList(Purpose.REFRESH, 8)))
        .containsExactly(peer.peerId);
  }

  @Test
  void unlistedPeerIsReplacedOnceItIsDueOrLacksThePiece() {
    addLoadedPeer();
    ScriptedClient seeking = fixture.addViewer(0);
    seeking.requestList(Purpose.JOIN, 5);
    ScriptedClient playing = fixture.addViewer(0);
    playing.requestList(Purpose.JOIN, 5);

    fixture.advanceTime(Timing.STAMP_VALIDITY_MS);
    assertThat(ScriptedClient.getSourceIds(seeking.requestList(Purpose.HEARTBEAT, 60)))
        .containsExactly(serverId);
    fixture.advanceTime(5_600);
    assertThat(ScriptedClient.getSourceIds(playing.requestList(Purpose.REFRESH, 8)))
        .containsExactly(serverId);
  }

  @Test
  void leasedPeerGetsAHintWhenPeersAreTurnedOff() {
    ScriptedClient peer = addLoadedPeer();
    fixture.findSourceId(0, 5);
    fixture.notices.clear();

    fixture.shard.setPolicy(ShardPolicy.DEFAULT.withPeers(new PeerPolicy(false, 100)));
    fixture.advanceTime(100);

    assertThat(fixture.notices)
        .singleElement()
        .matches(each -> each.recipient().getPeerId() == peer.peerId);
  }

  @Test
  void failureOfAWokenPeerWakesTheNextAtOnce() {
    addDormantPeers(2);
    ScriptedClient viewer = fixture.addViewer(0);
    viewer.requestList(Purpose.JOIN, 5);
    WakeRequest first = fixture.shard.takeWakeRequests().getFirst();

    viewer.reportFailure(first.peerId(), FailureKind.NO_PATH, 5);

    assertThat(fixture.shard.takeWakeRequests()).hasSize(1).doesNotContain(first);
  }

  @Test
  void viewerPollsAfterAWakeAndWakesTheNextPeerIfNoneHasCome() {
    addDormantPeers(2);
    ScriptedClient viewer = fixture.addViewer(0);
    viewer.acceptHints();

    int intervalMs = getIntervalMs(viewer.requestList(Purpose.JOIN, 5));
    assertThat(intervalMs).isLessThan(Timing.MIN_SPARSE_INTERVAL_MS);
    assertThat(fixture.shard.takeWakeRequests()).hasSize(1);
    fixture.advanceTime(intervalMs);
    viewer.requestList(Purpose.HEARTBEAT, 6);

    assertThat(fixture.shard.takeWakeRequests()).hasSize(1);
  }

  private void addDormantPeers(int count) {
    for (int i = 0; i < count; i++) {
      ScriptedClient dormant = fixture.addViewer(0);
      dormant.slotCount = 0;
      dormant.wakeShardId = 0;
      dormant.reportHoldings(new Holding(ShardFixture.TITLE, RangeSet.of(0, 50)));
    }
  }

  private ScriptedClient addLoadedPeer() {
    ScriptedClient peer = fixture.addPeer(0, 2, 0, 50);
    fixture.sources.remove(peer);
    peer.loadPercent = 20;
    peer.acceptHints();
    peer.requestList(Purpose.JOIN, 100);
    return peer;
  }

  private static int getIntervalMs(Reply reply) {
    return reply.acknowledgement().intervalMs();
  }
}
