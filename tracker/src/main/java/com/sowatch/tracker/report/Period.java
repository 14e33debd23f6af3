package com.sowatch.tracker.report;

import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** A report's period, in equal steps. */
record Period(Instant end, int stepCount, long stepMs) {
  private static final int MAX_STEP_COUNT = 60;

  /** A shorter step would often have no scrape. */
  private static final int MIN_STEP_SECONDS = 30;

  static Period divide(Instant end, long durationSeconds) {
    int stepCount = Math.clamp(durationSeconds / MIN_STEP_SECONDS, 1, MAX_STEP_COUNT);
    return new Period(
        end.truncatedTo(ChronoUnit.SECONDS), stepCount, 1_000 * durationSeconds / stepCount);
  }

  /** Step -1 ends at the start of the period. */
  Instant getStepEnd(int step) {
    return end.minusMillis((stepCount - 1 - step) * stepMs);
  }

  int findStep(long endMs) {
    long remainingCount = Math.round((double) (end.toEpochMilli() - endMs) / stepMs);
    return Math.clamp(stepCount - 1 - remainingCount, 0, stepCount - 1);
  }
}
