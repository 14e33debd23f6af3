package com.sowatch.source;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Refusal;
import com.sowatch.protocol.RefusalReason;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Route;
import com.sowatch.protocol.Timing;
import org.junit.jupiter.api.Test;

/** A reply arrives after the exchange has been repeated at the successor. */
class LateReplyTest extends TrackerClientFixture {
  @Test
  void lateReplyOfTheSameTermKeepsTheLeader() {
    registerLink();

    acknowledgeAfterRepetition();

    assertThat(findNextTargetIndex()).isZero();
  }

  @Test
  void lateRepliesOfTheSameTermKeepALeaderThatHasAnsweredAlone() {
    registerLink();

    acknowledgeAfterRepetition();
    acknowledgeAfterRepetition();

    assertThat(findNextTargetIndex()).isZero();
  }

  @Test
  void lateReplyToAJoinKeepsTheLeaderThatAHintHasConfirmed() {
    request = REPAIR;
    runUntilTarget(1);
    var notLeader = new Refusal(RefusalReason.NOT_LEADER, 150);
    deliverReply(Reply.refuse(getLastExchange(), notLeader, DIRECTORY.getRoute(0)));
    sent.clear();
    runUntilTarget(1);

    deliverReply(createAcknowledgement(getLastExchange(), 0, true));

    assertThat(link.getLeader()).isEqualTo(REPLICAS.getFirst());
  }

  @Test
  void successorThatKeepsAnsweringReplacesASilentLeader() {
    // Only one exchange is acknowledged, so no reply of this term proves who leads.
    runFor(0);
    deliverReply(createAcknowledgement(getLastExchange(), 0, true));

    acknowledgeAfterRepetition();
    acknowledgeAfterRepetition();

    assertThat(findNextTargetIndex()).isOne();
  }

  @Test
  void successorReplacesALeaderThatHasMissedAWholeExchange() {
    registerLink();
    sent.clear();
    runUntilTarget(1);
    runFor(10);

    deliverReply(createAcknowledgement(getLastExchange(), 0));

    assertThat(findNextTargetIndex()).isOne();
  }

  @Test
  void replyOfANewTermReplacesTheLeaderEvenIfItIsTooLate() {
    intervalMs = 10_000;
    registerLink();
    sent.clear();
    runUntilTarget(1);
    runFor(Timing.REPLY_TIMEOUT_MS);
    acceptedReplyCount = 0;
    term = 2;

    deliverReply(createAcknowledgement(getLastExchange(), 0));

    assertThat(acceptedReplyCount).isZero();
    assertThat(link.getLeader()).isEqualTo(REPLICAS.get(1));
  }

  @Test
  void timeoutAtAFormerLeaderIsNoEvidenceOfLoss() {
    registerLink();
    request = REPAIR;
    link.requestExchange(nowMs);
    runFor(250);
    var notLeader = new Refusal(RefusalReason.NOT_LEADER, 150);
    deliverReply(
        Reply.refuse(getLastExchange(), notLeader, new Route(0, 1, 1, REPLICAS.reversed())));
    deliverReply(createAcknowledgement(getLastExchange(), 0));
    sent.clear();

    link.requestExchange(nowMs);
    runFor(500);

    assertThat(listTargetIndexes()).startsWith(2, 1);
  }

  private void acknowledgeAfterRepetition() {
    request = REPAIR;
    sent.clear();
    link.requestExchange(nowMs);
    runUntilTarget(1);
    deliverReply(createAcknowledgement(getLastExchange(), 0));
  }

  private void runUntilTarget(int targetIndex) {
    while (!listTargetIndexes().contains(targetIndex)) {
      runFor(10);
    }
  }

  private int findNextTargetIndex() {
    request = TrackerClient.Request.HEARTBEAT;
    sent.clear();
    runFor(2 * INTERVAL_MS);
    return listTargetIndexes().getFirst();
  }
}
