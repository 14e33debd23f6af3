package com.sowatch.core.routing;

import static java.util.Objects.requireNonNull;

import com.sowatch.alto.Topology;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Splits titles that are, or within a minute will be, a large part of a shard's load, and merges
 * them when they have cooled. {@link ShardBalancer} then levels the shards. The only state is
 * recent loads.
 */
public final class SplitPlanner {
  /** Below this size a swarm is no burden, and splitting it would cost offload. */
  private static final int MIN_SPLIT_VIEWER_COUNT = 5_000;

  /** A partition is split when it exceeds this share of the mean shard. */
  private static final double MAX_SHARE_OF_SHARD = 0.25;

  /** A boundary may move by a partition over this divisor, to fall between ISPs or metros. */
  private static final int TOLERANCE_DIVISOR = 3;

  /** Partitions above this multiple of the size limit decide their shards' load, so are even. */
  private static final double MIN_EVEN_PARTITION_RATIO = 2;

  private static final int EVEN_TOLERANCE_DIVISOR = 12;

  private static final double PREDICTION_SECONDS = 60;
  private static final int MIN_SAMPLE_SIZE = 32;
  private static final int MIN_KEYS_PER_PARTITION = 8;
  private static final int MERGE_DELAY_MS = 120_000;

  /** A split is uneven if one partition exceeds this multiple of the mean, or this share. */
  private static final double MAX_PARTITION_RATIO = 2;

  private static final double MAX_PARTITION_SHARE = 0.75;

  /** A failover or a pause distorts the reported loads for less than this time. */
  private static final int REBALANCE_DELAY_MS = 10_000;

  private final ShardBalancer balancer = new ShardBalancer();
  private final MovingViewers movingViewers = new MovingViewers();
  private final Map<Integer, Long> coolSinceMs = new HashMap<>();
  private final Map<Integer, Long> unevenSinceMs = new HashMap<>();

  /**
   * Returns the splits that should replace those of {@code routing}; equal if none should.
   *
   * @param usages by shard id; a shard without an entry counts by its viewers
   */
  public Map<Integer, TitleSplit> planSplits(
      RoutingTable routing,
      Collection<ShardLoad> loads,
      Map<Integer, ShardUsage> usages,
      long nowMs) {
    List<ShardDemand> demands = ShardDemand.computeDemands(loads, usages);
    int shardCount = routing.directory().getShardCount();
    // A shard that has not reported gets no new partition.
    double[] shardSizes = new double[shardCount];
    Arrays.fill(shardSizes, Double.POSITIVE_INFINITY);
    double totalSize = 0;
    double meanJoinRate = loads.stream().mapToDouble(ShardLoad::joinsPerSecond).average().orElse(0);
    for (ShardDemand demand : demands) {
      ShardLoad load = demand.load();
      totalSize += load.viewerCount() + load.joinsPerSecond() * PREDICTION_SECONDS;
      // A busy shard admits fewer joins than it is offered.
      double joinRate =
          demand.utilization() > ShardDemand.HIGH_UTILIZATION
              ? Math.max(meanJoinRate, load.joinsPerSecond())
              : load.joinsPerSecond();
      shardSizes[load.shardId()] = demand.size() + joinRate * PREDICTION_SECONDS;
    }
    double meanSize = totalSize / Math.max(1, loads.size());
    double sizeLimit = Math.max(MIN_SPLIT_VIEWER_COUNT, MAX_SHARE_OF_SHARD * meanSize);
    Map<Integer, TitleSplit> splits = new TreeMap<>(routing.splits());
    Map<Integer, Double> titleSizes = new HashMap<>();
    Map<Integer, Double> growthShares = movingViewers.computeGrowthShares(loads, nowMs);
    Set<Integer> hotTitleIds = new HashSet<>();
    for (ShardLoad load : loads) {
      for (ShardLoad.TitleLoad title : load.titles()) {
        double joinRate = title.joinsPerSecond() * growthShares.getOrDefault(title.titleId(), 1.0);
        double size = title.getDemandCount() + joinRate * PREDICTION_SECONDS;
        titleSizes.merge(title.titleId(), size, Double::sum);
        if (size > sizeLimit && loads.size() > 1) {
          hotTitleIds.add(title.titleId());
          var whole = TitleSplit.createWhole(routing.findHomeShard(title.titleId()));
          TitleSplit split =
              dividePartitions(
                  splits.getOrDefault(title.titleId(), whole),
                  load.shardId(),
                  title.sampleKeys(),
                  size / sizeLimit,
                  sizeLimit,
                  shardSizes);
          if (split.partitions().size() > 1) {
            splits.put(title.titleId(), split);
          }
        }
      }
    }
    unevenSinceMs.keySet().retainAll(hotTitleIds);
    routing
        .splits()
        .forEach((titleId, split) -> {
          // Such a title can get no further partition, so only its boundaries can spread a crowd.
          if (hotTitleIds.contains(titleId) && split.partitions().size() >= shardCount) {
            long[] keys = mergeSamples(loads, titleId);
            if (loads.size() < shardCount || !isUneven(split, keys)) {
              unevenSinceMs.remove(titleId);
            } else if (nowMs - unevenSinceMs.computeIfAbsent(titleId, _ -> nowMs)
                >= REBALANCE_DELAY_MS) {
              unevenSinceMs.remove(titleId);
              double sizeRatio = titleSizes.getOrDefault(titleId, 0.0) / sizeLimit;
              splits.put(titleId, rebalanceSplit(split, shardCount, keys, sizeRatio));
            }
          }
        });

    coolSinceMs.keySet().retainAll(splits.keySet());
    for (int titleId : routing.splits().keySet()) {
      boolean isWhole = requireNonNull(splits.get(titleId)).partitions().size() == 1;
      double coolSize = isWhole ? ShardBalancer.RETURN_SHARE * meanSize : sizeLimit / 2;
      if (loads.size() < shardCount || titleSizes.getOrDefault(titleId, 0.0) > coolSize) {
        coolSinceMs.remove(titleId);
      } else if (nowMs - coolSinceMs.computeIfAbsent(titleId, _ -> nowMs) >= MERGE_DELAY_MS) {
        splits.remove(titleId);
      }
    }
    balancer.planMoves(routing, demands, splits, nowMs);
    if (!splits.equals(routing.splits())) {
      movingViewers.recordChange(routing, routing.withSplits(splits), loads, nowMs);
    }
    return splits;
  }

