package com.sowatch.core.ranking;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Reachability;
import java.util.List;

/**
 * What a shard knows of a viewer, for operators.
 *
 * @param arePeersAllowed by the operator's policy, for the title in question
 * @param isFetching whether its latest exchange had a demand for that title
 * @param sourceIds those of its leases, in decimal
 */
public record ViewerState(
    Endpoint address,
    Reachability reachability,
    long lastExchangeAgeMs,
    boolean isInCohort,
    boolean arePeersAllowed,
    boolean isFetching,
    int piece,
    List<String> sourceIds) {}
