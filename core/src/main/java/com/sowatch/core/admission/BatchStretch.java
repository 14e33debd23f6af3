package com.sowatch.core.admission;

/**
 * The factor by which a tracker that lacks CPU time lengthens its batch interval. A batch costs its
 * replicas as much as a hundred exchanges, and no pace lowers that cost.
 */
final class BatchStretch {
  private static final int MAX_FACTOR = 8;

  /** This scheduling delay doubles the interval, and so does each doubling of it. */
  private static final int MIN_DELAY_MS = 5;

  /** A longer interval removes the delay that caused it, so it is shortened only on trial. */
  private static final int HOLD_MS = 2_000;

  private int factor = 1;
  private long holdEndMs;

  /** Returns a power of two, so that trackers with different factors still share their ticks. */
  int updateFactor(int schedulingDelayMs, long nowMs) {
    int neededFactor =
        Math.clamp(2L * Integer.highestOneBit(schedulingDelayMs / MIN_DELAY_MS), 1, MAX_FACTOR);
    if (neededFactor >= factor || nowMs >= holdEndMs) {
      factor = Math.max(neededFactor, factor / 2);
      holdEndMs = nowMs + HOLD_MS;
    }
    return factor;
  }
}
