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

  /** A machine is starved below this share of the median machine's speed. */
  private static final double MIN_SPEED_RATIO = 0.7;

  private static final double COST_TOLERANCE = 0.1;

  /** A join costs at most this many further exchanges, and that cost moves with its shard. */
  private static final double JOIN_WEIGHT = 8;

  private LoadPlanner() {}

  /** Returns one transfer, to the least busy node that is clearly better, or an empty map. */
  static Map<Placement, Integer> planTransfer(ClusterView view) {
    List<Map.Entry<Placement, Integer>> transfers = new ArrayList<>();
    Map<Integer, NodeReport.LedShard> shards = view.findLedShards();
    for (int shardId : shards.keySet()) {
      Placement group = view.layout().groups().get(shardId);
      NodeLoad source = view.getLoad(view.findLeaderId(group));
      if (!source.isOverloaded(shardId)) {
        continue;
      }
      // A move into another overload would cost every client an exchange, and end no pace.
      double maxUtilization = Math.min(1, source.getThread(shardId).utilization() - MIN_GAIN);
      double joinFactor = computeJoinFactor(view, shards, shardId);
      view.findEligibleLeaderIds(group).stream()
          .filter(id -> id != view.findLeaderId(group) && !isStarved(view, id))
          .filter(id -> predictThreadUtilization(view, group, id, joinFactor) <= maxUtilization)
          .filter(id -> predictSharedUtilization(view, group, id) <= maxUtilization)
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

  /**
   * Returns whether a shard's thread on {@code targetId} would be within {@code maxUtilization}, or
   * about as loaded as it is now, on a machine that is not starved.
   */
  static boolean hasCapacity(
      ClusterView view, Placement group, int targetId, double maxUtilization) {
    int leaderId = view.findLeaderId(group);
    int shardId = view.layout().groups().indexOf(group);
    ThreadLoad thread = view.getLoad(leaderId).getThread(shardId);
    double utilization = thread.utilization();
    // A shard that has just left an overloaded node has no rate yet, and would seem to fit there.
    boolean isDemandKnown = thread.exchangesPerSecondByShardId().containsKey(shardId);
    return targetId == leaderId
        || (!isStarved(view, targetId)
            && (isDemandKnown || view.getLoad(targetId).overloadCost() == 0)
            && predictThreadUtilization(view, group, targetId, 1)
                <= Math.max(maxUtilization, utilization + MIN_GAIN / 2));
  }

  /** Such a node stalls and loses elections, even while its threads are far from full. */
  static boolean isStarved(ClusterView view, int nodeId) {
    double[] speeds =
        view.reports().values().stream()
            .mapToDouble(report -> 1 - report.load().stealShare())
            .sorted()
            .toArray();
    return 1 - view.getLoad(nodeId).stealShare()
        < MIN_SPEED_RATIO * speeds[(speeds.length - 1) / 2];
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

  /** Returns how much more the shard's exchanges cost than the median shard's, for their joins. */
  private static double computeJoinFactor(
      ClusterView view, Map<Integer, NodeReport.LedShard> shards, int shardId) {
    Map<Integer, Double> weights = new HashMap<>();
    shards.forEach((id, shard) -> {
      double rate = Math.max(1, view.getDemand(view.layout().groups().get(id)));
      weights.put(id, 1 + JOIN_WEIGHT * shard.load().joinsPerSecond() / rate);
    });
    double medianWeight = weights.values().stream().sorted().toList().get((weights.size() - 1) / 2);
    return Math.max(1, weights.getOrDefault(shardId, 1.0) / medianWeight);
  }

  /** Returns the share of a thread of {@code targetId} that its shards and {@code group} need. */
  private static double predictThreadUtilization(
      ClusterView view, Placement group, int targetId, double joinFactor) {
    int shardId = view.layout().groups().indexOf(group);
    NodeLoad target = view.getLoad(targetId);
    ThreadLoad thread = target.getThread(shardId);
    double demand = view.getDemand(group);
    // Wake-ups make up most of a nearly idle node's cost, so it counts as a typical one.
    double cost =
        hasComparableLoad(target, demand)
            ? target.computeCurrentCost()
            : Math.min(
                computeMedianCost(view),
                view.getLoad(view.findLeaderId(group)).computeCurrentCost());
    return (NodeLoad.sumRates(thread) > 0 ? thread.utilization() : 0)
        + demand * joinFactor * Math.max(cost, target.overloadCost());
  }

  private static double predictSharedUtilization(ClusterView view, Placement group, int targetId) {
    NodeLoad target = view.getLoad(targetId);
    double rate = target.sumRates();
    return rate == 0 ? 0 : target.getSharedUtilization() * (rate + view.getDemand(group)) / rate;
  }

  private static boolean hasComparableLoad(NodeLoad node, double demand) {
    return node.sumRates() >= Math.max(NodeLoad.MIN_BUSY_RATE, demand / 2);
  }
}
