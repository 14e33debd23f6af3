package com.sowatch.core.member;

/**
 * Limits, over all peers of a shard, the work that is proportional to the size of a large record.
 * The limit on a sender's exchanges bounds only the work for ordinary records.
 */
public final class LargeRecordLimiter {
  /** A device usually has a few ranges in a shard. */
  public static final int MAX_ORDINARY_RANGE_COUNT = 256;

  public static final int RANGES_PER_MS = 100;

  private static final int BURST_MS = 2_000;

  /** The generic cell rate algorithm's state. */
  private long chargedUntilMs = Member.NEVER;

  /**
   * Charges a pass over {@code rangeCount} ranges; returns false if that is over the rate.
   *
   * @param hasPriority whether to use a reserve that other passes cannot exhaust
   */
  public boolean tryChargeRanges(int rangeCount, boolean hasPriority, long nowMs) {
    if (rangeCount <= MAX_ORDINARY_RANGE_COUNT) {
      return true;
    }
    if (chargedUntilMs > nowMs + (hasPriority ? 2 * BURST_MS : BURST_MS)) {
      return false;
    }
    chargedUntilMs = Math.max(chargedUntilMs, nowMs) + Math.ceilDiv(rangeCount, RANGES_PER_MS);
    return true;
  }
}
