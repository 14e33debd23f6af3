package com.sowatch.source;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.Refusal;
import com.sowatch.protocol.RefusalReason;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Route;
import com.sowatch.protocol.Timing;
import com.sowatch.protocol.Usage;
import org.junit.jupiter.api.Test;

/** The times to return and the pace that a tracker gives. */
class SendScheduleTest extends TrackerClientFixture {
  @Test
  void lostHeartbeatSendsNothingUntilEachReturnTime() {
    returnDelayMs = 8_000;
    registerLink();
    runFor(INTERVAL_MS);
    sent.clear();

    runFor(returnDelayMs - 1);
    assertThat(sent).isEmpty();
    runFor(returnDelayMs);
    assertThat(listTargetIndexes()).as("every replica, within the stamp").containsExactly(0, 1, 2);
    runFor(2_500);
    assertThat(sent).hasSize(4);
  }

  @Test
  void lastReturnAsksTheLeaderIfItsSuccessorIsSilentToo() {
    returnDelayMs = 3_800;
    registerLink();
    sent.clear();

    runFor(INTERVAL_MS + 2 * returnDelayMs);

    assertThat(listTargetIndexes()).containsExactly(0, 0, 1, 0);
  }

  @Test
  void echoAdvancesUntilTheFirstReturnSoThatAnotherLossIsSurvived() {
    returnDelayMs = 8_000;
    registerLink();

    runFor(INTERVAL_MS + returnDelayMs);
    long echoMs = getLastExchange().echo().timeMs();
    assertThat(echoMs).isEqualTo(Timing.discountDrift(INTERVAL_MS + returnDelayMs));
    runFor(20_000);
    assertThat(getLastExchange().echo().timeMs()).isEqualTo(echoMs);
  }

  @Test
  void requestAfterLostHeartbeatWaitsForReturnTimeUnlessSourceIsMissing() {
    returnDelayMs = 11_000;
    registerLink();
    runFor(INTERVAL_MS + 3_000);
    sent.clear();

    link.requestExchange(nowMs);
    runFor(1_000);
    assertThat(sent).isEmpty();

    request = REPAIR;
    link.requestSource(nowMs);
    runFor(0);
    assertThat(sent).hasSize(1);
  }

  @Test
  void returnAfterTheStampHasExpiredStillAsksTheSuccessor() {
    returnDelayMs = 15_200;
    registerLink();
    sent.clear();

    runFor(INTERVAL_MS + returnDelayMs + 2_500);

    assertThat(listTargetIndexes()).containsExactly(0, 0, 1);
  }

  @Test
  void returnFollowsHintWithoutTokens() {
    returnDelayMs = 8_000;
    registerLink();
    runFor(INTERVAL_MS + returnDelayMs + 250);
    Exchange heartbeat = getLastExchange();
    sent.clear();
    Route hint = new Route(0, 1, 1, REPLICAS.reversed());

    deliverReply(Reply.refuse(heartbeat, new Refusal(RefusalReason.NOT_LEADER, 150), hint));
    runFor(300);

    assertThat(listTargetIndexes()).containsExactly(2, 2);
  }

  @Test
  void refusedJoinDoesNotPostponeTheHeartbeatOfASource() {
    registerLink();
    runFor(INTERVAL_MS - 500);
    request = new TrackerClient.Request(Purpose.JOIN, REPAIR.demand(), Usage.NONE);
    link.requestSource(nowMs);
    runFor(0);
    request = TrackerClient.Request.HEARTBEAT;

    refuseLastExchange(RefusalReason.OVERLOADED, 5_000);
    runFor(500);

    assertThat(sent).hasSize(1);
  }

  @Test
  void shortPaceDelaysEverythingButRequestForMissingSource() {
    registerLink();
    runFor(INTERVAL_MS);
    deliverReply(createAcknowledgement(getLastExchange(), 0).withPace(Timing.MAX_SHORT_PACE_MS));
    sent.clear();

    link.requestExchange(nowMs);
    runFor(1_000);
    assertThat(sent).isEmpty();

    link.requestSource(nowMs);
    runFor(0);
    assertThat(sent).hasSize(1);
  }

  @Test
  void pacedHeartbeatIsRepeatedOnceAtTheLeader() {
    returnDelayMs = 8_000;
    registerLink();
    runFor(INTERVAL_MS);
    deliverReply(createAcknowledgement(getLastExchange(), 0).withPace(12_000));
    sent.clear();

    runFor(12_000 + returnDelayMs - 1);

    assertThat(listTargetIndexes()).containsExactly(0, 0);
  }
}
