package com.sowatch.replication.raft;

import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.sowatch.replication.Replica;
import java.time.Duration;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Suppresses the pre-votes that would depose a briefly paused leader or split a vote. Raft
 * tolerates any lost message, so this affects only when elections happen. Thread-safe.
 */
final class PreVoteFilter {
  /** A leader whose process still exists is deposed after this many election timeouts. */
  private static final int PAUSE_TIMEOUT_FACTOR = 2;

  private record Contact(int leaderId, long timeNanos) {}

  private record Probe(Contact contact, boolean isListening) {}

  private final int selfId;
  private final long timeoutNanos;
  private final IntPredicate isListening;
  private final LongSupplier clock;
  private final Object probeLock = new Object();
  private volatile Contact contact;

  // Guarded by probeLock.
  private @Nullable Probe probe;

  // Guarded by this.
  private LogId sentLogId = new LogId();
  private long sentNanos;
  private long deferredNanos;

  /**
   * Creates the filter of one replica.
   *
   * @param isListening returns whether a node id accepts connections; may block briefly
   * @param clock monotonic, in nanoseconds
   */
  PreVoteFilter(
      int selfId, Duration electionTimeout, IntPredicate isListening, LongSupplier clock) {
    this.selfId = selfId;
    this.timeoutNanos = electionTimeout.toNanos();
    this.isListening = isListening;
    this.clock = clock;
    long expiredNanos = clock.getAsLong() - PAUSE_TIMEOUT_FACTOR * timeoutNanos;
    contact = new Contact(Replica.NO_LEADER, expiredNanos);
    sentNanos = expiredNanos;
    deferredNanos = expiredNanos;
  }

  void recordLeaderContact(int leaderId) {
    contact = new Contact(leaderId, clock.getAsLong());
  }

  /** Returns whether this replica may send its own pre-vote. May block briefly. */
  boolean allowOutbound(RequestVoteRequest request) {
    if (isLeaderPaused()) {
      return false;
    }
    synchronized (this) {
      if (getElapsedNanos(deferredNanos) < timeoutNanos / 2) {
        return false;
      }
      sentLogId = getLogId(request);
      sentNanos = clock.getAsLong();
      return true;
    }
  }

  /**
   * Returns whether JRaft may see the pre-vote of {@code candidateId}. Of two concurrent candidates
   * with equal logs, the lower id proceeds. A replica that allows a pre-vote defers its own.
   */
  synchronized boolean allowInbound(int candidateId, RequestVoteRequest request, LogId lastLogId) {
    LogId candidateLogId = getLogId(request);
    if (candidateId > selfId
        && candidateLogId.equals(sentLogId)
        && getElapsedNanos(sentNanos) < timeoutNanos / 10) {
      return false;
    }
    // The interval between deferrals keeps a candidate that cannot win from blocking elections.
    if (candidateLogId.compareTo(lastLogId) >= 0
        && getElapsedNanos(contact.timeNanos()) >= timeoutNanos
        && getElapsedNanos(deferredNanos) >= timeoutNanos) {
      deferredNanos = clock.getAsLong();
    }
    return true;
  }

  /** The kernel accepts connections for a paused process, but not for a dead or unreachable one. */
  private boolean isLeaderPaused() {
    synchronized (probeLock) {
      Contact last = contact;
      if (getElapsedNanos(last.timeNanos()) >= PAUSE_TIMEOUT_FACTOR * timeoutNanos) {
        return false;
      }
      if (probe == null || !probe.contact().equals(last)) {
        probe = new Probe(last, isListening.test(last.leaderId()));
      }
      return probe.isListening();
    }
  }

  private long getElapsedNanos(long startNanos) {
    return clock.getAsLong() - startNanos;
  }

  private static LogId getLogId(RequestVoteRequest request) {
    return new LogId(request.getLastLogIndex(), request.getLastLogTerm());
  }
}
