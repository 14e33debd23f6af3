package com.sowatch.core.retention;

/** Counts fetched pieces, with exponential decay. */
final class FetchCounter {
  private static final double HOUR_MS = 3_600_000;
  private static final double DECAY_MS = 6 * HOUR_MS;

  private double count;
  private long updatedMs;

  /** Returns the hours that a count stands for after {@code elapsedMs} of counting. */
  static double computeWindowHours(long elapsedMs) {
    return -StrictMath.expm1(-Math.max(1, elapsedMs) / DECAY_MS) * DECAY_MS / HOUR_MS;
  }

  void addFetches(int pieceCount, long nowMs) {
    count = getCount(nowMs) + pieceCount;
    updatedMs = nowMs;
  }

  double getCount(long nowMs) {
    return count == 0 ? 0 : count * StrictMath.exp((updatedMs - nowMs) / DECAY_MS);
  }
}
