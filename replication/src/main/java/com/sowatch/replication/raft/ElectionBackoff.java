package com.sowatch.replication.raft;

import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Doubles a candidate's timeout after each election without a winner. An election takes three syncs
 * in sequence, so on slow disks a fixed timeout would end every one. The first timeout therefore
 * follows the duration of this host's latest sync. Thread-safe.
 */
final class ElectionBackoff {
  private static final int MAX_FACTOR = 8;

  /** One more than an election takes. */
  private static final int SYNCS_PER_TIMEOUT = 4;

  private final Duration electionTimeout;
  private final Supplier<Duration> syncDuration;
  private final Consumer<Duration> listener;
  private long latestTerm;
  private int factor = 1;
  private int nextFactor = 1;

  /** {@code listener} receives the timeout of the next election, and must not block. */
  ElectionBackoff(
      Duration electionTimeout, Supplier<Duration> syncDuration, Consumer<Duration> listener) {
    this.syncDuration = syncDuration;
    this.electionTimeout = electionTimeout;
    this.listener = listener;
  }

  /** Returns the timeout of this replica's election in {@code term}. */
  synchronized Duration recordElection(long term) {
    if (term > latestTerm) {
      latestTerm = term;
      factor = nextFactor;
      setNextFactor(Math.min(2 * factor, MAX_FACTOR));
    }
    return electionTimeout.multipliedBy(factor);
  }

  /** The target of a transfer has no rival, so a short timeout would gain nothing. */
  synchronized void recordTransfer() {
    setNextFactor(MAX_FACTOR);
  }

  synchronized void recordLeader() {
    long syncFactor = syncDuration.get().multipliedBy(SYNCS_PER_TIMEOUT).dividedBy(electionTimeout);
    setNextFactor(Math.clamp(syncFactor, 1, MAX_FACTOR));
  }

  private void setNextFactor(int newFactor) {
    nextFactor = newFactor;
    listener.accept(electionTimeout.multipliedBy(newFactor));
  }
}
