package com.sowatch.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sowatch.replication.raft.RaftReplicas;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ElectionTest extends ClusterFixture {
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void successorWinsAfterLeaderFails(int successorId) throws Exception {
    cluster.useElectionTimeout(Duration.ofMillis(1_500)); // The successor's lead is half of it.
    cluster.startNodes(1, 2, 3);
    cluster.waitForConvergence(1, 2, 3);
    cluster.moveLeadership(1);
    cluster.commitEntries(10);
    cluster.waitForConvergence(1, 2, 3);
    List.of(2, 3).forEach(nodeId -> cluster.getNode(nodeId).replica().setSuccessor(successorId));
    assertThat(cluster.getNode(1).replica().getLeaderSilenceMs()).isZero();

    cluster.stopNodes(1);

    await().until(() -> cluster.getNode(2).replica().getLeaderSilenceMs() > 1_500);
    assertThat(cluster.waitForLeader().id()).isEqualTo(successorId);
  }

  @Test
  void electionThatTakesLongerThanItsTimeoutSucceeds() throws Exception {
    cluster.useElectionTimeout(Duration.ofMillis(200));
    cluster.startNodes(1, 2, 3);
    cluster.waitForConvergence(1, 2, 3);
    cluster.moveLeadership(1);
    for (int nodeId : List.of(2, 3)) {
      RaftReplicas.delayVoteWrites(cluster.getNode(nodeId).replica(), Duration.ofMillis(150));
    }

    cluster.stopNodes(1);

    assertThat(cluster.waitForLeader().id()).isIn(2, 3);
  }

  @Test
  void otherFollowerWinsIfSuccessorIsBehind() throws Exception {
    cluster.startNodes(1, 2, 3);
    cluster.waitForConvergence(1, 2, 3);
    cluster.moveLeadership(1);
    List.of(2, 3).forEach(nodeId -> cluster.getNode(nodeId).replica().setSuccessor(2));
    cluster.blockTraffic(2, 1);
    cluster.blockTraffic(2, 3);
    cluster.commitEntries(10);

    cluster.stopNodes(1);
    cluster.unblockTraffic();

    assertThat(cluster.waitForLeader().id()).isEqualTo(3);
  }

  @Test
  void survivorsKeepTheirTermThroughBriefSilence() throws Exception {
    cluster.startNodes(1, 2, 3);
    cluster.commitEntries(10);
    cluster.waitForConvergence(1, 2, 3);
    cluster.moveLeadership(1);
    cluster.stopNodes(3);
    cluster.commitEntries(10);
    long term = cluster.waitForLeader().state().getLeaderTerm();

    cluster.blockTraffic(1, 2);
    Thread.sleep(TestCluster.ELECTION_TIMEOUT.multipliedBy(5).dividedBy(2));
    cluster.unblockTraffic();

    cluster.commitEntries(10);
    assertThat(cluster.waitForLeader().state().getLeaderTerm()).isEqualTo(term);
  }
}
