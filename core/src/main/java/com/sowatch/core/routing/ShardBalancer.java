package com.sowatch.core.routing;

import com.google.common.primitives.ImmutableDoubleArray;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Moves titles and partitions from the shards with the most demand to those with the least. Hashing
 * alone leaves the largest shard 20 to 40% above the mean. See journal/demand-balancing.md.
 */
final class ShardBalancer {
  /** A moved title returns to its home shard below this share of the mean shard. */
  static final double RETURN_SHARE = 0.005;

  private static final double MIN_MOVED_SHARE = 2 * RETURN_SHARE;
  private static final double MAX_SHARD_RATIO = 1.1;

  // A move costs each viewer and cached holder exchanges, and leaves their records behind. It is
  // worth that for a large shard that is not nearly idle, or a smaller one on a nearly full thread.
  private static final int MIN_LARGE_SIZE = 100_000;
  private static final double MIN_UTILIZATION = 0.25;
  private static final int MIN_SIZE = 10_000;

  /** A failover distorts the rates, and a starved tracker keeps its shards, for less than this. */
  private static final int WINDOW_MS = 20_000;

  /** Viewers move at their next refresh, and send to both shards until their leases have ended. */
  private static final int SETTLING_MS = 45_000;

  /** {@code ratios} has each shard's size over the mean, by shard id. */
  private record Sample(long timeMs, ImmutableDoubleArray ratios) {}

  private final Deque<Sample> window = new ArrayDeque<>();
  private final Map<Integer, Long> settledMsByShardId = new HashMap<>();

  /** Call with each set of reports. Adds the moves that are due to {@code splits}. */
  void planMoves(
      RoutingTable routing,
      List<ShardDemand> demands,
      Map<Integer, TitleSplit> splits,
      long nowMs) {
    settledMsByShardId.values().removeIf(settledMs -> nowMs >= settledMs);
    // While shards are added, the new ones are still filling.
    if (routing.migration() != null
        || routing.createdShardCount() > routing.directory().getShardCount()
        || (!window.isEmpty() && window.element().ratios.length() != routing.createdShardCount())) {
      window.clear();
      return;
    }
    if (demands.size() != routing.createdShardCount()) {
      return;
    }
    double meanSize =
        Math.max(1, demands.stream().mapToDouble(ShardDemand::size).average().orElse(0));
    double[] ratios = new double[demands.size()];
    demands.forEach(demand -> ratios[demand.getShardId()] = demand.size() / meanSize);
    window.add(new Sample(nowMs, ImmutableDoubleArray.copyOf(ratios)));
    if (nowMs - window.element().timeMs < WINDOW_MS) {
      return;
    }
    // A shard is a source by its lowest ratio, and a target by its highest.
    double[] minRatios = ratios.clone();
    double[] maxRatios = ratios.clone();
    for (Sample sample : window) {
      for (int shardId = 0; shardId < ratios.length; shardId++) {
        minRatios[shardId] = Math.min(minRatios[shardId], sample.ratios.get(shardId));
        maxRatios[shardId] = Math.max(maxRatios[shardId], sample.ratios.get(shardId));
      }
    }
    window.removeIf(sample -> nowMs - sample.timeMs >= WINDOW_MS);
    List<ShardDemand> settled =
        demands.stream()
            .filter(each -> !settledMsByShardId.containsKey(each.getShardId()))
            .toList();
    Map<Integer, Double> targetRatios = new TreeMap<>();
    settled.stream()
        .filter(each -> each.utilization() < ShardDemand.HIGH_UTILIZATION)
        .forEach(each -> targetRatios.put(each.getShardId(), maxRatios[each.getShardId()]));
    var round = new Round(routing, splits, meanSize, targetRatios, nowMs);
    settled.stream()
        .filter(ShardBalancer::isWorthMoves)
        .filter(each -> minRatios[each.getShardId()] > MAX_SHARD_RATIO)
        .sorted(Comparator.comparingDouble(each -> -minRatios[each.getShardId()]))
        .forEach(source -> moveTitles(source, minRatios[source.getShardId()], round));
  }

  private static boolean isWorthMoves(ShardDemand demand) {
    return demand.utilization() > ShardDemand.HIGH_UTILIZATION
        ? demand.size() >= MIN_SIZE
        : demand.size() >= MIN_LARGE_SIZE && demand.utilization() >= MIN_UTILIZATION;
  }

  /** {@code splits} and {@code targetRatios}, by shard id, include the moves so far. */
  private record Round(
      RoutingTable routing,
      Map<Integer, TitleSplit> splits,
      double meanSize,
      Map<Integer, Double> targetRatios,
      long nowMs) {
    TitleSplit getSplit(int titleId) {
      return splits.getOrDefault(titleId, TitleSplit.createWhole(routing.findHomeShard(titleId)));
    }

    double computeShare(ShardLoad.TitleLoad title) {
      return title.getDemandCount() / meanSize;
    }
  }

  /** Moves the fewest titles that bring {@code source} near the mean. */
  private void moveTitles(ShardDemand source, double sourceRatio, Round round) {
    int sourceId = source.getShardId();
    List<ShardLoad.TitleLoad> candidates = new ArrayList<>(source.load().titles());
    candidates.removeIf(title ->
        !round.getSplit(title.titleId()).containsShard(sourceId)
            || round.computeShare(title) < MIN_MOVED_SHARE);
    double ratio = sourceRatio;
    while (ratio > 1 + (MAX_SHARD_RATIO - 1) / 2 && !round.targetRatios.isEmpty()) {
      var target = Collections.min(round.targetRatios.entrySet(), Map.Entry.comparingByValue());
      int targetId = target.getKey();
      // A larger title would make the target a source, or about as large as the source was.
      double maxShare = Math.min(ratio - MIN_MOVED_SHARE, MAX_SHARD_RATIO) - target.getValue();
      double excessShare = (ratio - 1) / source.sizePerViewer();
      Optional<ShardLoad.TitleLoad> best =
          candidates.stream()
              .filter(title -> round.computeShare(title) <= maxShare)
              // Two partitions on one shard would undo a split, and could only move together.
              .filter(title -> !round.getSplit(title.titleId()).containsShard(targetId))
              .min(
                  Comparator.comparingDouble(
                      title -> Math.abs(round.computeShare(title) - excessShare)));
      if (best.isEmpty()) {
        return;
      }
      candidates.remove(best.get());
      ratio -= round.computeShare(best.get()) * source.sizePerViewer();
      target.setValue(target.getValue() + round.computeShare(best.get()));
      moveTitle(best.get().titleId(), sourceId, targetId, round);
    }
  }

  private void moveTitle(int titleId, int sourceId, int targetId, Round round) {
    TitleSplit split = round.getSplit(titleId).replaceShard(sourceId, targetId);
    if (split.equals(TitleSplit.createWhole(round.routing.findHomeShard(titleId)))) {
      round.splits.remove(titleId);
    } else {
      round.splits.put(titleId, split);
    }
    settledMsByShardId.put(targetId, round.nowMs + SETTLING_MS);
    settledMsByShardId.put(sourceId, round.nowMs + SETTLING_MS);
  }
}
