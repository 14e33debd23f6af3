package com.sowatch.replication.raft;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.core.Replicator;
import com.alipay.sofa.jraft.util.ThreadId;
import com.sowatch.replication.internal.JraftInternals;

/**
 * Resumes a leader's replicator that nothing else would run again.
 *
 * <p>If a follower rejects an earlier request after a snapshot was offered to it, JRaft 1.4.1
 * discards the offer but stays in {@code State.Snapshot}, where it makes no other. Heartbeats still
 * succeed, so the follower would stay behind for the whole term. See journal/catch-up-races.md.
 */
final class ReplicatorWatchdog {
  private ReplicatorWatchdog() {}

  /** Probes {@code nodeId} if its replicator is waiting for no response, timer or new entry. */
  static void resumeIfStalled(ReplicatorGroup replicators, int nodeId) {
    ThreadId lock = replicators.getReplicator(Peers.toPeer(nodeId));
    var replicator = (Replicator) (lock == null ? null : lock.lock());
    if (replicator == null) {
      return;
    }
    if (JraftInternals.isStalled(replicator)) {
      JraftInternals.sendProbe(replicator);
    } else {
      lock.unlock();
    }
  }
}
