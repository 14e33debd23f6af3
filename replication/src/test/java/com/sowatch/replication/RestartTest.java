package com.sowatch.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Restarts without a reboot, beside the dead node 1. */
class RestartTest extends ClusterFixture {
  @Test
  void intactReplicaRestartsRepeatedlyBesideDeadVoter() throws Exception {
    commitWithoutNode3();
    cluster.stopNodes(1, 2);
    cluster.unblockTraffic();

    for (int count = 0; count < 3; count++) {
      cluster.startNodes(2);
      cluster.commitEntries(10);
      cluster.waitForConvergence(2, 3);
      cluster.stopNodes(2);
    }
  }

  @Test
  void twoIntactReplicasRestartBesideDeadVoter() throws Exception {
    commitWithoutNode3();
    cluster.stopNodes(1, 2, 3);
    cluster.unblockTraffic();

    cluster.startNodes(2, 3);

    cluster.commitEntries(10);
    cluster.startNodes(1);
    cluster.waitForConvergence(1, 2, 3);
  }

  /** The copy was current at a clean stop, and the entries since then followed a restart. */
  @Test
  void copyFromBeforeARestartBesideAnUnreachableVoterWaits() throws Exception {
    commitWithoutNode3();
    cluster.stopNodes(2);
    cluster.backUpDisk(2);
    cluster.startNodes(2);
    cluster.commitEntries(10);
    cluster.stopNodes(1, 2);
    cluster.restoreDisk(2);
    cluster.unblockTraffic();

    // The first start must not leave a watermark of the old copy for the second.
    for (int count = 0; count < 2; count++) {
      cluster.startNodes(2);
      cluster.assertNoLeaderIsElected();
      cluster.stopNodes(2);
    }

    cluster.startNodes(1, 2);
    cluster.commitEntries(1);
    cluster.waitForConvergence(1, 2, 3);
  }

  /** Node 2's disk and watermark agree, but another machine has acknowledged entries since. */
  @Test
  void replicaThatWasReplacedMeanwhileWaits(@TempDir Path newDirectory) throws Exception {
    startCluster();
    cluster.stopNodes(2);
    cluster.startNode(2, Set.of(), new RecordingStateMachine(), newDirectory);
    cluster.waitForConvergence(2);
    isolateNode3AndCommit();
    cluster.stopNodes(1, 2, 3);
    cluster.unblockTraffic();
    cluster.startNodes(3);

    for (int count = 0; count < 2; count++) {
      cluster.startNodes(2);
      cluster.assertNoLeaderIsElected();
      assertThat(cluster.getStatus(2).detail()).contains("waiting for members [1]");
      cluster.stopNodes(2);
    }

    cluster.startNodes(1, 2);
    cluster.commitEntries(1);
    cluster.waitForConvergence(1, 2, 3);
  }

  /** Node 3's watermark is older than the copy, and names node 2's incarnation. */
  @Test
  void copyAtTheFormerPathOfAnotherNodeWaits(@TempDir Path newDirectory) throws Exception {
    startCluster();
    cluster.stopNodes(3);
    cluster.eraseDisk(3);
    // Keeps the watermark of that path from being deleted as an orphan.
    Files.createDirectory(cluster.getDataDirectory(3));
    cluster.startNode(3, Set.of(), new RecordingStateMachine(), newDirectory);
    cluster.waitForConvergence(3);
    cluster.moveLeadership(1);
    cluster.commitEntries(1);
    cluster.waitForConvergence(1, 2, 3);
    FileUtils.copyDirectory(
        cluster.getDataDirectory(2).toFile(), cluster.getDataDirectory(3).toFile());
    isolateNode3AndCommit();
    cluster.stopNodes(1, 2);
    cluster.unblockTraffic();

    cluster.startNode(2, Set.of(), new RecordingStateMachine(), cluster.getDataDirectory(3));

    cluster.assertNoLeaderIsElected();
    cluster.startNodes(1);
    cluster.commitEntries(1);
    cluster.waitForConvergence(1, 2, 3);
  }

  @Test
  void retiredNodesThatElectALeaderCannotReplaceTheSurvivorsLog() throws Exception {
    startCluster();
    cluster.stopNodes(2, 3);
    TestCluster.Node survivor = cluster.getNode(1);
    survivor.replica().forceRecovery(Set.of(1)).join();
    survivor.host().setRetiredNodeIds(Set.of(2, 3));
    cluster.commitEntries(10);
    long term = survivor.state().getLeaderTerm();
    cluster.blockTraffic(1, 2);
    cluster.blockTraffic(1, 3);
    cluster.startNodes(2, 3);
    cluster.waitUntil("a retired node leads", () -> cluster.findLeaders().size() == 2);

    cluster.unblockTraffic();

    cluster.waitUntil(
        "no retired node leads",
        () ->
            cluster.findLeaders().equals(List.of(survivor))
                && IntStream.of(2, 3)
                    .anyMatch(id -> cluster.getNode(id).replica().isQuarantined()));
    assertThat(survivor.state().getLeaderTerm()).isEqualTo(term);
    cluster.waitForConvergence(1);
  }

  private void startCluster() throws IOException {
    cluster.startNodes(1, 2, 3);
    cluster.commitEntries(10);
    cluster.waitForConvergence(1, 2, 3);
  }

  private void commitWithoutNode3() throws IOException {
    startCluster();
    isolateNode3AndCommit();
  }

  private void isolateNode3AndCommit() {
    cluster.moveLeadership(1);
    cluster.blockTraffic(3, 1);
    cluster.blockTraffic(3, 2);
    cluster.commitEntries(10);
  }
}
