package com.sowatch.tracker.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Twelve nodes in three zones, whose 24 shards each need 42% of a thread. */
class StarvedNodeTest extends LoadedModelCluster {
  private static final int STARVED_ID = 1;

  @BeforeEach
  void startZones() {
    IntStream.range(0, 12).forEach(nodeId -> zones.put(nodeId, "zone" + nodeId % 3));
    portCount = THREAD_COUNT;
    shardUtilization = 0.42;
    hasSpareProcessors = true;
    foundCluster(12, 24);
    runUntilBalanced(Set.of());
    runCluster(40);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.1})
  void starvedNodeLosesItsShardsInSecondsEvenWhileAllShardsAdmitACrowd(double joinShare) {
    joinsPerSecond = joinShare * RATE;
    speeds.put(STARVED_ID, 0.4);

    assertThat(runCluster(12)).hasSize(2);

    assertThat(countShards(STARVED_ID)).isZero();
  }

  @Test
  void nodeLeadsNothingUntilItsSpeedHasReturned() {
    speeds.put(STARVED_ID, 0.4);
    runCluster(60);
    assertThat(runCluster(120)).isEmpty();
    assertThat(createView().planSuccessors()).doesNotContain(STARVED_ID);
    speeds.clear();

    runCluster(20);
    assertThat(createView().planSuccessors()).contains(STARVED_ID);
    runCluster(40);

    assertSpreadIsAtMostOne(this::countShards);
    assertThat(countShards(STARVED_ID)).isEqualTo(2);
  }

  @Test
  void nodeThatHasLostOneShardGetsItBackOnceTheOtherIsCheapAgain() {
    slowdowns.put(STARVED_ID, 2.5);
    assertThat(runCluster(6)).hasSize(1);
    slowdowns.clear();

    runCluster(40);

    assertThat(countShards(STARVED_ID)).isEqualTo(2);
  }

  @Test
  void nodeThatIsFastOnlyWhileIdleIsRetriedAtGrowingIntervals() {
    isIdleNodeFast = true;
    speeds.put(STARVED_ID, 0.4);
    runCluster(12);
    refusingSeconds = 0;

    runCluster(600);

    assertThat(refusingSeconds).isBetween(1, 4 * LoadHistory.MIN_OVERLOADED_SAMPLE_COUNT);
  }

  @Test
  void slowNodeWithRoomForOneSmallShardGetsNoLargeOne() {
    int shardId = createView().findShardLeaderIds().indexOf(STARVED_ID);
    int otherId = createView().findShardLeaderIds().lastIndexOf(STARVED_ID);
    shardSizes.put(shardId, 0.7);
    Placement other = layout.getShards().get(otherId);
    leaderIds.put(other.groupId(), createView().findFollowerIds(other).getFirst());
    slowdowns.put(STARVED_ID, 2.4);
    refusingSeconds = 0;

    runCluster(120);

    assertThat(refusingSeconds).isZero();
  }

  @Test
  void starvedNodeThatWasNeverOverloadedGetsNoShardAndIsNoSuccessor() {
    shardUtilization = 0.2;
    speeds.put(STARVED_ID, 0.3);
    deadIds.add(STARVED_ID);
    runCluster(60);
    deadIds.clear();

    assertThat(runCluster(60)).isEmpty();
    assertThat(createView().planSuccessors()).doesNotContain(STARVED_ID);
  }

  @Test
  void packetLimitOfAHealthyNodeMovesAShardOnlyOnceItHasLasted() {
    packetLimitUses.put(STARVED_ID, 1.2);

    assertThat(runCluster(BusyMoveFilter.MIN_OVERLOAD_MS / 1_000)).isEmpty();
    assertThat(runCluster(6)).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4, 5, 7})
  void besideAStarvedNodeEachMoveAfterARestartGoesToTheRestartedNode(int restartedId) {
    speeds.put(STARVED_ID, 0.4);
    runCluster(30);
    deadIds.add(restartedId);
    runCluster(60);
    deadIds.clear();

    assertThat(runCluster(100)).isNotEmpty().hasSize(countShards(restartedId));
  }

  @Test
  void shardWithoutARateDoesNotReturnToTheNodeThatItHasOverloaded() {
    slowdowns.put(STARVED_ID, 2.5);
    Placement moved = runCluster(12).getFirst();
    runCluster(1);

    loads.put(createView().findLeaderId(moved), NodeLoad.IDLE);

    assertThat(createView().findTargetIds(moved)).doesNotContain(STARVED_ID);
  }

  @Test
  void starvedNodeLosesItsShardsSoonAfterAnOverloadOfAllNodes() {
    shardUtilization = 1;
    runCluster(15);
    shardUtilization = 0.42;
    shardRate = 1.1 * RATE;
    speeds.put(STARVED_ID, 0.4);

    assertThat(runCluster(25)).isNotEmpty();
  }

  @Test
  void zoneLossAfterARecoveryLoadsNoNodeWithFiveShardsAndEndsEven() {
    speeds.put(STARVED_ID, 0.4);
    runCluster(60);
    speeds.clear();
    runCluster(60);
    layout = layout.withSuccessors(createView().planSuccessors());

    deadIds.addAll(List.of(0, 3, 6, 9));

    assertThat(layout.getMemberIds()).allMatch(nodeId -> countShards(nodeId) <= 4);
    runCluster(60);
    assertThat(layout.getMemberIds()).allMatch(nodeId -> countShards(nodeId) <= 3);
  }

  private int countShards(int nodeId) {
    return Collections.frequency(createView().findShardLeaderIds(), nodeId);
  }
}
