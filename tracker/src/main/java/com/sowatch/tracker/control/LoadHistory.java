package com.sowatch.tracker.control;

import com.sowatch.core.runtime.ThreadLoad;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Turns a node's samples into its {@link NodeLoad}. It retains the cost of an overload, because a
 * slow node looks idle once its shards have left, and would otherwise get them back at once.
 */
final class LoadHistory {
  static final int WINDOW_SAMPLE_COUNT = 10;
  static final Duration MIN_RETENTION = Duration.ofMinutes(10);

  private static final Duration MAX_RETENTION = Duration.ofHours(4);
  private static final double OVERLOAD_UTILIZATION = 0.8;

  private final Map<Integer, Deque<ThreadLoad>> windows = new HashMap<>();
  private long retentionMs = MIN_RETENTION.toMillis();
  private long overloadMs = Long.MIN_VALUE / 2;
  private double overloadCost;
  private double overloadRate;

  /** Call once a second, with one sample for each serving thread. */
  NodeLoad addSamples(List<ThreadLoad> samples, long nowMs) {
    List<ThreadLoad> means = new ArrayList<>();
    List<Integer> overloadedIndexes = new ArrayList<>();
    for (int index = 0; index < samples.size(); index++) {
      Deque<ThreadLoad> window = windows.computeIfAbsent(index, _ -> new ArrayDeque<>());
      addSample(window, samples.get(index));
      means.add(computeMean(window));
      if (window.size() == WINDOW_SAMPLE_COUNT
          && window.stream().allMatch(sample -> sample.utilization() >= OVERLOAD_UTILIZATION)) {
        overloadedIndexes.add(index);
      }
    }
    updateOverload(new NodeLoad(means, overloadedIndexes, 0), nowMs);
    return new NodeLoad(means, overloadedIndexes, overloadCost);
  }

  private void updateOverload(NodeLoad load, long nowMs) {
    long ageMs = nowMs - overloadMs;
    if (!load.overloadedIndexes().isEmpty()) {
      if (overloadCost == 0) {
        // An overload that returns with the shards makes the next attempt wait twice as long.
        retentionMs =
            ageMs >= retentionMs && ageMs < 2 * retentionMs
                ? Math.min(2 * retentionMs, MAX_RETENTION.toMillis())
                : MIN_RETENTION.toMillis();
      }
      overloadMs = nowMs;
      overloadCost = NodeLoad.computeCost(load.findBusiestThread());
      overloadRate = load.sumRates();
    } else if (ageMs >= retentionMs
        || (load.sumRates() >= overloadRate
            && load.findBusiestThread().utilization() <= LoadPlanner.SAFE_UTILIZATION)) {
      overloadCost = 0;
    }
  }

  /** Samples from before a change of the thread's shards say nothing about its load now. */
  private static void addSample(Deque<ThreadLoad> window, ThreadLoad sample) {
    window.removeIf(old ->
        !old.exchangesPerSecondByShardId()
            .keySet()
            .equals(sample.exchangesPerSecondByShardId().keySet()));
    window.add(sample);
    if (window.size() > WINDOW_SAMPLE_COUNT) {
      window.remove();
    }
  }

  private static ThreadLoad computeMean(Deque<ThreadLoad> window) {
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
