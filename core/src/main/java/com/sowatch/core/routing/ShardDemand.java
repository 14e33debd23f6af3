package com.sowatch.core.routing;

import java.util.Collection;
import java.util.List;
import java.util.Map;

/**
 * What a shard is asked to do, in viewers of the cluster's mean cost. Admitted viewers would make a
 * shard that refuses joins, or has a new leader, look small.
 *
 * @param size its exchange rate in that unit, or more if its thread is nearly full
 * @param sizePerViewer what each of its viewers counts for, which exceeds 1 on such a thread
 * @param utilization of its thread
 */
record ShardDemand(ShardLoad load, double size, double sizePerViewer, double utilization) {
  /** Below this, utilization differs mostly by machine and by batching, so only rates count. */
  static final double HIGH_UTILIZATION = 0.6;

  /** A shard that refuses this share of its viewers is full, even if only its heap is. */
  private static final double MAX_REFUSED_SHARE = 0.01;

  private static final double FULL_UTILIZATION = 0.9;

  /** Returns the demand of each of {@code loads}, given {@code usages} by shard id. */
  static List<ShardDemand> computeDemands(
      Collection<ShardLoad> loads, Map<Integer, ShardUsage> usages) {
    double totalRate = 0;
    double totalViewerCount = 0;
    for (ShardLoad load : loads) {
      double rate = getUsage(load, usages).exchangesPerSecond();
      totalRate += rate;
      totalViewerCount += rate > 0 ? load.viewerCount() + countRefusedViewers(load) : 0;
    }
    double viewersPerExchange = totalRate == 0 ? 0 : totalViewerCount / totalRate;
    double meanSize = loads.stream().mapToInt(ShardLoad::viewerCount).average().orElse(0);
    double[] utilizations =
        loads.stream().mapToDouble(load -> getUtilization(load, usages)).sorted().toArray();
    return loads.stream()
        .map(load -> {
          double rate = getUsage(load, usages).exchangesPerSecond();
          double rateSize = rate > 0 ? rate * viewersPerExchange : load.viewerCount();
          double utilization = getUtilization(load, usages);
          // If most threads are nearly full, one of them counts as a mean shard.
          double normalUtilization =
              Math.max(HIGH_UTILIZATION, utilizations[(utilizations.length - 1) / 2]);
          double size =
              utilization > normalUtilization
                  ? Math.max(rateSize, meanSize * utilization / normalUtilization)
                  : rateSize;
          return new ShardDemand(load, size, size / Math.max(1, rateSize), utilization);
        })
        .toList();
  }

  int getShardId() {
    return load.shardId();
  }

  private static double getUtilization(ShardLoad load, Map<Integer, ShardUsage> usages) {
    boolean isRefusing = countRefusedViewers(load) > MAX_REFUSED_SHARE * load.viewerCount();
    return Math.max(getUsage(load, usages).utilization(), isRefusing ? FULL_UTILIZATION : 0);
  }

  private static int countRefusedViewers(ShardLoad load) {
    return load.titles().stream().mapToInt(ShardLoad.TitleLoad::refusedCount).sum();
  }

  private static ShardUsage getUsage(ShardLoad load, Map<Integer, ShardUsage> usages) {
    return usages.getOrDefault(load.shardId(), ShardUsage.UNKNOWN);
  }
}
