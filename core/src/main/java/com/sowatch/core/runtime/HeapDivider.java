package com.sowatch.core.runtime;

import com.sowatch.core.ShardCapacity;
import com.sowatch.core.routing.RoutingTable;
import com.sowatch.protocol.Timing;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Divides a tracker's heap among its replicas. After an addition of shards, the earlier ones keep
 * their former share until the records of the titles that have moved expire. Thread-safe.
 */
public final class HeapDivider {
  /** A viewer moves at its next refresh, and leaves the former shard when its leases have ended. */
  private static final int RETENTION_MS =
      Timing.REFRESH_MS + Timing.BUDGET_RECLAIM_MS + Timing.HOLDINGS_RETENTION_MS;

  /** By the number of shards before an addition, when their former share ends. */
  private final NavigableMap<Integer, Long> endMsByShardCount = new TreeMap<>();

  private long heapBytes = ShardCapacity.UNLIMITED.heapBytes();
  private int replicaCount = 1;
  private int shardCount = 1;

  public synchronized void setHeap(long newHeapBytes, int newReplicaCount) {
    heapBytes = newHeapBytes;
    replicaCount = Math.max(1, newReplicaCount);
  }

  public synchronized void recordRouting(RoutingTable routing, long nowMs) {
    shardCount = routing.createdShardCount();
    endMsByShardCount.replaceAll((_, endMs) -> Math.min(endMs, nowMs + RETENTION_MS));
    RoutingTable.Migration migration = routing.migration();
    int previousCount =
        (migration == null ? routing.directory() : migration.previousDirectory()).getShardCount();
    if (previousCount < shardCount) {
      endMsByShardCount.put(previousCount, Long.MAX_VALUE);
    }
  }

  synchronized ShardCapacity computeCapacity(int shardId, long nowMs) {
    endMsByShardCount.values().removeIf(endMs -> nowMs >= endMs);
    Integer previousCount = endMsByShardCount.higherKey(shardId);
    double factor = previousCount == null ? 1 : (double) shardCount / previousCount;
    return new ShardCapacity(
        (long) (heapBytes * Math.clamp(factor, 1, replicaCount) / replicaCount));
  }
}
