package com.sowatch.core.runtime;

/**
 * Paces all threads of a tracker to the lower of its packet limit and any fixed limit. Thread-safe.
 */
final class NodeAdmission {
  private final PacketLimitEstimator estimator;
  private final Pacer pacer;
  private double fixedLimit = Double.POSITIVE_INFINITY;
  private Admission admission = Admission.OPEN;

  NodeAdmission(long nowMs) {
    estimator = new PacketLimitEstimator(nowMs);
    pacer = new Pacer(nowMs);
  }

  synchronized void setFixedLimit(double exchangesPerSecond) {
    if (!(exchangesPerSecond > 0)) {
      throw new IllegalArgumentException(
          "exchangesPerSecond is " + exchangesPerSecond + "; expected a positive number");
    }
    fixedLimit = exchangesPerSecond;
  }

  synchronized Admission addSample(TrafficSample sample, long nowMs) {
    estimator.addSample(sample, admission, nowMs);
    double lossShare = estimator.getLossShare();
    if (estimator.areJoinsLost()) {
      pacer.recordJoinLoss();
    } else if (lossShare > PacketLimitEstimator.OVERLOAD_LOSS) {
      pacer.recordMemberLoss(lossShare);
    }
    double limit = Math.min(fixedLimit, estimator.getLimit());
    admission = pacer.addSample(sample, 1_000 / limit * (1 + lossShare / 2), nowMs);
    return admission;
  }
}
