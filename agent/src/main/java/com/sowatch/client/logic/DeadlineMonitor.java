package com.sowatch.client.logic;

import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.Numbers;
import com.sowatch.protocol.Timing;
import org.jspecify.annotations.Nullable;

/**
 * Judges running transfers. It checks a transfer at the last moment at which another slot could
 * still fetch the rest, so a healthy transfer is checked once or twice.
 */
final class DeadlineMonitor {
  /** A connection, a request and the first bytes, up to a round trip of 200 ms. */
  private static final int FIRST_VERDICT_MS = 700;

  /** A rate that grows by this factor between checks says nothing yet about the source's link. */
  static final double SLOW_START_GROWTH = 1.6;

  private static final int SLOW_START_ROUND_TRIP_COUNT = 7;
  private static final int MIN_SLOW_START_MS = 1_400;
  static final int MAX_SHORT_ROUND_TRIP_MS = 200;

  /** Up to this round trip, a new connection's slow start takes little of a deadline. */
  private static final int MAX_FAST_START_ROUND_TRIP_MS = 100;

  /** What a paced sender was measured to need beyond a doubling in each round trip. */
  private static final int PACING_ROUND_TRIP_COUNT = 2;

  private static final int SLOW_START_VALIDITY_MS = 300_000;

  /** The trackers' first reply may have been delayed, so it extends a timeout only this far. */
  private static final int MAX_EXTENDED_TIMEOUT_MS = 1_700;

  /** RFC 6928. */
  private static final int INITIAL_WINDOW_BYTES = 14_600;

  /** A slow path gets this multiple of the usual time. */
  private static final int SLOW_PATH_FACTOR = 4;

  /**
   * After this many connect timeouts in a row, the next source is assumed to be distant. Assuming
   * it of each would slow the search for the one live server of a descriptor.
   */
  private static final int MAX_SHORT_TIMEOUT_COUNT = 6;

  /** A repair request, a connection and a request. */
  private static final int MIN_SWITCH_MS = 400;

  /** A rate above this share of a slow downlink's is the downlink's. */
  private static final double RATE_TOLERANCE = 0.9;

  /** On a full link, a transfer's rate varies by this factor around an equal share. */
  static final double MAX_SHARE_VARIATION = 1.5;

  /** A comparison, a new connection or a lost packet can take a transfer's share for this long. */
  private static final int MAX_CONTENTION_MS = 2_500;

  private static final int MIN_CHECK_SPACING_MS = 250;
  private static final int FINISH_MARGIN_MS = 150;
  private static final int MAX_STALL_TIMEOUT_MS = 8 * FIRST_VERDICT_MS;

  final PathLatency latency = new PathLatency();

  private final Downlink downlink;
  private int connectTimeoutCount;
  private boolean wasPieceLate;
  private boolean isServerDistant;

  /** Two slow sources in a row suggest that the viewer's own link is the slow one. */
  private int slowSourceCount;

  private double slowBytesPerMs;

  /** Until then, a replacement is expected to have the slow start that a transfer has shown. */
  private long slowStartExpiryMs = Long.MIN_VALUE;

  /**
   * How long the transfer of a piece that cannot be on time may pause. It doubles with each pause
   * that ends such a transfer, since a slow or long path pauses after every lost packet.
   */
  private int stallTimeoutMs;

  DeadlineMonitor(Downlink downlink) {
    this.downlink = downlink;
  }

