package com.sowatch.admin;

import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * The share of new viewers that each overloaded shard wants to hear from. A refused join costs a
 * tracker most of an answer, so the others are told in their descriptors to wait.
 *
 * @param sharesByShardId above 0; a shard that is absent takes every join
 */
public record JoinShares(Map<Integer, Double> sharesByShardId) {
  public static final JoinShares OPEN = new JoinShares(Map.of());

  private static final int MIN_DELAY_MS = 5_000;

  /**
   * Returns the {@code joinDelayMs} of one descriptor for a title whose home is {@code shardId}.
   */
  public int drawJoinDelayMs(int shardId, RandomGenerator random) {
    Double share = sharesByShardId.get(shardId);
    if (share == null || random.nextDouble() < share) {
      return 0;
    }
    // The more viewers wait, the less often each asks the account service.
    return (int) (MIN_DELAY_MS * random.nextDouble(1, 1 + Math.min(11, 1 / Math.sqrt(share))));
  }
}
