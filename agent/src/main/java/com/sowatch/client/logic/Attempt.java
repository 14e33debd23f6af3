package com.sowatch.client.logic;

import com.sowatch.protocol.FailureKind;
import org.jspecify.annotations.Nullable;

/** A job's running transfer, and all that has been measured of it. */
final class Attempt {
  /** The mean rate from the previous sample to {@code timeMs}. */
  record RateSample(long timeMs, int progressBytes, double bytesPerMs) {}

  /** A shorter interval gives no useful rate. */
  static final int MIN_SAMPLE_INTERVAL_MS = 250;

  /**
   * This sample cannot fail a transfer. The next then excludes the handshake and most of slow
   * start.
   */
  private static final int FIRST_SAMPLE_MS = 450;

  /** The longest interval while other transfers may starve this one. */
  private static final int CONTENDED_SAMPLE_INTERVAL_MS = 500;

  /** A rate that grows by this factor between samples is not yet limited by a link. */
  private static final double SLOW_START_GROWTH = 1.6;

  /** A comparison, a new connection or a lost packet can take a transfer's share for this long. */
  private static final int MAX_CONTENTION_MS = 2_500;

  /** A starved transfer gets this long to speed up after the others have yielded. */
  private static final int RECOVERY_MS = 1_000;

  /** For the {@link PieceLog}. */
  @Nullable FailureKind failure;

  private final Transfer transfer;
  private final LinkEstimator.Mark start;
  private final long firstByteDeadlineMs;
  private int progressBytes;
  private long lastProgressMs;
  private long silentUntilMs;
  private boolean isConnected;
  private int roundTripMs;
  private RateSample sample;
  private RateSample previousSample;
  private long nextSampleMs;
  private boolean hasNewSample;
  private int growthCount;
  private long linkLimitedMs;
  private long recoveryEndMs = Long.MIN_VALUE;
  private boolean wasKeptSlow;

  Attempt(
      Transfer transfer, LinkEstimator.Mark start, long firstByteDeadlineMs, boolean isLinkSlow) {
    this.transfer = transfer;
    this.start = start;
    this.firstByteDeadlineMs = firstByteDeadlineMs;
    lastProgressMs = start.timeMs();
    silentUntilMs = start.timeMs();
    sample = new RateSample(start.timeMs(), 0, 0);
    previousSample = sample;
    nextSampleMs = start.timeMs() + FIRST_SAMPLE_MS;
    linkLimitedMs = isLinkSlow ? start.timeMs() : Long.MIN_VALUE;
  }

  /** Call at every poll, before the policy decides. */
  void recordProgress(
      int newProgressBytes, boolean isNowConnected, int newRoundTripMs, long nowMs) {
    lastProgressMs = newProgressBytes > progressBytes ? nowMs : lastProgressMs;
    progressBytes = newProgressBytes;
    isConnected = isNowConnected;
    roundTripMs = Math.min(newRoundTripMs, LinkEstimator.MAX_ROUND_TRIP_MS);
  }

  /** Ends the current interval if that is due. Call after {@link #recordProgress}. */
  void sampleRate(LinkEstimator link, long nowMs) {
    long dueMs = getNextSampleMs(link);
    if (nowMs < dueMs) {
      return;
    }
    // Bytes arrive in one window for each round trip, so no interval counts as shorter.
    long intervalMs = Math.max(Math.max(1, getMaxRoundTripMs(link)), nowMs - sample.timeMs());
    previousSample = sample;
    sample =
        new RateSample(
            nowMs, progressBytes, (double) (progressBytes - sample.progressBytes()) / intervalMs);
    hasNewSample = true;
    if (progressBytes == 0) {
      // A sample is only later than that after a pause of this process, when bytes may be unread.
      silentUntilMs = Math.min(nowMs, dueMs + MIN_SAMPLE_INTERVAL_MS);
      return;
    }
    if (link.isFairShare(sample.bytesPerMs())) {
      linkLimitedMs = nowMs;
    }
    if (isSlowStartStep(link) && ++growthCount >= 2) {
      link.recordSlowStart(nowMs);
    }
  }

