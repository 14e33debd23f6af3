package com.sowatch.tracker.control;

import java.time.Duration;
import java.util.OptionalDouble;
import java.util.function.LongFunction;

/**
 * The cost of an exchange in a node's last overload, at the machine's current speed. A slow node
 * looks idle once its shards have left, and would otherwise get them back at once. See
 * journal/starved-trackers.md.
 */
final class OverloadMemory {
  static final Duration MIN_RETENTION = Duration.ofMinutes(10);

  /**
   * An unproven recovery counts no sooner, since steal comes and goes, and each move redirects a
   * shard.
   */
  static final int MIN_HOLD_MS = 30_000;

  /** After an overload of all nodes, the others' windows still show it for up to this long. */
  private static final int MIN_RECOVERY_MS = 10_000;

  /** Under a CPU quota, a node is fast exactly while it leads nothing. */
  private static final int HOLD_FACTOR = 4;

  /** An overload this soon after a change of shards shows that the node had not recovered. */
  private static final int RETRY_MS = 30_000;

  private static final Duration MAX_RETENTION = Duration.ofHours(4);
  private static final double SPEED_WEIGHT = 0.2;

  private final LongFunction<OptionalDouble> speeds;
  private long retentionMs = MIN_RETENTION.toMillis();
  private long holdMs = MIN_HOLD_MS;
  private long overloadMs = Long.MIN_VALUE / 2;
  private long shardChangeMs = Long.MIN_VALUE / 2;
  private double overloadCost;
  private double overloadRate;

  // Means of the latest samples, and of the latest saturated ones; 0 without any.
  private double speed;
  private double saturatedSpeed;

  /** {@code speeds} measures the machine's speed since its previous call, given the time. */
  OverloadMemory(LongFunction<OptionalDouble> speeds) {
    this.speeds = speeds;
  }

  void recordShardChange(long nowMs) {
    shardChangeMs = nowMs;
  }

  /**
   * Call once a second. Returns the cost, or 0 if no overload is relevant.
   *
   * @param isSaturated whether a thread is overloaded in the latest sample
   */
  double updateCost(NodeLoad load, boolean isSaturated, long nowMs) {
    updateSpeeds(isSaturated, nowMs);
    long ageMs = nowMs - overloadMs;
    if (!load.overloadedIndexes().isEmpty()) {
      recordOverload(load, ageMs, nowMs);
      return overloadCost;
    }
    if (ageMs >= retentionMs || isFormerLoadSafe(load, ageMs)) {
      overloadCost = 0;
    }
    return ageMs >= holdMs && speed > saturatedSpeed && saturatedSpeed > 0
        ? overloadCost * saturatedSpeed / speed
        : overloadCost;
  }

  /** Returns whether the shards that the node still leads show that it could carry the others. */
  private boolean isFormerLoadSafe(NodeLoad load, long ageMs) {
    double rate = load.sumRates();
    if (rate >= overloadRate) {
      return ageMs >= MIN_RECOVERY_MS
          && load.findBusiestThread().utilization() <= LoadPlanner.SAFE_UTILIZATION;
    }
    return ageMs >= holdMs
        && rate > 0
        && load.computeCurrentCost() <= LoadPlanner.SAFE_UTILIZATION * overloadCost
        && load.getSharedUtilization() * overloadRate / rate <= LoadPlanner.SAFE_UTILIZATION;
  }

  private void recordOverload(NodeLoad load, long ageMs, long nowMs) {
    if (overloadCost == 0) {
      // An overload that returns with the shards makes the next attempt wait twice as long.
      retentionMs =
          ageMs >= retentionMs && ageMs < 2 * retentionMs
              ? Math.min(2 * retentionMs, MAX_RETENTION.toMillis())
              : MIN_RETENTION.toMillis();
    }
    if (ageMs >= holdMs) {
      holdMs =
          nowMs - shardChangeMs < RETRY_MS && ageMs < 2 * retentionMs
              ? Math.min(HOLD_FACTOR * holdMs, MAX_RETENTION.toMillis())
              : MIN_HOLD_MS;
    }
    overloadMs = nowMs;
    overloadCost = load.computeCurrentCost();
    overloadRate = load.sumRates();
  }

  /** A measurement takes milliseconds, so a healthy node makes none. */
  private void updateSpeeds(boolean isSaturated, long nowMs) {
    if (!isSaturated && overloadCost == 0) {
      speed = 0;
      saturatedSpeed = 0;
      return;
    }
    speeds
        .apply(nowMs)
        .ifPresent(sample -> {
          speed = updateMean(speed, sample);
          saturatedSpeed = isSaturated ? updateMean(saturatedSpeed, sample) : saturatedSpeed;
        });
  }

  private static double updateMean(double mean, double sample) {
    return mean == 0 ? sample : mean + SPEED_WEIGHT * (sample - mean);
  }
}
