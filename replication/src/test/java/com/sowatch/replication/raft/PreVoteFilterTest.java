package com.sowatch.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.sowatch.replication.transport.Transport.ProbeResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PreVoteFilterTest {
  private static final Duration TIMEOUT = Duration.ofMillis(500);
  private static final LogId LOG_ID = new LogId(7, 1);
  private static final RequestVoteRequest REQUEST = createRequest(7);

  private long nowMs;
  private ProbeResult probeResult = ProbeResult.REFUSED;
  private final List<Long> expiredTerms = new ArrayList<>();
  private Duration pauseExtension = Duration.ZERO;
  private final FailureDetector detector =
      new FailureDetector(
          TIMEOUT,
          _ -> probeResult,
          expiredTerms::add,
          () -> pauseExtension,
          () -> nowMs * 1_000_000);
  private final PreVoteFilter filter =
      new PreVoteFilter(2, TIMEOUT, detector, () -> nowMs * 1_000_000);

  @ParameterizedTest
  @CsvSource({"REFUSED, 200", "TIMED_OUT, 200", "ACCEPTED, 1000"})
  void silentLeaderIsDeposedSoonerIfItsPortIsClosed(ProbeResult result, long expectedMs) {
    probeResult = result;
    detector.recordContact(9, 4);

    nowMs = expectedMs - 1;
    assertThat(filter.allowOutbound(REQUEST)).isFalse();
    nowMs = expectedMs;
    assertThat(filter.allowOutbound(REQUEST)).isTrue();
    assertThat(filter.allowOutbound(REQUEST)).isTrue();
    assertThat(expiredTerms).containsExactly(4L);
  }

  @ParameterizedTest
  @CsvSource({"REFUSED, 200", "TIMED_OUT, 200", "ACCEPTED, 5000"})
  void starvedFollowerWaitsLongerOnlyForALeaderThatIsAlive(ProbeResult result, long expectedMs) {
    pauseExtension = Duration.ofSeconds(4);

    silentLeaderIsDeposedSoonerIfItsPortIsClosed(result, expectedMs);
  }

  @Test
  void starvedReplicaThatNeverHadALeaderProbesNobody() {
    pauseExtension = Duration.ofSeconds(4);
    probeResult = ProbeResult.ACCEPTED;

    assertThat(filter.allowOutbound(REQUEST)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"REFUSED, true", "TIMED_OUT, false"})
  void onlyRefusalOverridesAcceptedProbe(ProbeResult result, boolean isDeposed) {
    detector.recordContact(9, 4);
    nowMs = 200;
    probeResult = ProbeResult.ACCEPTED;
    filter.allowOutbound(REQUEST);

    probeResult = result;

    assertThat(filter.allowOutbound(REQUEST)).isEqualTo(isDeposed);
  }

  @Test
  void contactEndsDetectedFailure() {
    detector.recordContact(9, 4);
    nowMs = 200;
    filter.allowOutbound(REQUEST);

    detector.recordContact(9, 4);

    assertThat(filter.allowOutbound(REQUEST)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"2, 200", "9, 200", "3, 450"})
  void followerWaitsOnlyForSuccessorThatIsAnotherFollower(int successorId, long expectedMs) {
    filter.setSuccessor(successorId);
    detector.recordContact(9, 4);

    while (!filter.allowOutbound(REQUEST)) {
      nowMs++;
    }

    assertThat(nowMs).isEqualTo(expectedMs);
  }

  @Test
  void successorWithWorseLogIsNotAwaited() {
    filter.setSuccessor(3);
    detector.recordContact(9, 4);
    nowMs = 200;

    filter.allowInbound(3, createRequest(6), LOG_ID);

    assertThat(filter.allowOutbound(REQUEST)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"REFUSED, 1", "ACCEPTED, 0"})
  void inboundPreVoteMakesVoterProbeEarly(ProbeResult result, int expectedCount) {
    probeResult = result;
    detector.recordContact(9, 4);
    nowMs = 100;

    filter.allowInbound(3, REQUEST, LOG_ID);

    assertThat(expiredTerms).hasSize(expectedCount);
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