  /** A round trip to the trackers is no evidence by itself, since sources may be much nearer. */
  private boolean isSlowStartStep(LinkEstimator link) {
    return getPathRoundTripMs(link) > LinkEstimator.MAX_FAST_START_ROUND_TRIP_MS
        && previousSample.bytesPerMs() > 0
        && isAccelerating()
        && (growthCount > 0
            || previousSample.progressBytes() <= 4 * LinkEstimator.INITIAL_WINDOW_BYTES)
        && progressBytes <= 2 * estimateSlowStartBytes(link);
  }

  void applyDecision(TransferPolicy.Decision decision) {
    if (hasNewSample) {
      hasNewSample = false;
      nextSampleMs = decision.nextSampleMs();
      wasKeptSlow |= decision.reason() == TransferPolicy.Reason.REPLACEMENT_TOO_LATE;
    }
  }

  /** Other transfers have starved this one, and now yield. */
  void startRecovery(long nowMs) {
    recoveryEndMs = nowMs + RECOVERY_MS;
  }

  Transfer getTransfer() {
    return transfer;
  }

  /** A hedged request became the job's transfer then, but was sent earlier. */
  long getStartMs() {
    return start.timeMs();
  }

  LinkEstimator.Mark getStartMark() {
    return start;
  }

  long getFirstByteDeadlineMs() {
    return firstByteDeadlineMs;
  }

  int getProgressBytes() {
    return progressBytes;
  }

  int getRemainingBytes() {
    return transfer.getLength() - progressBytes;
  }

  /** Returns the first poll that saw the latest bytes, or else the start. */
  long getLastProgressMs() {
    return lastProgressMs;
  }

  /** Returns the last sample without a byte, or else the start. */
  long getSilentUntilMs() {
    return silentUntilMs;
  }

  boolean isConnected() {
    return isConnected;
  }

  /** Returns the round trip of the connection, or 0 if it is unknown. */
  int getRoundTripMs() {
    return roundTripMs;
  }

  /** The same for a server, and 0 for a peer, whose path is open before any transfer starts. */
  int getServerRoundTripMs() {
    return transfer.getSource().isServer() ? roundTripMs : 0;
  }

  /** Returns the longest round trip that has been measured on this path or to the trackers. */
  int getPathRoundTripMs(LinkEstimator link) {
    return Math.max(link.getTrackerRoundTripMs(), getServerRoundTripMs());
  }

  /** Also counts what the first bytes of other sources suggest. */
  int getMaxRoundTripMs(LinkEstimator link) {
    return Math.max(link.getRoundTripMs(), getServerRoundTripMs());
  }

  /** Returns what slow start would have delivered by the latest sample. */
  double estimateSlowStartBytes(LinkEstimator link) {
    return LinkEstimator.estimateSlowStartBytes(
        sample.timeMs() - silentUntilMs, getPathRoundTripMs(link));
  }

  /** Returns whether the policy has yet to decide on the latest sample. */
  boolean hasNewSample() {
    return hasNewSample;
  }

  long getNextSampleMs(LinkEstimator link) {
    return link.isContended()
        ? Math.min(nextSampleMs, sample.timeMs() + CONTENDED_SAMPLE_INTERVAL_MS)
        : nextSampleMs;
  }

  /** Returns the rate of the latest sample. */
  double getBytesPerMs() {
    return sample.bytesPerMs();
  }

  boolean isAccelerating() {
    return sample.bytesPerMs() > SLOW_START_GROWTH * previousSample.bytesPerMs();
  }

  /** Returns whether the transfer has recently had its share of a slow link. */
  boolean wasLinkLimited(long nowMs) {
    return nowMs < linkLimitedMs + MAX_CONTENTION_MS;
  }

  /** Returns whether it had that share recently, but not in the latest sample. */
  boolean isDisplaced(long nowMs) {
    return linkLimitedMs < sample.timeMs() && wasLinkLimited(nowMs);
  }

  boolean isRecovering(long nowMs) {
    return nowMs < recoveryEndMs;
  }

  /** Returns whether it was too slow, and was kept because a replacement would be late too. */
  boolean wasKeptSlow() {
    return wasKeptSlow;
  }
}
