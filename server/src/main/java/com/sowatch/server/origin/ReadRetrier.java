package com.sowatch.server.origin;

import com.sowatch.source.origin.OriginException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/** Repeats the reads that find one origin unavailable. Thread-safe. */
final class ReadRetrier {
  private static final int FIRST_RETRY_DELAY_MS = 250;
  private static final Duration MAX_RETRY_AFTER = Duration.ofMinutes(1);

  interface Read<T> {
    T runRead() throws IOException;
  }

  private final int attemptCount;
  private final boolean waitsForRateLimit;
  private final AtomicLong successCount = new AtomicLong();
  private volatile boolean isThrottled;

  /**
   * With {@code waitsForRateLimit}, a throttled read waits for {@code Retry-After}, and uses up no
   * attempt while other reads succeed.
   */
  ReadRetrier(int attemptCount, boolean waitsForRateLimit) {
    this.attemptCount = attemptCount;
    this.waitsForRateLimit = waitsForRateLimit;
  }

  /** Returns whether a read has had to wait for a rate limit. */
  boolean isThrottled() {
    return isThrottled;
  }

  <T> T repeatRead(Read<T> read) throws IOException {
    long earlierSuccessCount = successCount.get();
    for (int attempt = 1; ; attempt++) {
      try {
        T result = read.runRead();
        successCount.incrementAndGet();
        return result;
      } catch (OriginException e) {
        long minDelayMs = 0;
        if (waitsForRateLimit && e.getRetryAfter() != null) {
          isThrottled = true;
          // The jitter keeps concurrent reads from returning together.
          minDelayMs =
              Math.min(e.getRetryAfter().toMillis(), MAX_RETRY_AFTER.toMillis())
                  + ThreadLocalRandom.current().nextInt(2 * FIRST_RETRY_DELAY_MS);
          long count = successCount.get();
          attempt = count > earlierSuccessCount ? 1 : attempt;
          earlierSuccessCount = count;
        }
        if (attempt >= attemptCount || e.getFault() != OriginException.Fault.UNAVAILABLE) {
          throw e;
        }
        sleepMs(Math.max(minDelayMs, (long) FIRST_RETRY_DELAY_MS << (attempt - 1)));
      }
    }
  }

  private static void sleepMs(long delayMs) throws InterruptedIOException {
    try {
      Thread.sleep(delayMs);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for the origin");
    }
  }
}
