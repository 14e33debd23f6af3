package com.sowatch.lab.network;

import java.util.random.RandomGenerator;

/** A host's monotonic clock, which has an arbitrary origin and a slightly wrong rate. */
public record HostClock(long offsetMs, double rate) {
  private static final long MAX_OFFSET_MS = 1_000_000_000;

  public static HostClock createRandom(double maxDrift, RandomGenerator random) {
    return new HostClock(
        random.nextLong(-MAX_OFFSET_MS, MAX_OFFSET_MS),
        1 + maxDrift * (2 * random.nextDouble() - 1));
  }

  public long toLocalTime(long runTimeMs) {
    return offsetMs + (long) (runTimeMs * rate);
  }

  /** Returns the first run time at which the clock reads at least {@code localTimeMs}. */
  long toRunTime(long localTimeMs) {
    if (localTimeMs == Long.MAX_VALUE) {
      return Long.MAX_VALUE;
    }
    long runTimeMs = (long) ((Math.max(localTimeMs, offsetMs) - offsetMs) / rate);
    return toLocalTime(runTimeMs) < localTimeMs ? runTimeMs + 1 : runTimeMs;
  }
}
