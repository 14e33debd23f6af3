package com.sowatch.source;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Usage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A leader whose replies are late must not get more datagrams than a prompt one. */
class LateTrackerTest extends TrackerClientFixture {
  private static final TrackerClient.Request REFRESH =
      new TrackerClient.Request(Purpose.REFRESH, REPAIR.demand(), Usage.NONE);

  @BeforeEach
  void registerSparseLink() {
    intervalMs = 10_000;
    returnDelayMs = 3_200;
    registerLink();
    sent.clear();
  }

  @Test
  void heartbeatWithAReplyAfter700MsIsSentOnce() {
    runFor(intervalMs + 700);

    assertThat(sent).hasSize(1);
  }

  @Test
  void leaderThatItsSuccessorNamesGetsNoCopyAtOnce() {
    request = REFRESH;
    runUntilSentCount(2);

    confirmLeader();
    runFor(700);

    assertThat(listTargetIndexes()).containsExactly(0, 1);
  }

  @Test
  void oneLateReplyRaisesTheTimeoutAboveItsDelay() {
    request = REFRESH;
    runUntilSentCount(2);
    confirmLeader();
    runFor(1_800);
    deliverReply(createAcknowledgement(sent.getFirst().exchange(), 0));
    sent.clear();

    runUntilSentCount(1);
    runFor(1_000);
    link.requestSource(nowMs);
    runFor(1_100);

    assertThat(sent).hasSize(1);
    assertThat(link.isLossy()).isFalse();
  }

  @Test
  void successorOfALateLeaderGetsTheSecondAttemptAlsoAfterALoss() {
    loseOneDatagram();
    link.schedule.raiseRoundTrip(900);

    runUntilSentCount(2);

    assertThat(listTargetIndexes()).containsExactly(0, 1);
  }

  @Test
  void leaderThatASupersededReplyHasShownIsNotBlamedForThePendingTimeout() {
    request = REPAIR;
    runUntilSentCount(2);
    term = 2;
    Reply supersededReply = createAcknowledgement(getLastExchange(), 0);
    link.requestSource(nowMs);
    runFor(10);
    sent.clear();

    deliverReply(supersededReply);
    runUntilSentCount(1);

    assertThat(listTargetIndexes()).containsExactly(1);
  }

  @Test
  void stampOfAReplyToAReplacedExchangeIsEchoed() {
    runUntilSentCount(1);
    Reply lateReply = createAcknowledgement(getLastExchange(), 0);
    runFor(4_000);
    acceptedReplyCount = 0;

    deliverReply(lateReply);
    runFor(intervalMs);

    assertThat(acceptedReplyCount).isZero();
    assertThat(getLastExchange().echo()).isEqualTo(lateReply.acknowledgement().stamp());
  }

  @Test
  void firstExchangeAfterALongIdleTimeAlsoAsksTheSuccessor() {
    intervalMs = INTERVAL_MS;
    runUntilSentCount(1);
    deliverReply(createAcknowledgement(getLastExchange(), 0));
    link.schedule.reschedule(nowMs + 240_000);
    sent.clear();

    runFor(240_000 + 1_000);

    assertThat(listTargetIndexes()).containsExactly(0, 1);
  }
}
