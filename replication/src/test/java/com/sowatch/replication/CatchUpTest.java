package com.sowatch.replication;

import com.sowatch.replication.raft.RaftReplicas;
import org.junit.jupiter.api.Test;

/** A follower that is behind the leader's compacted log. */
class CatchUpTest extends ClusterFixture {
  @Test
  void followerCatchesUpAfterLeaderDiscardsSnapshotOffer() throws Exception {
    cluster.useFrequentSnapshots();
    cluster.startNodes(1, 2, 3);
    cluster.commitUntilCompacted(1, 2, 3);
    cluster.waitForConvergence(1, 2, 3);
    TestCluster.Node leader = cluster.waitForLeader();
    int followerId = leader.id() % 3 + 1;

    RaftReplicas.discardSnapshotOffer(leader.replica(), followerId);
    cluster.commitEntries(10);

    cluster.waitForConvergence(followerId);
  }
}
