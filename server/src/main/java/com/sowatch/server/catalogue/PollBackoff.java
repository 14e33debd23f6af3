package com.sowatch.server.catalogue;

import com.sowatch.http.HttpError;
import java.util.concurrent.ThreadLocalRandom;

/** The wait of a follower that overloaded trackers have refused. Not thread-safe. */
final class PollBackoff {
  /** The longest interval of polls at rest, on which the deadline of a withdrawal relies. */
  static final int MAX_DELAY_MS = 5_000;

  private long maxDelayMs;

  /**
   * Returns a random delay from the failure's {@code Retry-After}, in a range that doubles with
   * each refusal in a row. Returns 0 for any other failure: a restored cluster waits only briefly
   * for the followers' reports.
   */
  long computeDelayMs(Exception failure) {
    long minDelayMs = Math.min(HttpError.findRetryDelay(failure).toMillis(), MAX_DELAY_MS * 3 / 5);
    maxDelayMs =
        minDelayMs == 0 ? 0 : Math.min(Math.max(minDelayMs * 3 / 2, 2 * maxDelayMs), MAX_DELAY_MS);
    return ThreadLocalRandom.current().nextLong(minDelayMs, maxDelayMs + 1);
  }

  void recordSuccess() {
    maxDelayMs = 0;
  }
}
