package com.sowatch.core.admission;

import java.util.Arrays;

/** The capacity of a serving thread in each 5 s of the last minute. */
final class CapacityHistory {
  private static final int PERIOD_MS = 5_000;

  private final double[] capacities = new double[12];
  private int periodIndex;
  private long periodStartMs;
  private long updatedMs;
  private double peak;

  /** The sum of each sample's duration over its capacity. */
  private double costSum;

  CapacityHistory(long nowMs) {
    periodStartMs = nowMs;
    updatedMs = nowMs;
  }

  /** {@code capacity} is in exchanges a second, and may be infinite. */
  void addSample(double capacity, long nowMs) {
    costSum += (nowMs - updatedMs) / capacity;
    updatedMs = nowMs;
    if (nowMs - periodStartMs >= PERIOD_MS) {
      capacities[periodIndex] = (nowMs - periodStartMs) / costSum;
      periodIndex = (periodIndex + 1) % capacities.length;
      peak = Arrays.stream(capacities).max().orElseThrow();
      periodStartMs = nowMs;
      costSum = 0;
    }
  }

  double getPeak() {
    return peak;
  }
}
