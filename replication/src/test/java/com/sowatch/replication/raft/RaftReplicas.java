package com.sowatch.replication.raft;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.Replicator;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.util.ThreadId;
import com.sowatch.replication.Replica;
import com.sowatch.replication.internal.JraftInternals;
import java.nio.ByteBuffer;
import java.time.Duration;

/** Produces situations that the public API reaches only through a race or a full queue. */
public final class RaftReplicas {
  private RaftReplicas() {}

  /** Starts a transfer without checking that the target is reachable. */
  public static void transferUnchecked(Replica leader, int nodeId) {
    GroupOperations.checkStatus(
        ((RaftReplica) leader).getNode().transferLeadershipTo(Peers.toPeer(nodeId)));
  }

  /**
   * Leaves the replicator of {@code nodeId} as a rejection that follows a snapshot offer does.
   * Returns false if {@code leader} no longer leads.
   */
  public static boolean discardSnapshotOffer(Replica leader, int nodeId, long nextIndex) {
    var replicators =
        (ReplicatorGroup)
            JraftInternals.readField(((RaftReplica) leader).getNode(), "replicatorGroup");
    ThreadId lock = replicators.getReplicator(Peers.toPeer(nodeId));
    Object replicator = lock == null ? null : lock.lock();
    if (replicator == null) {
      return false;
    }
    try {
      JraftInternals.invokeMethod(replicator, "setState", Replicator.State.Snapshot);
      JraftInternals.invokeMethod(replicator, "resetInflights");
      JraftInternals.writeField(replicator, "nextIndex", nextIndex);
      return true;
    } finally {
      lock.unlock();
    }
  }

  /** Commits {@code entry} as if the proposals before it had been dropped. */
  public static void commitAfterGap(Replica leader, byte[] entry) throws InterruptedException {
    NodeImpl node = ((RaftReplica) leader).getNode();
    long index = node.getLastLogIndex() + 1;
    ByteBuffer data = ByteBuffer.allocate(Long.BYTES + entry.length).putLong(1000).put(entry);
    node.apply(new Task(data.flip(), null));
    while (node.getLastAppliedLogIndex() < index) {
      Thread.sleep(Duration.ofMillis(10));
    }
  }
}
