package com.sowatch.replication.raft;

import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.sowatch.replication.Replica;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Suppresses the pre-votes that would depose a live leader, overtake its successor or split a vote.
 * Raft tolerates any lost message, so this affects only when elections happen. Thread-safe.
 */
final class PreVoteFilter {
  private final int selfId;
  private final long timeoutNanos;
  private final FailureDetector detector;
  private final LongSupplier clock;
  private volatile int successorId = Replica.NO_LEADER;

  // Guarded by this.
  private LogId sentLogId = new LogId();
  private long sentNanos;
  private long deferredNanos;
  private long staleSuccessorNanos;

  /** {@code clock} is monotonic, in nanoseconds. */
  PreVoteFilter(
      int selfId, Duration electionTimeout, FailureDetector detector, LongSupplier clock) {
    this.selfId = selfId;
    this.timeoutNanos = electionTimeout.toNanos();
    this.detector = detector;
    this.clock = clock;
    long expiredNanos = clock.getAsLong() - timeoutNanos;
    sentNanos = expiredNanos;
    deferredNanos = expiredNanos;
    staleSuccessorNanos = expiredNanos;
  }

  void setSuccessor(int nodeId) {
    successorId = nodeId;
  }

  boolean isSuccessor() {
    return successorId == selfId;
  }

  /** Gives the candidate time to call, even if storing the vote took an election timeout. */
  synchronized void recordGrantedVote() {
    deferredNanos = clock.getAsLong();
  }

  /** Returns whether this replica may send its own pre-vote. May block briefly. */
  boolean allowOutbound(RequestVoteRequest request) {
    if (!detector.detectFailure()) {
      return false;
    }
    synchronized (this) {
      if (getElapsedNanos(deferredNanos) < timeoutNanos / 2 || isWaitingForSuccessor()) {
        return false;
      }
      sentLogId = getLogId(request);
      sentNanos = clock.getAsLong();
      return true;
    }
  }

  /**
   * Returns whether JRaft may see the pre-vote of {@code candidateId}. Of two concurrent candidates
   * with equal logs, the lower id proceeds. A replica that allows a pre-vote defers its own. May
   * block briefly.
   */
  boolean allowInbound(int candidateId, RequestVoteRequest request, LogId lastLogId) {
    boolean hasLeaderFailed = detector.confirmFailure();
    LogId candidateLogId = getLogId(request);
    synchronized (this) {
      if (candidateId > selfId
          && candidateLogId.equals(sentLogId)
          && getElapsedNanos(sentNanos) < timeoutNanos / 10) {
        return false;
      }
      if (candidateLogId.compareTo(lastLogId) < 0) {
        staleSuccessorNanos = candidateId == successorId ? clock.getAsLong() : staleSuccessorNanos;
      } else if (hasLeaderFailed && getElapsedNanos(deferredNanos) >= timeoutNanos) {
        // The interval between deferrals keeps a candidate that cannot win from blocking elections.
        deferredNanos = clock.getAsLong();
      }
      return true;
    }
  }

  /** The successor has half a timeout to win, unless its log has shown that it cannot. */
  private boolean isWaitingForSuccessor() {
    int nodeId = successorId;
    return nodeId != Replica.NO_LEADER
        && nodeId != selfId
        && nodeId != detector.getLastLeaderId()
        && detector.getFailureAgeNanos() < timeoutNanos / 2
        && getElapsedNanos(staleSuccessorNanos) >= timeoutNanos;
  }

  private long getElapsedNanos(long startNanos) {
    return clock.getAsLong() - startNanos;
  }

  private static LogId getLogId(RequestVoteRequest request) {
    return new LogId(request.getLastLogIndex(), request.getLastLogTerm());
  }
}
