package com.sowatch.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.core.member.ClockReading;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.RefusalReason;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.Timing;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A new leader accepts its predecessor's stamps, but no offer that it cannot date or order. */
class ShardSuccessionTest {
  /** The successor's clock minus its predecessor's. */
  private static final long CLOCK_OFFSET_MS = 1_000_000;

  private final ShardFixture fixture = new ShardFixture();
  private final ScriptedClient peer = fixture.addPeer(0, 50, 0, 50);

  ShardSuccessionTest() {
    fixture.sources.clear();
  }

  @Test
  void firstHeartbeatListsSource() {
    electSuccessor(0);

    assertThat(peer.sendHeartbeat().acknowledgement().isEchoFresh()).isTrue();
    assertThat(fixture.findSourceId(0, 5)).isEqualTo(peer.peerId);
  }

  @Test
  void inheritedStampExpiresNoLaterThanItWouldHave() {
    Exchange delayed = peer.buildExchange(Purpose.HEARTBEAT, null);
    fixture.advanceTime(9_000);
    electSuccessor(1_000);

    fixture.deliverExchange(peer.sender, delayed);
    fixture.advanceTime(Timing.STAMP_VALIDITY_MS - 9_000 - 1_000 - 100);
    assertThat(fixture.findSourceId(0, 5)).isEqualTo(peer.peerId);
    fixture.advanceTime(100);
    fixture.deliverExchange(peer.sender, delayed);
    assertThat(fixture.findSourceId(0, 5)).isZero();
  }

  @Test
  void delayedOfferCannotUndoConfirmedReduction() {
    Exchange delayed = peer.buildExchange(Purpose.HEARTBEAT, null);
    peer.slotCount = 0;
    peer.reportHoldings();
    electSuccessor(0);

    assertThat(fixture.deliverExchange(peer.sender, delayed).acknowledgement().isEchoFresh())
        .isFalse();
    assertThat(fixture.findSourceId(0, 5)).isZero();
  }

  @Test
  void offerOfReplacedProcessNeedsEchoOfNewLeader() {
    Exchange delayed = peer.buildExchange(Purpose.HEARTBEAT, null);
    fixture.advanceTime(100);
    ScriptedClient restarted = new ScriptedClient(fixture, peer.peerId, Role.VIEWER, 0);
    restarted.incarnation = 2;
    restarted.slotCount = 0;
    restarted.sendHeartbeat();
    restarted.reportHoldings();
    electSuccessor(0);

    assertThat(fixture.deliverExchange(peer.sender, delayed).refusal().reason())
        .isEqualTo(RefusalReason.ECHO_REQUIRED);
  }

  @Test
  void inheritedStampVerifiesOnlyItsAddress() {
    electSuccessor(0);
    peer.moveTo(Role.VIEWER, 3);

    assertThat(peer.sendHeartbeat().acknowledgement().isEchoFresh()).isFalse();
  }

  @Test
  void readingOfAnotherTermDatesNoStamp() {
    fixture.electLeader();
    fixture.shard.inheritStamps(List.of(new ClockReading(7, fixture.nowMs, fixture.nowMs)));

    assertThat(peer.sendHeartbeat().acknowledgement().isEchoFresh()).isFalse();
  }

  /** The reading is taken now, and the request for it was sent {@code delayMs} ago. */
  private void electSuccessor(long delayMs) {
    var reading = new ClockReading(1, fixture.nowMs, fixture.nowMs + CLOCK_OFFSET_MS - delayMs);
    fixture.nowMs += CLOCK_OFFSET_MS;
    fixture.electLeader();
    fixture.shard.inheritStamps(List.of(reading));
  }
}
