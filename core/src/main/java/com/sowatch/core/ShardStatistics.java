package com.sowatch.core;

/**
 * The sizes of a leader's state.
 *
 * @param mapVersion the highest version that the shard has served; its leader needs at least that
 */
public record ShardStatistics(int memberCount, int leaseCount, int swarmCount, long mapVersion) {}
