package com.sowatch.core.routing;

/**
 * What a shard's serving thread has measured.
 *
 * @param exchangesPerSecond what clients would send without a pace. It includes refused exchanges,
 *     redirects, and peers that offer only cached titles. 0 if the leader has no rate yet
 * @param utilization the share of the thread that this demand needs
 */
public record ShardUsage(double exchangesPerSecond, double utilization) {
  static final ShardUsage UNKNOWN = new ShardUsage(0, 0);
}
