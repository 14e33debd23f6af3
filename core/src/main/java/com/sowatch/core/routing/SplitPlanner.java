package com.sowatch.core.routing;

import com.sowatch.alto.Topology;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Splits titles that are, or within a minute will be, a large part of a shard's load, and merges
 * them when they have cooled. Its only state is how long each title has been cool.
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
  private static final int MERGE_DELAY_MS = 120_000;

  private final Map<Integer, Long> coolSinceMs = new HashMap<>();

  /** Returns the splits that should replace those of {@code routing}; equal if none should. */
  public Map<Integer, TitleSplit> planSplits(
      RoutingTable routing, Collection<ShardLoad> loads, long nowMs) {
    int shardCount = routing.directory().getShardCount();
    // A shard that has not reported gets no new partition.
    double[] shardSizes = new double[shardCount];
    Arrays.fill(shardSizes, Double.POSITIVE_INFINITY);
    double totalSize = 0;
    for (ShardLoad load : loads) {
      shardSizes[load.shardId()] = load.viewerCount() + load.joinsPerSecond() * PREDICTION_SECONDS;
      totalSize += shardSizes[load.shardId()];
    }
    double sizeLimit =
        Math.max(
            MIN_SPLIT_VIEWER_COUNT, MAX_SHARE_OF_SHARD * totalSize / Math.max(1, loads.size()));
    Map<Integer, TitleSplit> splits = new TreeMap<>(routing.splits());
    Map<Integer, Double> titleSizes = new HashMap<>();
    for (ShardLoad load : loads) {
      for (ShardLoad.TitleLoad title : load.titles()) {
        double size = title.viewerCount() + title.joinsPerSecond() * PREDICTION_SECONDS;
        titleSizes.merge(title.titleId(), size, Double::sum);
        if (size > sizeLimit && loads.size() > 1) {
          var whole =
              new TitleSplit(
                  List.of(new TitleSplit.Partition(0, routing.findHomeShard(title.titleId()))));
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
    coolSinceMs.keySet().retainAll(splits.keySet());
    for (int titleId : routing.splits().keySet()) {
      if (loads.size() < shardCount || titleSizes.getOrDefault(titleId, 0.0) > sizeLimit / 2) {
        coolSinceMs.remove(titleId);
      } else if (nowMs - coolSinceMs.computeIfAbsent(titleId, _ -> nowMs) >= MERGE_DELAY_MS) {
        splits.remove(titleId);
      }
    }
    return splits;
  }

  /** Returns a split with about equally many groups in each of {@code shardIds}, for a premiere. */
  public static TitleSplit splitEvenly(Topology topology, List<Integer> shardIds) {
    long[] keys =
        IntStream.range(0, Math.max(topology.getGroupCount(), 64 * shardIds.size()))
            .mapToLong(i -> LocalityKey.computeKey(topology, i % topology.getGroupCount(), i))
            .sorted()
            .distinct()
            .toArray();
    List<TitleSplit.Partition> partitions = new ArrayList<>();
    for (int part = 0; part < shardIds.size(); part++) {
      partitions.add(
          new TitleSplit.Partition(
              part == 0 ? 0 : findBoundary(keys, part, shardIds.size(), TOLERANCE_DIVISOR),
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
      partCount = Math.min(partCount, keys.length / 8);
      if (partition.shardId() != shardId
          || partitionRatio <= 1
          || keys.length < MIN_SAMPLE_SIZE
          || partCount < 2) {
        result.add(partition);
        continue;
      }
      double partSize = partitionRatio * sizeLimit / partCount;
      shardSizes[shardId] -= partSize * (partCount - 1);
      int toleranceDivisor =
          partSize > MIN_EVEN_PARTITION_RATIO * sizeLimit
              ? EVEN_TOLERANCE_DIVISOR
              : TOLERANCE_DIVISOR;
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
