package com.sowatch.replication.raft;

import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/**
 * Saves messages of a busy leader, each of which costs far more CPU than its bytes.
 *
 * <ul>
 *   <li>While the leader and its successor commit each entry promptly, the other follower gets the
 *       entries in one append for each heartbeat.
 *   <li>An append takes the place of a heartbeat.
 *   <li>Few appends carry the commit index, so followers apply entries in batches.
 * </ul>
 *
 * <p>Raft tolerates any delay, so this affects only when entries commit. See
 * journal/group-commit.md. Thread-safe.
 */
final class AppendScheduler {
  /** A successor that takes longer to store an entry is not relied on. */
  private static final long MAX_PROMPT_LATENCY_NANOS = Duration.ofMillis(12).toNanos();

  /** After a late commit, every follower gets each entry at once for this long. */
  private static final long SUSPENSION_NANOS = Duration.ofSeconds(2).toNanos();

  /** Half of the requests that JRaft keeps in flight. */
  private static final int MAX_DEFERRED_COUNT = 16;

  private static final int MAX_DEFERRED_BYTES = 512 << 10;

  /** Sends entries. It reports every failure through {@code callback}, on another thread. */
  interface Sender {
    /** {@code lagEntryCount} is the number of committed entries from those of {@code request} on. */
    void sendEntries(int nodeId, AppendEntriesRequest request, long lagEntryCount, InvokeCallback callback);
  }

  private record Append(AppendEntriesRequest request, InvokeCallback callback) {}

  private record Acknowledgement(long term, long sendNanos, long latencyNanos) {}

  private final long timeoutNanos;
  private final IntSupplier successorId;
  private final Sender sender;
  private final LongSupplier clock;
  private final Map<Integer, Follower> followers = new HashMap<>();
  private long resumeNanos;

  /** {@code clock} is monotonic, in nanoseconds. */
  AppendScheduler(
      Duration electionTimeout, IntSupplier successorId, Sender sender, LongSupplier clock) {
    this.timeoutNanos = electionTimeout.toNanos();
    this.successorId = successorId;
    this.sender = sender;
    this.clock = clock;
    resumeNanos = clock.getAsLong();
  }

  /** Sends {@code request}, which has entries, now or with the next heartbeat to {@code nodeId}. */
  synchronized void sendEntries(int nodeId, AppendEntriesRequest request, InvokeCallback callback) {
    Follower follower = getFollower(nodeId);
    if (!follower.isContinuedBy(request)) {
      follower.sendDeferred();
    }
    if (!follower.deferred.isEmpty() && request.getCommittedIndex() < request.getPrevLogIndex()) {
      suspendDeferral(); // The successor or this node's disk is late.
    }
    follower.deferred.add(new Append(request, callback));
    if (!mayDefer(follower, request)) {
      follower.sendDeferred();
    }
  }

  /**
   * Call for each heartbeat and probe. Returns whether appends make a heartbeat unnecessary: they
   * succeed, and the silence until the next one stays below that at which a follower probes.
   */
  synchronized boolean replaceHeartbeat(int nodeId, long term) {
    Follower follower = getFollower(nodeId);
    long maxAgeNanos = follower.deferred.isEmpty() ? timeoutNanos / 10 : timeoutNanos / 3;
    follower.sendDeferred();
    return follower.hasAcknowledged(term, maxAgeNanos);
  }

  /** Sends each entry to every follower at once for some time. */
  synchronized void suspendDeferral() {
    resumeNanos = clock.getAsLong() + SUSPENSION_NANOS;
    followers.values().forEach(Follower::sendDeferred);
  }

  private boolean mayDefer(Follower follower, AppendEntriesRequest request) {
    Follower successor = followers.get(successorId.getAsInt());
    return !Boolean.getBoolean("nodefer") && successor != null
        && successor != follower
        && successor.hasAcknowledged(request.getTerm(), timeoutNanos / 5)
        && successor.acknowledgement.latencyNanos() < MAX_PROMPT_LATENCY_NANOS
        && follower.hasAcknowledged(request.getTerm(), timeoutNanos)
        && request.getCommittedIndex() == request.getPrevLogIndex()
        && clock.getAsLong() - resumeNanos >= 0
        && follower.deferred.size() < MAX_DEFERRED_COUNT
        && follower.getDeferredBytes() < MAX_DEFERRED_BYTES;
  }

  private Follower getFollower(int nodeId) {
    return followers.computeIfAbsent(nodeId, Follower::new);
  }

  private final class Follower {
    private final int nodeId;
    private final List<Append> deferred = new ArrayList<>();
    private volatile Acknowledgement acknowledgement = new Acknowledgement(0, 0, 0);
    private long nextCommitNanos = clock.getAsLong();

    Follower(int nodeId) {
      this.nodeId = nodeId;
    }

    boolean hasAcknowledged(long term, long maxAgeNanos) {
      Acknowledgement last = acknowledgement;
      return last.term() == term && clock.getAsLong() - last.sendNanos() < maxAgeNanos;
    }

    boolean isContinuedBy(AppendEntriesRequest request) {
      if (deferred.isEmpty()) {
        return true;
      }
      AppendEntriesRequest last = deferred.getLast().request();
      return request.getTerm() == last.getTerm()
          && request.getPrevLogIndex() == last.getPrevLogIndex() + last.getEntriesCount();
    }

    int getDeferredBytes() {
      int byteCount = 0;
      for (Append append : deferred) {
        byteCount += append.request().getData().size();
      }
      return byteCount;
    }

    /** The response to the merged request is true of each of its parts. */
    void sendDeferred() {
      if (deferred.isEmpty()) {
        return;
      }
      List<Append> appends = List.copyOf(deferred);
      deferred.clear();
      long sendNanos = clock.getAsLong();
      AppendEntriesRequest last = appends.getLast().request();
      sender.sendEntries(
          nodeId,
          mergeRequests(appends, sendNanos),
          last.getCommittedIndex() - last.getPrevLogIndex(),
          (response, failure) -> {
            if (response instanceof AppendEntriesResponse result && result.getSuccess()) {
              acknowledgement =
                  new Acknowledgement(result.getTerm(), sendNanos, clock.getAsLong() - sendNanos);
            }
            appends.forEach(append -> append.callback().complete(response, failure));
          });
    }

    private AppendEntriesRequest mergeRequests(List<Append> appends, long nowNanos) {
      AppendEntriesRequest.Builder merged = appends.getFirst().request().toBuilder();
      for (Append append : appends.subList(1, appends.size())) {
        merged.addAllEntries(append.request().getEntriesList());
        merged.setData(merged.getData().concat(append.request().getData()));
      }
      if (nowNanos - nextCommitNanos < 0) {
        return merged.setCommittedIndex(0).build();
      }
      nextCommitNanos = nowNanos + timeoutNanos / 5;
      return merged.setCommittedIndex(appends.getLast().request().getCommittedIndex()).build();
    }
  }
}
