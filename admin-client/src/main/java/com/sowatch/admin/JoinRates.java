package com.sowatch.admin;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * How many new viewers a second each shard accepts. A refused join costs a tracker most of an
 * answer, so a {@link JoinLimiter} tells the others in their descriptors to wait.
 *
 * @param ratesByShardId a shard that is absent takes every join
 * @param shardIdsByTitleId the shards that admit the viewers of each split or moved title
 */
public record JoinRates(
    Map<Integer, Double> ratesByShardId, Map<Integer, List<Integer>> shardIdsByTitleId) {
  public static final JoinRates OPEN = new JoinRates(Map.of());

  public JoinRates {
    // 92c502a9 does not send it.
    shardIdsByTitleId = Objects.requireNonNullElse(shardIdsByTitleId, Map.of());
  }

  public JoinRates(Map<Integer, Double> ratesByShardId) {
    this(ratesByShardId, Map.of());
  }

  /**
   * Returns one service's max-min fair share: an equal part of what {@code others} leave unused.
   */
  public JoinRates computeShare(Collection<JoinDemand> others) {
    Map<Integer, Double> shares = new HashMap<>();
    ratesByShardId.forEach((shardId, rate) -> {
      double[] demands =
          others.stream()
              .mapToDouble(other -> other.ratesByShardId().getOrDefault(shardId, 0.0))
              .sorted()
              .toArray();
      double remainingRate = rate;
      int serviceCount = demands.length + 1;
      for (double demand : demands) {
        if (demand < remainingRate / serviceCount) {
          remainingRate -= demand;
          serviceCount--;
        }
      }
      shares.put(shardId, remainingRate / serviceCount);
    });
    return new JoinRates(shares, shardIdsByTitleId);
  }
}
