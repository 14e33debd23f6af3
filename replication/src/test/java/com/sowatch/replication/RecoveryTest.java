package com.sowatch.replication;

import static com.sowatch.replication.TestCluster.WAIT_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sowatch.replication.ReplicaStatus.Role;
import com.sowatch.replication.raft.RaftReplicas;
import com.sowatch.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts with a replaced disk. Without the recovery gate, JRaft loses entries in these cases. */
class RecoveryTest extends ClusterFixture {
  enum Disk {
    EMPTY,
    OLD_COPY
  }

  @Test
  void groupIsCreatedOnlyWhenAllFoundersRun() throws Exception {
    cluster.startNodes(1, 2);
    cluster.assertNoLeaderIsElected();
    assertThat(cluster.getStatus(1).detail()).contains("waiting for members [3]");

    cluster.startNodes(3);

    cluster.commitEntries(10);
    cluster.waitForConvergence(1, 2, 3);
  }

  @ParameterizedTest
  @EnumSource
  void replacedDiskAndStaleReplicaElectNobodyAfterFullRestart(Disk disk) throws Exception {
    commitWithoutNode3();
    cluster.stopNodes(1, 2, 3);
    replaceDisk(2, disk);
    cluster.unblockTraffic();

    cluster.startNodes(2, 3);
    cluster.assertNoLeaderIsElected();

    cluster.startNodes(1);
    cluster.commitEntries(1);
    cluster.waitForConvergence(1, 2, 3);
  }

  @ParameterizedTest
  @EnumSource
  void replacedDiskDoesNotVoteForStaleReplicaThatNeverRestarted(Disk disk) throws Exception {
    commitWithoutNode3();
    cluster.stopNodes(1, 2);
    replaceDisk(2, disk);
    cluster.unblockTraffic();

    cluster.startNodes(2);
    cluster.assertNoLeaderIsElected();

    // Node 2 now hears from all members, but the only one with every entry cannot reach node 3.
    cluster.blockTraffic(1, 3);
    cluster.clearSharedMemory(1);
    cluster.startNodes(1);
    cluster.assertNoLeaderIsElected();

    cluster.unblockTraffic();
    cluster.commitEntries(1);
    cluster.waitForConvergence(1, 2, 3);
  }

  @Test
  void emptiedDiskSupportsNoLeaderUntilAllMembersAnswer() throws Exception {
    commitAndBackUpNode2();
    cluster.stopNodes(2);
    cluster.eraseDisk(2);
    cluster.blockTraffic(2, 3);

    // Node 1 leads, but for all that node 2 knows, node 3 has seen a later term.
    cluster.startNodes(2);
    cluster.commitEntries(10);
    cluster.blockTraffic(1, 3);

    cluster.waitUntil("the leader has lost its quorum", () -> cluster.findLeaders().isEmpty());
    assertThat(cluster.getStatus(2).lastLogIndex()).isZero();
    cluster.unblockTraffic();
    cluster.commitEntries(1);
    cluster.waitForConvergence(1, 2, 3);
  }

  @ParameterizedTest
  @CsvSource({"EMPTY,false", "EMPTY,true", "OLD_COPY,false", "OLD_COPY,true"})
  void leaderRepairsReplacedDisk(Disk disk, boolean isLogCompacted) throws Exception {
    if (isLogCompacted) {
      cluster.useFrequentSnapshots();
    }
    commitAndBackUpNode2();
    cluster.commitEntries(100);
    if (isLogCompacted) {
      cluster.commitUntilCompacted(1, 2, 3);
    }
    cluster.stopNodes(2);
    replaceDisk(2, disk);

    cluster.startNodes(2);

    cluster.waitForConvergence(2);
    assertThat(cluster.getNode(2).state().getRestoreCount() > 0).isEqualTo(isLogCompacted);
    cluster.stopNodes(1);
    cluster.commitEntries(10);
    cluster.waitForConvergence(2, 3);
  }

