package com.sowatch.client.logic;

import com.sowatch.protocol.Cadence;
import com.sowatch.protocol.LeaseWindow;
import com.sowatch.protocol.Numbers;
import com.sowatch.protocol.Stamp;
import org.jspecify.annotations.Nullable;

/**
 * The margins with which a viewer asks for lease windows and uses them. A transfer that overruns
 * its window lengthens later ones. A viewer that cannot date its sources' clocks, or whose link is
 * slow or long, asks for whole slots.
 */
final class WindowTiming {
  /** Timers fire late, and a transfer's plan includes its last bytes' way to the viewer. */
  static final int START_SLACK_MS = 25;

  /** Two round trips to a source in another ISP. */
  private static final int SETUP_MS = 125;

  /** Two datings of a source's clock differ this much without any fault. */
  private static final int JITTER_MS = 40;

  /**
   * A dating counts from this long after the earliest time of the decision, unless the reply came
   * sooner. That keeps it on the late side, which is safe for a window's start.
   */
  private static final int MAX_LATENESS_MS = 60;

  /**
   * On a longer path, slow start takes too much of a window. Trackers and sources must both show
   * it.
   */
  private static final int MAX_ROUND_TRIP_MS = 200;

  private static final int MAX_CLOCK_MARGIN_MS = 120;
  private static final int CLOCK_ERROR_VALIDITY_MS = 60_000;
  private static final int OVERRUN_STEP_MS = 60;
  private static final int OVERRUN_DECAY_MS = 4;
  private static final int MAX_OVERRUN_MARGIN_MS = 1_000;

  private final DecisionClock decisions = new DecisionClock();
  private long decidedMs = Long.MIN_VALUE;

  /** The median of the last three clock errors, so that one delayed datagram changes nothing. */
  private int clockMarginMs;

  private int latestClockErrorMs;
  private int previousClockErrorMs;
  private long clockErrorExpiryMs;
  private int overrunMarginMs;

  /** Assumed until the first reply. */
  private int trackerRoundTripMs = 60;

  private int minLeadMs;
  private boolean isLinkSlow;

  /**
   * Transfers start at least this long before their pieces' playback times, unless that is past.
   */
  void setMinLeadMs(int newMinLeadMs) {
    minLeadMs = newMinLeadMs;
  }

  int getMinLeadMs() {
    return minLeadMs;
  }

  /** Returns how long after a window's estimated opening the viewer starts. */
  int getClockMarginMs() {
    return Math.min(clockMarginMs, MAX_CLOCK_MARGIN_MS);
  }

  /** Returns the part of a window that no transfer is planned in. */
  int getGuardMs() {
    return Math.min(trackerRoundTripMs, MAX_LATENESS_MS) + JITTER_MS + 2 * getClockMarginMs();
  }

  /** Call for each acknowledgement of the shard that issues the lists, before its list. */
  void recordStamp(int shardId, Stamp stamp, long firstSentMs) {
    decidedMs = decisions.recordStamp(shardId, stamp, firstSentMs);
  }

  /** Returns the time to which the tickets of the latest acknowledgement's list refer. */
  long findIssueMs(long firstSentMs, long receivedMs) {
    return Math.min(receivedMs, Math.max(firstSentMs, decidedMs) + MAX_LATENESS_MS);
  }

  /** Returns whether no transfer would fit the windows that the viewer may still hold. */
  boolean isLinkSlow() {
    return isLinkSlow;
  }

  void setLinkSlow(boolean isSlow) {
    isLinkSlow = isSlow;
  }

  void recordOverrun() {
    overrunMarginMs = Math.min(MAX_OVERRUN_MARGIN_MS, 2 * overrunMarginMs + OVERRUN_STEP_MS);
  }

  /** Two datings of one source's clock differ this much, by drift or by varying delays. */
  void recordClockError(long errorMs, long nowMs) {
    int excessMs = Numbers.clamp(errorMs - JITTER_MS, 0, Integer.MAX_VALUE);
    clockMarginMs =
        Numbers.clamp(
            excessMs,
            Math.min(latestClockErrorMs, previousClockErrorMs),
            Math.max(latestClockErrorMs, previousClockErrorMs));
    previousClockErrorMs = latestClockErrorMs;
    latestClockErrorMs = excessMs;
    clockErrorExpiryMs = nowMs + CLOCK_ERROR_VALIDITY_MS;
  }

  /** A piece has been accepted, and the downlink has been measured anew. */
  void recordPiece(boolean isSlow, long nowMs) {
    isLinkSlow = isSlow;
    overrunMarginMs = Math.max(0, overrunMarginMs - OVERRUN_DECAY_MS);
    if (nowMs >= clockErrorExpiryMs) {
      clockMarginMs = 0;
      latestClockErrorMs = 0;
      previousClockErrorMs = 0;
    }
  }

  void setTrackerRoundTripMs(int roundTripMs) {
    trackerRoundTripMs = roundTripMs;
  }

  /** A copy takes half of a slot, and can start in any frame. */
  Cadence buildCopyCadence(LinkEstimator link, int pieceBytes) {
    return new Cadence(
        pieceBytes,
        Numbers.clamp(
            2 * link.getSlotTimeMs(pieceBytes), Cadence.MIN_INTERVAL_MS, Cadence.MAX_START_MS),
        LeaseWindow.FRAME_MS,
        Numbers.clamp(link.estimateBestTimeMs(pieceBytes), 0, 65_535),
        SETUP_MS,
        getGuardMs(),
        0);
  }

  /** Returns the cadence of the pieces from {@code firstPiece}, or null if it needs whole slots. */
  @Nullable Cadence buildCadence(JobQueue queue, int firstPiece, long nowMs) {
    int intervalMs = queue.getSteadyIntervalMs();
    if (intervalMs == 0
        || Math.min(trackerRoundTripMs, queue.link.getSourceRoundTripMs()) > MAX_ROUND_TRIP_MS) {
      return null;
    }
    int pieceBytes = queue.title.pieceBytes();
    return buildCadence(
        pieceBytes,
        intervalMs,
        queue.findPlaybackTimeMs(firstPiece, nowMs) - nowMs,
        queue.link.estimateBestTimeMs(pieceBytes),
        queue.getMaxLeadMs());
  }

  /**
   * The first piece's playback time is in {@code delayMs}, and a piece has taken {@code
   * measuredMs}.
   */
  @Nullable Cadence buildCadence(
      int pieceBytes, int intervalMs, long delayMs, long measuredMs, long maxLeadMs) {
    if (intervalMs < Cadence.MIN_INTERVAL_MS
        || intervalMs > Cadence.MAX_START_MS
        || maxLeadMs < 2 * LeaseWindow.FRAME_MS
        || isLinkSlow
        || clockMarginMs > MAX_CLOCK_MARGIN_MS) {
      return null;
    }
    // A measured time includes a setup, which may have been short.
    long downlinkMs = Math.max(measuredMs * 3 / 4, measuredMs - SETUP_MS);
    return new Cadence(
        pieceBytes,
        intervalMs,
        Numbers.clamp(delayMs - minLeadMs, 0, Cadence.MAX_START_MS),
        Numbers.clamp(downlinkMs, 0, 65_535),
        SETUP_MS + overrunMarginMs,
        getGuardMs(),
        (int) Math.min(maxLeadMs, Cadence.MAX_START_MS) / 1_000);
  }
}
