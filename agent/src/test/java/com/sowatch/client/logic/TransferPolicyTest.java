package com.sowatch.client.logic;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.ServerAddress;
import com.sowatch.protocol.Title;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TransferPolicyTest {
  private static final Title TITLE = new Title(0, 2_000_000, 2_000_000, 4_000);
  private static final int INITIAL_WINDOW_BYTES = 14_480;

  private static final Source LISTED_SERVER =
      new Source.Listed() {
        @Override
        public long getSourceId() {
          return 1;
        }

        @Override
        public Endpoint getEndpoint() {
          return Endpoint.fromIpv4(1, 1);
        }

        @Override
        public boolean isServer() {
          return true;
        }
      };

  private final LinkEstimator link = new LinkEstimator(ViewerSettings.DEFAULT_SLOT_BITS_PER_SECOND);
  private final TransferPolicy policy =
      new TransferPolicy(link, new TransferHistory(), new ComparisonBudget());
  private final JobQueue queue = new ClockQueue(TITLE, 0, new PieceInventory(1), link, 0);

  private record Verdict(FailureKind failure, long timeMs) {}

  @ParameterizedTest
  @ValueSource(ints = {5, 60, 80, 100, 120, 150, 180, 200})
  void keepsHealthySourceThroughSlowStart(int roundTripMs) {
    assertThat(findVerdict(timeMs -> countTcpBytes(roundTripMs, 1_200, timeMs))).isNull();
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 25, 60})
  void replacesSlowSourceAtFirstVerdict(int roundTripMs) {
    assertThat(findVerdict(timeMs -> countTcpBytes(roundTripMs, 300, timeMs)))
        .isEqualTo(new Verdict(FailureKind.SLOW, 700));
  }

  @Test
  void pauseOfTheViewerIsNoDelayOfItsSources() {
    for (Attempt attempt : List.of(beginAttempt(createJob(), 0), beginAttempt(createJob(), 0))) {
      attempt.sampleRate(link, 20_000);
      link.recordCompletion(attempt, false, 20_000);
    }

    assertThat(findVerdict(_ -> 0).timeMs()).isLessThan(2_000);
  }

  @Test
  void pausesOfNearServersLeaveTheTimeoutWithinTheDeadline() {
    for (int piece = 0; piece < 2; piece++) {
      // The winner of a search, whose request was sent at time 0.
      link.recordCompletion(beginAttempt(createJob(), 13_000), false, 13_100);
    }

    assertThat(findVerdict(_ -> 0)).isEqualTo(new Verdict(FailureKind.UNREACHABLE, 3_100));
  }

  @Test
  void replacesSilentServerWhileTheDeadlineAllowsAnotherFailure() {
    assertThat(findVerdict(_ -> 0)).isEqualTo(new Verdict(FailureKind.UNREACHABLE, 966));
  }

  @ParameterizedTest
  @ValueSource(ints = {350, 500, 800})
  void keepsHealthySourceOfViewerWithLongRoundTrip(int roundTripMs) {
    link.recordTrackerRoundTrip(roundTripMs);

    assertThat(findVerdict(timeMs -> countTcpBytes(roundTripMs, 5_000, timeMs))).isNull();
  }

  /** The bytes are those of a Linux server with BBR, whose rate does not double in each check. */
  @Test
  void keepsPacedSlowStartOnALongPath() {
    link.recordTrackerRoundTrip(414);
    int[] bytesByRoundTrip = {0, 0, 0, 28_000, 60_000, 100_000, 220_000, 500_000, 1_100_000};

    assertThat(
            findVerdict(timeMs -> {
              int index = (int) (timeMs / 414);
              return index + 1 >= bytesByRoundTrip.length
                  ? TITLE.pieceBytes()
                  : bytesByRoundTrip[index]
                      + (bytesByRoundTrip[index + 1] - bytesByRoundTrip[index])
                          * (timeMs % 414)
                          / 414;
            }))
        .isNull();
  }

  @Test
  void replacesDistantSourceThatIsBelowTheSlotRateAndWillBeLate() {
    link.recordTrackerRoundTrip(460);

    assertThat(findVerdict(timeMs -> 625 * Math.max(0, timeMs - 920)))
        .isEqualTo(new Verdict(FailureKind.SLOW, 1_870));
    assertThat(findVerdict(timeMs -> 700 * Math.max(0, timeMs - 920))).isNull();
  }

  @Test
  void pausedSourceDelaysLaterVerdictsOnlyALittle() {
    link.recordFirstByteDelay(2_800, true);

    assertThat(findVerdict(_ -> 0)).isEqualTo(new Verdict(FailureKind.UNREACHABLE, 1_300));
  }

  @Test
  void nearPeersDoNotShortenTheTimeoutOfDistantServers() {
    link.recordFirstByteDelay(950, true);
    for (int count = 0; count < 100; count++) {
      link.recordFirstByteDelay(250, false);
    }

    assertThat(findVerdict(_ -> 0)).isEqualTo(new Verdict(FailureKind.UNREACHABLE, 1_250));
  }

  @Test
  void rescueWaitsLongerForAServerUntilOneHasBeenMeasured() {
    assertThat(beginAttempt(createJob(), 1_000).getFirstByteDeadlineMs()).isEqualTo(1_960);

    link.recordFirstByteDelay(250, true);
    assertThat(beginAttempt(createJob(), 1_000).getFirstByteDeadlineMs()).isEqualTo(1_700);
  }

  @Test
  void newConnectionToAServerGetsThreeRoundTripsOnASlowDownlink() {
    link.recordSample(new LinkEstimator.Sample(580, 580));
    link.recordTrackerRoundTrip(120);
    PieceJob job = createJob();
    Attempt attempt = beginAttempt(job, new Transfer(TITLE, 0, 0, LISTED_SERVER, null, 0), 0);

    assertThat(policy.decide(queue, job, attempt, 350).action())
        .isEqualTo(TransferPolicy.Action.CONTINUE);
    assertThat(policy.decide(queue, job, attempt, 370).reason())
        .isEqualTo(TransferPolicy.Reason.SILENT);
  }

  @Test
  void slowTrackerRepliesDoNotDelayTheVerdict() {
    List.of(40, 2_000, 2_000, 2_000).forEach(link::recordTrackerRoundTrip);

    assertThat(findVerdict(_ -> 0)).isEqualTo(new Verdict(FailureKind.UNREACHABLE, 966));
  }

  @Test
  void replacesSourceWhoseTrickleKeepsDoubling() {
    assertThat(findVerdict(timeMs -> 1L << (timeMs / 200)))
        .isEqualTo(new Verdict(FailureKind.SLOW, 1_450));
  }

  /** After two round trips, each one carries a window that doubles until it fills the link. */
  private static long countTcpBytes(int roundTripMs, int linkBytesPerMs, long timeMs) {
    long byteCount = 0;
    long windowBytes = INITIAL_WINDOW_BYTES;
    for (long startMs = 2L * roundTripMs; startMs < timeMs; startMs += roundTripMs) {
      windowBytes = Math.min(windowBytes, (long) linkBytesPerMs * roundTripMs);
      byteCount += windowBytes * Math.min(roundTripMs, timeMs - startMs) / roundTripMs;
      windowBytes *= 2;
    }
    return byteCount;
  }

  private static PieceJob createJob() {
    return new PieceJob(TITLE, 0, 0, 0);
  }

  private Attempt beginAttempt(PieceJob job, long nowMs) {
    var server = new DirectSource.Server(new ServerAddress(1, Endpoint.fromIpv4(1, 1)));
    return beginAttempt(job, job.createTransfer(server, 0), nowMs);
  }

  private Attempt beginAttempt(PieceJob job, Transfer transfer, long nowMs) {
    var attempt =
        new Attempt(
            transfer,
            new LinkEstimator.Mark(nowMs, 0, 0),
            policy.computeFirstByteDeadlineMs(job, transfer, nowMs),
            link.isSlow());
    job.beginAttempt(attempt);
    return attempt;
  }

  /** Returns null if a transfer that starts at time 0 finishes without being replaced. */
  private @Nullable Verdict findVerdict(LongUnaryOperator receivedBytes) {
    PieceJob job = createJob();
    Attempt attempt = beginAttempt(job, 0);
    for (long nowMs = 0;
        receivedBytes.applyAsLong(nowMs) < TITLE.pieceBytes();
        nowMs = policy.findNextCheckMs(job, attempt, nowMs)) {
      attempt.recordProgress((int) receivedBytes.applyAsLong(nowMs), false, 0, nowMs);
      attempt.sampleRate(link, nowMs);
      TransferPolicy.Decision decision = policy.decide(queue, job, attempt, nowMs);
      if (decision.action() == TransferPolicy.Action.REPLACE) {
        return new Verdict(decision.reason().failure, nowMs);
      }
      attempt.applyDecision(decision);
    }
    return null;
  }
}
