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

class DeadlineMonitorTest {
  private static final Title TITLE = new Title(0, 2_000_000, 2_000_000, 4_000);
  private static final int INITIAL_WINDOW_BYTES = 14_480;

  private final DeadlineMonitor monitor =
      new DeadlineMonitor(new Downlink(ViewerSettings.DEFAULT_SLOT_BITS_PER_SECOND));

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
    var jobs = List.of(new PieceJob(0, 0, 0), new PieceJob(1, 0, 0));
    Transfer transfer = createTransfer();
    jobs.forEach(job -> monitor.onTransferStarted(job, transfer, 0));
    for (PieceJob job : jobs) {
      monitor.checkTransfer(job, transfer, 0, 20_000);
      monitor.onTransferFinished(job, transfer, 20_000);
    }

    assertThat(findVerdict(_ -> 0).timeMs()).isLessThan(2_000);
  }

  @Test
  void pausesOfNearServersLeaveTheTimeoutWithinTheDeadline() {
    for (int piece = 0; piece < 2; piece++) {
      var job = new PieceJob(piece, 0, 0);
      Transfer searchWinner = createTransfer();
      monitor.onTransferStarted(job, searchWinner, 13_000);
      monitor.onTransferFinished(job, searchWinner, 13_100);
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
    monitor.latency.recordTrackerRoundTrip(roundTripMs);

    assertThat(findVerdict(timeMs -> countTcpBytes(roundTripMs, 5_000, timeMs))).isNull();
  }

  /** The bytes are those of a Linux server with BBR, whose rate does not double in each check. */
  @Test
  void keepsPacedSlowStartOnALongPath() {
    monitor.latency.recordTrackerRoundTrip(414);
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
    monitor.latency.recordTrackerRoundTrip(460);

    assertThat(findVerdict(timeMs -> 625 * Math.max(0, timeMs - 920)))
        .isEqualTo(new Verdict(FailureKind.SLOW, 1_870));
    assertThat(findVerdict(timeMs -> 700 * Math.max(0, timeMs - 920))).isNull();
  }

  @Test
  void pausedSourceDelaysLaterVerdictsOnlyALittle() {
    monitor.latency.recordFirstByteDelay(2_800, true);

    assertThat(findVerdict(_ -> 0)).isEqualTo(new Verdict(FailureKind.UNREACHABLE, 1_300));
  }

  @Test
  void nearPeersDoNotShortenTheTimeoutOfDistantServers() {
    monitor.latency.recordFirstByteDelay(950, true);
    for (int count = 0; count < 100; count++) {
      monitor.latency.recordFirstByteDelay(250, false);
    }

    assertThat(findVerdict(_ -> 0)).isEqualTo(new Verdict(FailureKind.UNREACHABLE, 1_250));
  }

  @Test
  void rescueWaitsLongerForAServerUntilOneHasBeenMeasured() {
    var job = new PieceJob(0, 0, 0);
    monitor.onTransferStarted(job, createTransfer(), 1_000);
    assertThat(job.connectDeadlineMs).isEqualTo(1_960);

    monitor.latency.recordFirstByteDelay(250, true);
    monitor.onTransferStarted(job, createTransfer(), 1_000);
    assertThat(job.connectDeadlineMs).isEqualTo(1_700);
  }

  @Test
  void slowTrackerRepliesDoNotDelayTheVerdict() {
    List.of(40, 2_000, 2_000, 2_000).forEach(monitor.latency::recordTrackerRoundTrip);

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

  private static Transfer createTransfer() {
    var server = new DirectServers.DirectSource(new ServerAddress(1, Endpoint.fromIpv4(1, 1)));
    return new Transfer(TITLE, 0, 0, server, null, 0);
  }

  /** Returns null if a transfer that starts at time 0 finishes without being replaced. */
  private @Nullable Verdict findVerdict(LongUnaryOperator receivedBytes) {
    Transfer transfer = createTransfer();
    var job = new PieceJob(0, 0, 0);
    monitor.onTransferStarted(job, transfer, 0);
    while (receivedBytes.applyAsLong(job.checkMs) < TITLE.pieceBytes()) {
      long nowMs = job.checkMs;
      FailureKind failure =
          monitor.checkTransfer(job, transfer, (int) receivedBytes.applyAsLong(nowMs), nowMs);
      if (failure != null) {
        return new Verdict(failure, nowMs);
      }
    }
    return null;
  }
}
