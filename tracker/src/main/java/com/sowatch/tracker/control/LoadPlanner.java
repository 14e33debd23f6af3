package com.sowatch.tracker.control;

import com.sowatch.core.runtime.ThreadLoad;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;

/**
 * Moves a leadership off an overloaded serving thread, and keeps other moves from overloading one.
 * A move off needs a larger margin than would allow the move back, so a shard does not oscillate.
 */
final class LoadPlanner {
  static final double SAFE_UTILIZATION = 0.6;

  private static final double MIN_GAIN = 0.2;

  /** Joins above this share of the exchanges are a crowd, whose cost would move with the shard. */
  private static final double MAX_JOIN_SHARE = 0.02;

  private LoadPlanner() {}

  /** Returns one transfer, to the least busy node that is clearly better, or an empty map. */
  static Map<Placement, Integer> planTransfer(ClusterView view) {
    for (Map.Entry<Integer, NodeReport.LedShard> each : view.findLedShards().entrySet()) {
      int shardId = each.getKey();
      Placement group = view.layout().groups().get(shardId);
      NodeLoad source = view.getLoad(view.findLeaderId(group));
      double rate = source.getRate(shardId);
      if (!source.isOverloaded(shardId)
          || each.getValue().load().joinsPerSecond() >= MAX_JOIN_SHARE * rate) {
        continue;
      }
      double maxUtilization = source.getThread(shardId).utilization() - MIN_GAIN;
      Optional<Integer> targetId =
          view.findEligibleLeaderIds(group).stream()
              .filter(id -> predictUtilization(view.getLoad(id), shardId, rate) <= maxUtilization)
              .min(Comparator.comparingDouble(id -> view.getLoad(id).sumRates()));
      if (targetId.isPresent()) {
        return Map.of(group, targetId.get());
      }
    }
    return Map.of();
  }

  /** Returns whether a shard's thread would be safe, or about as loaded, on {@code targetId}. */
  static boolean hasCapacity(ClusterView view, Placement group, int targetId) {
    int leaderId = view.findLeaderId(group);
    int shardId = view.layout().groups().indexOf(group);
    NodeLoad source = view.getLoad(leaderId);
    NodeLoad target = view.getLoad(targetId);
    ThreadLoad sourceThread = source.getThread(shardId);
    double cost =
        target.overloadCost() > 0 ? target.overloadCost() : NodeLoad.computeCost(sourceThread);
    return targetId == leaderId
        || target.getThread(shardId).utilization() + source.getRate(shardId) * cost
            <= Math.max(SAFE_UTILIZATION, sourceThread.utilization() + MIN_GAIN / 2);
  }

  /** The target's limit may be that of one thread or of the whole node, so the worse one counts. */
  private static double predictUtilization(NodeLoad target, int shardId, double rate) {
    ThreadLoad busiest = target.findBusiestThread();
    double cost = Math.max(target.overloadCost(), NodeLoad.computeCost(busiest));
    double nodeRate = target.sumRates();
    return Math.max(
        target.getThread(shardId).utilization() + rate * cost,
        nodeRate == 0 ? 0 : busiest.utilization() * (nodeRate + rate) / nodeRate);
  }
}
