package com.sowatch.tracker.control;

import com.sowatch.core.runtime.ThreadLoad;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.function.LongFunction;

/** Turns a node's samples into its {@link NodeLoad}. */
final class LoadHistory {
  /** Of the window. They need not be consecutive, since pacing comes and goes. */
  static final int MIN_OVERLOADED_SAMPLE_COUNT = 5;

  static final double OVERLOAD_UTILIZATION = 0.8;

  /** A process's first seconds as a leader run uncompiled code, and say nothing of its speed. */
  static final int COLD_SAMPLE_COUNT = 20;

  /** Until then, it lacks about a fifth of its capacity, which another node's restart may need. */
  static final int SETTLING_SAMPLE_COUNT = 30;

  private static final int WINDOW_SAMPLE_COUNT = 10;

  /**
   * An overload of all nodes does not begin or end on all at once. A thread gives up no shard if
   * none of this many latest samples is overloaded, and takes none if several are.
   */
  private static final int RECENT_SAMPLE_COUNT = 3;

  private static final double MEAN_COST_WEIGHT = 1.0 / 60;
  private static final double STEAL_WEIGHT = 1.0 / 20;

  /** Below this many exchanges a second, wake-ups make up most of the cost. */
  private static final double MIN_BUSY_RATE = 2_000;

  private final Map<Integer, Deque<ThreadLoad>> windows = new HashMap<>();
  private final OverloadMemory overloadMemory;
  private double meanCost;
  private double meanStealShare;
  private int leaderSampleCount;
  private List<Set<Integer>> shardIds = List.of();

  /** See {@link OverloadMemory#OverloadMemory}. */
  LoadHistory(LongFunction<OptionalDouble> speeds) {
    overloadMemory = new OverloadMemory(speeds);
  }

  /** Call once a second, with one sample for each serving thread. */
  NodeLoad addSamples(
      List<ThreadLoad> samples, boolean hasSpareProcessors, double stealShare, long nowMs) {
    meanStealShare += STEAL_WEIGHT * (stealShare - meanStealShare);
    List<Set<Integer>> newShardIds =
        samples.stream().map(sample -> sample.exchangesPerSecondByShardId().keySet()).toList();
    boolean isCold = leaderSampleCount <= COLD_SAMPLE_COUNT;
    boolean isLeading = newShardIds.stream().anyMatch(ids -> !ids.isEmpty());
    if (isLeading && leaderSampleCount <= SETTLING_SAMPLE_COUNT) {
      leaderSampleCount++;
    }
    if (isCold || !newShardIds.equals(shardIds)) {
      shardIds = newShardIds;
      overloadMemory.recordShardChange(nowMs);
      windows.clear(); // Threads share the node's processors and packet limit.
    }
    List<ThreadLoad> means = new ArrayList<>();
    List<Integer> overloadedIndexes = new ArrayList<>();
    for (int index = 0; index < samples.size(); index++) {
      Deque<ThreadLoad> window = windows.computeIfAbsent(index, _ -> new ArrayDeque<>());
      window.add(samples.get(index));
      if (window.size() > WINDOW_SAMPLE_COUNT) {
        window.remove();
      }
      List<ThreadLoad> overloaded =
          window.stream().filter(sample -> sample.utilization() >= OVERLOAD_UTILIZATION).toList();
      long recentCount =
          window.reversed().stream()
              .limit(RECENT_SAMPLE_COUNT)
              .filter(overloaded::contains)
              .count();
      boolean isLasting = overloaded.size() >= MIN_OVERLOADED_SAMPLE_COUNT;
      boolean isOverloaded = isLasting && recentCount > 0;
      means.add(computeMean(isLasting || recentCount > 1 ? overloaded : window));
      if (isOverloaded) {
        overloadedIndexes.add(index);
      }
    }
    double overloadCost =
        overloadMemory.updateCost(
            new NodeLoad(means, overloadedIndexes, 0, 0, false, hasSpareProcessors, meanStealShare),
            samples.stream().anyMatch(sample -> sample.utilization() >= OVERLOAD_UTILIZATION),
            nowMs);
    // The mean of a node that leads nothing would stay that of its overload.
    meanCost = overloadCost > 0 && !isLeading ? Math.min(meanCost, overloadCost) : meanCost;
    if (!isCold) {
      updateMeanCost(samples);
    }
    boolean isSettling = isLeading && leaderSampleCount <= SETTLING_SAMPLE_COUNT;
    return new NodeLoad(
        means,
        overloadedIndexes,
        overloadCost,
        meanCost,
        isSettling,
        hasSpareProcessors,
        meanStealShare);
  }

  private void updateMeanCost(List<ThreadLoad> samples) {
    double rate = samples.stream().mapToDouble(NodeLoad::sumRates).sum();
    if (rate >= MIN_BUSY_RATE) {
      // A thread without a shard reports the use of the node's packet limit, which is no cost.
      double cost =
          samples.stream()
                  .filter(sample -> NodeLoad.sumRates(sample) > 0)
                  .mapToDouble(ThreadLoad::utilization)
                  .sum()
              / rate;
      meanCost = meanCost == 0 ? cost : meanCost + MEAN_COST_WEIGHT * (cost - meanCost);
    }
  }

  private static ThreadLoad computeMean(Collection<ThreadLoad> window) {
    Map<Integer, Double> rates = new HashMap<>();
    for (ThreadLoad sample : window) {
      sample
          .exchangesPerSecondByShardId()
          .forEach((shardId, rate) -> rates.merge(shardId, rate / window.size(), Double::sum));
    }
    return new ThreadLoad(
        window.stream().mapToDouble(ThreadLoad::utilization).average().orElseThrow(), rates);
  }
}
