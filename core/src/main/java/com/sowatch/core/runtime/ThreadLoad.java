package com.sowatch.core.runtime;

import com.sowatch.core.routing.ShardUsage;
import java.util.Map;

/**
 * About the last second of one serving thread.
 *
 * @param utilization the share of wall time in which it had work, or of its tracker's limit in use;
 *     while clients are paced, about their demand over the capacity, which is at least 1
 * @param exchangesPerSecondByShardId of the shards that it leads, refused exchanges included
 */
public record ThreadLoad(double utilization, Map<Integer, Double> exchangesPerSecondByShardId) {
  /** The load of a thread that leads no shard. */
  public static final ThreadLoad IDLE = new ThreadLoad(0, Map.of());

  /** Returns the shard's rate if its clients were not paced, and this thread's utilization. */
  public ShardUsage getUsage(int shardId) {
    double rate = exchangesPerSecondByShardId.getOrDefault(shardId, 0.0);
    return new ShardUsage(rate * Math.max(1, utilization), utilization);
  }
}
