package com.sowatch.replication.raft;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.core.Replicator;
import com.alipay.sofa.jraft.util.ThreadId;
import com.sowatch.replication.ReplicationException;
import com.sowatch.replication.internal.JraftInternals;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Replicates to the nodes that a leader is about to add. JRaft's own catch-up discards a snapshot
 * transfer after one late heartbeat, and can be cancelled only by stepping down. Thread-safe. See
 * journal/bugs/snapshot-change-timeout.md.
 */
final class CatchUp {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private final JraftNode node;
  private final Snapshots snapshots;
  private final Executor workers;
  private final AtomicLong callCount = new AtomicLong();

  /** Guarded by the node's lock. */
  private final Set<Integer> startedIds = new HashSet<>();

  CatchUp(JraftNode node, Snapshots snapshots, Executor workers) {
    this.node = node;
    this.snapshots = snapshots;
    this.workers = workers;
  }

  /**
   * Returns once each of {@code nodeIds} has nearly the whole log of the leader of {@code term}.
   * After a timeout the transfers continue for another {@code timeout}, so the next call resumes
   * them. A call ends the transfers to all other nodes that are not members.
   *
   * @param minLastIndex the lowest last log index of {@code nodeIds}
   */
  void awaitNodes(Set<Integer> nodeIds, long minLastIndex, long term, Duration timeout)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    long callNumber = callCount.incrementAndGet();
    try {
      if (nodeIds.stream().allMatch(nodeId -> findReplicator(nodeId) == null)) {
        snapshots.compactForReplica(minLastIndex, timeout);
      }
      node.runAsLeader(term, () -> replaceReplicators(nodeIds));
      for (int nodeId : nodeIds) {
        awaitNode(nodeId, term, deadlineNanos);
      }
    } finally {
      CompletableFuture.delayedExecutor(timeout.toNanos(), TimeUnit.NANOSECONDS, workers)
          .execute(() -> stopUnusedReplicators(callNumber, term));
    }
  }

  private void awaitNode(int nodeId, long term, long deadlineNanos) throws InterruptedException {
    while (true) {
      ThreadId replicator = findReplicator(nodeId);
      if (replicator == null || node.getTerm() != term) {
        throw new ReplicationException("the transfer to node " + nodeId + " was cancelled");
      }
      long nextIndex = Replicator.getNextIndex(replicator); // 0 before the first acknowledgement.
      if (nextIndex > 0
          && nextIndex + JraftNode.MAX_CATCH_UP_LAG_ENTRIES > node.getLastLogId().getIndex()) {
        return;
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new ReplicationException(
            "the wait for node " + nodeId + " to catch up timed out; the transfer continues");
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private void stopUnusedReplicators(long callNumber, long term) {
    node.runAsLeader(
        term,
        () -> {
          if (callCount.get() == callNumber) {
            replaceReplicators(Set.of());
          }
        });
  }

  private void replaceReplicators(Set<Integer> nodeIds) {
    ReplicatorGroup replicators = JraftInternals.getReplicatorGroup(node.getNode());
    for (int nodeId : startedIds) {
      if (!nodeIds.contains(nodeId) && !node.getConfiguration().contains(Peers.toPeer(nodeId))) {
        replicators.stopReplicator(Peers.toPeer(nodeId));
      }
    }
    startedIds.clear();
    startedIds.addAll(nodeIds);
    nodeIds.forEach(nodeId -> replicators.addReplicator(Peers.toPeer(nodeId)));
  }

  private @Nullable ThreadId findReplicator(int nodeId) {
    return JraftInternals.getReplicatorGroup(node.getNode()).getReplicator(Peers.toPeer(nodeId));
  }
}
