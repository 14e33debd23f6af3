package com.sowatch.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sowatch.replication.raft.RaftReplicas;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class LeadershipTransferTest extends ClusterFixture {
  @Test
  void transferToTargetThatCannotWinInTimeIsRefused() throws Exception {
    cluster.useElectionTimeout(Duration.ofMillis(600));
    cluster.startNodes(1, 2, 3);
    cluster.waitForConvergence(1, 2, 3);
    cluster.moveLeadership(1);

    cluster.delayRequests(1, 3, Duration.ofMillis(620));

    assertThatThrownBy(cluster.getNode(1).replica().transferLeadership(3)::join)
        .hasMessageContaining("exceeds the election timeout");
  }

  @Test
  void transferBesideSlowDisksTakesOneElection() throws Exception {
    cluster.useElectionTimeout(Duration.ofSeconds(1));
    cluster.startNodes(1, 2, 3);
    cluster.waitForConvergence(1, 2, 3);
    TestCluster.Node leader = cluster.waitForLeader();
    long term = leader.state().getLeaderTerm();
    for (int nodeId : TestCluster.FOUNDER_IDS) {
      RaftReplicas.delayVoteWrites(cluster.getNode(nodeId).replica(), Duration.ofMillis(500));
    }

    leader.replica().transferLeadership(leader.id() % 3 + 1).join();

    assertThat(cluster.waitForLeader().state().getLeaderTerm()).isEqualTo(term + 1);
  }

  @Test
  void transferPreparesTheLeaderButDoesNotDependOnIt() throws Exception {
    List<String> calls = new CopyOnWriteArrayList<>();
    for (int nodeId : TestCluster.FOUNDER_IDS) {
      var state =
          new RecordingStateMachine() {
            @Override
            public CompletableFuture<?> prepareTransfer() {
              calls.add("transfer " + nodeId + " " + (getLeaderTerm() != NOT_LEADING));
              return new CompletableFuture<>(); // The transfer must not depend on it.
            }
          };
      cluster.startNode(nodeId, TestCluster.FOUNDER_IDS, state);
    }
    cluster.waitForConvergence(1, 2, 3);
    cluster.moveLeadership(1);
    calls.clear();

    cluster.moveLeadership(2);

    assertThat(calls).contains("transfer 1 true");
  }
}
