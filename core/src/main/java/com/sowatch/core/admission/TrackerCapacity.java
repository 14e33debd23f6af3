package com.sowatch.core.admission;

/**
 * Paces all threads of a tracker to the lower of its packet limit and any fixed limit. Thread-safe.
 */
public final class TrackerCapacity {
  final RetryQuota retryQuota;
  private final PacketLimitEstimator estimator;
  private final Pacer pacer;
  private final JoinReserve reserve;
  private double fixedLimit = Double.POSITIVE_INFINITY;

  public TrackerCapacity(long nowMs) {
    retryQuota = new RetryQuota(nowMs);
    estimator = new PacketLimitEstimator(nowMs);
    pacer = new Pacer(nowMs);
    reserve = new JoinReserve(nowMs);
  }

  public synchronized void setFixedLimit(double exchangesPerSecond) {
    if (!(exchangesPerSecond > 0)) {
      throw new IllegalArgumentException(
          "exchangesPerSecond is " + exchangesPerSecond + "; expected a positive number");
    }
    fixedLimit = exchangesPerSecond;
  }

  synchronized Admission addSample(TrafficSample sample, long nowMs) {
    estimator.addSample(sample, nowMs);
    double limit = Math.min(fixedLimit, estimator.getLimit());
    Admission admission = pacer.addSample(sample, limit, estimator.isSaturated(), nowMs);
    boolean isRefilling = !estimator.isLimitUnproven() || estimator.areServersUnaffected();
    reserve.addSample(sample, isRefilling, nowMs);
    return estimator.isLimitUnproven() && limit < Pacer.JOIN_LOAD * fixedLimit
        ? reserve.addJoins(admission)
        : admission;
  }
}
