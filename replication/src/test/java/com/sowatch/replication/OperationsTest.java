package com.sowatch.replication;

import static com.sowatch.replication.TestCluster.WAIT_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sowatch.replication.TestCluster.Node;
import com.sowatch.replication.raft.RaftReplicas;
import java.io.InputStream;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class OperationsTest extends ClusterFixture {
  @Test
  void deadMemberIsReplacedThroughSnapshot() throws Exception {
    cluster.useFrequentSnapshots();
    cluster.startNodes(1, 2, 3);
    cluster.commitUntilCompacted(1, 2, 3);
    cluster.waitForConvergence(1, 2, 3);
    cluster.stopNodes(3);

    cluster.startNode(4, Set.of(), new RecordingStateMachine());
    cluster.runOnLeader(leader -> leader.changeMembers(Set.of(1, 2, 4), WAIT_TIMEOUT));

    cluster.waitForConvergence(4);
    assertThat(cluster.getNode(4).state().getRestoreCount()).isPositive();
    cluster.stopNodes(1);
    cluster.commitEntries(10);
    cluster.waitForConvergence(2, 4);
  }

  @Test
  void leaderIsRemovedAndJoinsAgain() throws Exception {
    cluster.startNodes(1, 2, 3);
    cluster.commitEntries(10);
    cluster.waitForConvergence(1, 2, 3);
    cluster.moveLeadership(1);

    cluster.runOnLeader(leader -> leader.changeMembers(Set.of(2, 3), WAIT_TIMEOUT));
    cluster.getNode(1).host().removeGroup(TestCluster.GROUP_ID);

    assertThat(cluster.getGroupDirectory(1)).doesNotExist();
    assertThat(cluster.getNode(1).host().getStatuses()).isEmpty();
    cluster.commitEntries(10);
    cluster.stopNodes(1);
    cluster.startNodes(1);
    cluster.runOnLeader(leader -> leader.changeMembers(Set.of(1, 2, 3), WAIT_TIMEOUT));
    cluster.waitForConvergence(1, 2, 3);
  }

  @Test
  void idleGroupAddsNodeThatHasAlreadyCaughtUp() throws Exception {
    cluster.startNodes(1, 2, 3);
    cluster.commitEntries(10);
    cluster.startNode(4, Set.of(), new RecordingStateMachine());
    Replica leader = cluster.waitForLeader().replica();
    RaftReplicas.addReplicator(leader, 4);
    cluster.waitForConvergence(4);

    leader.changeMembers(Set.of(1, 2, 3, 4), Duration.ofSeconds(10)).join();

    cluster.commitEntries(10);
    cluster.waitForConvergence(1, 2, 3, 4);
  }

  @Test
  void changeTimesOutIfAddedNodeAnswersButNeverCatchesUp() throws Exception {
    cluster.useFrequentSnapshots();
    cluster.startNodes(1, 2, 3);
    cluster.commitEntries(200);
    cluster.commitUntilCompacted(1, 2, 3);
    var restoreGate = new CompletableFuture<Void>();
    var stalledState =
        new RecordingStateMachine() {
          @Override
          public void restoreSnapshot(InputStream input) {
            restoreGate.join();
          }
        };
    cluster.startNode(4, Set.of(), stalledState);

    try {
      assertRefused(
          leader -> leader.changeMembers(Set.of(1, 2, 4), Duration.ofSeconds(2)), "timed out");
      cluster.runOnLeader(leader -> leader.changeMembers(Set.of(1, 2), WAIT_TIMEOUT));
    } finally {
      restoreGate.complete(null);
    }
  }

  @Test
  void operationsThatNeedUnreachableNodeAreRefused() throws Exception {
    cluster.startNodes(1, 2, 3);
    cluster.waitForConvergence(1, 2, 3);
    cluster.moveLeadership(1);
    cluster.stopNodes(3);

    assertRefused(leader -> leader.transferLeadership(3), "node 3 is unreachable");
    assertRefused(
        leader -> leader.changeMembers(Set.of(1, 2, 4), WAIT_TIMEOUT), "node 4 is unreachable");
    assertRefused(
        leader -> leader.changeMembers(Set.of(1, 3), WAIT_TIMEOUT), "would have no quorum");

    cluster.commitEntries(1);
    assertThat(cluster.getStatus(1).memberIds()).containsExactly(1, 2, 3);
  }

  @Test
  void groupOfOneKeepsItsDataAndItsMember() throws Exception {
    cluster.useFrequentSnapshots();
    cluster.startNode(1, Set.of(1), new RecordingStateMachine());
    cluster.commitEntries(100);
    cluster.stopNodes(1);

    Node node = cluster.startNode(1, Set.of(1), new RecordingStateMachine());

    cluster.commitEntries(1);
    cluster.waitForConvergence(1);
    assertThatThrownBy(node.replica().changeMembers(Set.of(1, 2), WAIT_TIMEOUT)::join)
        .hasMessageContaining("created with one member");
  }

  @Test
  void removedGroupIsNotCreatedAgain() throws Exception {
    Node node = cluster.startNode(1, Set.of(1), new RecordingStateMachine());
    cluster.commitEntries(1);
    node.host().removeGroup(TestCluster.GROUP_ID);
    cluster.stopNodes(1);

    cluster.startNode(1, Set.of(1), new RecordingStateMachine());

    cluster.assertNoLeaderIsElected();
  }

  @Test
  void groupWhoseReplicasWereAllDiscardedStartsOnlyByForce() throws Exception {
    cluster.startNodes(1, 2, 3);
    cluster.commitEntries(10);
    for (int nodeId : TestCluster.FOUNDER_IDS) {
      cluster.getNode(nodeId).host().removeGroup(TestCluster.GROUP_ID);
    }
    cluster.stopNodes(1, 2, 3);

    cluster.startNodes(1, 2, 3);

    cluster.assertNoLeaderIsElected();

    Replica replica = cluster.getNode(1).replica();
    cluster.waitUntil(
        "all hosts are reachable",
        () -> replica.forceRecovery(TestCluster.FOUNDER_IDS).handle((_, e) -> e == null).join());

    assertThat(cluster.waitForLeader().state().getValues()).isEmpty();
  }

  @Test
  void groupIdCannotLeaveDataDirectory() throws Exception {
    ReplicationHost host = cluster.startNode(1, Set.of(1), new RecordingStateMachine()).host();

    assertThatIllegalArgumentException().isThrownBy(() -> host.removeGroup("../groups"));
  }

  private void assertRefused(Function<Replica, CompletableFuture<Void>> operation, String reason) {
    cluster.waitUntil(
        "the leader answers that " + reason,
        () ->
            catchThrowable(operation.apply(cluster.waitForLeader().replica())::join)
                .getMessage()
                .contains(reason));
  }
}
