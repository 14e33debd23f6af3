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
    int titleCount) {}
