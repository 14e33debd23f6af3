package com.sowatch.tracker.control;

import static com.sowatch.replication.HostSettings.DEFAULT_ELECTION_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.sowatch.replication.Messenger;
import com.sowatch.replication.ReplicationException;
import com.sowatch.tracker.control.NodeReport.Links;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LinkProbeTest extends ModelCluster {
  private Messenger.Handler pingHandler;
  private final Multiset<Integer> pingedIds = HashMultiset.create();
  private long nowNs;
  private boolean hasFaults = true;

  @Test
  void linkIsReportedWhileConsecutivePingsAreLateOrFail() throws InterruptedException {
    var probe = new LinkProbe(new MockMessenger(), DEFAULT_ELECTION_TIMEOUT, () -> nowNs);
    List<Integer> nodeIds = List.of(0, 1, 2, 3);
    for (int count = 0; count < LinkProbe.MIN_SAMPLE_COUNT; count++) {
      assertThat(probe.getLinks()).isEqualTo(Links.HEALTHY);
      probe.probeNodes(nodeIds);
    }
    assertThat(probe.getLinks()).isEqualTo(new Links(List.of(1), List.of(2)));

    hasFaults = false;
    probe.probeNodes(nodeIds);
    assertThat(probe.getLinks()).isEqualTo(Links.HEALTHY);
  }

  @Test
  void largeClusterPingsSharedGroupsInEachRoundAndOtherMembersInTurn() throws InterruptedException {
    foundCluster(30, 60);
    var probe = new LinkProbe(new MockMessenger(), DEFAULT_ELECTION_TIMEOUT, () -> nowNs);
    for (int count = 0; count < 30; count++) {
      probe.probeMembers(layout, 10);
    }

    assertThat(pingedIds.elementSet()).hasSize(29).doesNotContain(10);
    assertThat(pingedIds.size()).isLessThanOrEqualTo(30 * (2 * layout.countReplicas(10) + 1));
    layout.groups().stream()
        .filter(group -> group.getHostIds().contains(10))
        .flatMap(group -> group.getHostIds().stream().filter(id -> id != 10))
        .forEach(id -> assertThat(pingedIds.count(id)).isEqualTo(30));
  }

  @Test
  void runningNodeWhosePingsTimeOutIsSlow() throws InterruptedException {
    var probe = new LinkProbe(new MockMessenger(), DEFAULT_ELECTION_TIMEOUT, () -> nowNs);
    for (int count = 0; count < LinkProbe.MIN_SAMPLE_COUNT; count++) {
      pingHandler.handleRequest(2, new byte[1]).join();
      probe.probeNodes(List.of(2));
    }

    assertThat(probe.getLinks().slowIds()).containsExactly(2);
  }

  @Test
  void drainAvoidsTargetBehindSlowLink() {
    foundCluster(3, 6);
    links.put(0, new Links(List.of(1), List.of()));
    links.put(2, new Links(List.of(1), List.of()));
    layout = layout.withNode(createNode(0).withState(TrackerNode.State.DRAINING));

    runUntilBalanced(Set.of());

    assertThat(leaderIds.values()).containsOnly(2);
    assertThat(createView().isBalanced()).isTrue();
  }

  @Test
  void leaderWhoseLinksAreAllSlowStillHandsOver() {
    foundCluster(3, 6);
    links.put(0, new Links(List.of(1, 2), List.of()));

    runUntilBalanced(Set.of());

    assertThat(leaderIds.values()).contains(1, 2);
  }

  @Test
  void changingGroupIsLedByReplicaThatReachesTarget() {
    foundCluster(4, 1);
    Placement group = layout.groups().getFirst().startChange(List.of(0, 1, 3));
    layout = layout.withGroup(group);
    assertThat(ReplicaPlanner.isChangeDue(createView(), group)).isTrue();

    links.put(0, new Links(List.of(), List.of(3)));
    assertThat(ReplicaPlanner.isChangeDue(createView(), group)).isFalse();
    assertThat(runPacer(0)).containsEntry(group, 1);

    assertThat(ReplicaPlanner.isChangeDue(createView(), group)).isTrue();
  }

  /** Node 1 is slow, and node 2 is unreachable. */
  private final class MockMessenger implements Messenger {
    @Override
    public void registerHandler(String name, Handler handler) {
      pingHandler = handler;
    }

    @Override
    public CompletableFuture<byte[]> sendRequest(
        int nodeId, String name, byte[] request, Duration timeout) {
      pingedIds.add(nodeId);
      nowNs += DEFAULT_ELECTION_TIMEOUT.toNanos() + (hasFaults && nodeId == 1 ? 1 : 0);
      return hasFaults && nodeId == 2
          ? CompletableFuture.failedFuture(new ReplicationException("timeout"))
          : CompletableFuture.completedFuture(request);
    }
  }
}
