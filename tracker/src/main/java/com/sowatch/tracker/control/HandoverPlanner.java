package com.sowatch.tracker.control;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Chooses the new leaders of a stopping node's groups. The others have the least capacity to spare
 * until it is back, so this evens out their exchange rates, not their shard counts.
 */
final class HandoverPlanner {
  /**
   * A successor has prepared for its shard and is second in clients' routes, which is worth this
   * share of the shard's rate.
   */
  private static final double SUCCESSOR_BONUS = 0.5;

  private HandoverPlanner() {}

  /** Returns the new leader of each group that {@code nodeId} can hand over. */
  static Map<Placement, Integer> planTransfers(ClusterView view, int nodeId) {
    Map<Placement, Integer> transfers = new LinkedHashMap<>(LeaderPlanner.planTransfers(view));
    transfers.keySet().removeIf(group -> view.findLeaderId(group) != nodeId);
    Map<Integer, Double> ratesByNodeId = new HashMap<>();
    for (Placement shard : view.layout().getShards()) {
      ratesByNodeId.merge(view.findLeaderId(shard), view.getWeight(shard), Double::sum);
    }
    List<Placement> shards =
        transfers.keySet().stream()
            .filter(group -> !group.isControlGroup())
            .sorted(Comparator.comparingDouble(view::getWeight).reversed())
            .toList();
    for (Placement shard : shards) {
      double rate = view.getWeight(shard);
      int successorId = view.layout().getSuccessorId(view.layout().groups().indexOf(shard));
      int fallbackId = Objects.requireNonNull(transfers.get(shard));
      int targetId =
          view.findTargetIds(shard).stream()
              .filter(id -> id != nodeId)
              .min(
                  Comparator.comparingDouble(id ->
                      ratesByNodeId.getOrDefault(id, 0.0)
                          - (id == successorId ? SUCCESSOR_BONUS * rate : 0)))
              .orElse(fallbackId);
      transfers.put(shard, targetId);
      ratesByNodeId.merge(targetId, rate, Double::sum);
    }
    return transfers;
  }
}