  @Test
  void forcedRecoveryElectsBestSurvivingLog() throws Exception {
    commitWithoutNode3();
    cluster.stopNodes(1, 2, 3);
    cluster.clearSharedMemory(2);
    cluster.clearSharedMemory(3);
    cluster.unblockTraffic();
    cluster.startNodes(2, 3);
    Replica staleReplica = cluster.getNode(3).replica();
    assertThatThrownBy(staleReplica.forceRecovery(Set.of(1, 3))::join)
        .hasMessageContaining("node 1 is unreachable");
    assertThat(cluster.getStatus(3).role()).isEqualTo(Role.RECOVERING);

    cluster.waitUntil(
        "both survivors are reachable",
        () -> staleReplica.forceRecovery(Set.of(2, 3)).handle((_, e) -> e == null).join());

    cluster.commitEntries(10);
    cluster.waitForConvergence(2, 3);
    assertThat(cluster.getStatus(3).memberIds()).containsExactly(2, 3);
  }

  @Test
  void restartedSoleSurvivorLeadsOnlyAfterAnotherForcedRecovery() throws Exception {
    recoverFromNode2();
    cluster.stopNodes(2);
    cluster.startNodes(2);
    cluster.waitUntil(
        "node 2 names the command",
        () -> cluster.getStatus(2).detail().contains("`sowatch node recover --accept-data-loss`"));
    cluster.assertNoLeaderIsElected();

    cluster.getNode(2).replica().forceRecovery(Set.of(2)).join();

    cluster.commitEntries(1);
    cluster.waitForConvergence(2);
  }

  @Test
  void soleMemberWaitsForEveryConfirmedHost() throws Exception {
    recoverFromNode2();
    cluster.stopNodes(2);
    cluster.startNodes(2);

    cluster.getNode(2).replica().confirmHosts(Set.of(2, 4));

    cluster.waitUntil(
        "node 2 waits for node 4",
        () -> cluster.getStatus(2).detail().contains("waiting for members [4]"));
    cluster.startNode(4, Set.of(), new RecordingStateMachine());
    cluster.commitEntries(1);
    cluster.waitForConvergence(2);
  }

  @Test
  void oldDiskOfSoleSurvivorFollowsLaterMembers() throws Exception {
    restoreDiskOfSoleSurvivor();

    cluster.startNodes(2);
    // The control leader adds a fenced replica again at its next poll.
    Thread.sleep(TestCluster.ELECTION_TIMEOUT.multipliedBy(4));
    assertThat(cluster.findLeaders()).doesNotContain(cluster.getNode(2));
    cluster.runOnLeader(leader -> leader.changeMembers(Set.of(2, 4, 5), WAIT_TIMEOUT));

    cluster.commitEntries(1);
    cluster.waitForConvergence(2, 4, 5);
  }

  @Test
  void oldDiskOfSoleSurvivorDoesNotLeadWhileCutOff() throws Exception {
    restoreDiskOfSoleSurvivor();
    cluster.blockTraffic(2, 4);
    cluster.blockTraffic(2, 5);

    cluster.startNodes(2);

    long deadlineNanos = System.nanoTime() + WAIT_TIMEOUT.toNanos();
    while (System.nanoTime() - deadlineNanos < 0) {
      assertThat(cluster.findLeaders()).doesNotContain(cluster.getNode(2));
      Thread.sleep(TestCluster.ELECTION_TIMEOUT.dividedBy(10));
    }
  }

  private void recoverFromNode2() throws IOException {
    commitAndBackUpNode2();
    cluster.stopNodes(1, 3);
    cluster.getNode(2).replica().forceRecovery(Set.of(2)).join();
    cluster.commitEntries(1);
  }

