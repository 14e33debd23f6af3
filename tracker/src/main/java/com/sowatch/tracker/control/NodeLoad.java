package com.sowatch.tracker.control;

import com.sowatch.core.routing.ShardUsage;
import com.sowatch.core.runtime.ThreadLoad;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/**
 * A node's load over the last seconds. A cost is a thread's utilization for each exchange a second.
 *
 * @param threads the mean load of each serving thread
 * @param overloadedIndexes the threads that were overloaded for much of that time
 * @param overloadCost see {@link OverloadMemory}; or 0
 * @param meanCost over all threads and about the last minute in which the node was busy; or 0
 * @param isSettling whether the process leads, but has led too briefly to have its full capacity
 * @param hasSpareProcessors whether its serving threads do not compete for processors
 * @param stealShare of its machine's runnable time, over about the last 20 s
 */
public record NodeLoad(
    List<ThreadLoad> threads,
    List<Integer> overloadedIndexes,
    double overloadCost,
    double meanCost,
    Boolean isSettling,
    Boolean hasSpareProcessors,
    Double stealShare) {
  static final NodeLoad IDLE =
      new NodeLoad(List.of(ThreadLoad.IDLE), List.of(), 0, 0, false, false, 0.0);

  static final double MIN_BUSY_RATE = 250;
  private static final double MIN_BUSY_UTILIZATION = 0.2;

  public NodeLoad {
    isSettling = Objects.requireNonNullElse(isSettling, false); // dc6fd203 does not send it.
    // 92c502a9 sends neither of these.
    hasSpareProcessors = Objects.requireNonNullElse(hasSpareProcessors, false);
    stealShare = Objects.requireNonNullElse(stealShare, 0.0);
  }

  static double sumRates(ThreadLoad thread) {
    return thread.exchangesPerSecondByShardId().values().stream().mapToDouble(rate -> rate).sum();
  }

  /** Returns 0 for a thread without exchanges. A utilization above 1 is demand that it paces. */
  private static double computeCost(ThreadLoad thread) {
    double rate = sumRates(thread);
    return rate == 0 ? 0 : Math.min(1, thread.utilization()) / rate;
  }

  ThreadLoad getThread(int shardId) {
    return threads.get(shardId % threads.size());
  }

  ThreadLoad findBusiestThread() {
    return threads.stream().max(Comparator.comparingDouble(ThreadLoad::utilization)).orElseThrow();
  }

  /** Returns the use of what all threads share. Each reports at least that of the packet limit. */
  double getSharedUtilization() {
    return hasSpareProcessors
        ? threads.stream().mapToDouble(ThreadLoad::utilization).min().orElseThrow()
        : findBusiestThread().utilization();
  }

  /** Returns the cost of the busiest thread that leads a shard, or 0. */
  double computeCurrentCost() {
    return threads.stream()
        .filter(thread -> sumRates(thread) > 0)
        .max(Comparator.comparingDouble(ThreadLoad::utilization))
        .map(NodeLoad::computeCost)
        .orElse(0.0);
  }

  boolean isOverloaded(int shardId) {
    return overloadedIndexes.contains(shardId % threads.size());
  }

  double getRate(int shardId) {
    return getThread(shardId).exchangesPerSecondByShardId().getOrDefault(shardId, 0.0);
  }

  /** Returns the shard's rate if its clients were not paced. */
  double getDemand(int shardId) {
    return getUsage(shardId).exchangesPerSecond();
  }

  ShardUsage getUsage(int shardId) {
    return getThread(shardId).getUsage(shardId);
  }

  /** Unlike {@link #isOverloaded}, this needs no history since the node's shards last changed. */
  boolean isSaturated() {
    return findBusiestThread().utilization() >= LoadHistory.OVERLOAD_UTILIZATION;
  }

  /** Below this load, even a node that is settling could carry another's shards too. */
  boolean isBusy() {
    return sumRates() >= MIN_BUSY_RATE
        && threads.stream().mapToDouble(ThreadLoad::utilization).sum() >= MIN_BUSY_UTILIZATION;
  }

  double sumRates() {
    return threads.stream().mapToDouble(NodeLoad::sumRates).sum();
  }
}
