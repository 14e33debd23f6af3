package com.sowatch.protocol;

import java.util.List;

/**
 * The routes to all shards at one routing version. Clients start from it; replies correct it.
 *
 * @param shardReplicas by shard id, the datagram endpoints, the likeliest leader first
 * @param dualStackEndpoints the endpoints that also have an address of the other family
 */
public record TrackerDirectory(
    long routingVersion,
    List<List<Endpoint>> shardReplicas,
    @OptionalField(omitsDefault = true) List<DualStackEndpoint> dualStackEndpoints) {
  /** Two ways to reach one datagram port of a tracker. */
  public record DualStackEndpoint(Endpoint primary, Endpoint alternate) {}

  public TrackerDirectory {
    Arguments.checkRange("shard count", shardReplicas.size(), 1, Limits.MAX_SHARD_COUNT);
    shardReplicas = shardReplicas.stream().map(List::copyOf).toList();
    dualStackEndpoints = List.copyOf(dualStackEndpoints);
  }

  public TrackerDirectory(long routingVersion, List<List<Endpoint>> shardReplicas) {
    this(routingVersion, shardReplicas, List.of());
  }

  /** Returns the directory for a client of {@code family}. */
  public TrackerDirectory selectFamily(AddressFamily family) {
    return new TrackerDirectory(
        routingVersion,
        shardReplicas.stream().map(replicas -> selectFamily(replicas, family)).toList());
  }

  /** Returns {@code reply} with its route, if any, for a client of {@code family}. */
  public Reply selectFamily(Reply reply, AddressFamily family) {
    Route route = reply.route();
    if (route == null || dualStackEndpoints.isEmpty()) {
      return reply;
    }
    return reply.withRoute(
        new Route(
            route.shardId(),
            route.routingVersion(),
            route.shardCount(),
            selectFamily(route.replicas(), family)));
  }

  /**
   * A tracker without an address of {@code family} keeps its own, which a dual-stack client can
   * use.
   */
  private List<Endpoint> selectFamily(List<Endpoint> replicas, AddressFamily family) {
    return replicas.stream()
        .map(replica -> replica.getFamily() == family ? replica : findAlternate(replica))
        .toList();
  }

  private Endpoint findAlternate(Endpoint primary) {
    for (DualStackEndpoint endpoint : dualStackEndpoints) {
      if (endpoint.primary().equals(primary)) {
        return endpoint.alternate();
      }
    }
    return primary;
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
