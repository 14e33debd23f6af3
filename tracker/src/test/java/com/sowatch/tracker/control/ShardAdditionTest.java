package com.sowatch.tracker.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sowatch.core.routing.RoutingTable;
import com.sowatch.replication.ReplicationException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShardAdditionTest extends ModelCluster {
  private static final int TITLE_COUNT = 4_000;

  @Test
  void titlesMoveOnceAndGraduallyAfterTheShardsAreAnnounced() {
    foundCluster(6, 6);
    List<Integer> firstHomeIds = findHomeIds();

    layout = Operations.addShards(layout, 12, layout.getMemberIds());

    assertThat(createRouting().directory().getShardCount()).isEqualTo(6);
    advanceStep();
    assertThat(createRouting().directory().getShardCount()).isEqualTo(12);
    assertThat(findHomeIds()).isEqualTo(firstHomeIds);
    long moveCount = 0;
    while (layout.addition() != null) {
      List<Integer> homeIds = findHomeIds();
      advanceStep();
      assertThat(countMoves(homeIds)).isLessThan(TITLE_COUNT * 7 / 100);
      moveCount += countMoves(homeIds);
    }
    assertThat(moveCount).isEqualTo(countMoves(firstHomeIds)).isBetween(1_800L, 2_200L);
  }

  @Test
  void announcementWaitsUntilEachEarlierShardHasLoggedTheCount() {
    foundCluster(3, 2);
    layout = Operations.addShards(layout, 4, layout.getMemberIds());
    assertThat(createRouting().createdShardCount()).isEqualTo(4);

    loggedShardCounts.putAll(Map.of(0, 4, 1, 2, 2, 4, 3, 4));
    assertThat(layout.addition().isCountLogged(createView())).isFalse();
    loggedShardCounts.putAll(Map.of(1, 4, 2, 0));
    assertThat(layout.addition().isCountLogged(createView())).isTrue();
  }

  @Test
  void addedShardsSpanZonesAndAreBalanced() {
    IntStream.range(0, 6).forEach(id -> zones.put(id, "zone-" + id / 2));
    foundCluster(6, 6);

    layout = Operations.addShards(layout, 12, layout.getMemberIds());
    runUntilBalanced(Set.of());

    assertThat(layout.groups())
        .allMatch(group -> group.replicaIds().stream().map(zones::get).distinct().count() == 3);
    assertSpreadIsAtMostOne(id -> Collections.frequency(createView().findShardLeaderIds(), id));
  }

  @Test
  void impossibleChangeIsRefusedAndRepeatedOneIsNot() {
    foundCluster(3, 6);
    List<Integer> nodeIds = layout.getMemberIds();
    Layout growing = Operations.addShards(layout, 8, nodeIds);

    assertThat(Operations.addShards(growing, 8, nodeIds)).isEqualTo(growing);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Operations.addShards(layout, 5, nodeIds))
        .withMessageContaining("shard_count");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Operations.addShards(layout, 8, List.of(0, 1)))
        .withMessageContaining("expected at least 3");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Operations.addShards(layout, 4096, nodeIds))
        .withMessageContaining("expected at most 64 for 3 active trackers");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Operations.addShards(growing, 9, nodeIds))
        .withMessageContaining("has not finished");
  }

  @Test
  void refusalBecauseOfUnreachableNodeLetsAnotherTrackerTry() {
    foundCluster(3, 6);
    var view = new ClusterView(layout, createView().reports().headMap(2));

    assertThatThrownBy(() -> Operations.addShards(layout, 8, view))
        .isInstanceOf(ReplicationException.class);
    assertThatIllegalArgumentException().isThrownBy(() -> Operations.addShards(layout, 5, view));
  }

  @Test
  void onlyClusterWithOneFounderAddsShardsWithOneReplica() {
    foundCluster(1, 2);
    assertThat(Operations.addShards(layout, 4, List.of(0)).getShards()).hasSize(4);

    foundCluster(3, 2);
    for (int nodeId : List.of(1, 2)) {
      layout = layout.withNode(createNode(nodeId).withState(TrackerNode.State.REMOVED));
    }
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Operations.addShards(layout, 4, List.of(0)))
        .withMessageContaining("expected at least 2");
  }

  private void advanceStep() {
    layout = layout.withAddition(layout.addition().advanceStep(true));
  }

  private long countMoves(List<Integer> oldHomeIds) {
    List<Integer> homeIds = findHomeIds();
    return IntStream.range(0, TITLE_COUNT)
        .filter(titleId -> !homeIds.get(titleId).equals(oldHomeIds.get(titleId)))
        .count();
  }

  private List<Integer> findHomeIds() {
    RoutingTable routing = createRouting();
    return IntStream.range(0, TITLE_COUNT).mapToObj(id -> routing.findShard(id, 0)).toList();
  }

  private RoutingTable createRouting() {
    return layout.createRouting(1, _ -> 0);
  }
}
