package com.sowatch.replication.raft;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.Task;
import com.sowatch.replication.Replica;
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
