package com.sowatch.core.runtime;

import com.sowatch.core.ShardCapacity;
import com.sowatch.core.routing.RoutingTable;
import com.sowatch.protocol.Timing;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Divides a tracker's heap among its replicas, by the share of all titles whose records each may
 * hold. After an addition of shards, the earlier ones hold those of the titles that have moved
 * until they expire. Thread-safe.
 */
public final class HeapDivider {
  /** A viewer moves at its next refresh, and leaves the former shard when its leases have ended. */
  private static final int RETENTION_MS =
      Timing.REFRESH_MS + Timing.BUDGET_RECLAIM_MS + Timing.HOLDINGS_RETENTION_MS;

  /** By the number of shards before an addition, when their moved records have expired. */
  private final NavigableMap<Integer, Long> endMsByShardCount = new TreeMap<>();

  private long heapBytes = ShardCapacity.UNLIMITED.heapBytes();
  private List<Integer> localShardIds = List.of();
  private int shardCount = 1;

  public synchronized void setHeapBytes(long newHeapBytes) {
    heapBytes = newHeapBytes;
  }

  public synchronized void setLocalShards(Collection<Integer> newLocalShardIds) {
    localShardIds = List.copyOf(newLocalShardIds);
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

  public synchronized ShardCapacity computeCapacity(int shardId, long nowMs) {
    endMsByShardCount.values().removeIf(endMs -> nowMs >= endMs);
    double weight = computeWeight(shardId);
    double totalWeight = 0;
    for (int localId : localShardIds) {
      totalWeight += computeWeight(localId);
    }
    return new ShardCapacity(
        (long) (heapBytes * weight / Math.max(weight, totalWeight)), weight > 1);
  }

  private double computeWeight(int shardId) {
    Integer previousCount = endMsByShardCount.higherKey(shardId);
    return previousCount == null ? 1 : (double) shardCount / previousCount;
  }
}
