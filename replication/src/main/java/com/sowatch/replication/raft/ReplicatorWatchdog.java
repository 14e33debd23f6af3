package com.sowatch.replication.raft;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.core.Replicator;
import com.alipay.sofa.jraft.util.ThreadId;
import com.sowatch.replication.internal.JraftInternals;
import java.util.Collection;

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
    Object replicator = lock == null ? null : lock.lock();
    if (replicator == null) {
      return;
    }
    if (JraftInternals.readField(replicator, "state") == Replicator.State.Replicate
        || !((Collection<?>) JraftInternals.readField(replicator, "inflights")).isEmpty()
        || JraftInternals.readField(replicator, "blockTimer") != null) {
      lock.unlock();
      return;
    }
    JraftInternals.invokeMethod(replicator, "setState", Replicator.State.Probe);
    JraftInternals.invokeMethod(replicator, "sendProbeRequest"); // Releases the lock.
  }
}
