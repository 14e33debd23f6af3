package com.sowatch.core.assignment;

import static com.sowatch.core.flat.Rows.NEVER;

/**
 * Flattens the waves of exchanges that a crowd, a failover or an outage starts, and that equal
 * intervals would repeat without end. Due times are handed out at about the mean rate, so those who
 * come after a lull get shorter intervals, and fill the same lull of the next round.
 */
final class IntervalSpreader {
  /** Two such intervals of a source, or one of another viewer, still end in a refresh. */
  private static final double MIN_INTERVAL_SHARE = 0.72;

  /** Above 1, so that a steady flow keeps the whole interval. */
  private static final double SPACING_FACTOR = 1.05;

  /** With fewer exchanges a second, chance alone makes lulls, and a wave does no harm. */
  private static final int MIN_RATE = 20;

  private static final int RATE_WINDOW_MS = 60_000;

  private final int intervalMs;

  // Both decay exponentially, so their ratio is the mean rate from the first call on.
  private double exchangeCount;
  private double elapsedMs;

  private long updatedMs = NEVER;
  private double dueMs;

  IntervalSpreader(int intervalMs) {
    this.intervalMs = intervalMs;
  }

  /** Returns the interval for a member that could wait for the whole one. */
  int takeIntervalMs(long nowMs) {
    long stepMs = updatedMs == NEVER ? 0 : Math.min(nowMs - updatedMs, RATE_WINDOW_MS);
    double retainedShare = 1 - (double) stepMs / RATE_WINDOW_MS;
    exchangeCount = exchangeCount * retainedShare + 1;
    elapsedMs = elapsedMs * retainedShare + stepMs;
    updatedMs = nowMs;
    boolean isRateKnown =
        elapsedMs >= intervalMs / 2.0 && exchangeCount * 1_000 >= MIN_RATE * elapsedMs;
    double spacingMs = isRateKnown ? SPACING_FACTOR * elapsedMs / exchangeCount : Double.MAX_VALUE;
    dueMs =
        Math.clamp(
            dueMs + spacingMs,
            nowMs + MIN_INTERVAL_SHARE * intervalMs,
            (double) nowMs + intervalMs);
    return (int) (dueMs - nowMs);
  }
}
