package com.sowatch.core.runtime;

/**
 * The time between a serving thread's batches. Each batch costs three replicas about as much as a
 * hundred exchanges, and a list waits for the interval and then for its batch's handling. A thread
 * that handles its batches quickly therefore spends that part of the latency on a longer interval.
 * See journal/serving-time.md.
 */
final class BatchInterval {
  private static final double EXTENSION_FACTOR = 1.8;

  /** At the default interval, a list's p99 then stays below 50 ms. */
  private static final double MAX_EXTENDED_UTILIZATION = 0.2;

  /** A smaller cluster has no use for the CPU time, and keeps the lower latency. */
  private static final int MIN_EXTENDED_DATAGRAM_RATE = 2_000;

  private final int configuredMs;
  private final int maxReadPauseMs;
  private int baseMs;
  private int stretchFactor = 1;

  BatchInterval(int configuredMs, int maxReadPauseMs) {
    this.configuredMs = configuredMs;
    this.maxReadPauseMs = maxReadPauseMs;
    baseMs = configuredMs;
  }

  /** {@code newStretchFactor} is above 1 while the tracker lacks CPU time. */
  void updateInterval(double datagramRate, double utilization, int newStretchFactor) {
    stretchFactor = newStretchFactor;
    boolean isExtended =
        stretchFactor == 1
            && datagramRate >= MIN_EXTENDED_DATAGRAM_RATE
            && utilization < MAX_EXTENDED_UTILIZATION;
    baseMs = isExtended ? (int) (EXTENSION_FACTOR * configuredMs) : configuredMs;
  }

  int getIntervalMs() {
    return baseMs * stretchFactor;
  }

  /** Returns how long the socket may stay unread. */
  int getReadPauseMs() {
    return Math.clamp(maxReadPauseMs, 1, baseMs) * stretchFactor;
  }
}
