package com.sowatch.admin;

import java.util.Map;

/**
 * How many new viewers a second each shard accepts. A refused join costs a tracker most of an
 * answer, so a {@link JoinLimiter} tells the others in their descriptors to wait.
 *
 * @param ratesByShardId a shard that is absent takes every join
 */
public record JoinRates(Map<Integer, Double> ratesByShardId) {
  public static final JoinRates OPEN = new JoinRates(Map.of());
}
