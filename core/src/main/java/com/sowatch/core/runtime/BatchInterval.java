package com.sowatch.core.runtime;

/**
 * When a serving thread reads its socket and proposes its batches. Each batch costs three replicas
 * about as much as a hundred exchanges, so a moderately loaded thread doubles the interval.
 *
 * <p>It then handles most of a batch in an early read, and the rest in a read at the tick. No list
 * waits for the handling of a whole batch, and all shards propose at nearly the same time, so that
 * they share wake-ups and syncs. See journal/replication-cost.md.
 */
final class BatchInterval {
  /** A whole number, so that threads with different intervals share their ticks. */
  private static final int EXTENSION_FACTOR = 2;

  /** At the default interval, a list's p99 then stays at about 50 ms. */
  private static final double MAX_EXTENDED_UTILIZATION = 1.0 / 3;

  /** A smaller cluster has no use for the CPU time, and keeps the lower latency. */
  private static final int MIN_EXTENDED_DATAGRAM_RATE = 2_000;

  /** Covers a late timer and a batch that is larger than the mean. */
  private static final int EARLY_READ_MARGIN_MS = 1;

  private final int configuredMs;
  private final int maxReadPauseMs;
  private int baseMs;
  private int stretchFactor = 1;

  /** How long before a tick the early read starts; 0 if there is none. */
  private int earlyReadLeadMs;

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
    baseMs = isExtended ? EXTENSION_FACTOR * configuredMs : configuredMs;
    earlyReadLeadMs =
        isExtended && maxReadPauseMs >= baseMs
            ? Math.min((int) Math.ceil(utilization * baseMs) + EARLY_READ_MARGIN_MS, baseMs / 2)
            : 0;
  }

  int getIntervalMs() {
    return baseMs * stretchFactor;
  }

  /** Returns how long the socket may stay unread. */
  int getReadPauseMs() {
    return Math.clamp(maxReadPauseMs, 1, baseMs) * stretchFactor;
  }

  /** Returns the time from {@code sharedTimeMs} until the next read, at most {@code maxPauseMs}. */
  int computeReadDelayMs(long sharedTimeMs, int maxPauseMs) {
    int delayMs = computeTickDelayMs(sharedTimeMs, Math.min(maxPauseMs, getReadPauseMs()));
    return delayMs > earlyReadLeadMs ? delayMs - earlyReadLeadMs : delayMs;
  }

  /** Returns whether a read that ends at {@code sharedTimeMs} leaves its batch to the next one. */
  boolean isEarlyRead(long sharedTimeMs) {
    return computeTickDelayMs(sharedTimeMs, getReadPauseMs()) <= earlyReadLeadMs;
  }

  private static int computeTickDelayMs(long sharedTimeMs, int periodMs) {
    return periodMs - Math.floorMod(sharedTimeMs, periodMs);
  }
}
