package com.sowatch.replication.raft;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Spares a busy leader and one follower the wake-ups that they do not need. Thread-safe. */
final class FollowerTraffic {
  private final long heartbeatSubstituteNanos;
  private final long commitIntervalNanos;
  private final ScheduledExecutorService timer;
  private final LongSupplier clock;
  private long acceptedTerm;
  private long acceptedSendNanos;
  private long nextCommitNanos;
  private volatile long acknowledgedSendNanos;
  private @Nullable Suspension suspension;

  private record Suspension(Runnable resumeAction, Future<?> timeout) {}

  /**
   * {@code timer} should be the event loop that receives the responses, which a timer that is
   * cancelled in time never wakes. {@code clock} is monotonic, in nanoseconds.
   */
  FollowerTraffic(Duration electionTimeout, ScheduledExecutorService timer, LongSupplier clock) {
    // With the heartbeat interval, this stays below the silence after which a follower probes.
    heartbeatSubstituteNanos =
        Math.min(
            electionTimeout.toNanos() / 8,
            TimeUnit.MILLISECONDS.toNanos(JraftNode.MAX_HEARTBEAT_INTERVAL_MILLIS));
    commitIntervalNanos = electionTimeout.toNanos() / 2;
    this.timer = timer;
    this.clock = clock;
    nextCommitNanos = clock.getAsLong();
    acknowledgedSendNanos = clock.getAsLong() - Duration.ofDays(1).toNanos();
  }

  /**
   * Returns how long ago the last request that the follower accepted was sent, or more than a day
   * before the first. Takes no lock. JRaft's own time would also count suspended heartbeats.
   */
  long getAcknowledgementAgeNanos() {
    long sendNanos = acknowledgedSendNanos;
    return clock.getAsLong() - sendNanos;
  }

  /** Notes that the follower has accepted a request that was sent at {@code sendNanos}. */
  synchronized void recordAcknowledgement(long sendNanos) {
    if (sendNanos - acknowledgedSendNanos > 0) {
      acknowledgedSendNanos = sendNanos;
    }
  }

  /** Notes that the follower has stored entries that were sent at {@code sendNanos}. */
  synchronized void recordAcceptedAppend(long term, long sendNanos) {
    recordAcknowledgement(sendNanos);
    acceptedTerm = term;
    acceptedSendNanos = sendNanos;
    if (suspension != null && suspension.timeout().cancel(false)) {
      scheduleResumption(suspension.resumeAction());
    }
  }

  /**
   * Returns whether an append has just told both sides all that a heartbeat would. If so, {@code
   * resumeAction} runs on the timer's thread once that is no longer true, and must not block.
   */
  synchronized boolean trySuspendHeartbeats(long term, Runnable resumeAction) {
    if (term != acceptedTerm || getRemainingSubstituteNanos() <= 0) {
      return false;
    }
    scheduleResumption(resumeAction);
    return true;
  }

  /**
   * Removes the commit index from most appends, so that the follower applies entries in batches.
   */
  synchronized AppendEntriesRequest limitCommitRate(AppendEntriesRequest request) {
    long nowNanos = clock.getAsLong();
    if (nowNanos - nextCommitNanos < 0) {
      return request.toBuilder().setCommittedIndex(0).build();
    }
    nextCommitNanos = nowNanos + commitIntervalNanos;
    return request;
  }

  private long getRemainingSubstituteNanos() {
    return heartbeatSubstituteNanos - (clock.getAsLong() - acceptedSendNanos);
  }

  private void scheduleResumption(Runnable resumeAction) {
    suspension =
        new Suspension(
            resumeAction,
            timer.schedule(resumeAction, getRemainingSubstituteNanos(), TimeUnit.NANOSECONDS));
  }
}
