package com.sowatch.tracker.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.core.runtime.ThreadLoad;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Six nodes with twelve shards, each on a thread of its own. */
class BusyMoveTest extends ModelCluster {
  private static final int SHARD_COUNT = 12;
  private static final int SETTLING_SECONDS = BusyMoveFilter.SETTLING_MS / 1_000;
  private static final int OVERLOAD_SECONDS = BusyMoveFilter.MIN_OVERLOAD_MS / 1_000;

  private record Move(int seconds, int sourceId, int targetId) {}

  private final Map<Integer, Double> utilizationsByNodeId = new HashMap<>();
  private double shardRate = 20_000;
  private int nowSeconds;
  private int maxShardCount;

  @BeforeEach
  void startCluster() {
    foundCluster(6, SHARD_COUNT);
    runUntilBalanced(Set.of());
    runCluster(30);
  }

  @Test
  void mildOverloadMovesAShardOnlyOnceItHasLasted() {
    utilizationsByNodeId.put(0, 0.85);

    assertThat(runCluster(OVERLOAD_SECONDS)).isEmpty();
    assertThat(runCluster(1)).hasSize(1);
  }

  @Test
  void saturatedThreadLosesItsShardAtOnce() {
    utilizationsByNodeId.put(0, 1.0);

    assertThat(runCluster(1)).hasSize(1);
  }

  @Test
  void pacedThreadLosesItsShardAtOnce() {
    utilizationsByNodeId.put(0, 1.2);

    assertThat(runCluster(1)).hasSize(1);
  }

  @Test
  void quietShardDoesNotWait() {
    shardRate = BusyMoveFilter.MIN_BUSY_RATE - 1;
    utilizationsByNodeId.put(0, 0.85);

    assertThat(runCluster(1)).hasSize(1);
  }

  @Test
  void noNodeGetsMoreShardsThanItIsSizedFor() {
    IntStream.range(0, 4).forEach(nodeId -> utilizationsByNodeId.put(nodeId, 1.2));

    assertThat(runCluster(200)).isNotEmpty();
    assertThat(maxShardCount).isEqualTo(3);
  }

  @Test
  void restartedNodeGetsEachShardAfterTheLastMoveHasSettled() {
    deadIds.add(0);
    runCluster(60);
    deadIds.clear();

    List<Move> moves = runCluster(200);

    assertSpreadIsAtMostOne(id -> Collections.frequency(createView().findShardLeaderIds(), id));
    assertThat(moves).filteredOn(move -> move.targetId() == 0).hasSizeGreaterThan(1);
    for (Move move : moves) {
      assertThat(moves)
          .filteredOn(other -> other.seconds() < move.seconds())
          .filteredOn(
              other -> List.of(other.sourceId(), other.targetId()).contains(move.targetId()))
          .allMatch(other -> move.seconds() - other.seconds() >= SETTLING_SECONDS);
    }
  }

  @Test
  void lastMoveOfAChainGoesFirst() {
    List<Integer> shardLeaderIds = createView().findShardLeaderIds();
    Placement first = layout.getShards().get(shardLeaderIds.indexOf(0));
    Placement last = layout.getShards().get(shardLeaderIds.indexOf(1));
    List<Map<Placement, Integer>> chain = List.of(Map.of(first, 1), Map.of(last, 2));

    assertThat(chain)
        .filteredOn(move -> new BusyMoveFilter().isAllowed(createView(), move, chain, 0))
        .containsExactly(chain.getLast());
  }

  @Test
  void overloadedShardDoesNotWaitForASettlingNodeBelowTheMeanCount() {
    Placement overloaded = layout.getShards().get(createView().findShardLeaderIds().indexOf(0));
    int targetId = createView().findFollowerIds(overloaded).getFirst();
    Placement other = layout.getShards().get(createView().findShardLeaderIds().indexOf(targetId));
    int otherId =
        createView().findFollowerIds(other).stream()
            .filter(id -> id != 0)
            .findFirst()
            .orElseThrow();
    var filter = new BusyMoveFilter();
    filter.recordMove(createView(), Map.of(other, otherId), 0);
    utilizationsByNodeId.put(0, 1.2);
    loads.put(0, createLoad(0, createView().findShardLeaderIds()));
    Map<Placement, Integer> move = Map.of(overloaded, targetId);
    assertThat(filter.isAllowed(createView(), move, List.of(move), 5_000)).isFalse();

    leaderIds.put(other.groupId(), otherId);

    assertThat(filter.isAllowed(createView(), move, List.of(move), 5_000)).isTrue();
  }

  @Test
  void drainedNodeHandsOverWithoutSettling() {
    layout = layout.withNode(layout.getNode(0).withState(TrackerNode.State.DRAINING));

    runCluster(TransferPacer.TRANSFER_INTERVAL_MS / 1_000 + 1);

    assertThat(createView().findShardLeaderIds()).doesNotContain(0);
  }

  private List<Move> runCluster(int durationSeconds) {
    List<Move> moves = new ArrayList<>();
    for (int step = 0; step < durationSeconds; step++, nowSeconds++) {
      List<Integer> shardLeaderIds = createView().findShardLeaderIds();
      for (int nodeId : layout.getMemberIds()) {
        loads.put(nodeId, createLoad(nodeId, shardLeaderIds));
        maxShardCount = Math.max(maxShardCount, Collections.frequency(shardLeaderIds, nodeId));
      }
      ClusterView view = createView();
      runPacer(1_000L * nowSeconds)
          .forEach((group, id) -> moves.add(new Move(nowSeconds, view.findLeaderId(group), id)));
    }
    return moves;
  }

  private NodeLoad createLoad(int nodeId, List<Integer> shardLeaderIds) {
    double utilization = utilizationsByNodeId.getOrDefault(nodeId, 0.3);
    List<ThreadLoad> threads = new ArrayList<>();
    List<Integer> overloadedIndexes = new ArrayList<>();
    for (int shardId = 0; shardId < SHARD_COUNT; shardId++) {
      boolean isLed = shardLeaderIds.get(shardId) == nodeId;
      threads.add(
          isLed ? new ThreadLoad(utilization, Map.of(shardId, shardRate)) : ThreadLoad.IDLE);
      if (isLed && utilization >= LoadHistory.OVERLOAD_UTILIZATION) {
        overloadedIndexes.add(shardId);
      }
    }
    boolean isSlow = utilization >= LoadHistory.OVERLOAD_UTILIZATION;
    return new NodeLoad(
        threads,
        overloadedIndexes,
        isSlow ? Math.min(1, utilization) / shardRate : 0,
        0,
        false,
        false,
        0.0);
  }
}
