package com.sowatch.core.runtime;

import com.sowatch.core.ShardCapacity;
import com.sowatch.core.routing.RoutingTable;
import com.sowatch.protocol.Timing;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

  private final Map<Integer, Long> leaderBytesByShardId = new HashMap<>();

  private long heapBytes = ShardCapacity.UNLIMITED.heapBytes();
  private List<Integer> localShardIds = List.of();
  private int shardCount = 1;
  private int nominalReplicaCount = 1;

  public synchronized long getHeapBytes() {
    return heapBytes;
  }

  /** Sets the mean number of replicas of a tracker, counting lost trackers too. */
  public synchronized void setNominalReplicaCount(int replicaCount) {
    nominalReplicaCount = replicaCount;
  }

  public synchronized void recordLeaderBytes(int shardId, long usedBytes) {
    leaderBytesByShardId.put(shardId, usedBytes);
  }

  public synchronized void removeLeader(int shardId) {
    leaderBytesByShardId.remove(shardId);
  }

  /**
   * Returns what the local replicas take. One that does not lead has only the table, which is at
   * most half of a leader's bytes, and counts as full.
   */
  public synchronized long estimateUsedBytes(long nowMs) {
    long usedBytes = 0;
    for (int shardId : localShardIds) {
      long maxBytes =
          computeCapacity(shardId, nowMs).heapBytes() / 100 * ShardCapacity.MAX_USED_PERCENT;
      usedBytes += leaderBytesByShardId.getOrDefault(shardId, maxBytes / 2);
    }
    return usedBytes;
  }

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
        (long) (heapBytes * weight / Math.max(weight, totalWeight)),
        weight > 1,
        heapBytes / nominalReplicaCount,
        weight * localShardIds.size() / Math.max(weight, totalWeight));
  }

  private double computeWeight(int shardId) {
    Integer previousCount = endMsByShardCount.higherKey(shardId);
    return previousCount == null ? 1 : (double) shardCount / previousCount;
  }
}
