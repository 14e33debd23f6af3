package com.sowatch.source;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Hint;
import com.sowatch.protocol.Refusal;
import com.sowatch.protocol.RefusalReason;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Route;
import com.sowatch.testing.ExpectedFailure;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A link that has a long interval, because its shard sends hints. */
class SparseScheduleTest extends TrackerClientFixture {
  @BeforeEach
  void registerSparseLink() {
    intervalMs = 10_000;
    returnDelayMs = 3_200;
    registerLink();
  }

  @Test
  void hintForTheLatestExchangeIsAnsweredOnce() {
    Exchange latest = getLastExchange();
    var hint = new Hint(0, latest.incarnation(), latest.sequence());
    sent.clear();

    deliverHint(new Hint(0, latest.incarnation() + 1, latest.sequence()));
    deliverHint(new Hint(0, latest.incarnation(), latest.sequence() - 1));
    deliverHint(new Hint(1, latest.incarnation(), latest.sequence()));
    assertThat(sent).isEmpty();

    deliverHint(hint);
    deliverReply(createAcknowledgement(getLastExchange(), 0));
    deliverHint(hint);
    assertThat(sent).hasSize(1);
  }

  @Test
  void successorIsAskedAlsoAfterARecentLoss() {
    loseOneDatagram();

    runFor(intervalMs + 1_000);

    assertThat(listTargetIndexes()).containsExactly(0, 0, 1);
  }

  @Test
  void completedPieceDoesNotAdvanceTheHeartbeat() {
    sent.clear();
    runFor(intervalMs - 1_000);

    link.advanceHeartbeat(nowMs);
    runFor(999);

    assertThat(sent).isEmpty();
  }

  @Test
  void lostHeartbeatReachesTheLeaderThroughItsSuccessorWithinTwoSeconds() {
    sent.clear();
    runFor(intervalMs + 800);

    confirmLeader();
    runFor(1_000);

    assertThat(listTargetIndexes()).containsExactly(0, 1, 0);
    assertThat(getLastExchange().sequence()).isEqualTo(sent.getFirst().exchange().sequence());
  }

  @ExpectedFailure("slow-retransmission")
  @Test
  void lostHeartbeatReachesTheLeaderThroughItsSuccessorWithinASecond() {
    sent.clear();
    runFor(intervalMs + 300);

    confirmLeader();

    assertThat(listTargetIndexes()).containsExactly(0, 1, 0);
  }

  @Test
  void returnIsRepeatedAfterAChangeOfLeader() {
    sent.clear();
    runUntilSentCount(2);
    var route = new Route(0, 1, 1, REPLICAS.reversed());
    deliverReply(
        Reply.refuse(getLastExchange(), new Refusal(RefusalReason.NOT_LEADER, 150), route));
    runFor(returnDelayMs - 1_000);
    sent.clear();

    runFor(2_500);

    assertThat(sent).hasSizeGreaterThan(1);
  }

  @Test
  void linkThatPollsOnlyForNowAsksTheSuccessor() {
    intervalMs = INTERVAL_MS;
    runFor(10_000);
    deliverReply(createAcknowledgement(getLastExchange(), 0));
    sent.clear();

    runFor(INTERVAL_MS + 1_000);

    assertThat(listTargetIndexes()).containsExactly(0, 1);
  }

  @Test
  void firstHintAfterALongOutageIsFollowedAtOnce() {
    runFor(120_000);
    sent.clear();
    runUntilSentCount(1);
    int expectedIndex = listTargetIndexes().getFirst() == 0 ? 2 : 0;
    var route = new Route(0, 1, 1, expectedIndex == 0 ? REPLICAS : REPLICAS.reversed());

    deliverReply(
        Reply.refuse(getLastExchange(), new Refusal(RefusalReason.NOT_LEADER, 150), route));
    runFor(100);

    assertThat(listTargetIndexes()).hasSize(2).endsWith(expectedIndex);
  }

  @Test
  void outageGetsThreeDatagramsWithinTheStampAndThenTheNormalRate() {
    sent.clear();

    runFor(intervalMs + returnDelayMs);
    assertThat(listTargetIndexes()).containsExactly(0, 1, 2);
    runFor(9_999);
    assertThat(sent).hasSize(3);
    runFor(1);
    assertThat(sent).hasSize(4);

    sent.clear();
    runFor(50L * intervalMs);
    assertThat(sent).hasSizeBetween(45, 55);
  }

  private void deliverHint(Hint hint) {
    client.onHint(hint, nowMs);
    runFor(0);
  }
}
