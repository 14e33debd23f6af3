package com.sowatch.tracker.control;

import java.time.Duration;

/**
 * Delays registrations whenever the catalogue may have lost title ids, until servers and account
 * services have reported them. Thread-safe.
 */
final class RegistrationHold {
  /** Every follower of the catalogue polls within this time. */
  static final Duration POLL_HOLD = Duration.ofSeconds(7);

  /** Enough for followers whose last poll failed, as it does until a cluster has formed. */
  static final Duration RETRY_HOLD = Duration.ofSeconds(2);

  private long endNs;
  private long epoch = -1;

  /** {@code isRestart} is whether the tracker started with data, possibly an old copy of it. */
  RegistrationHold(boolean isRestart, long nowNs) {
    endNs = nowNs + (isRestart ? POLL_HOLD.toNanos() : 0);
  }

  /** Call with the epoch of a confirmed copy, since followers report records only to such a one. */
  synchronized void observeEpoch(long newEpoch, long nowNs) {
    if (newEpoch > epoch) {
      extendHold(epoch < 0 ? RETRY_HOLD : POLL_HOLD, nowNs);
      epoch = newEpoch;
    }
  }

  synchronized long getRemainingNs(long nowNs) {
    return endNs - nowNs;
  }

  private void extendHold(Duration duration, long nowNs) {
    endNs = nowNs + Math.max(endNs - nowNs, duration.toNanos());
  }
}
