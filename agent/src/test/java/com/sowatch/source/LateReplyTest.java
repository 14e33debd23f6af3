package com.sowatch.source;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Refusal;
import com.sowatch.protocol.RefusalReason;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Route;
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
  void successorThatKeepsAnsweringReplacesASilentLeader() {
    registerLink();

    acknowledgeAfterRepetition();
    acknowledgeAfterRepetition();

    assertThat(findNextTargetIndex()).isOne();
  }

  @Test
  void successorReplacesALeaderThatHasMissedAWholeExchange() {
    registerLink();
    sent.clear();
    while (!listTargetIndexes().contains(1)) {
      runFor(10);
    }
    runFor(10);

    deliverReply(createAcknowledgement(getLastExchange(), 0));

    assertThat(findNextTargetIndex()).isOne();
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
    while (!listTargetIndexes().contains(1)) {
      runFor(10);
    }
    deliverReply(createAcknowledgement(getLastExchange(), 0));
  }

  private int findNextTargetIndex() {
    request = TrackerClient.Request.HEARTBEAT;
    sent.clear();
    runFor(2 * INTERVAL_MS);
    return listTargetIndexes().getFirst();
  }
}