  /**
   * The first check cannot fail the transfer. It starts the interval that the next one measures,
   * which so excludes the handshake and most of TCP's slow start.
   */
  void onTransferStarted(PieceJob job, Transfer transfer, long nowMs) {
    int verdictMs = computeTimeoutMs(2 * latency.getRoundTripMs());
    // Once the piece is late, a very slow path must get the time to deliver something.
    boolean isVeryLate = nowMs > job.getDeadlineMs() + Timing.PIECE_DEADLINE_MS;
    job.firstVerdictMs = nowMs + (isVeryLate ? SLOW_PATH_FACTOR * FIRST_VERDICT_MS : verdictMs);
    int roundTripMs =
        transfer.getSource().isServer() ? latency.getServerRoundTripMs() : latency.getRoundTripMs();
    int connectMs = computeTimeoutMs(latency.estimateFirstByteMs(roundTripMs));
    job.connectDeadlineMs = nowMs + Math.max(connectMs, computeSpareMs(job, transfer, nowMs));
    job.silentUntilMs = nowMs;
    job.growthCount = 0;
    job.serverRoundTripMs = 0;
    job.isKeptSlow = false;
    job.linkLimitedMs = downlink.isSlow() ? nowMs : Long.MIN_VALUE;
    job.checkMs = nowMs + FIRST_VERDICT_MS - MIN_CHECK_SPACING_MS;
    recordSample(job, 0, 0, nowMs);
  }

  /** For a source that has accepted the connection: a first piece precedes any tracker's reply. */
  void extendConnectDeadline(PieceJob job, Transfer transfer) {
    int timeoutMs =
        computeTimeoutMs(PathLatency.FIRST_BYTE_ROUND_TRIP_COUNT * latency.getTrackerRoundTripMs());
    int measuredMs =
        computeTimeoutMs(PathLatency.FIRST_BYTE_ROUND_TRIP_COUNT * job.serverRoundTripMs);
    job.connectDeadlineMs =
        Math.max(
            job.connectDeadlineMs,
            transfer.startedMs
                + Math.max(measuredMs, Math.min(timeoutMs, MAX_EXTENDED_TIMEOUT_MS)));
  }

  private static int computeTimeoutMs(int expectedMs) {
    return Math.max(FIRST_VERDICT_MS, expectedMs + 300);
  }

  /** Returns how long the deadline lets the transfer wait for its first byte. */
  private long computeSpareMs(PieceJob job, Transfer transfer, long nowMs) {
    if (connectTimeoutCount == MAX_SHORT_TIMEOUT_COUNT) {
      return SLOW_PATH_FACTOR * FIRST_VERDICT_MS;
    }
    long spareMs =
        job.getDeadlineMs()
            - nowMs
            - downlink.getSlotTimeMs(transfer.getLength())
            - getSwitchMs()
            - FINISH_MARGIN_MS;
    // The rest is kept for a second failure, which is likelier after a peer.
    return transfer.getSource().isServer() ? 2 * spareMs / 3 : spareMs / 2;
  }

  private int getSwitchMs() {
    return Math.max(MIN_SWITCH_MS, 3 * latency.getRoundTripMs());
  }

  private @Nullable FailureKind checkSilentTransfer(PieceJob job, long nowMs) {
    // A later check follows a pause of this process, after which bytes may still be unread.
    job.silentUntilMs = Math.min(nowMs, job.checkMs + MIN_CHECK_SPACING_MS);
    if (nowMs >= job.connectDeadlineMs) {
      connectTimeoutCount = (connectTimeoutCount + 1) % (MAX_SHORT_TIMEOUT_COUNT + 1);
      return FailureKind.UNREACHABLE;
    }
    job.checkMs = Math.min(nowMs + MIN_CHECK_SPACING_MS, job.connectDeadlineMs);
    recordSample(job, 0, 0, nowMs);
    return null;
  }

