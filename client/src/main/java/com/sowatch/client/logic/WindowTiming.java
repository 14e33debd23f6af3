package com.sowatch.client.logic;

import com.sowatch.protocol.Cadence;
import com.sowatch.protocol.LeaseWindow;
import com.sowatch.protocol.Numbers;
import org.jspecify.annotations.Nullable;

/**
 * The margins with which a viewer asks for lease windows and uses them. They grow with each window
 * that it misses, and beyond a limit it asks for whole slots.
 */
final class WindowTiming {
  private static final int MAX_MARGIN_MS = 120;

  /** Bounds how long a viewer stays on whole slots after its last miss. */
  private static final int MARGIN_LIMIT_MS = 1_000;

  /** Two round trips to a source in another ISP. */
  private static final int SETUP_MS = 125;

  /** The wait for a commit, which delays a reply after the tracker has read its clock. */
  private static final int COMMIT_MS = 40;

  /** On a longer path, the setup takes too much of a window. */
  private static final int MAX_ROUND_TRIP_MS = 200;

  private static final int MARGIN_STEP_MS = 100;

  /** The margin shrinks by this much with each piece. */
  private static final int MARGIN_DECAY_MS = 4;

  private int marginMs;

  /** Assumed until the first reply. */
  private int trackerRoundTripMs = 60;

  private int minLeadMs;
  private boolean isLinkSlow;

  /** Transfers start at least this long before their pieces' turns, unless that is past. */
  void setMinLeadMs(int newMinLeadMs) {
    minLeadMs = newMinLeadMs;
  }

  int getMinLeadMs() {
    return minLeadMs;
  }

  /** Returns how long after a window's estimated opening the viewer starts. */
  int getMarginMs() {
    return Math.min(marginMs, MAX_MARGIN_MS);
  }

  /** Returns the part of a window that no transfer is planned in. */
  int getGuardMs() {
    return trackerRoundTripMs + COMMIT_MS + 2 * getMarginMs();
  }

  /** Timers fire late, and a transfer's plan includes its last bytes' way to the viewer. */
  int getStartSlackMs() {
    return 25;
  }

  boolean isPrompt(long replyDelayMs) {
    return replyDelayMs <= trackerRoundTripMs + 2 * COMMIT_MS;
  }

  void setLinkSlow(boolean isSlow) {
    isLinkSlow = isSlow;
  }

  /** Returns whether no transfer would fit the windows that the viewer may still hold. */
  boolean isLinkSlow() {
    return isLinkSlow;
  }

  void onWindowMissed() {
    marginMs = Math.min(MARGIN_LIMIT_MS, 2 * marginMs + MARGIN_STEP_MS);
  }

  /** Two lists have dated one source's clock this far apart, by drift or by varying delays. */
  void recordClockError(long errorMs) {
    marginMs = Numbers.clamp(errorMs - COMMIT_MS, marginMs, MARGIN_LIMIT_MS);
  }

  void onPieceAccepted() {
    marginMs = Math.max(0, marginMs - MARGIN_DECAY_MS);
  }

  void setTrackerRoundTripMs(int roundTripMs) {
    trackerRoundTripMs = roundTripMs;
  }

  /** Returns the cadence of the pieces from {@code firstPiece}, or null if it needs whole slots. */
  @Nullable Cadence buildCadence(JobQueue queue, int firstPiece, PathLatency latency, long nowMs) {
    int intervalMs = queue.getSteadyIntervalMs();
    Downlink downlink = queue.downlink;
    if (intervalMs < Cadence.MIN_INTERVAL_MS
        || intervalMs > Cadence.MAX_START_MS
        || queue.getMaxLeadMs() < 2 * LeaseWindow.FRAME_MS
        || isLinkSlow
        || marginMs > MAX_MARGIN_MS
        || latency.getRoundTripMs() > MAX_ROUND_TRIP_MS) {
      return null;
    }
    int pieceBytes = queue.title.pieceBytes();
    // A measured time includes a setup, which is at most a tenth of a short one.
    long measuredMs = downlink.estimateBestTimeMs(pieceBytes);
    long downlinkMs = Math.max(measuredMs * 9 / 10, measuredMs - SETUP_MS);
    return new Cadence(
        pieceBytes,
        intervalMs,
        Numbers.clamp(
            queue.findTurnMs(firstPiece, nowMs) - minLeadMs - nowMs, 0, Cadence.MAX_START_MS),
        Numbers.clamp(downlinkMs, 0, 65_535),
        SETUP_MS,
        getGuardMs(),
        (int) Math.min(queue.getMaxLeadMs(), Cadence.MAX_START_MS) / 1_000);
  }
}
