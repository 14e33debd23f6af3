package com.sowatch.tracker.control;

import static com.sowatch.tracker.control.TransferPacer.STABLE_PERIOD_MS;
import static com.sowatch.tracker.control.TransferPacer.TRANSFER_INTERVAL_MS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlacementTest extends ModelCluster {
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
  void leaderThatCannotObtainTheMapLosesAllShardsAtOnce() {
    foundCluster(3, 9);
    runUntilBalanced(Set.of());
    mapVersions.put(0, 0L);
    assertThat(runPacer(0)).isEmpty();

    staleMapIds.add(0);
    runPacer(1);

    assertThat(leaderIds).doesNotContainValue(0);
    assertThat(createView().planSuccessors()).doesNotContain(0);
  }

  @Test
  void leaderStaysIfNoReplicaHasNewerMap() {
    foundCluster(3, 9);
    runUntilBalanced(Set.of());

    staleMapIds.addAll(List.of(0, 1, 2));

    assertThat(runPacer(0)).isEmpty();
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
}
