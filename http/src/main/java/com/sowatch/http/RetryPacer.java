package com.sowatch.http;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Slows a large fleet whose polls all fail, as during a restore, which needs the cores itself. A
 * small fleet keeps its short interval. Thread-safe.
 */
final class RetryPacer {
  static final int MAX_UNPACED_FAILURES_PER_SECOND = 200;

  private final LongSupplier clockNs;
  private long second;
  private int failureCount;
  private int previousFailureCount;

  RetryPacer(LongSupplier clockNs) {
    this.clockNs = clockNs;
  }

  /** Returns {@code failure}, with a {@code Retry-After} if it is one of too many 503s. */
  Exception paceFailure(Exception failure) {
    return failure instanceof HttpError error
            && error.getStatus() == 503
            && error.getRetryDelay() == null
            && recordFailure() > MAX_UNPACED_FAILURES_PER_SECOND
        ? error.withRetryDelay(HttpError.OVERLOAD_RETRY_DELAY)
        : failure;
  }

  /** Returns the number of failures in this second or the previous one, whichever is higher. */
  private synchronized int recordFailure() {
    long nowSecond = TimeUnit.NANOSECONDS.toSeconds(clockNs.getAsLong());
    if (nowSecond != second) {
      previousFailureCount = nowSecond == second + 1 ? failureCount : 0;
      failureCount = 0;
      second = nowSecond;
    }
    failureCount++;
    return Math.max(failureCount, previousFailureCount);
  }
}