  /** Leaves node 2 stopped and fenced, with a disk that names it as the only member. */
  private void restoreDiskOfSoleSurvivor() throws IOException {
    recoverFromNode2();
    cluster.backUpDisk(2);
    cluster.startNode(4, Set.of(), new RecordingStateMachine());
    cluster.startNode(5, Set.of(), new RecordingStateMachine());
    cluster.runOnLeader(leader -> leader.changeMembers(Set.of(2, 4, 5), WAIT_TIMEOUT));
    cluster.commitEntries(10);
    cluster.waitForConvergence(2, 4, 5);
    cluster.stopNodes(2);
    cluster.runOnLeader(leader -> leader.changeMembers(Set.of(4, 5), WAIT_TIMEOUT));
    cluster.restoreDisk(2);
  }

  @Test
  void oldDiskFromBeforeChangeOfMembersFindsCurrentMembers() throws Exception {
    commitAndBackUpNode2();
    cluster.startNode(4, Set.of(), new RecordingStateMachine());
    cluster.startNode(5, Set.of(), new RecordingStateMachine());
    cluster.runOnLeader(leader -> leader.changeMembers(Set.of(2, 4, 5), WAIT_TIMEOUT));
    cluster.stopNodes(1, 3);
    cluster.commitEntries(10);
    cluster.waitForConvergence(2, 4, 5);
    cluster.stopNodes(2);
    cluster.restoreDisk(2);

    cluster.startNodes(2);

    cluster.commitEntries(10);
    cluster.waitForConvergence(2, 4, 5);
  }

  @ParameterizedTest
  @EnumSource
  void replicaRecoversBesideDeadOneThatWasFenced(Disk disk) throws Exception {
    commitAndBackUpNode2();
    cluster.stopNodes(3);
    cluster.runOnLeader(leader -> leader.changeMembers(Set.of(1, 2), WAIT_TIMEOUT));
    cluster.commitEntries(100);
    cluster.stopNodes(2);
    replaceDisk(2, disk);

    cluster.startNodes(2);

    cluster.commitEntries(10);
    cluster.waitForConvergence(1, 2);
    cluster.startNodes(3);
    cluster.runOnLeader(leader -> leader.changeMembers(Set.of(1, 2, 3), WAIT_TIMEOUT));
    cluster.waitForConvergence(1, 2, 3);
  }

  @Test
  void fencedReplicaAndOldDiskElectNobody() throws Exception {
    commitAndBackUpNode2();
    cluster.blockTraffic(3, 1);
    cluster.blockTraffic(3, 2);
    cluster.runOnLeader(leader -> leader.changeMembers(Set.of(1, 2), WAIT_TIMEOUT));
    cluster.commitEntries(100);
    cluster.stopNodes(1, 2);
    cluster.restoreDisk(2);
    cluster.unblockTraffic();

    cluster.startNodes(2);
    cluster.assertNoLeaderIsElected();

    cluster.startNodes(1);
    cluster.commitEntries(1);
    cluster.waitForConvergence(1, 2);
  }

  @Test
  void uncommittedRemovalByIsolatedLeaderExcusesNoMember() throws Exception {
    commitAndBackUpNode2();
    cluster.moveLeadership(1);
    cluster.blockTraffic(1, 2);
    cluster.blockTraffic(1, 3);
    RaftReplicas.changeMembersUnchecked(cluster.getNode(1).replica(), Set.of(1, 2));
    assertThat(cluster.getStatus(1).memberIds()).containsExactly(1, 2);
    cluster.waitUntil("node 1 steps down", () -> cluster.getStatus(1).role() != Role.LEADER);
    cluster.commitEntries(100);
    cluster.stopNodes(2, 3);
    cluster.restoreDisk(2);
    cluster.unblockTraffic();

    // Only node 3 has the last 100 entries, and the best log that node 2 can see removes it.
    cluster.startNodes(2);
    cluster.assertNoLeaderIsElected();
    assertThat(cluster.getStatus(2).detail()).contains("waiting for members [3]");

    cluster.startNodes(3);
    cluster.commitEntries(1);
    cluster.waitForConvergence(1, 2, 3);
  }

