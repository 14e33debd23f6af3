package com.sowatch.lab.cluster;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.TimeUnit;

/** Monotonic milliseconds since the start of the run; negative before it. */
public record RunClock(long startNs) {
  /** Returns a clock that starts at {@code start} by this machine's wall clock. */
  public static RunClock startAt(Instant start) {
    return new RunClock(System.nanoTime() + Duration.between(Instant.now(), start).toNanos());
  }

  public long getNowMs() {
    return Math.floorDiv(System.nanoTime() - startNs, 1_000_000);
  }

  public long getRemainingNs(long timeMs) {
    return startNs + timeMs * 1_000_000 - System.nanoTime();
  }

  /** Throws if the start, which the hosts of a run have agreed on, has passed. */
  public void checkNotStarted() throws IOException {
    long lateMs = getNowMs();
    if (lateMs > 0) {
      throw new IOException(
          "this host was ready " + lateMs + " ms after the start time; choose a later one");
    }
  }

  public void sleepUntil(long timeMs) throws InterruptedException {
    while (getNowMs() < timeMs) {
      TimeUnit.NANOSECONDS.sleep(getRemainingNs(timeMs));
    }
  }
}
