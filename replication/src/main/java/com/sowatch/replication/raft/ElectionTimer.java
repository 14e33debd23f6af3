package com.sowatch.replication.raft;

import com.sowatch.replication.SchedulingDelay;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Starts an election as soon as the leader has failed. JRaft's own timer looks only once per
 * election timeout.
 */
final class ElectionTimer {
  private static final int EXTENSION_DIVISOR = 4;

  /** A leader then wakes as rarely as a follower that hears its leader. */
  private static final int LEADER_INTERVAL_FACTOR = 4;

  private final JraftNode node;
  private final FailureDetector detector;
  private final ElectionBackoff backoff;
  private final long minRetryNanos;

  ElectionTimer(
      JraftNode node, FailureDetector detector, ElectionBackoff backoff, Duration electionTimeout) {
    this.backoff = backoff;
    this.node = node;
    this.detector = detector;
    this.minRetryNanos = electionTimeout.toNanos() / 10;
  }

  /** Blocks until {@code isRunning} is false. */
  void runUntilStopped(BooleanSupplier isRunning) throws InterruptedException {
    while (isRunning.getAsBoolean()) {
      if (node.isFollower() && detector.detectFailure()) {
        node.handleElectionTimeout();
      }
      long delayNanos = detector.getRemainingDelayNanos();
      boolean isLeader = node.getNode().isLeader(false);
      if (isLeader || (node.isFollower() && delayNanos > 0)) {
        backoff.recordLeader();
      }
      if (isLeader) {
        // If it steps down, its followers grant no pre-vote before their own, longer timeout.
        delayNanos = LEADER_INTERVAL_FACTOR * minRetryNanos;
      }
      // A starved process's probes would take the CPU time that its leader's messages need.
      long retryNanos =
          minRetryNanos
              + SchedulingDelay.PROCESS.getTimeoutExtension().toNanos() / EXTENSION_DIVISOR;
      TimeUnit.NANOSECONDS.sleep(
          delayNanos > 0
              ? delayNanos
              : ThreadLocalRandom.current().nextLong(retryNanos, 2 * retryNanos));
    }
  }
}
