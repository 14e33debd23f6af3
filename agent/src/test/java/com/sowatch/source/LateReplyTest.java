package com.sowatch.source;

import static org.assertj.core.api.Assertions.assertThat;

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
