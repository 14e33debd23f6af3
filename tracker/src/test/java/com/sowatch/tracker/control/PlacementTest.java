package com.sowatch.tracker.control;

import static com.sowatch.tracker.control.TransferPacer.STABLE_PERIOD_MS;
import static com.sowatch.tracker.control.TransferPacer.TRANSFER_INTERVAL_MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.core.ShardStatistics;
import com.sowatch.core.routing.ShardLoad;
import com.sowatch.protocol.Endpoint;
import com.sowatch.replication.ReplicaStatus;
import java.net.URI;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs both planners against a model cluster in which every command succeeds. */
class PlacementTest {
  private final Map<String, Integer> leaderIds = new HashMap<>();
  private final Set<Integer> deadIds = new HashSet<>();
  private final Map<Integer, Long> mapVersions = new HashMap<>();
  private final Map<String, Long> terms = new HashMap<>();
  private final TransferPacer pacer = new TransferPacer();
  private boolean hasSamples = true;
  private Layout layout;

  @Property(tries = 40, seed = "1")
  void convergesToEqualCountsAfterNodesComeAndGo(
      @ForAll @IntRange(min = 3, max = 8) int founderCount,
      @ForAll @IntRange(min = 1, max = 24) int shardCount,
      @ForAll @IntRange(min = 1, max = 5) int addedCount,
      @ForAll boolean isDead) {
    foundCluster(founderCount, shardCount);
    for (int i = 0; i < addedCount; i++) {
      layout = layout.withNode(createNode(founderCount + i));
    }
    if (isDead) {
      deadIds.add(0);
    }
    layout = layout.withNode(layout.getNode(0).withState(TrackerNode.State.REMOVING));

    runUntilBalanced(Set.of());

    assertThat(layout.getMemberIds()).doesNotContain(0);
    assertThat(layout.groups()).allMatch(group -> Set.copyOf(group.replicaIds()).size() == 3);
    assertSpreadIsAtMostOne(
        id -> (int) layout.getShards().stream().filter(s -> s.replicaIds().contains(id)).count());
    assertSpreadIsAtMostOne(id -> Collections.frequency(createView().findShardLeaderIds(), id));
  }

  @Test
  void unreachableNodeIsReplacedOnlyAfterTheTimeout() {
    foundCluster(4, 4);
    deadIds.add(1);

    runUntilBalanced(Set.of());
    assertThat(layout.countReplicas(1)).isEqualTo(4);
    runUntilBalanced(Set.of(1));
    assertThat(layout.countReplicas(1)).isZero();
  }

  @Test
  void drainedNodeKeepsReplicasThatHaveNoOtherHost() {
    foundCluster(3, 6);
    layout = layout.withNode(layout.getNode(0).withState(TrackerNode.State.DRAINING));

    runUntilBalanced(Set.of());

    assertThat(layout.countReplicas(0)).isEqualTo(7);
    assertThat(leaderIds).doesNotContainValue(0);
  }

  @Test
  void nodeThatIsBehindOnTheMapGetsNoLeadership() {
    foundCluster(3, 6);
    mapVersions.put(2, 0L);

    runUntilBalanced(Set.of());

    assertThat(leaderIds).containsValue(1).doesNotContainValue(2);
  }

  @Test
  void moveIsAbandonedWhenItsTargetDies() {
    foundCluster(3, 1);
    Placement shard = layout.getShards().getFirst();
    layout = layout.withNode(createNode(3)).withGroup(shard.startChange(List.of(0, 1, 3)));
    deadIds.add(3);

    Layout planned = new ReplicaPlanner(createView(), Set.of()).planLayout();

    assertThat(planned.getShards().getFirst().replicaIds()).containsExactly(0, 1, 2);
  }

  @ParameterizedTest
  @CsvSource({"6, 12, 5", "24, 48, 6", "48, 96, 6"})
  void foundersShareShardsWithManyNodes(int nodeCount, int shardCount, int minNeighbourCount) {
    foundCluster(nodeCount, shardCount);

    for (int nodeId : layout.getMemberIds()) {
      assertThat(
              layout.getShards().stream()
                  .filter(shard -> shard.replicaIds().contains(nodeId))
                  .flatMap(shard -> shard.replicaIds().stream())
                  .filter(id -> id != nodeId)
                  .distinct())
          .hasSizeGreaterThanOrEqualTo(minNeighbourCount);
    }
  }

  @Test
  void balancingWaitsUntilNoElectionHasOccurredForTheStablePeriod() {
    foundCluster(3, 9);
    assertThat(runPacer(0)).isEmpty();
    terms.put("shard-1", 2L);
    assertThat(runPacer(STABLE_PERIOD_MS)).isEmpty();

    assertThat(runPacer(2 * STABLE_PERIOD_MS)).hasSize(1);
    assertThat(runPacer(2 * STABLE_PERIOD_MS + 1)).isEmpty();
    assertThat(runPacer(2 * STABLE_PERIOD_MS + TRANSFER_INTERVAL_MS)).hasSize(1);
  }