  /** Returns why the job's transfer should be replaced; or null, after setting its next check. */
  @Nullable FailureKind checkTransfer(
      PieceJob job, Transfer transfer, int receivedBytes, long nowMs) {
    if (receivedBytes == 0) {
      return checkSilentTransfer(job, nowMs);
    }
    int remainingBytes = transfer.getLength() - receivedBytes;
    // Bytes arrive in one window for each round trip, so a shorter interval gives no rate.
    int roundTripMs = Math.max(1, Math.max(latency.getRoundTripMs(), job.serverRoundTripMs));
    int spacingMs = Math.max(MIN_CHECK_SPACING_MS, roundTripMs);
    double bytesPerMs =
        (double) (receivedBytes - job.lastReceivedBytes)
            / Math.max(roundTripMs, nowMs - job.lastCheckMs);
    double remainingMs = remainingBytes == 0 ? 0 : remainingBytes / bytesPerMs;
    double alternativeBytesPerMs =
        slowSourceCount >= 2 ? slowBytesPerMs / 2 : downlink.getExpectedBytesPerMs();
    long timeLeftMs = job.getDeadlineMs() - nowMs;
    boolean isSwitchFaster = remainingMs > getSwitchMs() + remainingBytes / alternativeBytesPerMs;
    // On a long path no switch gains at the slot rate, but most sources are faster than that.
    boolean isSwitchOnlyChance =
        remainingMs > timeLeftMs
            && bytesPerMs < (downlink.isSlow() ? RATE_TOLERANCE : 1) * alternativeBytesPerMs
            && getSwitchMs() + FINISH_MARGIN_MS < timeLeftMs;
    boolean isTooSlow =
        remainingMs > timeLeftMs - FINISH_MARGIN_MS && (isSwitchFaster || isSwitchOnlyChance);
    boolean isInSlowStart =
        nowMs - job.silentUntilMs
                < Math.max(MIN_SLOW_START_MS, SLOW_START_ROUND_TRIP_COUNT * roundTripMs)
            && (bytesPerMs > SLOW_START_GROWTH * job.lastBytesPerMs
                || isWindowLimited(job, receivedBytes, nowMs - job.silentUntilMs));
    detectSlowStart(job, receivedBytes, bytesPerMs, nowMs);
    boolean isLinkLimited = checkLinkLimit(job, bytesPerMs, remainingBytes, nowMs);
    if (!isTooSlow) {
      long lastSafeMs =
          job.getDeadlineMs()
              - downlink.getSlotTimeMs(remainingBytes)
              - getSwitchMs()
              - 2 * MIN_CHECK_SPACING_MS;
      job.checkMs =
          Math.max(
              nowMs + Math.max(spacingMs, nowMs > job.getDeadlineMs() ? FIRST_VERDICT_MS : 0),
              lastSafeMs);
    } else if (nowMs < job.firstVerdictMs) {
      job.checkMs = Math.max(job.firstVerdictMs, nowMs + spacingMs);
    } else if (isInSlowStart || isRecovering(job, transfer, bytesPerMs, nowMs)) {
      job.checkMs = nowMs + spacingMs;
    } else if (isReplacementUseless(job, transfer, receivedBytes, nowMs)) {
      job.isKeptSlow = true;
      job.checkMs = nowMs + spacingMs;
    } else if (isLinkLimited) {
      job.checkMs = nowMs + spacingMs;
    } else if (bytesPerMs == 0) {
      if (timeLeftMs > (downlink.isSlow() ? downlink.estimateTimeMs(remainingBytes) : 0)) {
        return FailureKind.UNREACHABLE;
      }
      if (nowMs - job.lastProgressMs >= stallTimeoutMs) {
        stallTimeoutMs =
            Numbers.clamp(2 * (nowMs - job.lastProgressMs), FIRST_VERDICT_MS, MAX_STALL_TIMEOUT_MS);
        return FailureKind.UNREACHABLE;
      }
      job.checkMs = nowMs + spacingMs;
    } else {
      slowBytesPerMs = slowSourceCount++ == 0 ? bytesPerMs : Math.max(slowBytesPerMs, bytesPerMs);
      recordSample(job, receivedBytes, bytesPerMs, nowMs);
      return FailureKind.SLOW;
    }
    recordSample(job, receivedBytes, bytesPerMs, nowMs);
    return null;
  }

