package com.sowatch.core.ranking;

import com.sowatch.protocol.Endpoint;

/**
 * A server as one shard's leader knows it.
 *
 * @param group its PID
 * @param slotCount the budget that it gave this shard
 */
public record ServerState(
    long id,
    Endpoint address,
    String group,
    boolean isLive,
    boolean isDrained,
    int slotCount,
    int leaseCount,
    int titleCount) {
  /** Combines the views of two shards. */
  public ServerState addShard(ServerState other) {
    ServerState recent = isLive ? this : other;
    return new ServerState(
        id,
        recent.address,
        recent.group,
        recent.isLive,
        recent.isDrained,
        slotCount + other.slotCount,
        leaseCount + other.leaseCount,
        recent.titleCount);
  }
}
