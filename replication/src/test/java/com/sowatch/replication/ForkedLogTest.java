package com.sowatch.replication;

import static com.sowatch.replication.TestCluster.WAIT_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.replication.TestCluster.Node;
import com.sowatch.replication.raft.RaftReplicas;
import com.sowatch.testing.ExpectedFailure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The disks of nodes 1 and 2 are rolled back to a time when node 3 was fenced, so they commit other
 * entries at the indexes and in the terms that node 3 still has.
 */
class ForkedLogTest extends ClusterFixture {
  private static final int FIRST_LOST_VALUE = 1_000;
  private static final int FIRST_KEPT_VALUE = 2_000;

  @ParameterizedTest
  @CsvSource({"10,40,false,0", "40,10,false,0", "200,10,true,0", "10,40,false,3", "200,10,true,3"})
  void returningReplicaTakesTheHistoryOfTheVoters(
      int lostCount, int keptCount, boolean isCompacted, int lostElectionCount) throws Exception {
    forkHistory(lostCount, keptCount, isCompacted, lostElectionCount);

    cluster.startNodes(3);
    addNode3();
    cluster.moveLeadership(3);

    assertThat(cluster.getNode(3).state().getValues())
        .isEqualTo(listValues(FIRST_KEPT_VALUE, keptCount));
  }

  @Test
  void votersWithoutLaterEntriesTakeTheLogOfAReturningReplica() throws Exception {
    rollBackVoters(40, false, 0);
    cluster.blockTraffic(1, 2);
    cluster.startNodes(3, 1, 2);
    cluster.waitUntil(
        "nodes 1 and 2 have surveyed the members of node 3",
        () ->
            IntStream.of(1, 2)
                .allMatch(
                    id -> RaftReplicas.getSurveyedIds(cluster.getNode(id).replica()).contains(3)));

    cluster.unblockTraffic();

    waitForValues(listValues(FIRST_LOST_VALUE, 40), 1, 2, 3);
  }

  @ParameterizedTest
  @CsvSource({"40,10,false,0", "200,10,true,0", "10,40,false,3", "200,10,true,3"})
  void valuesSinceARollbackOutlastTheElectionOfAReturningReplica(
      int lostCount, int keptCount, boolean isCompacted, int lostElectionCount) throws Exception {
    forkHistory(lostCount, keptCount, isCompacted, lostElectionCount);
    cluster.stopNodes(1, 2);

    cluster.startNodes(3, 1, 2);

    Node leader = cluster.waitForLeader();
    assertThat(leader.state().getValues()).isEqualTo(listValues(FIRST_KEPT_VALUE, keptCount));
    addNode3();
    waitForValues(listValues(FIRST_KEPT_VALUE, keptCount), 1, 2, 3);
  }

  @Test
  void valuesSinceARollbackOutlastAForcedRecovery() throws Exception {
    forkHistory(40, 10, false, 0);

    recoverWithoutNode2();

    assertThat(cluster.waitForLeader().state().getValues())
        .isEqualTo(listValues(FIRST_KEPT_VALUE, 10));
  }

  /** Node 1's entries could as well be the uncommitted ones of an old disk. */
  @Test
  @ExpectedFailure("forked-log")
  void valuesOfOtherTermsSinceARollbackOutlastAForcedRecovery() throws Exception {
    backUpVoters(false);
    commitValues(FIRST_LOST_VALUE, 40);
    runElections(20, 3);
    restoreVoters(40);
    cluster.startNodes(1, 2);
    runElections(4, 2);
    commitValues(FIRST_KEPT_VALUE, 10);

    recoverWithoutNode2();

    assertThat(cluster.waitForLeader().state().getValues())
        .isEqualTo(listValues(FIRST_KEPT_VALUE, 10));
  }

  @Test
  void voterBesideADeadOneDoesNotElectAReturningReplica() throws Exception {
    forkHistory(40, 10, false, 0);
    cluster.startNodes(3);
    cluster.waitUntil("node 3 recovers", () -> cluster.getStatus(3).detail().isEmpty());
    cluster.moveLeadership(2);

    cluster.stopNodes(2);

    cluster.assertNoLeaderIsElected();
    cluster.startNodes(2);
    addNode3();
    waitForValues(listValues(FIRST_KEPT_VALUE, 10), 1, 2, 3);
  }

  /** Node 3 has applied nothing since its start, and its last 64 entries are of other terms. */
  @Test
  void forkIsFoundBehindEntriesOfOtherTerms() throws Exception {
    forkHistory(200, 10, false, 0);
    runElections(4, 2);
    commitValues(FIRST_KEPT_VALUE, 300);
    cluster.startNodes(3);

    addNode3();

    waitForValues(listValues(FIRST_KEPT_VALUE, 300), 1, 2, 3);
  }