  @ParameterizedTest
  @EnumSource
  void replacedDiskElectsTheOnlyOtherVoterAlthoughItDoesNotNameIt(Disk disk) throws Exception {
    commitAndBackUpNode2();
    cluster.startNode(4, Set.of(), new RecordingStateMachine());
    cluster.moveLeadership(2);
    cluster.runOnLeader(leader -> leader.changeMembers(Set.of(2, 4), WAIT_TIMEOUT));
    cluster.commitEntries(100);
    cluster.stopNodes(1, 2, 3, 4);
    replaceDisk(2, disk);

    cluster.startNode(2, Set.of(), new RecordingStateMachine());
    cluster.startNode(4, Set.of(), new RecordingStateMachine());

    cluster.commitEntries(1);
    cluster.waitForConvergence(2, 4);
  }

  @Test
  void returningVoterIsElectedIfOnlyItsLogStillAddsIt() throws Exception {
    stopWithAChangeThatOnlyNode3Has();

    cluster.startNodes(3, 1, 2);

    cluster.commitEntries(1);
    cluster.waitForConvergence(1, 2, 3);
  }

  /** Before node 3 is up, the others may recover as members {1, 2}, and drop the change. */
  @Test
  void groupRecoversIfTheOnlyLogThatAddsAVoterReturnsLast() throws Exception {
    stopWithAChangeThatOnlyNode3Has();

    cluster.startNodes(1, 2, 3);

    cluster.commitEntries(1);
    cluster.runOnLeader(leader -> leader.changeMembers(Set.of(1, 2, 3), WAIT_TIMEOUT));
    cluster.waitForConvergence(1, 2, 3);
  }

  private void stopWithAChangeThatOnlyNode3Has() throws Exception {
    // Node 1 must add node 3 before it steps down for lack of a quorum, after 6 timeouts.
    cluster.useElectionTimeout(Duration.ofSeconds(1));
    commitAndBackUpNode2();
    cluster.moveLeadership(1);
    cluster.runOnLeader(leader -> leader.changeMembers(Set.of(1, 2), WAIT_TIMEOUT));
    cluster.commitEntries(100);
    cluster.moveLeadership(1);
    cluster.blockTraffic(1, 2);
    RaftReplicas.changeMembersUnchecked(cluster.getNode(1).replica(), Set.of(1, 2, 3));
    cluster.waitUntil(
        "node 1 logs the change",
        () -> {
          // JRaft notices that node 3 has caught up only when it acknowledges an entry.
          cluster.getNode(1).replica().propose(new byte[0], cluster.getStatus(1).term(), _ -> {});
          return cluster.getStatus(1).memberIds().contains(3);
        });
    long changeIndex = cluster.getStatus(1).lastLogIndex();
    cluster.waitUntil("node 3 has it", () -> cluster.getStatus(3).lastLogIndex() >= changeIndex);
    cluster.stopNodes(1, 2, 3);
    cluster.eraseDisk(1);
    cluster.unblockTraffic();
  }

