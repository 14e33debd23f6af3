package com.sowatch.core.admission;

import java.util.Arrays;

/** How many members have been told to send in each quarter of a second of the next minute. */
final class ReturnCalendar {
  static final int BUCKET_MS = 250;
  static final int BUCKET_COUNT = 256;

  private final double[] counts = new double[BUCKET_COUNT];
  private long currentMs;

  ReturnCalendar(long nowMs) {
    currentMs = nowMs;
  }

  /** Advances to {@code nowMs}, and returns how many exchanges were due meanwhile. */
  double takeDueCount(long nowMs) {
    double dueCount = 0;
    currentMs = Math.max(currentMs, nowMs - BUCKET_COUNT * BUCKET_MS);
    while (currentMs < nowMs) {
      int remainingMs = BUCKET_MS - Math.floorMod(currentMs, BUCKET_MS);
      long stepMs = Math.min(remainingMs, nowMs - currentMs);
      double count = counts[toIndex(currentMs)] * stepMs / remainingMs;
      counts[toIndex(currentMs)] -= count;
      dueCount += count;
      currentMs += stepMs;
    }
    return dueCount;
  }

  void addReturn(int delayMs) {
    counts[toIndex(currentMs + Math.min(delayMs, Pacer.MAX_PACE_MS))]++;
  }

  /** Returns what waits after {@code durationMs}, if {@code backlog} waits now. */
  double predictBacklog(double backlog, double ratePerMs, int durationMs) {
    for (int timeMs = 0; timeMs < durationMs; timeMs += BUCKET_MS) {
      backlog = Math.max(0, backlog + counts[toIndex(currentMs + timeMs)] - ratePerMs * BUCKET_MS);
    }
    return backlog;
  }

  /**
   * Returns, for each {@link #BUCKET_MS} of an interval, the first delay from then on at which
   * nothing waits, but at most {@code maxDelayMs}.
   */
  int[] findFreeDelaysMs(double backlog, double ratePerMs, int maxDelayMs) {
    int[] delaysMs = new int[Pacer.MAX_PACE_MS / BUCKET_MS];
    int filledCount = 0;
    for (int index = 0; index < delaysMs.length; index++) {
      backlog += counts[toIndex(currentMs + (long) index * BUCKET_MS)];
      if (backlog < ratePerMs * BUCKET_MS) {
        int delayMs =
            index * BUCKET_MS - Math.floorMod(currentMs, BUCKET_MS) + (int) (backlog / ratePerMs);
        Arrays.fill(delaysMs, filledCount, index, Math.min(delayMs, maxDelayMs));
        filledCount = index + 1;
      }
      backlog = Math.max(0, backlog - ratePerMs * BUCKET_MS);
    }
    Arrays.fill(delaysMs, filledCount, delaysMs.length, maxDelayMs);
    return delaysMs;
  }

  private static int toIndex(long timeMs) {
    return (int) Math.floorDiv(timeMs, BUCKET_MS) & (BUCKET_COUNT - 1);
  }
}
