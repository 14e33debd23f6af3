package com.sowatch.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sowatch.replication.raft.RaftReplicas;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A leader whose record of a follower's log is out of date, with either log compacted. */
class CatchUpTest extends ClusterFixture {
  /** The entries stay below the threshold of a snapshot, and fill many throttled appends. */
  @Test
  void followerCatchesUpFromALongLogWhileTheLeaderCommits() throws Exception {
    cluster.startNodes(1, 2, 3);
    cluster.commitEntries(1);
    cluster.moveLeadership(1);
    cluster.waitForConvergence(1, 2, 3);
    cluster.stopNodes(3);
    cluster.commitEntries(9_000);

    cluster.startNodes(3);
    cluster.waitUntil("node 3 catches up", () -> cluster.getStatus(3).lastLogIndex() > 1_000);
    cluster.commitEntries(100);

    cluster.waitForConvergence(1, 2, 3);
  }

  /** The leader's heartbeats arrive in bursts, further apart than the election timeout. */
  @Test
  void slowFollowerCompletesSnapshotDownloadAcrossElectionTimeouts() throws Exception {
    cluster.useFrequentSnapshots();
    cluster.startNodes(1, 2, 3);
    cluster.commitEntries(1);
    cluster.waitForConvergence(1, 2, 3);
    cluster.moveLeadership(1);
    cluster.blockTraffic(1, 3);
    cluster.blockTraffic(2, 3);
    cluster.commitUntilCompacted(1, 2);
    cluster.commitUntilCompacted(1, 2);
    Duration roundTrip = TestCluster.ELECTION_TIMEOUT.multipliedBy(4);
    for (int nodeId = 1; nodeId <= 2; nodeId++) {
      cluster.delayRequests(nodeId, 3, roundTrip);
      cluster.delayRequests(3, nodeId, roundTrip);
    }

    cluster.unblockTraffic();

    cluster.waitForConvergence(3);
    assertThat(cluster.getNode(3).state().getRestoreCount()).isPositive();
  }

  @Test
  void transferToAnAddedNodeOutlastsTimeoutsWithoutAnElection() throws Exception {
    cluster.useFrequentSnapshots();
    cluster.startNodes(1, 2, 3);
    cluster.commitUntilCompacted(1, 2, 3);
    cluster.commitUntilCompacted(1, 2, 3);
    var restoreGate = new CompletableFuture<Void>();
    var slowState =
        new RecordingStateMachine() {
          @Override
          public void restoreSnapshot(InputStream input) throws IOException {
            restoreGate.join();
            super.restoreSnapshot(input);
          }
        };
    cluster.startNode(4, Set.of(), slowState);
    TestCluster.Node leader = cluster.waitForLeader();
    long term = leader.state().getLeaderTerm();

    try {
      cluster.waitUntil(
          "the change has timed out",
          () ->
              catchThrowable(
                      leader.replica().changeMembers(Set.of(1, 2, 3, 4), Duration.ofSeconds(2))
                          ::join)
                  .getMessage()
                  .contains("timed out"));
      assertThat(leader.replica().getStatus().role()).isEqualTo(ReplicaStatus.Role.LEADER);
    } finally {
      restoreGate.complete(null);
    }
    cluster.runOnLeader(
        replica -> replica.changeMembers(Set.of(1, 2, 3, 4), TestCluster.WAIT_TIMEOUT));

    cluster.waitForConvergence(4);
    assertThat(leader.state().getLeaderTerm()).isEqualTo(term);
  }

  /** The round trip to the added node exceeds the timeout of a heartbeat. */
  @Test
  void addedNodeDownloadsASnapshotAlthoughItsHeartbeatsAreLate() throws Exception {
    cluster.useFrequentSnapshots();
    cluster.startNodes(1, 2, 3);
    cluster.commitUntilCompacted(1, 2, 3);
    cluster.commitUntilCompacted(1, 2, 3);
    cluster.startNode(4, Set.of(), new RecordingStateMachine());
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      cluster.delayRequests(nodeId, 4, TestCluster.ELECTION_TIMEOUT.multipliedBy(2));
      cluster.delayRequests(4, nodeId, TestCluster.ELECTION_TIMEOUT.multipliedBy(2));
    }

    cluster.waitUntil(
        "node 4 has restored the snapshot",
        () -> {
          cluster
              .waitForLeader()
              .replica()
              .changeMembers(Set.of(1, 2, 3, 4), Duration.ofSeconds(2))
              .exceptionally(_ -> null)
              .join();
          return cluster.getNode(4).state().getRestoreCount() > 0;
        });
  }

  @ParameterizedTest
  @CsvSource({"1,5", "2,5", "2,1"})
  void followerCatchesUpAfterLeaderDiscardsSnapshotOffer(int compactingId, long nextIndex)
      throws Exception {
    cluster.startNodes(3 - compactingId, 3);
    cluster.useFrequentSnapshots();
    cluster.startNodes(compactingId);
    cluster.commitUntilCompacted(compactingId);
    cluster.waitForConvergence(1, 2, 3);

    cluster.waitUntil(
        "node 1 has discarded an offer",
        () -> {
          cluster.moveLeadership(1);
          cluster.commitEntries(1);
          cluster.waitForConvergence(2);
          return RaftReplicas.discardSnapshotOffer(cluster.getNode(1).replica(), 2, nextIndex);
        });
    cluster.commitEntries(1);

    cluster.waitForConvergence(2);
  }
}
