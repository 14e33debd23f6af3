package com.sowatch.lab.sim;

import com.sowatch.core.routing.RoutingTable;
import com.sowatch.lab.diagnostics.DiagnosticsReport;
import com.sowatch.lab.scenario.Scenario;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The exchanges that reached each shard and each tracker, refusals included, and the splits. */
final class LoadHistory {
  private static final int WINDOW_SECONDS = 10;

  /** The key of the busiest tracker's load in the last 30 s, over that before the scoring. */
  private static final String FINAL_LOAD_KEY = "final_load_over_steady";

  private final Scenario scenario;
  private final List<TrackerNode> nodes;
  private final List<ReplicaGroup> shards;

  // Cumulative counts at each whole second of the run.
  private final List<long[]> shardCounts = new ArrayList<>();
  private final List<long[]> trackerCounts = new ArrayList<>();
  private final List<long[]> threadCounts = new ArrayList<>();
  private final List<Long> dropCounts = new ArrayList<>();

  private final List<Map<String, Object>> splitChanges = new ArrayList<>();
  private Map<Integer, Integer> partitionCounts = Map.of();
  private double steadyRate;

  LoadHistory(Scenario scenario, List<TrackerNode> nodes, List<ReplicaGroup> shards) {
    this.nodes = nodes;
    this.scenario = scenario;
    this.shards = shards;
  }

  void recordSecond(RoutingTable routing, long nowMs) {
    long[] byShard = new long[shards.size()];
    long[] byTracker = new long[nodes.size()];
    long[] byThread = new long[nodes.size() * TrackerNode.THREAD_COUNT];
    for (TrackerNode node : nodes) {
      for (int shardId = 0; shardId < byShard.length; shardId++) {
        long count = node.exchangeCounts[shardId];
        byShard[shardId] += count;
        byTracker[node.index] += count;
        byThread[node.index * TrackerNode.THREAD_COUNT + shardId % TrackerNode.THREAD_COUNT] +=
            count;
      }
    }
    threadCounts.add(byThread);
    dropCounts.add(nodes.stream().mapToLong(node -> node.dropCount).sum());
    shardCounts.add(byShard);
    trackerCounts.add(byTracker);
    if (nowMs <= scenario.getWarmUpMs()) {
      steadyRate = getBusiestRate(trackerCounts, scenario.getSteadyLoadPeriodMs());
    }

    Map<Integer, Integer> counts = new TreeMap<>();
    routing.splits().forEach((titleId, split) -> counts.put(titleId, split.partitions().size()));
    if (!counts.equals(partitionCounts)) {
      partitionCounts = counts;
      Map<String, Object> change = new LinkedHashMap<>();
      change.put("second", (nowMs - scenario.getWarmUpMs()) / 1_000);
      change.put("partition_count_by_title", counts);
      splitChanges.add(change);
    }
  }

  /** Returns a tracker's mean exchanges per second over the last {@code periodMs}. */
  double getTrackerRate(int tracker, long periodMs) {
    return getRate(trackerCounts, tracker, periodMs);
  }

  /** Returns the same for the busiest serving thread of any tracker. */
  double getBusiestThreadRate(long periodMs) {
    return getBusiestRate(threadCounts, periodMs);
  }

  private static double getBusiestRate(List<long[]> counts, long periodMs) {
    return IntStream.range(0, counts.getLast().length)
        .mapToDouble(index -> getRate(counts, index, periodMs))
        .max()
        .orElseThrow();
  }

  private static double getRate(List<long[]> counts, int index, long periodMs) {
    int end = counts.size() - 1;
    int start = Math.max(0, end - (int) Math.ceilDiv(periodMs, 1_000));
    return (double) (counts.get(end)[index] - counts.get(start)[index]) / Math.max(1, end - start);
  }

  Map<String, Object> describeLoad() {
    int firstSecond = (int) (scenario.getWarmUpMs() / 1_000);
    List<List<Long>> series = new ArrayList<>();
    List<Long> dropSeries = new ArrayList<>();
    double maxImbalance = 0;
    for (int start = firstSecond; start + WINDOW_SECONDS < shardCounts.size(); start++) {
      long[] before = shardCounts.get(start);
      long[] after = shardCounts.get(start + WINDOW_SECONDS);
      long[] counts =
          IntStream.range(0, before.length).mapToLong(id -> after[id] - before[id]).toArray();
      var statistics = Arrays.stream(counts).summaryStatistics();
      if (statistics.getSum() > 0) {
        maxImbalance =
            Math.max(maxImbalance, (double) statistics.getMax() / statistics.getAverage());
      }
      if ((start - firstSecond) % WINDOW_SECONDS == 0) {
        series.add(Arrays.stream(counts).mapToObj(count -> count / WINDOW_SECONDS).toList());
        dropSeries.add(
            (dropCounts.get(start + WINDOW_SECONDS) - dropCounts.get(start)) / WINDOW_SECONDS);
      }
    }
    Map<String, Object> description = new LinkedHashMap<>();
    if (maxImbalance > 0) {
      description.put(
          "busiest_shard_over_mean_worst_10s", DiagnosticsReport.roundValue(maxImbalance));
    }
    if (steadyRate > 0) {
      description.put(FINAL_LOAD_KEY, getBusiestRate(trackerCounts, 30_000) / steadyRate);
    }
    description.put("exchanges_per_second_by_shard_each_10s", series);
    description.put("dropped_exchanges_per_second_each_10s", dropSeries);
    description.put("terms", shards.stream().map(ReplicaGroup::getTerm).toList());
    description.put("splits", splitChanges);
    long digest = nodes.stream().mapToLong(node -> node.digest.getValue()).sum();
    description.put(ShardDigest.REPORT_KEY, "%016x".formatted(digest));
    return description;
  }
}
