package com.sowatch.protocol;

import java.util.List;

/**
 * The routes to all shards at one routing version. Clients start from it; replies correct it.
 *
 * @param shardReplicas by shard id, the datagram endpoints, the likeliest leader first
 */
public record TrackerDirectory(long routingVersion, List<List<Endpoint>> shardReplicas) {
  public TrackerDirectory {
    Arguments.checkRange("shard count", shardReplicas.size(), 1, Limits.MAX_SHARD_COUNT);
    shardReplicas = shardReplicas.stream().map(List::copyOf).toList();
  }

  public int getShardCount() {
    return shardReplicas.size();
  }

  public Route getRoute(int shardId) {
    return new Route(shardId, routingVersion, getShardCount(), shardReplicas.get(shardId));
  }

  /**
   * Returns the shard of a title that is not split, by rendezvous hashing. Rank 0 is its home;
   * higher ranks are the fallbacks, in order. Adding a shard moves only the titles that it takes.
   */
  public int findShard(int titleId, int rank) {
    long ceiling = Long.MAX_VALUE;
    int shardId = 0;
    for (int round = 0; round <= rank % getShardCount(); round++) {
      long highest = -1;
      for (int candidate = 0; candidate < getShardCount(); candidate++) {
        long weight = Hashing.mixBits(((long) titleId << 32) | candidate) >>> 2;
        if (weight > highest && weight < ceiling) {
          highest = weight;
          shardId = candidate;
        }
      }
      ceiling = highest;
    }
    return shardId;
  }
}
