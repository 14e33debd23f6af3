package com.sowatch.client.logic;

/**
 * Limits {@link Comparison}s, which run one at a time and take part of the downlink. It also tracks
 * the shortfall: consecutive transfers that are on time, yet below the bitrate.
 */
final class ComparisonBudget {
  /** Comparisons delay transfers by at most the inverse of this share of the time. */
  private static final int DELAY_COST_FACTOR = 40;

  private static final int MIN_COST_MS = 2_000;
  private static final int BURST_MS = 12_000;

  /** The first transfer from a source includes its slow start. */
  private static final int MIN_SHORTFALL_COUNT = 2;

  /** More slots get this long to end a shortfall that the round trip causes. */
  private static final int MIN_SHORTFALL_MS = 3_000;

  /** Each lost comparison doubles the time until a shortfall starts another, up to this. */
  private static final int MAX_BACKOFF_MS = 45_000;

  private boolean isRunning;

  /** Advances by the cost of each lost comparison, at most {@link #BURST_MS} ahead of the clock. */
  private long budgetMs = Long.MIN_VALUE;

  private long lostMs = Long.MIN_VALUE;
  private int backoffMs;

  private boolean wasUnconnected;
  private int shortfallCount;
  private long shortfallStartMs;
  private double shortfallBytesPerMs;
  private LinkEstimator.Sample latestSample = new LinkEstimator.Sample(0, 0);

  boolean canCompare(long nowMs) {
    return !isRunning && budgetMs <= nowMs + BURST_MS;
  }

  /** Returns whether the latest request reached no server, and so measured nothing. */
  boolean wasUnconnected() {
    return wasUnconnected;
  }

  boolean hasLastingShortfall(long nowMs) {
    return shortfallCount >= MIN_SHORTFALL_COUNT
        && nowMs >= Math.max(shortfallStartMs + MIN_SHORTFALL_MS, lostMs + backoffMs);
  }

  /** Returns the rate of the shortfall's latest transfer. */
  double getShortfallBytesPerMs() {
    return latestSample.bytesPerMs();
  }

  /**
   * Returns the shortfall's best total rate, since one sample may include a lost packet's pause. A
   * source that has lost over a third of that rate since then has really become slower.
   */
  double getShortfallTotalBytesPerMs() {
    return Math.min(shortfallBytesPerMs, Comparison.MIN_SPEEDUP * latestSample.totalBytesPerMs());
  }

  /** Records a completed transfer that began at {@code startMs}. */
  void recordSample(long startMs, LinkEstimator.Sample sample, boolean isBelowBitrate) {
    if (!isBelowBitrate) {
      shortfallCount = 0;
    } else if (shortfallCount++ == 0) {
      shortfallStartMs = startMs;
      shortfallBytesPerMs = 0;
    }
    shortfallBytesPerMs = Math.max(shortfallBytesPerMs, sample.totalBytesPerMs());
    latestSample = sample;
  }

  void endShortfall() {
    shortfallCount = 0;
  }

  void recordStart() {
    isRunning = true;
  }

  /** The request has replaced the compared transfer, perhaps only by finishing first. */
  void recordWin(boolean wasFaster) {
    isRunning = false;
    backoffMs = wasFaster ? 0 : backoffMs;
  }

  void recordLoss(Comparison comparison, long nowMs) {
    isRunning = false;
    budgetMs =
        Math.max(budgetMs, nowMs)
            + Math.max(MIN_COST_MS, DELAY_COST_FACTOR * comparison.computeDelayMs(nowMs));

    lostMs = nowMs;
    backoffMs = Math.min(2 * backoffMs + MIN_SHORTFALL_MS, MAX_BACKOFF_MS);
    wasUnconnected = !comparison.hasFirstByte() && !comparison.isConnected();
  }
}
