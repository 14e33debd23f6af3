package com.sowatch.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class PreVoteFilterTest {
  private static final LogId LOG_ID = new LogId(7, 1);
  private static final RequestVoteRequest REQUEST = createRequest(7);

  private long nowMs;
  private boolean isLeaderListening;
  private final PreVoteFilter filter =
      new PreVoteFilter(2, Duration.ofMillis(500), _ -> isLeaderListening, () -> nowMs * 1_000_000);

  @Test
  void deadLeaderIsDeposedAfterOneTimeout() {
    filter.recordLeaderContact(9);
    nowMs = 500;

    assertThat(filter.allowOutbound(REQUEST)).isTrue();
  }

  @Test
  void pausedLeaderIsDeposedAfterTwoTimeouts() {
    isLeaderListening = true;
    filter.recordLeaderContact(9);

    nowMs = 999;
    assertThat(filter.allowOutbound(REQUEST)).isFalse();
    nowMs = 1_000;
    assertThat(filter.allowOutbound(REQUEST)).isTrue();
  }

  @Test
  void concurrentCandidateProceedsOnlyWithLowerIdOrBetterLog() {
    filter.allowOutbound(REQUEST);

    assertThat(filter.allowInbound(3, REQUEST, LOG_ID)).isFalse();
    assertThat(filter.allowInbound(3, createRequest(8), LOG_ID)).isTrue();
    assertThat(filter.allowInbound(1, REQUEST, LOG_ID)).isTrue();
  }

  @Test
  void candidateThatNeverWinsDefersOwnPreVoteOnlyBriefly() {
    filter.allowInbound(3, REQUEST, LOG_ID);
    assertThat(filter.allowOutbound(REQUEST)).isFalse();

    nowMs = 250;
    filter.allowInbound(3, REQUEST, LOG_ID);
    assertThat(filter.allowOutbound(REQUEST)).isTrue();
  }

  @Test
  void candidateWithWorseLogDefersNothing() {
    filter.allowInbound(1, createRequest(6), LOG_ID);

    assertThat(filter.allowOutbound(REQUEST)).isTrue();
  }

  private static RequestVoteRequest createRequest(long lastLogIndex) {
    return RequestVoteRequest.newBuilder()
        .setLastLogIndex(lastLogIndex)
        .setLastLogTerm(1)
        .buildPartial();
  }
}
