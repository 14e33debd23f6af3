package com.sowatch.core;

import com.sowatch.protocol.Reachability;
import java.util.Map;

/**
 * The sizes of a leader's state.
 *
 * @param mapVersion the highest version that the shard has served; its leader needs at least that
 * @param loggedShardCount the committed count of the latest addition of shards, or 0
 * @param viewerCounts the viewers and peers that have been heard from in this term, by class
 */
public record ShardStatistics(
    int memberCount,
    int leaseCount,
    int swarmCount,
    long mapVersion,
    int loggedShardCount,
    Map<Reachability, Integer> viewerCounts) {}
