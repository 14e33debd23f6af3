package com.sowatch.admin;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** Applies {@link JoinRates} to descriptors, with a token bucket for each shard. Thread-safe. */
public final class JoinLimiter {
  private static final int MIN_DELAY_MS = 5_000;
  private static final int MAX_DELAY_MS = 60_000;

  /** At a low rate, viewers that arrive together by chance are not delayed. */
  private static final int MIN_BURST_COUNT = 8;

  /**
   * A shard can redirect this many joins in place of one that it admits. A split title's home shard
   * redirects all of its joins, so the title gets at most this multiple of a shard's rate.
   */
  private static final double REDIRECTS_PER_JOIN = 4;

  /**
   * The shards of one tracker each offer all of its spare capacity, so their rates do not add up.
   */
  private static final double SHARDS_PER_TRACKER = 3;

  private static final class Bucket {
    /** The joins that have passed, less those that the rate has allowed since. */
    double admittedCount;

    /** The joins that were delayed in about the last second. */
    double delayedCount;

    /** The joins that were asked for in about the last second. */
    double requestedCount;

    long updatedMs;
  }

  private final Map<Integer, Bucket> bucketsByShardId = new HashMap<>();
  private final double rateShare;

  /** {@code rateShare} is this limiter's part of each rate: 1 if it sees every descriptor. */
  public JoinLimiter(double rateShare) {
    this.rateShare = rateShare;
  }

  /** Returns the recent requests a second, by shard id. */
  public synchronized Map<Integer, Double> measureDemand(long nowMs) {
    Map<Integer, Double> rates = new HashMap<>();
    bucketsByShardId.forEach((shardId, bucket) ->
        rates.put(
            shardId, bucket.requestedCount * StrictMath.exp((bucket.updatedMs - nowMs) / 1e3)));
    return rates;
  }

  /**
   * Returns the {@code joinDelayMs} of one descriptor. A widely split title's rate follows the
   * lower quartile of its shards' rates: a few full shards, even its home, then refuse their own
   * part of a crowd instead of delaying all of it.
   */
  public int drawJoinDelayMs(
      JoinRates rates, int titleId, int homeShardId, RandomGenerator random, long nowMs) {
    Map<Integer, Double> shardRates = rates.ratesByShardId();
    List<Integer> splitIds = rates.shardIdsByTitleId().getOrDefault(titleId, List.of(homeShardId));
    if (splitIds.size() <= 2 * SHARDS_PER_TRACKER && splitIds.contains(homeShardId)) {
      // The home shard's tracker has a large part of such a title.
      return drawJoinDelayMs(rates, homeShardId, random, nowMs);
    }
    List<Integer> shardIds =
        splitIds.stream()
            .filter(shardRates::containsKey)
            .sorted(Comparator.comparing(shardRates::get))
            .toList();
    if (shardIds.isEmpty()) {
      return 0;
    }
    double multiple = Math.min(REDIRECTS_PER_JOIN, shardIds.size() / SHARDS_PER_TRACKER);
    return drawDelayMs(
        rates, shardIds.get(shardIds.size() / 4), 1 / Math.max(1, multiple), random, nowMs);
  }

  /** The same for a title that is hosted by {@code shardId} alone. */
  public int drawJoinDelayMs(JoinRates rates, int shardId, RandomGenerator random, long nowMs) {
    return drawDelayMs(rates, shardId, 1, random, nowMs);
  }

  private synchronized int drawDelayMs(
      JoinRates rates, int shardId, double weight, RandomGenerator random, long nowMs) {
    Double shardRate = rates.ratesByShardId().get(shardId);
    if (shardRate == null) {
      return 0;
    }
    double rate = rateShare * shardRate;
    Bucket bucket = bucketsByShardId.computeIfAbsent(shardId, id -> new Bucket());
    double elapsedSeconds = Math.max(0, nowMs - bucket.updatedMs) / 1e3;
    bucket.updatedMs = nowMs;
    bucket.admittedCount = Math.max(0, bucket.admittedCount - rate * elapsedSeconds);
    bucket.delayedCount *= StrictMath.exp(-elapsedSeconds);
    bucket.requestedCount = bucket.requestedCount * StrictMath.exp(-elapsedSeconds) + weight;
    if (rate > 0 && bucket.admittedCount + 1 <= Math.max(MIN_BURST_COUNT, rate / 2)) {
      bucket.admittedCount += weight;
      return 0;
    }
    bucket.delayedCount += weight;
    // The more viewers wait, the less often each asks the account service.
    double maxDelayMs = MIN_DELAY_MS * (2 + Math.sqrt(bucket.delayedCount / rate));
    return random.nextInt(MIN_DELAY_MS, (int) Math.min(maxDelayMs, MAX_DELAY_MS));
  }
}
