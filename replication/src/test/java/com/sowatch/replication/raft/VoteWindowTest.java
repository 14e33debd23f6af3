package com.sowatch.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.LogId;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

class VoteWindowTest {
  private static final Duration ELECTION_TIMEOUT = Duration.ofMillis(500);

  private long nowNanos;

  /** Only node 4's log adds node 4. It gets node 3's vote in term 6, and pauses. */
  @Test
  void candidateThatSurveyMissesCountsNoVoteCastAfterIt() {
    var window = new VoteWindow(ELECTION_TIMEOUT, () -> nowNanos);
    assertThat(window.recordRequest(6).getAsBoolean()).isTrue();
    BooleanSupplier delayedRequest = window.recordRequest(6);

    // Node 3 restarts from an old disk. Its survey lets it vote in term 6 again.
    nowNanos += VoteWindow.computeSurveyDelay(ELECTION_TIMEOUT).toNanos();
    var state = new MemberState(5, new LogId(10, 5), true, Set.of(1, 2, 3));
    assertThat(RecoveryRule.evaluateStates(3, Map.of(1, state, 2, state, 3, state)))
        .isEqualTo(new RecoveryRule.Bounds(5, state.lastLogId()));

    assertThat(delayedRequest.getAsBoolean()).isFalse();
    assertThat(window.recordRequest(6).getAsBoolean()).isFalse();
    assertThat(window.recordRequest(7).getAsBoolean()).isTrue();
  }
}