  /**
   * Returns whether the transfer has recently had its share of a slow link, and replacing it now
   * would save no deadline. Until the link is measured, the previous slow source stands for it. If
   * the link is in fact faster, a {@link ServerComparison} replaces the transfer.
   */
  private boolean checkLinkLimit(PieceJob job, double bytesPerMs, int remainingBytes, long nowMs) {
    boolean isMeasured = downlink.isMeasured();
    if (isMeasured ? downlink.isFast() : slowSourceCount == 0) {
      return false;
    }
    double shareBytesPerMs =
        (isMeasured ? downlink.getExpectedBytesPerMs() : slowBytesPerMs)
            / Math.max(1, downlink.getTransferCount());
    if (bytesPerMs >= shareBytesPerMs / MAX_SHARE_VARIATION) {
      job.linkLimitedMs = nowMs;
    }
    double slackMs = job.getDeadlineMs() - nowMs - remainingBytes / shareBytesPerMs;
    boolean isContended = downlink.getTransferCount() > 1 || job.comparisonCount > 0;
    return wasLinkLimited(job, nowMs)
        && (bytesPerMs > 0 || (isContended && nowMs - job.lastProgressMs < FIRST_VERDICT_MS))
        && (slackMs < 0 || (isContended && slackMs > getSwitchMs() + 2 * MIN_CHECK_SPACING_MS));
  }

  /** Returns whether a starved transfer is speeding up, now that it has the downlink to itself. */
  private boolean isRecovering(PieceJob job, Transfer transfer, double bytesPerMs, long nowMs) {
    return nowMs < transfer.recoveryEndMs
        && downlink.getTransferCount() == 1
        && bytesPerMs > SLOW_START_GROWTH * job.lastBytesPerMs;
  }

  static boolean wasLinkLimited(PieceJob job, long nowMs) {
    return nowMs < job.linkLimitedMs + MAX_CONTENTION_MS;
  }

  /**
   * Returns whether slow start on a long path explains {@code receivedBytes}, so that a replacement
   * would be as slow. A sender that paces its packets shows no doubling from check to check.
   */
  private boolean isWindowLimited(PieceJob job, int receivedBytes, long elapsedMs) {
    int roundTripMs = getPathRoundTripMs(job);
    if (roundTripMs <= MAX_SHORT_ROUND_TRIP_MS) {
      return false;
    }
    double expectedBytes = estimateSlowStartBytes(job, elapsedMs);
    return receivedBytes >= expectedBytes / 3 && receivedBytes <= 2 * expectedBytes;
  }

  /** The trackers' round trip alone is no evidence, since sources may be much nearer. */
  private void detectSlowStart(PieceJob job, int receivedBytes, double bytesPerMs, long nowMs) {
    if (getPathRoundTripMs(job) > MAX_FAST_START_ROUND_TRIP_MS
        && job.lastBytesPerMs > 0
        && bytesPerMs > SLOW_START_GROWTH * job.lastBytesPerMs
        && (job.growthCount > 0 || job.lastReceivedBytes <= 4 * INITIAL_WINDOW_BYTES)
        && receivedBytes <= 2 * estimateSlowStartBytes(job, nowMs - job.silentUntilMs)
        && ++job.growthCount >= 2) {
      slowStartExpiryMs = nowMs + SLOW_START_VALIDITY_MS;
    }
  }

  private int getPathRoundTripMs(PieceJob job) {
    return Math.max(latency.getTrackerRoundTripMs(), job.serverRoundTripMs);
  }

  private double estimateSlowStartBytes(PieceJob job, long elapsedMs) {
    return INITIAL_WINDOW_BYTES * Math.pow(2, (double) elapsedMs / getPathRoundTripMs(job));
  }

  /** Returns how long a new connection needs for {@code byteCount}, however fast its source is. */
  private long estimateNewConnectionMs(PieceJob job, int byteCount) {
    double doublingCount = Math.log1p((double) byteCount / INITIAL_WINDOW_BYTES) / Math.log(2);
    return (long)
        ((PathLatency.FIRST_BYTE_ROUND_TRIP_COUNT + doublingCount + PACING_ROUND_TRIP_COUNT)
            * getPathRoundTripMs(job));
  }

