package com.sowatch.admin;

import java.util.Map;

/**
 * How many descriptors a second one account service is asked for.
 *
 * @param serviceId random for each process
 */
public record JoinDemand(int serviceId, Map<Integer, Double> ratesByShardId) {
  public JoinDemand {
    if (ratesByShardId == null
        || !ratesByShardId.values().stream().allMatch(rate -> rate != null && rate >= 0)) {
      throw new IllegalArgumentException("rates_by_shard_id must have rates of at least 0");
    }
  }
}
