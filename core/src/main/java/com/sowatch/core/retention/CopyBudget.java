package com.sowatch.core.retention;

import com.sowatch.protocol.RetentionValue;

/**
 * Keeps the bytes that a shard's peers copy within a share of those that its viewers fetch, and
 * finds the lowest retention value that this budget reaches.
 */
final class CopyBudget {
  /** A copy that would be fetched less than once in 64 hours is never worth its bytes. */
  static final int MIN_VALUE = RetentionModel.UNIT_VALUE - 6 * RetentionValue.STEPS_PER_DOUBLING;

  private static final int PERIOD_MS = 1_000;
  private static final double RATE_PERIOD_COUNT = 10;

  /** An order takes about this long to show in the rate, and is charged in advance meanwhile. */
  private static final double ORDER_KIBIBYTES = 5_000;

  /**
   * Running orders need a reserve of about this many periods' budget, and spend what exceeds it.
   */
  private static final double RESERVE_PERIOD_COUNT = 15;

  private static final double SPENDING_PERIOD_COUNT = 120;

  private static final double MAX_SAVED_PERIOD_COUNT = 600;

  /** The threshold settles where the budget has room for three periods in four. */
  private static final double THRESHOLD_RISE = 0.6;

  private static final double THRESHOLD_FALL = 0.2;

  private double share;

  // In KiB. The rates are moving averages for one period.
  private double balance;
  private double allowedRate;
  private double copiedRate;

  private double threshold = MIN_VALUE + 2 * RetentionValue.STEPS_PER_DOUBLING;
  private long periodEndMs;

  CopyBudget(long nowMs) {
    periodEndMs = nowMs + PERIOD_MS;
  }

  void setPercent(int percent) {
    share = percent / 100.0;
  }

  boolean isEnabled() {
    return share > 0;
  }

  void recordDelivery(long kibibytes, boolean isCopy) {
    if (isCopy) {
      balance -= kibibytes;
      copiedRate += kibibytes / RATE_PERIOD_COUNT;
    } else {
      balance += share * kibibytes;
      allowedRate += share * kibibytes / RATE_PERIOD_COUNT;
    }
  }

  void recordOrder() {
    copiedRate += ORDER_KIBIBYTES / RATE_PERIOD_COUNT;
  }

  boolean canOrder() {
    return canContinue()
        && copiedRate
            < allowedRate + (balance - RESERVE_PERIOD_COUNT * allowedRate) / SPENDING_PERIOD_COUNT;
  }

  /** Returns whether running orders may get sources. */
  boolean canContinue() {
    return isEnabled() && balance > 0;
  }

  int getThreshold() {
    return (int) threshold;
  }

  void tick(long nowMs) {
    if (nowMs < periodEndMs) {
      return;
    }
    periodEndMs = nowMs + PERIOD_MS;
    if (allowedRate > 0 && copiedRate > 0) {
      threshold += canOrder() ? -THRESHOLD_FALL : THRESHOLD_RISE;
    } else {
      threshold -= THRESHOLD_FALL;
    }
    threshold = Math.clamp(threshold, MIN_VALUE, RetentionValue.MAX_VALUE);
    balance = Math.min(balance, MAX_SAVED_PERIOD_COUNT * allowedRate);
    allowedRate *= 1 - 1 / RATE_PERIOD_COUNT;
    copiedRate *= 1 - 1 / RATE_PERIOD_COUNT;
  }
}
