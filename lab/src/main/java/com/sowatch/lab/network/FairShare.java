package com.sowatch.lab.network;

import java.util.List;
import java.util.function.ToDoubleFunction;

/** Max-min fair sharing of one link. */
final class FairShare {
  /** A link is reallocated when its allocation is off by more than this share of its capacity. */
  static final double TOLERANCE = 0.02;

  private FairShare() {}

  static double toBytesPerMs(double mbitPerSecond) {
    return mbitPerSecond * 125;
  }

  /**
   * Returns the level such that the link is full if each flow gets the lesser of it and its demand.
   * If all demands fit, returns the most that the largest flow could get.
   */
  static <T> double computeLevel(double capacity, List<T> flows, ToDoubleFunction<T> demands) {
    double level = capacity / Math.max(1, flows.size());
    int previousSatisfiedCount = 0;
    while (true) {
      int satisfiedCount = 0;
      double remainder = capacity;
      double maxDemand = 0;
      for (T flow : flows) {
        double demand = demands.applyAsDouble(flow);
        if (demand <= level) {
          satisfiedCount++;
          remainder -= demand;
          maxDemand = Math.max(maxDemand, demand);
        }
      }
      if (satisfiedCount == flows.size()) {
        return Math.max(level, remainder + maxDemand);
      }
      if (satisfiedCount <= previousSatisfiedCount) {
        return level;
      }
      previousSatisfiedCount = satisfiedCount;
      level = remainder / (flows.size() - satisfiedCount);
    }
  }

  /** Returns when a flow that has {@code remainingBytes} left at {@code nowMs} ends. */
  static long computeEndMs(long nowMs, double remainingBytes, double bytesPerMs) {
    if (remainingBytes <= 0) {
      return nowMs;
    }
    return bytesPerMs > 0 ? nowMs + (long) Math.ceil(remainingBytes / bytesPerMs) : Alarm.NEVER;
  }
}