  @Test
  void balancingWaitsAfterNodeFailure() {
    foundCluster(3, 9);
    runPacer(0);
    deadIds.add(2);

    assertThat(runPacer(STABLE_PERIOD_MS)).isEmpty();
    assertThat(runPacer(2 * STABLE_PERIOD_MS)).hasSize(1);
  }

  @Test
  void shardThatIsLoadingIsNotBalanced() {
    foundCluster(3, 9);
    hasSamples = false;
    runPacer(0);

    assertThat(runPacer(STABLE_PERIOD_MS)).isEmpty();
  }

  @Test
  void drainingDoesNotWaitForTheStablePeriod() {
    foundCluster(3, 1);
    layout = layout.withNode(layout.getNode(0).withState(TrackerNode.State.DRAINING));

    assertThat(runPacer(0)).hasSize(2);
  }

  /** Performs and returns the transfers that start at {@code nowMs}. */
  private Map<Placement, Integer> runPacer(long nowMs) {
    ClusterView view = createView();
    pacer.recordView(view, nowMs);
    Map<Placement, Integer> transfers = pacer.selectTransfers(view, nowMs);
    transfers.forEach((group, targetId) -> {
      leaderIds.put(group.groupId(), targetId);
      terms.put(group.groupId(), terms.getOrDefault(group.groupId(), 1L) + 1);
    });
    return transfers;
  }

  private void foundCluster(int nodeCount, int shardCount) {
    leaderIds.clear();
    deadIds.clear();
    layout =
        Layout.foundCluster(
            IntStream.range(0, nodeCount).mapToObj(PlacementTest::createNode).toList(), shardCount);
  }

  private void runUntilBalanced(Set<Integer> failedIds) {
    for (int step = 0; step < 200; step++) {
      ClusterView view = createView();
      Map<Placement, Integer> transfers = LeaderPlanner.planTransfers(view);
      transfers.forEach((group, targetId) -> leaderIds.put(group.groupId(), targetId));
      layout = new ReplicaPlanner(view, failedIds).planLayout();
      if (transfers.isEmpty() && layout.equals(view.layout())) {
        return;
      }
      for (Placement group : layout.groups()) {
        assertThat(group.leavingIds()).hasSizeLessThan(2);
        layout = layout.withGroup(group.finishChange());
      }
    }
    throw new AssertionError("the planners did not converge: " + layout);
  }

  private void assertSpreadIsAtMostOne(ToIntFunction<Integer> count) {
    var counts = layout.getMemberIds().stream().mapToInt(count).summaryStatistics();
    assertThat(counts.getMax() - counts.getMin()).isLessThanOrEqualTo(1);
  }

  /** A group whose leader is gone elects its live replica with the lowest id. */
  private ClusterView createView() {
    for (Placement group : layout.groups()) {
      List<Integer> liveIds =
          group.replicaIds().stream().filter(id -> !deadIds.contains(id)).toList();
      if (!liveIds.contains(leaderIds.getOrDefault(group.groupId(), -1))) {
        leaderIds.put(group.groupId(), Collections.min(liveIds));
      }
    }
    SortedMap<Integer, NodeReport> reports = new TreeMap<>();
    for (TrackerNode node : layout.getMembers()) {
      List<ReplicaStatus> replicas =
          layout.groups().stream()
              .filter(group -> group.getHostIds().contains(node.id()))
              .map(group -> createStatus(group, node.id()))
              .toList();
      reports.put(
          node.id(),
          new NodeReport(
              node,
              "",
              false,
              0,
              mapVersions.getOrDefault(node.id(), 1L),
              List.of(),
              replicas,
              hasSamples ? createSamples() : List.of()));
    }
    reports.keySet().removeAll(deadIds);
    return new ClusterView(layout, reports);
  }

  private ReplicaStatus createStatus(Placement group, int nodeId) {
    int leaderId = leaderIds.get(group.groupId());
    var role = leaderId == nodeId ? ReplicaStatus.Role.LEADER : ReplicaStatus.Role.FOLLOWER;
    List<Integer> memberIds = group.isChanging() ? group.founderIds() : group.replicaIds();
    return new ReplicaStatus(
        group.groupId(),
        role,
        terms.getOrDefault(group.groupId(), 1L),
        leaderId,
        memberIds,
        0,
        0,
        "");
  }

  /** Large shards whose new leaders have not yet measured any viewer. */
  private List<NodeReport.LedShard> createSamples() {
    return IntStream.range(0, layout.getShards().size())
        .mapToObj(shardId ->
            new NodeReport.LedShard(
                new ShardLoad(shardId, 0, 0, List.of()), new ShardStatistics(10_000, 0, 0, 1)))
        .toList();
  }

  private static TrackerNode createNode(int id) {
    Endpoint address = Endpoint.fromIpv4(id, 1);
    return new TrackerNode(
        id, TrackerNode.State.ACTIVE, address, List.of(address), URI.create("x"));
  }
}
