package com.sowatch.tracker.control;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Exchanges the leaders of two shards if the shards of a node or a zone then have more distinct
 * followers. {@link SuccessorPlanner} can spread a failure's load only over those followers.
 */
final class SwapPlanner {
  /** {@code failureDomain} is a node id or a zone. */
  private record Takeover(Object failureDomain, int followerId) {}

  private SwapPlanner() {}

  /** Returns the new leaders of two shards, which must move together, or an empty map. */
  static Map<Placement, Integer> planSwap(ClusterView view) {
    List<Placement> shards = view.layout().getShards();
    if (!shards.stream().allMatch(view::isHealthy)) {
      return Map.of();
    }
    List<Integer> leaderIds = new ArrayList<>(view.findShardLeaderIds());
    // A swap only prepares for a failure, which is not worth redirecting two busy shards.
    List<List<Integer>> targetIds =
        shards.stream()
            .map(shard ->
                BusyMoveFilter.isBusy(view, shard) ? List.<Integer>of() : view.findTargetIds(shard))
            .toList();
    long minCost = computeCost(view.layout(), leaderIds);
    Map<Placement, Integer> bestSwap = Map.of();
    for (int first = 0; first < shards.size(); first++) {
      for (int second = 0; second < first; second++) {
        if (!leaderIds.get(first).equals(leaderIds.get(second))
            && targetIds.get(first).contains(leaderIds.get(second))
            && targetIds.get(second).contains(leaderIds.get(first))
            && !hasSameReplicas(shards.get(first), shards.get(second))) {
          Collections.swap(leaderIds, first, second);
          long cost = computeCost(view.layout(), leaderIds);
          if (cost < minCost) {
            minCost = cost;
            bestSwap =
                Map.of(
                    shards.get(first), leaderIds.get(first),
                    shards.get(second), leaderIds.get(second));
          }
          Collections.swap(leaderIds, first, second);
        }
      }
    }
    return bestSwap;
  }

  private static boolean hasSameReplicas(Placement first, Placement second) {
    return first.replicaIds().containsAll(second.replicaIds());
  }

  /** Sums the squares of how many shards of each node, and of each zone, each node follows. */
  private static long computeCost(Layout layout, List<Integer> leaderIds) {
    Map<Takeover, Long> counts = new HashMap<>();
    for (int shardId = 0; shardId < leaderIds.size(); shardId++) {
      TrackerNode leader = layout.getNode(leaderIds.get(shardId));
      for (int followerId : layout.groups().get(shardId).replicaIds()) {
        if (followerId != leader.id()) {
          counts.merge(new Takeover(leader.id(), followerId), 1L, Long::sum);
          if (leader.zone() != null) {
            counts.merge(new Takeover(leader.zone(), followerId), 1L, Long::sum);
          }
        }
      }
    }
    return counts.values().stream().mapToLong(count -> count * count).sum();
  }
}
