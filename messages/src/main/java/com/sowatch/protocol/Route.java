package com.sowatch.protocol;

import java.util.List;

/**
 * Where to reach one shard.
 *
 * @param replicas the shard's datagram endpoints, the likeliest leader first
 */
public record Route(int shardId, long routingVersion, int shardCount, List<Endpoint> replicas) {
  public Route {
    Arguments.checkRange("shardCount", shardCount, 1, Limits.MAX_SHARD_COUNT);
    Arguments.checkRange("shardId", shardId, 0, shardCount - 1);
    Arguments.checkRange("replica count", replicas.size(), 1, Limits.MAX_REPLICA_COUNT);
  }
}