  /**
   * Returns whether a replacement would be late because of its own slow start, while the transfer
   * may still end as soon as any. Its rate says little: slow start ends with a loss and a pause.
   */
  private boolean isReplacementUseless(
      PieceJob job, Transfer transfer, int receivedBytes, long nowMs) {
    if (nowMs >= slowStartExpiryMs) {
      return false;
    }
    boolean isStalled =
        receivedBytes == job.lastReceivedBytes
            && nowMs - job.lastProgressMs >= SLOW_PATH_FACTOR * (long) getPathRoundTripMs(job);
    long expectedEndMs = transfer.startedMs + estimateNewConnectionMs(job, transfer.getLength());
    long replacementEndMs =
        nowMs + estimateNewConnectionMs(job, transfer.getLength() - receivedBytes);
    double meanEndMs =
        job.silentUntilMs
            + (double) (nowMs - job.silentUntilMs) * transfer.getLength() / receivedBytes;
    return !isStalled
        && replacementEndMs > job.getDeadlineMs()
        && (nowMs < Math.max(job.getDeadlineMs(), expectedEndMs) || meanEndMs < replacementEndMs);
  }

  /** Overrules {@code verdict}. */
  void keepTransfer(PieceJob job, FailureKind verdict, long nowMs) {
    slowSourceCount -= verdict == FailureKind.SLOW ? 1 : 0;
    job.checkMs = nowMs + MIN_CHECK_SPACING_MS;
  }

  void onTransferFinished(PieceJob job, Transfer transfer, long nowMs) {
    connectTimeoutCount = 0;
    stallTimeoutMs -= stallTimeoutMs / 4;
    wasPieceLate = job.isLate(nowMs);
    if (transfer.getSource().isServer()) {
      isServerDistant = job.serverRoundTripMs > MAX_SHORT_ROUND_TRIP_MS;
    }
    // The first byte came before the check that followed the last silent one.
    long delayMs = job.silentUntilMs - transfer.startedMs + MIN_CHECK_SPACING_MS;
    int roundTripMs = getPathRoundTripMs(job);
    if (roundTripMs < PathLatency.MAX_ROUND_TRIP_MS) {
      // The path does not explain a longer delay, so the source had paused.
      delayMs =
          Math.min(delayMs, (long) SLOW_PATH_FACTOR * Math.max(FIRST_VERDICT_MS, roundTripMs));
    }
    latency.recordFirstByteDelay(delayMs, transfer.getSource().isServer());
    if (nowMs - transfer.startedMs <= downlink.getSlotTimeMs(transfer.getLength()) + getSwitchMs()
        || (job.attemptCount == 1 && nowMs <= job.getDeadlineMs())) {
      slowSourceCount = 0;
    }
  }

  /** Returns whether the latest server to complete a piece had a long round trip. */
  boolean isServerDistant() {
    return isServerDistant;
  }

  /** Returns whether the job's transfer will be late at the rate of its latest check. */
  boolean isLagging(PieceJob job, Transfer transfer, long nowMs) {
    // A comparison would make a piece late that is only at risk.
    long timeLeftMs = job.getDeadlineMs() - nowMs + (wasPieceLate ? 0 : FIRST_VERDICT_MS);
    // Any request would beat a transfer whose share the others have taken for a moment.
    boolean isDisplaced =
        downlink.isSlow()
            && downlink.getTransferCount() > 1
            && job.linkLimitedMs < nowMs
            && wasLinkLimited(job, nowMs);
    return nowMs >= job.firstVerdictMs
        && !isDisplaced
        && nowMs >= transfer.recoveryEndMs
        && job.lastBytesPerMs > 0
        && !downlink.isSlotRate(job.lastBytesPerMs)
        && transfer.getLength() - job.lastReceivedBytes
            > Math.max(0, job.lastBytesPerMs * timeLeftMs);
  }

  private static void recordSample(PieceJob job, int receivedBytes, double bytesPerMs, long nowMs) {
    job.lastCheckMs = nowMs;
    job.lastProgressMs = receivedBytes == job.lastReceivedBytes ? job.lastProgressMs : nowMs;
    job.lastReceivedBytes = receivedBytes;
    job.lastBytesPerMs = bytesPerMs;
  }
}
