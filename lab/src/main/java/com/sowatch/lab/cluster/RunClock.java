package com.sowatch.lab.cluster;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.TimeUnit;

/** Monotonic milliseconds since the start of the run; negative before it. */
public record RunClock(long startNs) {
  /** Returns a clock that starts at {@code start} by this machine's wall clock. */
  static RunClock startAt(Instant start) {
    return new RunClock(System.nanoTime() + Duration.between(Instant.now(), start).toNanos());
  }

  public long getNowMs() {
    return Math.floorDiv(System.nanoTime() - startNs, 1_000_000);
  }

  public long getRemainingNs(long timeMs) {
    return startNs + timeMs * 1_000_000 - System.nanoTime();
  }

  public void sleepUntil(long timeMs) throws InterruptedException {
    while (getNowMs() < timeMs) {
      TimeUnit.NANOSECONDS.sleep(getRemainingNs(timeMs));
    }
  }
}
