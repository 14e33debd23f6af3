package com.sowatch.tracker.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoadPlacementTest extends LoadedModelCluster {
  @Test
  void slowNodeLosesItsShardsAndIsRetriedAtGrowingIntervals() {
    startCluster(3, 6);
    slowdowns.put(1, 3.0);

    assertThat(runCluster(60)).hasSize(2);
    assertThat(createView().findShardLeaderIds()).doesNotContain(1);
    assertThat(createView().planSuccessors()).doesNotContain(1);
    assertThat(maxUtilization).isLessThan(0.4);
    assertThat(runCluster(500)).isEmpty();

    // One shard goes there and back after 10 minutes, and again after 20 more.
    assertThat(runCluster(2_400)).hasSize(2 * 2);
  }

  @Test
  void nodeThatIsFastAgainGetsItsShardsBack() {
    startCluster(3, 6);
    slowdowns.put(1, 3.0);
    runCluster(60);
    slowdowns.clear();

    assertThat(runCluster(700)).hasSize(2);
    assertThat(Collections.frequency(createView().findShardLeaderIds(), 1)).isEqualTo(2);
  }

  @Test
  void shardsThatOverloadOneThreadAreSeparated() {
    foundCluster(3, 9);
    IntStream.range(0, 9)
        .forEach(id -> leaderIds.put("shard-" + id, id == 7 ? 0 : (id + id / 6) % 3));
    leaderIds.put("shard-8", 2);
    assertThat(createView().findShardLeaderIds()).containsExactly(0, 1, 2, 0, 1, 2, 1, 0, 2);
    shardUtilization = 0.45;

    runCluster(60);

    assertThat(maxUtilization).isLessThan(0.5);
    assertThat(runCluster(700)).isEmpty();
    assertSpreadIsAtMostOne(id -> Collections.frequency(createView().findShardLeaderIds(), id));
  }

  @Test
  void nothingMovesWhenEveryNodeIsOverloaded() {
    startCluster(3, 6);
    shardUtilization = 0.9;

    assertThat(runCluster(120)).isEmpty();
  }

  @Test
  void lateCommitsMoveNoShardBetweenOverloadedNodes() {
    startCluster(3, 6);
    shardUtilization = 1.5;
    runCluster(10);

    int leaderId = createView().findShardLeaderIds().getFirst();
    lateShardIds.put(leaderId, List.of(0));

    assertThat(runCluster(60)).isEmpty();
  }

  @Test
  void overloadedNodeWithFewerShardsGetsNoMore() {
    startCluster(3, 6);
    shardUtilization = 1.5;
    runCluster(10);

    int shardId = createView().findShardLeaderIds().indexOf(0);
    leaderIds.put("shard-" + shardId, 1);

    assertThat(runCluster(60)).isEmpty();
  }

  @Test
  void overloadedNodeThatIsDrainedStillHandsOver() {
    startCluster(3, 6);
    shardUtilization = 1.5;
    runCluster(10);

    layout = layout.withNode(layout.getNode(1).withState(TrackerNode.State.DRAINING));
    runCluster(20);

    assertThat(createView().findShardLeaderIds()).doesNotContain(1);
  }

  @Test
  void nodeGetsNoShardUntilItHasWarmedUp() {
    warmingUpIds.add(2);
    startCluster(3, 6);
    layout = layout.withNode(layout.getNode(1).withState(TrackerNode.State.DRAINING));
    runCluster(30);
    assertThat(createView().findShardLeaderIds()).containsOnly(0);

    warmingUpIds.clear();

    assertThat(runCluster(60)).hasSize(3);
  }

  @Test
  void nodeGetsNoShardUntilAllItsReplicasHaveCaughtUp() {
    startCluster(3, 6);
    deadIds.add(2);
    runCluster(30);
    deadIds.clear();
    recoveringGroupIds.put(2, "shard-0");
    assertThat(runCluster(60)).isEmpty();

    recoveringGroupIds.clear();

    assertThat(runCluster(60)).hasSize(2);
  }

  @Test
  void restartedNodeKeepsTheShardThatOverloadsItsUncompiledCode() {
    startCluster(3, 6);
    deadIds.add(2);
    runCluster(30);
    deadIds.clear();
    histories.remove(2);
    slowdowns.put(2, 3.0);
    while (!createView().findShardLeaderIds().contains(2)) {
      runCluster(1);
    }
    assertThat(runCluster(LoadHistory.COLD_SAMPLE_COUNT - 5)).isEmpty();
    slowdowns.clear();

    assertThat(runCluster(30)).hasSize(1);
    assertThat(Collections.frequency(createView().findShardLeaderIds(), 2)).isEqualTo(2);
  }

  @Test
  void clusterIsBalancedOnlyOnceARestartedNodeHasSettled() {
    startRestartedNodeWithOneShard();
    slowdowns.clear();

    assertThat(runCluster(LoadHistory.SETTLING_SAMPLE_COUNT - 5)).hasSize(1);
    assertThat(createView().isBalanced()).isFalse();
    runCluster(5);
    assertThat(createView().isBalanced()).isTrue();
  }

  @Test
  void leavingNodeAlsoHandsOverToANodeWhoseOverloadHasEnded() {
    startCluster(3, 6);
    startCrowd(2, RATE);
    burstFactors.put(2, 1.2);
    slowdowns.put(2, 3.0);
    runCluster(15);
    burstFactors.clear();
    slowdowns.clear();
    runCluster(30);
    layout = layout.withNode(layout.getNode(1).withState(TrackerNode.State.DRAINING));

    assertThat(LeaderPlanner.planTransfers(createView()).values()).contains(2);
  }

  @Test
  void leavingNodeAlsoHandsOverToARestartedNodeThatIsSaturated() {
    startRestartedNodeWithOneShard();
    layout = layout.withNode(layout.getNode(1).withState(TrackerNode.State.DRAINING));

    assertThat(LeaderPlanner.planTransfers(createView()).values()).contains(2);
  }

  @Test
  void nodeWhoseThreadsAreAllOverloadedLosesItsSmallestShard() {
    shardUtilization = 0.2;
    shardSizes.putAll(Map.of(0, 1.3, 1, 1.3, 2, 1.3));
    startCluster(3, 6);
    slowdowns.put(1, 5.0);

    assertThat(runCluster(60).getFirst().groupId()).isIn("shard-3", "shard-4", "shard-5");
  }

  @ParameterizedTest
  @CsvSource({"0.3", "1.5"})
  void busyShardsAreNeverSwapped(double firstUtilization) {
    foundCluster(6, 12);
    LeaderPlanner.planTransfers(createView())
        .forEach((group, targetId) -> leaderIds.put(group.groupId(), targetId));
    assertThat(SwapPlanner.planSwap(createView())).isNotEmpty();
    shardUtilization = firstUtilization;
    assertThat(runCluster(10)).isEmpty();
    shardUtilization = 0.3;

    assertThat(runCluster(TransferPacer.SWAP_DELAY_MS / 1_000 + 60)).isEmpty();
    assertThat(createView().isBalanced()).isTrue();
  }

  @Test
  void swapWaitsUntilLongAfterAnOverload() {
    shardRate = BusyMoveFilter.MIN_BUSY_RATE / 2.0;
    foundCluster(6, 12);
    LeaderPlanner.planTransfers(createView())
        .forEach((group, targetId) -> leaderIds.put(group.groupId(), targetId));
    assertThat(SwapPlanner.planSwap(createView())).isNotEmpty();
    shardUtilization = 1.5;
    runCluster(10);
    shardUtilization = 0.3;

    assertThat(runCluster(TransferPacer.SWAP_DELAY_MS / 1_000 - 1)).isEmpty();
    assertThat(runCluster(30)).isNotEmpty();
  }

  @Test
  void leavingNodeSpreadsItsShardsAlthoughOneNodeLeadsNone() {
    foundCluster(3, 3);
    leaderIds.putAll(Map.of("shard-0", 1, "shard-1", 1, "shard-2", 2, "control", 2));
    layout = layout.withNode(layout.getNode(1).withState(TrackerNode.State.DRAINING));

    assertThat(LeaderPlanner.planTransfers(createView()).values()).containsExactlyInAnyOrder(0, 2);
  }

  @ParameterizedTest
  @CsvSource({"1.0, 1", "3.0, 0"})
  void stoppingNodeSparesTheLeaderOfALargeShard(double shardSize, int expectedCount) {
    shardUtilization = 0.1;
    shardSizes.put(0, shardSize);
    startCluster(3, 6);
    int largeLeaderId = createView().findShardLeaderIds().getFirst();
    int stoppingId = (largeLeaderId + 1) % 3;
    layout = layout.withNode(layout.getNode(stoppingId).withState(TrackerNode.State.DRAINING));

    Map<Placement, Integer> transfers = HandoverPlanner.planTransfers(createView(), stoppingId);

    transfers.keySet().removeIf(Placement::isControlGroup);
    assertThat(transfers).hasSize(2).doesNotContainValue(stoppingId);
    assertThat(Collections.frequency(transfers.values(), largeLeaderId)).isEqualTo(expectedCount);
  }

  @Test
  void slowNodeIsRetriedWithTheSmallestShard() {
    shardSizes.putAll(Map.of(0, 1.3, 1, 1.2, 2, 1.1, 5, 0.9));
    startCluster(3, 6);
    slowdowns.put(1, 4.0);
    runCluster(60);
    assertThat(createView().findShardLeaderIds()).doesNotContain(1);

    assertThat(runCluster(700).getFirst().groupId()).isEqualTo("shard-5");
  }

  @Test
  void pastBurstExcludesNoNodeFromTheSuccessors() {
    startCluster(3, 6);
    startCrowd(1, RATE);
    burstFactors.put(1, 3.0);
    runCluster(15);
    burstFactors.clear();
    joinRatesByShardId.clear();
    runCluster(30);

    assertThat(Collections.frequency(createView().planSuccessors(), 1)).isEqualTo(2);
  }

  @Test
  void successorIsNotTheNodeWhoseThreadTheShardWouldOverload() {
    shardUtilization = 0.45;
    startCluster(4, 8);
    List<Integer> shardLeaderIds = createView().findShardLeaderIds();

    List<Integer> successorIds = createView().planSuccessors();

    assertThat(successorIds.get(0)).isNotEqualTo(shardLeaderIds.get(THREAD_COUNT));
    assertThat(successorIds.get(THREAD_COUNT)).isNotEqualTo(shardLeaderIds.get(0));
  }

  @Test
  void shardDoesNotMoveFromOneOverloadToAMilderOne() {
    startCluster(3, 3);
    shardUtilization = 1.1;
    slowdowns.put(1, 3.0);

    assertThat(runCluster(120)).isEmpty();
  }

  @Test
  void busyShardDoesNotMoveToIdleNodeOfUnknownSpeed() {
    shardUtilization = 0.5;
    startCluster(3, 2);
    for (int step = 0; step < 8; step++) {
      shardUtilization += 0.05;
      assertThat(runCluster(30)).isEmpty();
    }
  }

  @Test
  void shardOfSlowNodeMovesToIdleNode() {
    startCluster(3, 2);
    List<Integer> shardLeaderIds = createView().findShardLeaderIds();
    slowdowns.put(shardLeaderIds.getFirst(), 3.0);

    assertThat(runCluster(60)).hasSize(1);
    assertThat(createView().findShardLeaderIds().getFirst()).isNotIn(shardLeaderIds);
  }

  @Test
  void slowerNodeIsNoSuccessorAlthoughItIsNotOverloaded() {
    startCluster(3, 6);
    runUntilBalanced(Set.of());
    assertThat(layout.successorIds()).contains(1);
    slowdowns.put(1, 1.6);

    assertThat(runCluster(180)).isEmpty();

    assertThat(createView().planSuccessors()).doesNotContain(1);
  }

  @Test
  void noiseInCostChangesNoSuccessor() {
    startCluster(6, 12);
    runUntilBalanced(Set.of());

    for (int step = 0; step < 100; step++) {
      runCluster(1);
      assertThat(createView().planSuccessors()).isEqualTo(layout.successorIds());
    }
  }

  @Test
  void nodeThatIsPacedOnAndOffLosesOnlyTheShardThatItCannotCarry() {
    startCluster(6, 12);
    deadIds.add(0);
    List<Integer> shardLeaderIds = createView().findShardLeaderIds();
    int weakId =
        shardLeaderIds.stream()
            .filter(id -> Collections.frequency(shardLeaderIds, id) == 3)
            .findFirst()
            .orElseThrow();
    List<Placement> movedGroups = new ArrayList<>();

    for (int step = 0; step < 60; step++) {
      boolean isPaced =
          step % 3 > 0 && Collections.frequency(createView().findShardLeaderIds(), weakId) == 3;
      slowdowns.put(weakId, isPaced ? 3.5 : 1.0);
      movedGroups.addAll(runCluster(1));
      assertThat(movedGroups).hasSize(step < 8 ? 0 : 1);
    }
  }

  @Test
  void briefOverloadMovesNothing() {
    startCluster(3, 6);
    slowdowns.put(1, 3.0);
    assertThat(runCluster(LoadHistory.MIN_OVERLOADED_SAMPLE_COUNT - 1)).isEmpty();
    slowdowns.clear();

    assertThat(runCluster(60)).isEmpty();
  }

  @Test
  void overloadThatEndsOnAllNodesWithinSecondsMovesNothing() {
    startCluster(3, 3);
    layout.getMemberIds().forEach(nodeId -> slowdowns.put(nodeId, 5.0));
    assertThat(runCluster(30)).isEmpty();
    slowdowns.remove(1);
    assertThat(runCluster(7)).isEmpty();
    slowdowns.clear();

    assertThat(runCluster(60)).isEmpty();
  }

  @Test
  void smallShardStaysWhenAnOverloadOfAllNodesEnds() {
    int largeLeaderId = startClusterWithOneLargeShard();
    layout.getMemberIds().forEach(nodeId -> slowdowns.put(nodeId, 10.0));
    slowdowns.put(largeLeaderId, 5.0);
    assertThat(runCluster(30)).isEmpty();
    slowdowns.remove(largeLeaderId);
    assertThat(runCluster(2)).isEmpty();
    slowdowns.clear();

    assertThat(runCluster(60)).isEmpty();
  }

  @Test
  void smallShardStaysWhenAnOverloadOfAllNodesBegins() {
    int largeLeaderId = startClusterWithOneLargeShard();
    layout.getMemberIds().forEach(nodeId -> slowdowns.put(nodeId, 10.0));
    slowdowns.remove(largeLeaderId);
    assertThat(runCluster(2)).isEmpty();
    slowdowns.put(largeLeaderId, 5.0);

    assertThat(runCluster(30)).isEmpty();
  }

  @Test
  void nodeTakesNoLoadForAMinuteAfterACrowdHasSaturatedIt() {
    startCluster(3, 6);
    joinsPerSecond = 0.1 * RATE;
    shardUtilization = 0.9;
    runCluster(4);
    joinsPerSecond = 0;
    shardUtilization = 0.3;
    slowdowns.put(1, 3.0);

    assertThat(runCluster(TransferPacer.CROWD_MEMORY_MS / 1_000 - 1)).isEmpty();
    assertThat(runCluster(60)).hasSize(2);
  }

  @Test
  void crowdThatSaturatesEveryNodeMovesNothing() {
    startCluster(3, 6);
    shardUtilization = 0.9;
    joinsPerSecond = 0.1 * RATE;

    assertThat(runCluster(60)).isEmpty();
  }

  @Test
  void crowdOnEveryNodeMovesOnlyTheShardsOfASlowOneAndOverloadsNoTarget() {
    startCluster(3, 6);
    slowdowns.put(1, 3.0);
    joinsPerSecond = 0.1 * RATE;

    assertThat(runCluster(60)).hasSize(2);
    assertThat(createView().findShardLeaderIds()).doesNotContain(1);
    assertThat(maxUtilization).isLessThan(LoadHistory.OVERLOAD_UTILIZATION);
  }

  @Test
  void overloadThatTheJoinsOfItsOwnShardsExplainMovesNothing() {
    startCluster(3, 6);
    slowdowns.put(1, 3.0);
    startCrowd(1, 0.25 * RATE);

    assertThat(runCluster(60)).isEmpty();
  }

  @Test
  void overloadMovesNothingDuringFailover() {
    startCluster(4, 8);
    slowdowns.put(1, 3.0);
    deadIds.add(0);

    assertThat(runCluster(TransferPacer.OVERLOAD_STABLE_PERIOD_MS / 1_000)).isEmpty();
    assertThat(runCluster(2)).hasSize(1);
  }

  private void startCrowd(int nodeId, double joinRate) {
    List<Integer> shardLeaderIds = createView().findShardLeaderIds();
    IntStream.range(0, shardLeaderIds.size())
        .filter(shardId -> shardLeaderIds.get(shardId) == nodeId)
        .forEach(shardId -> joinRatesByShardId.put(shardId, joinRate));
  }

  private void startRestartedNodeWithOneShard() {
    startCluster(3, 6);
    deadIds.add(2);
    runCluster(30);
    deadIds.clear();
    histories.remove(2);
    slowdowns.put(2, 3.0);
    while (!createView().findShardLeaderIds().contains(2)) {
      runCluster(1);
    }
    runCluster(2);
  }

  /** Returns the leader of the shard that is twice as large as the other two. */
  private int startClusterWithOneLargeShard() {
    shardUtilization = 0.12;
    shardSizes.put(0, 2.0);
    startCluster(3, 3);
    return createView().findShardLeaderIds().getFirst();
  }
}