  @Test
  void damagedLastBatchLosesNoCommittedEntry() throws Exception {
    commitWithoutNode3();
    cluster.stopNodes(1, 2, 3);
    Path segment = cluster.listSegments(2)[0].toPath();
    byte[] content = Files.readAllBytes(segment);
    content[content.length - 1] ^= 1;
    Files.write(segment, content);
    cluster.unblockTraffic();

    cluster.startNodes(2, 3);
    cluster.assertNoLeaderIsElected();

    cluster.startNodes(1);
    cluster.commitEntries(1);
    cluster.waitForConvergence(1, 2, 3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacedReplicaThatStillRunsFormsNoQuorum(
      boolean restartsMembers, @TempDir Path newDirectory) throws Exception {
    cluster.startNodes(1, 2, 3);
    cluster.commitEntries(1);
    cluster.waitForConvergence(1, 2, 3);
    cluster.moveLeadership(2);
    cluster.waitUntil(
        "node 2 has stored the first incarnations",
        () -> Files.exists(cluster.getGroupDirectory(2).resolve("incarnations")));
    TestCluster.Node replaced = cluster.getNode(3);
    TestCluster.Node replacement =
        cluster.startNode(3, TestCluster.FOUNDER_IDS, new RecordingStateMachine(), newDirectory);
    try (var _ = replaced.host()) {
      cluster.routeToNode(replacement);
      cluster.waitForConvergence(3);
      if (restartsMembers) {
        // Node 2 reads the superseded incarnation from its disk, and tells node 1.
        cluster.stopNodes(1, 2, 3);
        cluster.eraseDisk(1);
        cluster.startNodes(1, 2);
        cluster.startNode(3, Set.of(), new RecordingStateMachine(), newDirectory);
        cluster.waitForConvergence(1, 2, 3);
      }
      cluster.moveLeadership(1);

      cluster.stopNodes(3);
      cluster.blockTraffic(1, 2);
      cluster.blockTraffic(2, 3);
      cluster.routeToNode(replaced);

      TestCluster.Node leader = cluster.getNode(1);
      assertThat(TestCluster.proposeValue(leader, leader.state().getLeaderTerm(), 1).join())
          .isFalse();
      cluster.unblockTraffic();
      cluster.waitUntil(
          "the replaced replica awaits its restart", replaced.replica()::isQuarantined);
    }
  }

  @Test
  void voterThatWasFencedDuringAReplacementRefusesTheReplacedReplica(@TempDir Path newDirectory)
      throws Exception {
    commitAndBackUpNode2();
    cluster.moveLeadership(1);
    cluster.blockTraffic(2, 1);
    cluster.blockTraffic(2, 3);
    cluster.runOnLeader(leader -> leader.changeMembers(Set.of(1, 3), WAIT_TIMEOUT));
    TestCluster.Node replaced = cluster.getNode(3);
    TestCluster.Node replacement =
        cluster.startNode(3, TestCluster.FOUNDER_IDS, new RecordingStateMachine(), newDirectory);
    try (var _ = replaced.host()) {
      cluster.routeToNode(replacement);
      cluster.waitForConvergence(3);
      cluster.waitUntil("node 3 recovers", () -> cluster.getStatus(3).role() != Role.RECOVERING);
      cluster.unblockTraffic();
      cluster.runOnLeader(leader -> leader.changeMembers(Set.of(1, 2, 3), WAIT_TIMEOUT));
      cluster.moveLeadership(2);
      cluster.stopNodes(3);
      cluster.blockTraffic(1, 2);
      cluster.blockTraffic(1, 3);
      cluster.routeToNode(replaced);

      TestCluster.Node leader = cluster.getNode(2);
      assertThat(TestCluster.proposeValue(leader, leader.state().getLeaderTerm(), 100).join())
          .isFalse();
    }
  }

  @Test
  void appendThatIsStoredAfterItsSenderWasReplacedIsNotAcknowledged() throws Exception {
    cluster.startNodes(1, 2, 3);
    cluster.commitEntries(1);
    cluster.waitForConvergence(1, 2, 3);

    var response =
        RaftReplicas.sendAppendDuringSurvey(
            cluster.getNode(3).replica(), 3, cluster.getNode(1).replica(), 1);

    assertThatThrownBy(response::join).hasMessageContaining("has since started as node 3");
  }

  @Test
  void failedWriteOfIncarnationsIsRepeated() throws Exception {
    Path file = cluster.getGroupDirectory(1).resolve("incarnations");
    cluster.startNodes(1);
    cluster.waitUntil("node 1 has stored its own incarnation", () -> Files.exists(file));
    Path blockingDirectory = Files.createDirectory(file.resolveSibling("incarnations.tmp"));
    Files.delete(file);
    cluster.startNodes(2, 3);
    cluster.commitEntries(1);
    cluster.waitForConvergence(1, 2, 3);

    Files.delete(blockingDirectory);

    cluster.waitUntil("node 1 has stored the incarnations", () -> Files.exists(file));
  }

  @Test
  void restartedReplicaTakesPartOnlyOnceOneMemberHasStoredThat() throws Exception {
    cluster.startNodes(1, 2, 3);
    cluster.commitEntries(1);
    cluster.waitForConvergence(1, 2, 3);
    cluster.stopNodes(1, 2, 3);
    for (int nodeId : List.of(1, 2)) {
      Path temporaryPath = cluster.getGroupDirectory(nodeId).resolve("incarnations.tmp");
      Files.deleteIfExists(temporaryPath);
      Files.createDirectory(temporaryPath);
    }

    cluster.startNodes(1, 2, 3);
    cluster.commitEntries(1);
    cluster.waitUntil(
        "node 3 waits", () -> cluster.getStatus(3).detail().contains("to store its restart"));

    Files.delete(cluster.getGroupDirectory(1).resolve("incarnations.tmp"));
    cluster.waitForConvergence(1, 2, 3);
  }

  @Test
  @ExpectedFailure("forced-recovery-loss")
  void forcedRecoveryKeepsEntriesThatOnlyLostMembersHad() throws Exception {
    commitWithoutNode3();
    int committedCount = cluster.waitForLeader().state().getValues().size();
    cluster.stopNodes(1, 2);

    cluster.getNode(3).replica().forceRecovery(Set.of(3)).join();

    assertThat(cluster.waitForLeader().state().getValues()).hasSize(committedCount);
  }

  @Test
  void nodeStartsWithBothIdentityFilesDamaged() throws Exception {
    cluster.startNodes(1);
    cluster.stopNodes(1);
    for (String name : List.of("identity", "identity.copy")) {
      Files.write(cluster.getDataDirectory(1).resolve(name), new byte[8]);
    }

    assertThatCode(() -> cluster.startNodes(1)).doesNotThrowAnyException();
  }

  @Test
  @ExpectedFailure("K12")
  void intactReplicaRebootsBesideDeadVoter() throws Exception {
    commitAndBackUpNode2();
    cluster.stopNodes(1, 2);
    cluster.clearSharedMemory(2);

    cluster.startNodes(2);

    assertEntryCommits();
  }

  @Test
  @ExpectedFailure("K13")
  void fencedReplicaReturnsAsAnotherDies() throws Exception {
    commitAndBackUpNode2();
    cluster.blockTraffic(3, 1);
    cluster.blockTraffic(3, 2);
    cluster.runOnLeader(leader -> leader.changeMembers(Set.of(1, 2), WAIT_TIMEOUT));

    cluster.stopNodes(1);
    cluster.unblockTraffic();

    assertEntryCommits();
  }

  /** A leader alone proves nothing: one without a quorum takes a while to step down. */
  private void assertEntryCommits() throws InterruptedException {
    int committedCount = cluster.getNode(3).state().getValues().size();
    for (int attempt = 0; attempt < 25; attempt++) {
      Thread.sleep(TestCluster.ELECTION_TIMEOUT);
      for (TestCluster.Node leader : cluster.findLeaders()) {
        if (TestCluster.proposeValue(leader, leader.state().getLeaderTerm(), committedCount)
            .join()) {
          return;
        }
      }
    }
    throw new AssertionError("no entry has committed within 25 election timeouts");
  }

  /** Leaves 100 entries on all nodes and in a copy of node 2's disk, with node 1 leading. */
  private void commitAndBackUpNode2() throws IOException {
    cluster.startNodes(1, 2, 3);
    cluster.commitEntries(100);
    cluster.waitForConvergence(1, 2, 3);
    cluster.moveLeadership(1);
    cluster.stopNodes(2);
    cluster.backUpDisk(2);
    cluster.startNodes(2);
    cluster.waitForConvergence(2);
  }

  /** Leaves 100 further entries on nodes 1 and 2 only. */
  private void commitWithoutNode3() throws IOException {
    commitAndBackUpNode2();
    cluster.blockTraffic(3, 1);
    cluster.blockTraffic(3, 2);
    cluster.commitEntries(100);
  }

  private void replaceDisk(int nodeId, Disk disk) throws IOException {
    switch (disk) {
      case EMPTY -> cluster.eraseDisk(nodeId);
      case OLD_COPY -> cluster.restoreDisk(nodeId);
    }
  }
}
