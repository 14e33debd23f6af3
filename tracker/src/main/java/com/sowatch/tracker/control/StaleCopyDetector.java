package com.sowatch.tracker.control;

/**
 * Detects that the control leader polls this node, but has not confirmed its copy of the control
 * table, as behind a one-way firewall. Without a control leader no copy counts as stale, because
 * every tracker then keeps serving. Thread-safe.
 */
final class StaleCopyDetector {
  static final int CONFIRMATION_TIMEOUT_MS = 10_000;

  /** A longer interval between two polls means that the control group had no leader. */
  private static final int MAX_POLL_INTERVAL_MS = 5_000;

  private long firstPollMs;
  private long pollDeadlineMs = Long.MIN_VALUE;

  synchronized void recordPoll(long nowMs) {
    if (nowMs > pollDeadlineMs) {
      firstPollMs = nowMs;
    }
    pollDeadlineMs = nowMs + MAX_POLL_INTERVAL_MS;
  }

  synchronized boolean isStale(long confirmationAgeMs, long nowMs) {
    long polledMs = pollDeadlineMs - MAX_POLL_INTERVAL_MS - firstPollMs;
    return nowMs <= pollDeadlineMs
        && Math.min(confirmationAgeMs, polledMs) >= CONFIRMATION_TIMEOUT_MS;
  }
}
