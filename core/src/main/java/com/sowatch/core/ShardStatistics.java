package com.sowatch.core;

/**
 * The sizes of a leader's state.
 *
 * @param mapVersion the highest version that the shard has served; its leader needs at least that
 * @param loggedShardCount the committed count of the latest addition of shards, or 0
 */
public record ShardStatistics(
    int memberCount, int leaseCount, int swarmCount, long mapVersion, int loggedShardCount) {}