  /** Returns whether a title with that load may be split, for which its sample keys are needed. */
  public static boolean isSplittable(int viewerCount, double joinsPerSecond) {
    return viewerCount + joinsPerSecond * PREDICTION_SECONDS > MIN_SPLIT_VIEWER_COUNT;
  }

  /** Returns a split with about equally many groups in each of {@code shardIds}, for a premiere. */
  public static TitleSplit splitEvenly(Topology topology, List<Integer> shardIds) {
    long[] keys =
        IntStream.range(0, Math.max(topology.getGroupCount(), 64 * shardIds.size()))
            .mapToLong(i -> LocalityKey.computeKey(topology, i % topology.getGroupCount(), i))
            .sorted()
            .distinct()
            .toArray();
    return divideKeys(keys, shardIds, TOLERANCE_DIVISOR);
  }

  /** Returns the title's sorted keys from all shards, in proportion to their viewers. */
  private static long[] mergeSamples(Collection<ShardLoad> loads, int titleId) {
    List<ShardLoad.TitleLoad> titles =
        loads.stream()
            .flatMap(load -> load.titles().stream())
            .filter(title -> title.titleId() == titleId)
            .toList();
    // Joins do not count: the viewers that a new boundary moves also join.
    ShardLoad.TitleLoad largest =
        Collections.max(titles, Comparator.comparingInt(ShardLoad.TitleLoad::getDemandCount));
    double keysPerViewer =
        (double) largest.sampleKeys().size() / Math.max(1, largest.getDemandCount());
    return titles.stream()
        .flatMap(title ->
            title.sampleKeys().stream().limit(Math.round(keysPerViewer * title.getDemandCount())))
        .mapToLong(key -> key)
        .sorted()
        .distinct()
        .toArray();
  }

  private static boolean isUneven(TitleSplit split, long[] keys) {
    double maxShare =
        Math.min(MAX_PARTITION_RATIO / split.partitions().size(), MAX_PARTITION_SHARE);
    int endIndex = keys.length;
    for (TitleSplit.Partition partition : split.partitions().reversed()) {
      int position = Arrays.binarySearch(keys, partition.firstKey());
      int startIndex = position < 0 ? -position - 1 : position;
      if (endIndex - startIndex > Math.max(4 * MIN_SAMPLE_SIZE, maxShare * keys.length)) {
        return true;
      }
      endIndex = startIndex;
    }
    return false;
  }

