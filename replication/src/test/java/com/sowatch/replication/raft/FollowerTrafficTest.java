package com.sowatch.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FollowerTrafficTest {
  private static final long TERM = 3;

  private final EmbeddedChannel channel = new EmbeddedChannel();
  private long nowNanos;
  private int resumptionCount;
  private final FollowerTraffic traffic =
      new FollowerTraffic(Duration.ofMillis(500), channel.eventLoop(), () -> nowNanos);

  @BeforeEach
  void freezeTime() {
    channel.freezeTime();
  }

  @Test
  void heartbeatsResumeOnceAfterTheLastAcceptedAppend() {
    traffic.recordAcceptedAppend(TERM, nowNanos);
    assertThat(trySuspendHeartbeats(TERM)).isTrue();
    for (int count = 0; count < 100; count++) {
      advanceTime(40);
      traffic.recordAcceptedAppend(TERM, nowNanos);
    }
    advanceTime(62);
    assertThat(resumptionCount).isZero();

    advanceTime(1);
    assertThat(resumptionCount).isOne();

    traffic.recordAcceptedAppend(TERM, nowNanos);
    advanceTime(1_000);
    assertThat(resumptionCount).isOne();
  }

  @Test
  void lateResponseDoesNotPostponeHeartbeats() {
    traffic.recordAcceptedAppend(TERM, nowNanos);
    trySuspendHeartbeats(TERM);
    long sendNanos = nowNanos;
    advanceTime(45);

    traffic.recordAcceptedAppend(TERM, sendNanos);
    advanceTime(18);

    assertThat(resumptionCount).isOne();
  }

  @Test
  void oldAppendOrOneOfAnotherTermSuspendsNothing() {
    traffic.recordAcceptedAppend(TERM, nowNanos);
    assertThat(trySuspendHeartbeats(TERM + 1)).isFalse();

    advanceTime(63);

    assertThat(trySuspendHeartbeats(TERM)).isFalse();
  }

  @Test
  void suspendedHeartbeatIsNoAcknowledgement() {
    assertThat(traffic.getAcknowledgementAgeNanos()).isGreaterThan(TimeUnit.HOURS.toNanos(1));
    traffic.recordAcceptedAppend(TERM, nowNanos);
    advanceTime(40);

    trySuspendHeartbeats(TERM);
    advanceTime(60);
    traffic.recordAcknowledgement(-1);

    assertThat(traffic.getAcknowledgementAgeNanos()).isEqualTo(nowNanos);
  }

  @Test
  void longElectionTimeoutSuspendsHeartbeatsForHalfASecond() {
    var slow = new FollowerTraffic(Duration.ofSeconds(60), channel.eventLoop(), () -> nowNanos);
    slow.recordAcceptedAppend(TERM, nowNanos);

    advanceTime(500);

    assertThat(slow.trySuspendHeartbeats(TERM, () -> {})).isFalse();
  }

  private boolean trySuspendHeartbeats(long term) {
    return traffic.trySuspendHeartbeats(term, () -> resumptionCount++);
  }

  private void advanceTime(int durationMs) {
    nowNanos += TimeUnit.MILLISECONDS.toNanos(durationMs);
    channel.advanceTimeBy(durationMs, TimeUnit.MILLISECONDS);
    channel.runScheduledPendingTasks();
  }
}
