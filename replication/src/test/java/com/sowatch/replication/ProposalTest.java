package com.sowatch.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.sowatch.replication.TestCluster.Node;
import com.sowatch.replication.raft.RaftReplicas;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ProposalTest extends ClusterFixture {
  @Test
  void newLeaderStartsAfterEveryEarlierEntry() throws Exception {
    cluster.startNodes(1, 2, 3);
    cluster.commitEntries(200);
    cluster.waitForConvergence(1, 2, 3);

    cluster.stopNodes(cluster.waitForLeader().id());

    assertThat(cluster.waitForLeader().state().getValueCountAtLeaderStart()).isEqualTo(200);
  }

  @Test
  void proposalNeedsCurrentTermAndAllowedSize() throws Exception {
    Node node = startSingleNode(new RecordingStateMachine());
    long term = node.state().getLeaderTerm();

    assertThat(TestCluster.proposeValue(node, term - 1, 7).join()).isFalse();
    assertThatIllegalArgumentException()
        .isThrownBy(
            () -> node.replica().propose(new byte[Replica.MAX_ENTRY_BYTES + 1], term, _ -> {}));
    var largest = new CompletableFuture<Boolean>();
    node.replica().propose(new byte[Replica.MAX_ENTRY_BYTES], term, largest::complete);

    assertThat(largest.join()).isTrue();
    assertThat(node.state().getValues()).containsExactly(0);
  }

  @Test
  void isolatedLeaderFailsItsProposalsAndDiscardsThem() throws Exception {
    cluster.startNodes(1, 2, 3);
    cluster.commitEntries(10);
    cluster.waitForConvergence(1, 2, 3);
    cluster.moveLeadership(1);
    Node oldLeader = cluster.getNode(1);
    long term = oldLeader.state().getLeaderTerm();
    cluster.blockTraffic(1, 2);
    cluster.blockTraffic(1, 3);

    assertThat(TestCluster.proposeValue(oldLeader, term, -1).join()).isFalse();

    cluster.commitEntries(10);
    cluster.unblockTraffic();
    cluster.waitForConvergence(1, 2, 3);
  }

  @Test
  void overflowEndsLeadershipWithoutGapAndStartsAnother() throws Exception {
    var resumeApplying = new CompletableFuture<Void>();
    Node node =
        startSingleNode(
            new RecordingStateMachine() {
              @Override
              public void applyEntry(ByteBuffer entry) {
                resumeApplying.join();
                super.applyEntry(entry);
              }
            });
    long term = node.state().getLeaderTerm();
    List<CompletableFuture<Boolean>> results = new ArrayList<>();

    IntStream.range(0, 1100).forEach(i -> results.add(TestCluster.proposeValue(node, term, i)));
    resumeApplying.complete(null);

    List<Boolean> outcomes = results.stream().map(CompletableFuture::join).toList();
    int committedCount = outcomes.indexOf(false);
    assertThat(outcomes.lastIndexOf(true)).isEqualTo(committedCount - 1);
    cluster.waitUntil("a later term starts", () -> node.state().getLeaderTerm() > term);
    List<Integer> values = node.state().getValues();
    assertThat(values.size()).isBetween(committedCount, 1024);
    assertThat(values).isEqualTo(IntStream.range(0, values.size()).boxed().toList());
  }

  @Test
  void entriesAfterOneThatJraftDroppedAreNeverApplied() throws Exception {
    Node node = startSingleNode(new RecordingStateMachine());
    long term = node.state().getLeaderTerm();
    assertThat(TestCluster.proposeValue(node, term, 0).join()).isTrue();

    RaftReplicas.commitAfterGap(node.replica(), RecordingStateMachine.encodeValue(2, 4));

    assertThat(node.state().getValues()).containsExactly(0);
  }

  @Test
  void failedTransferStartsLaterTermInsteadOfResumingOldOne() throws Exception {
    cluster.startNodes(1, 2, 3);
    cluster.commitEntries(10);
    cluster.waitForConvergence(1, 2, 3);
    cluster.moveLeadership(1);
    long term = cluster.getNode(1).state().getLeaderTerm();
    cluster.stopNodes(3);

    RaftReplicas.transferUnchecked(cluster.getNode(1).replica(), 3);

    cluster.waitUntil(
        "a later term starts", () -> cluster.waitForLeader().state().getLeaderTerm() > term);
    cluster.commitEntries(10);
    cluster.waitForConvergence(1, 2);
  }

  @Test
  void steppingDownStartsLaterTerm() throws Exception {
    Node node = startSingleNode(new RecordingStateMachine());
    long term = node.state().getLeaderTerm();

    node.replica().stepDown(term);

    assertThat(TestCluster.proposeValue(node, term, 0).join()).isFalse();
    cluster.waitUntil("a later term starts", () -> node.state().getLeaderTerm() > term);
    cluster.commitEntries(1);
  }

  private Node startSingleNode(RecordingStateMachine state) throws Exception {
    cluster.startNode(1, Set.of(1), state);
    return cluster.waitForLeader();
  }
}