  private static TitleSplit rebalanceSplit(
      TitleSplit split, int shardCount, long[] keys, double sizeRatio) {
    List<Integer> shardIds =
        IntStream.concat(
                split.partitions().stream().mapToInt(TitleSplit.Partition::shardId),
                IntStream.range(0, shardCount))
            .boxed()
            .distinct()
            .limit(keys.length / MIN_KEYS_PER_PARTITION)
            .toList();
    return divideKeys(keys, shardIds, chooseToleranceDivisor(sizeRatio / shardIds.size()));
  }

  private static int chooseToleranceDivisor(double partitionRatio) {
    return partitionRatio > MIN_EVEN_PARTITION_RATIO ? EVEN_TOLERANCE_DIVISOR : TOLERANCE_DIVISOR;
  }

  private static TitleSplit divideKeys(long[] keys, List<Integer> shardIds, int toleranceDivisor) {
    List<TitleSplit.Partition> partitions = new ArrayList<>();
    for (int part = 0; part < shardIds.size(); part++) {
      partitions.add(
          new TitleSplit.Partition(
              part == 0 ? 0 : findBoundary(keys, part, shardIds.size(), toleranceDivisor),
              shardIds.get(part)));
    }
    return new TitleSplit(partitions);
  }

  /**
   * Divides each oversized partition that {@code shardId} hosts, and updates {@code shardSizes}.
   */
  private static TitleSplit dividePartitions(
      TitleSplit split,
      int shardId,
      List<Long> sampleKeys,
      double sizeRatio,
      double sizeLimit,
      double[] shardSizes) {
    List<TitleSplit.Partition> partitions = split.partitions();
    List<TitleSplit.Partition> result = new ArrayList<>();
    for (int i = 0; i < partitions.size(); i++) {
      TitleSplit.Partition partition = partitions.get(i);
      long endKey = i + 1 < partitions.size() ? partitions.get(i + 1).firstKey() : Long.MAX_VALUE;
      // Keys outside the partition belong to viewers that are still moving away.
      long[] keys =
          sampleKeys.stream()
              .mapToLong(key -> key)
              .filter(key -> key >= partition.firstKey() && key < endKey)
              .sorted()
              .distinct()
              .toArray();
      double partitionRatio = sizeRatio * keys.length / Math.max(1, sampleKeys.size());
      // More partitions than shards would separate peers without spreading load.
      int partCount =
          Math.min(
              (int) Math.ceil(1.5 * partitionRatio), shardSizes.length - partitions.size() + 1);
      partCount = Math.min(partCount, keys.length / MIN_KEYS_PER_PARTITION);
      if (partition.shardId() != shardId
          || partitionRatio <= 1
          || keys.length < MIN_SAMPLE_SIZE
          || partCount < 2) {
        result.add(partition);
        continue;
      }
      double partSize = partitionRatio * sizeLimit / partCount;
      shardSizes[shardId] -= partSize * (partCount - 1);
      int toleranceDivisor = chooseToleranceDivisor(partSize / sizeLimit);
      result.add(partition);
      for (int part = 1; part < partCount; part++) {
        int target =
            IntStream.range(0, shardSizes.length)
                .boxed()
                .min(Comparator.comparingDouble(id -> shardSizes[id]))
                .orElseThrow();
        shardSizes[target] += partSize;
        result.add(
            new TitleSplit.Partition(
                findBoundary(keys, part, partCount, toleranceDivisor), target));
      }
    }
    return new TitleSplit(result);
  }

  /**
   * Returns a key near the quantile {@code part / partCount} of the sorted {@code keys}, where
   * neighbours share the shortest prefix: between ISPs if possible, else between metros.
   */
  private static long findBoundary(long[] keys, int part, int partCount, int toleranceDivisor) {
    int center = part * keys.length / partCount;
    int tolerance = keys.length / partCount / toleranceDivisor;
    int bestIndex = center;
    for (int i = center - tolerance; i <= center + tolerance; i++) {
      if (Long.highestOneBit(keys[i - 1] ^ keys[i])
          > Long.highestOneBit(keys[bestIndex - 1] ^ keys[bestIndex])) {
        bestIndex = i;
      }
    }
    return keys[bestIndex] & -Long.highestOneBit(keys[bestIndex - 1] ^ keys[bestIndex]);
  }
}
