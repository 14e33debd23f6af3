package com.sowatch.core.admission;

/** An exponential moving average of the rate of events. */
final class MovingRate {
  private final double timeConstantMs;
  private double weightedCount;

  MovingRate(double timeConstantMs) {
    this.timeConstantMs = timeConstantMs;
  }

  /** Adds {@code eventCount} events that were spread over the last {@code elapsedMs}. */
  void addEvents(double eventCount, long elapsedMs) {
    double age = elapsedMs / timeConstantMs;
    double meanWeight = age == 0 ? 1 : -StrictMath.expm1(-age) / age;
    weightedCount = weightedCount * (1 - age * meanWeight) + eventCount * meanWeight;
  }

  /** Returns the sum of the events' weights. */
  double getCount() {
    return weightedCount;
  }

  double getPerSecond() {
    return 1_000 * weightedCount / timeConstantMs;
  }
}
