package com.sowatch.tracker.control;

import com.sowatch.core.runtime.ThreadLoad;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Moves a leadership off an overloaded serving thread, and keeps other moves from overloading one.
 * A move off needs a larger margin than would allow the move back, so a shard does not oscillate.
 */
final class LoadPlanner {
  static final double SAFE_UTILIZATION = 0.6;

  private static final double MIN_GAIN = 0.2;
  private static final double COST_TOLERANCE = 0.1;

  /** Joins above this share of the exchanges are a crowd, whose cost would move with the shard. */
  private static final double MAX_JOIN_SHARE = 0.08;

  private LoadPlanner() {}

  /** Returns one transfer, to the least busy node that is clearly better, or an empty map. */
  static Map<Placement, Integer> planTransfer(ClusterView view) {
    List<Map.Entry<Placement, Integer>> transfers = new ArrayList<>();
    for (Map.Entry<Integer, NodeReport.LedShard> each : view.findLedShards().entrySet()) {
      int shardId = each.getKey();
      Placement group = view.layout().groups().get(shardId);
      NodeLoad source = view.getLoad(view.findLeaderId(group));
      if (!source.isOverloaded(shardId) || hasCrowd(each.getValue(), source.getRate(shardId))) {
        continue;
      }
      // A move into another overload would cost every client an exchange, and end no pace.
      double maxUtilization = Math.min(1, source.getThread(shardId).utilization() - MIN_GAIN);
      double rate = source.getDemand(shardId);
      view.findEligibleLeaderIds(group).stream()
          .filter(id -> predictUtilization(view, id, shardId, rate) <= maxUtilization)
          .forEach(id -> transfers.add(Map.entry(group, id)));
    }
    Comparator<Map.Entry<Placement, Integer>> byTargetRate =
        Comparator.comparingDouble(transfer -> view.getLoad(transfer.getValue()).sumRates());
    // The target may have just restarted, so it gets the smallest shard.
    return transfers.stream()
        .min(byTargetRate.thenComparingDouble(transfer -> view.getDemand(transfer.getKey())))
        .map(transfer -> Map.ofEntries(transfer))
        .orElse(Map.of());
  }

  static boolean hasCrowd(NodeReport.LedShard shard, double exchangesPerSecond) {
    return shard.load().joinsPerSecond() > MAX_JOIN_SHARE * exchangesPerSecond;
  }

  /**
   * Returns whether a shard's thread on {@code targetId} would be within {@code maxUtilization}, or
   * about as loaded as it is now.
   */
  static boolean hasCapacity(
      ClusterView view, Placement group, int targetId, double maxUtilization) {
    int leaderId = view.findLeaderId(group);
    int shardId = view.layout().groups().indexOf(group);
    NodeLoad source = view.getLoad(leaderId);
    NodeLoad target = view.getLoad(targetId);
    ThreadLoad sourceThread = source.getThread(shardId);
    double cost =
        target.overloadCost() > 0 ? target.overloadCost() : NodeLoad.computeCost(sourceThread);
    return targetId == leaderId
        || target.getThread(shardId).utilization() + source.getDemand(shardId) * cost
            <= Math.max(maxUtilization, sourceThread.utilization() + MIN_GAIN / 2);
  }

  /** Returns each node's cost of an exchange over the median's, ignoring small differences. */
  static Map<Integer, Double> computeSlowdowns(ClusterView view) {
    Map<Integer, Double> costs = new HashMap<>();
    view.reports().forEach((nodeId, report) -> costs.put(nodeId, report.load().meanCost()));
    costs.values().removeIf(cost -> cost == 0);
    double medianCost = computeMedianCost(view);
    costs.replaceAll((_, cost) -> Math.max(1, cost / medianCost - COST_TOLERANCE));
    return costs;
  }

  /** Returns 0 if no node has been busy. */
  private static double computeMedianCost(ClusterView view) {
    double[] costs =
        view.reports().values().stream()
            .mapToDouble(report -> report.load().meanCost())
            .filter(cost -> cost > 0)
            .sorted()
            .toArray();
    return costs.length == 0 ? 0 : costs[(costs.length - 1) / 2];
  }

  /** The target's limit may be that of one thread or of the whole node, so the worse one counts. */
  private static double predictUtilization(
      ClusterView view, int targetId, int shardId, double rate) {
    NodeLoad target = view.getLoad(targetId);
    ThreadLoad busiest = target.findBusiestThread();
    double nodeRate = target.sumRates();
    // An idle node has no measured cost. Taking it for 0 would pass a busy shard from node to node.
    double cost =
        Math.max(
            target.overloadCost(),
            nodeRate == 0 ? computeMedianCost(view) : NodeLoad.computeCost(busiest));
    return Math.max(
        target.getThread(shardId).utilization() + rate * cost,
        nodeRate == 0 ? 0 : busiest.utilization() * (nodeRate + rate) / nodeRate);
  }
}
