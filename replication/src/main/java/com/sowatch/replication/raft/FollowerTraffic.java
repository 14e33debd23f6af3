package com.sowatch.replication.raft;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import java.time.Duration;

/** Spares one follower of a busy leader the wake-ups that it does not need. Thread-safe. */
final class FollowerTraffic {
  private final long heartbeatSubstituteNanos;
  private final long commitIntervalNanos;
  private long acceptedTerm;
  private long acceptedSendNanos;
  private long nextCommitNanos = System.nanoTime();

  FollowerTraffic(Duration electionTimeout) {
    // With the heartbeat interval, this stays below the silence after which a follower probes.
    heartbeatSubstituteNanos = electionTimeout.toNanos() / 10;
    commitIntervalNanos = electionTimeout.toNanos() / 5;
  }

  /** Notes that the follower has stored entries that were sent at {@code sendNanos}. */
  synchronized void recordAcceptedAppend(long term, long sendNanos) {
    acceptedTerm = term;
    acceptedSendNanos = sendNanos;
  }

  /** Returns whether an append has just told both sides all that a heartbeat would. */
  synchronized boolean isHeartbeatRedundant(long term) {
    return term == acceptedTerm && System.nanoTime() - acceptedSendNanos < heartbeatSubstituteNanos;
  }

  /**
   * Removes the commit index from most appends, so that the follower applies entries in batches.
   */
  synchronized AppendEntriesRequest limitCommitRate(AppendEntriesRequest request) {
    long nowNanos = System.nanoTime();
    if (nowNanos - nextCommitNanos < 0) {
      return request.toBuilder().setCommittedIndex(0).build();
    }
    nextCommitNanos = nowNanos + commitIntervalNanos;
    return request;
  }
}