  @Test
  void returningReplicaOfTheSameHistoryKeepsItsLog() throws Exception {
    cluster.startNodes(1, 2, 3);
    cluster.commitEntries(10);
    cluster.moveLeadership(3);
    cluster.commitEntries(1);
    cluster.blockTraffic(3, 1);
    cluster.blockTraffic(3, 2);
    cluster.proposeWithoutWaiting(20);
    cluster.stopNodes(3);
    cluster.unblockTraffic();
    cluster.runOnLeader(leader -> leader.changeMembers(Set.of(1, 2), WAIT_TIMEOUT));
    cluster.commitEntries(5);

    cluster.startNodes(3);
    cluster.runOnLeader(leader -> leader.changeMembers(Set.of(1, 2, 3), WAIT_TIMEOUT));

    cluster.waitForConvergence(1, 2, 3);
  }

  private void forkHistory(int lostCount, int keptCount, boolean isCompacted, int lostElectionCount)
      throws IOException {
    rollBackVoters(lostCount, isCompacted, lostElectionCount);
    cluster.startNodes(1, 2);
    commitValues(FIRST_KEPT_VALUE, keptCount);
  }

  private void rollBackVoters(int lostCount, boolean isCompacted, int lostElectionCount)
      throws IOException {
    backUpVoters(isCompacted);
    runElections(lostElectionCount, 3);
    commitValues(FIRST_LOST_VALUE, lostCount);
    restoreVoters(lostCount);
  }

  /** Leaves all three nodes running as voters. */
  private void backUpVoters(boolean isCompacted) throws IOException {
    if (isCompacted) {
      cluster.useFrequentSnapshots();
    }
    cluster.startNodes(1, 2, 3);
    cluster.moveLeadership(1);
    cluster.runOnLeader(leader -> leader.changeMembers(Set.of(1, 2), WAIT_TIMEOUT));
    cluster.stopNodes(1, 2, 3);
    cluster.backUpDisk(1);
    cluster.backUpDisk(2);

    cluster.startNodes(1, 2);
    cluster.waitForLeader();
    cluster.startNodes(3);
    cluster.runOnLeader(leader -> leader.changeMembers(Set.of(1, 2, 3), WAIT_TIMEOUT));
  }

  private void runElections(int electionCount, int voterCount) {
    for (int count = 0; count < electionCount; count++) {
      cluster.moveLeadership(cluster.waitForLeader().id() % voterCount + 1);
    }
  }

  private void restoreVoters(int lostCount) throws IOException {
    cluster.waitUntil(
        "node 3 has the lost values",
        () -> cluster.getNode(3).state().getValues().size() == lostCount);
    cluster.stopNodes(1, 2, 3);

    cluster.restoreDisk(1);
    cluster.restoreDisk(2);
  }

  private void recoverWithoutNode2() throws IOException {
    cluster.stopNodes(1, 2);
    cluster.startNodes(1, 3);
    cluster.waitUntil(
        "both survivors are reachable",
        () ->
            cluster
                .getNode(1)
                .replica()
                .forceRecovery(Set.of(1, 3))
                .handle((_, e) -> e == null)
                .join());
  }

  private void addNode3() {
    cluster.runOnLeader(leader -> {
      restartQuarantinedNodes();
      return leader.changeMembers(Set.of(1, 2, 3), WAIT_TIMEOUT);
    });
  }

  private void waitForValues(List<Integer> expected, int... nodeIds) {
    cluster.waitUntil(
        "the replicas have the expected values",
        () ->
            IntStream.of(nodeIds)
                .allMatch(id -> cluster.getNode(id).state().getValues().equals(expected)));
  }

  private void commitValues(int firstValue, int count) {
    cluster.waitUntil(
        count + " values are committed",
        () -> {
          Node leader = cluster.waitForLeader();
          long term = leader.state().getLeaderTerm();
          return IntStream.range(leader.state().getValues().size(), count)
              .allMatch(index -> TestCluster.proposeValue(leader, term, firstValue + index).join());
        });
  }

  /** Does what a tracker does every few seconds. */
  private void restartQuarantinedNodes() {
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      if (cluster.getNode(nodeId).replica().isQuarantined()) {
        cluster.stopNodes(nodeId);
        try {
          cluster.startNodes(nodeId);
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
    }
  }

  private static List<Integer> listValues(int firstValue, int count) {
    return IntStream.range(firstValue, firstValue + count).boxed().toList();
  }
}
