package com.sowatch.replication.raft;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Limits how long after its first request a candidate counts a term's votes. A restarted replica
 * waits longer before its survey, so no vote that it has forgotten can form a quorum with a later
 * one. The survey alone is not enough, since it may miss a candidate that was just being added.
 */
final class VoteWindow {
  private static final int ELECTION_TIMEOUT_COUNT = 2;

  private final long durationNanos;
  private final LongSupplier nanoClock;
  private long latestTerm;
  private long startNanos;

  VoteWindow(Duration electionTimeout, LongSupplier nanoClock) {
    durationNanos = electionTimeout.multipliedBy(ELECTION_TIMEOUT_COUNT).toNanos();
    this.nanoClock = nanoClock;
  }

  /** Returns the window's duration, and a tenth more for clocks that run at different rates. */
  static Duration computeSurveyDelay(Duration electionTimeout) {
    Duration duration = electionTimeout.multipliedBy(ELECTION_TIMEOUT_COUNT);
    return duration.plus(duration.dividedBy(10));
  }

  /** Call before each request. The result says whether a response that arrives now may count. */
  synchronized BooleanSupplier recordRequest(long term) {
    if (term > latestTerm) {
      latestTerm = term;
      startNanos = nanoClock.getAsLong();
    }
    long deadlineNanos = startNanos + durationNanos;
    return () -> nanoClock.getAsLong() - deadlineNanos < 0;
  }
}
