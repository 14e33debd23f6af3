package com.sowatch.client;

import java.util.function.LongSupplier;

/**
 * Milliseconds that include the time for which the device was suspended, which a monotonic clock
 * may omit. A backward step of the wall clock has no effect. Thread-safe.
 */
final class ElapsedClock implements LongSupplier {
  /** Smaller differences between the two clocks' steps are rounding and slewing. */
  private static final int MIN_SUSPENSION_MS = 1_000;

  private final LongSupplier monotonicClockMs;
  private final LongSupplier wallClockMs;
  private long wallOffsetMs;
  private long suspendedMs;

  ElapsedClock(LongSupplier monotonicClockMs, LongSupplier wallClockMs) {
    this.monotonicClockMs = monotonicClockMs;
    this.wallClockMs = wallClockMs;
    wallOffsetMs = wallClockMs.getAsLong() - monotonicClockMs.getAsLong();
  }

  @Override
  public synchronized long getAsLong() {
    long newOffsetMs = wallClockMs.getAsLong();
    long monotonicMs = monotonicClockMs.getAsLong();
    newOffsetMs -= monotonicMs;
    if (newOffsetMs - wallOffsetMs >= MIN_SUSPENSION_MS) {
      suspendedMs += newOffsetMs - wallOffsetMs;
    }
    wallOffsetMs = newOffsetMs;
    return monotonicMs + suspendedMs;
  }
}
