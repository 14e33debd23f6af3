package com.sowatch.core.routing;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Moves whole titles from the largest shards to the smallest, as splits with one partition. Hashing
 * alone leaves the largest shard 20 to 40% above the mean. See journal/sharding.md.
 */
final class ShardBalancer {
  /** A moved title returns to its home shard below this share of the mean shard. */
  static final double RETURN_SHARE = 0.015;

  private static final double MIN_MOVED_SHARE = 2 * RETURN_SHARE;
  private static final double MAX_SHARD_RATIO = 1.1;

  /** A smaller shard takes under a third of its thread, which is not worth a move. */
  private static final int MIN_SHARD_VIEWER_COUNT = 100_000;

  /** A new leader understates its viewers, and a title's viewers move, for less than this time. */
  private static final int WINDOW_MS = 30_000;

  /** By shard id, its size over the mean in each report of the current window. */
  private List<DoubleSummaryStatistics> ratios = List.of();

  private long windowStartMs;

  /** Call with each set of reports. At the end of a window, adds the moves to {@code splits}. */
  void planMoves(
      RoutingTable routing,
      Collection<ShardLoad> loads,
      Map<Integer, TitleSplit> splits,
      long nowMs) {
    // While shards are added, the new ones are still filling.
    if (loads.size() < routing.createdShardCount()
        || routing.migration() != null
        || loads.size() > routing.directory().getShardCount()) {
      ratios = List.of();
      return;
    }
    if (ratios.size() != loads.size()) {
      ratios = Stream.generate(DoubleSummaryStatistics::new).limit(loads.size()).toList();
      windowStartMs = nowMs;
    }
    double meanSize =
        Math.max(1, loads.stream().mapToInt(ShardLoad::viewerCount).average().orElse(0));
    loads.forEach(load -> ratios.get(load.shardId()).accept(load.viewerCount() / meanSize));
    if (nowMs - windowStartMs < WINDOW_MS) {
      return;
    }
    List<ShardLoad> targets = new ArrayList<>(loads);
    targets.sort(Comparator.comparingDouble(this::getMaxRatio));
    for (ShardLoad source :
        loads.stream()
            .filter(load -> load.viewerCount() >= MIN_SHARD_VIEWER_COUNT)
            .filter(load -> getMinRatio(load) > MAX_SHARD_RATIO)
            .sorted(Comparator.comparingDouble(this::getMinRatio).reversed())
            .toList()) {
      ShardLoad target = targets.removeFirst();
      double gap = meanSize * (getMinRatio(source) - getMaxRatio(target));
      source.titles().stream()
          .filter(title -> isHostedWhole(routing, splits, title.titleId(), source.shardId()))
          .filter(title -> title.viewerCount() >= MIN_MOVED_SHARE * meanSize)
          // A larger title would leave the target about as large as the source was.
          .filter(title -> title.viewerCount() <= gap - MIN_MOVED_SHARE * meanSize)
          .min(Comparator.comparingDouble(title -> Math.abs(title.viewerCount() - gap / 2)))
          .ifPresent(title -> moveTitle(routing, splits, title.titleId(), target.shardId()));
    }
    ratios = List.of();
  }

  private double getMinRatio(ShardLoad load) {
    return ratios.get(load.shardId()).getMin();
  }

  private double getMaxRatio(ShardLoad load) {
    return ratios.get(load.shardId()).getMax();
  }

  private static boolean isHostedWhole(
      RoutingTable routing, Map<Integer, TitleSplit> splits, int titleId, int shardId) {
    return splits
        .getOrDefault(titleId, TitleSplit.createWhole(routing.findHomeShard(titleId)))
        .equals(TitleSplit.createWhole(shardId));
  }

  private static void moveTitle(
      RoutingTable routing, Map<Integer, TitleSplit> splits, int titleId, int shardId) {
    if (shardId == routing.findHomeShard(titleId)) {
      splits.remove(titleId);
    } else {
      splits.put(titleId, TitleSplit.createWhole(shardId));
    }
  }
}
