package com.sowatch.core.admission;

import com.sowatch.protocol.Exchange;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;

/**
 * The limits that all threads of a tracker share: its packet limit, any fixed limit, and the CPU
 * time of the whole process. Thread-safe.
 */
public final class TrackerCapacity {
  public final SendThrottle sendThrottle = new SendThrottle();
  final RetryQuota retryQuota;
  private final PacketLimitEstimator estimator;
  private final TransitMeter transit = TransitMeter.createForServers();
  final QueueLimitEstimator queueEstimator;
  private final Pacer pacer;
  private final JoinReserve reserve;
  private final BatchStretch stretch = new BatchStretch();
  private IntSupplier schedulingDelayMs = () -> 0;
  private BooleanSupplier hasProcessorShortage = () -> true;

  /** Until then, a thread that leads a shard counts as short of CPU time. */
  volatile long starvedUntilMs = Long.MIN_VALUE;

  private double fixedLimit = Double.POSITIVE_INFINITY;

  public TrackerCapacity(long nowMs) {
    retryQuota = new RetryQuota(nowMs);
    estimator = new PacketLimitEstimator(nowMs);
    queueEstimator = new QueueLimitEstimator(nowMs);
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

  /** Sets the source of how long the process's threads currently wait for a processor. */
  public synchronized void setSchedulingDelay(IntSupplier newSchedulingDelayMs) {
    schedulingDelayMs = newSchedulingDelayMs;
  }

  /** Sets the source of whether there are fewer processors than serving threads. */
  public synchronized void setProcessorShortage(BooleanSupplier newHasProcessorShortage) {
    hasProcessorShortage = newHasProcessorShortage;
  }

  synchronized boolean hasProcessorShortage() {
    return hasProcessorShortage.getAsBoolean();
  }

  synchronized int getSchedulingDelayMs() {
    return schedulingDelayMs.getAsInt();
  }

  synchronized int updateBatchFactor(long nowMs) {
    return stretch.updateFactor(getSchedulingDelayMs(), nowMs);
  }

  synchronized void recordServerClock(long serverId, Exchange exchange, long clockMs, long nowMs) {
    long delayMs = transit.measureDelayMs(serverId, exchange.incarnation(), clockMs, nowMs);
    if (delayMs != TransitMeter.UNKNOWN) {
      queueEstimator.recordDelay(serverId, exchange.isRetry(), delayMs, nowMs);
    }
  }

  synchronized Admission addSample(TrafficSample sample, long nowMs) {
    queueEstimator.addSample(sample, nowMs);
    sample.queueDelayMs = queueEstimator.getDelayMs();
    boolean isQueued = sample.queueDelayMs > 0;
    if (isQueued) {
      sample.retryCount = 0;
    }
    estimator.addSample(sample, nowMs);
    double limit = Math.min(fixedLimit, Math.min(estimator.getLimit(), queueEstimator.getLimit()));
    Admission admission =
        pacer.addSample(sample, limit, estimator.isSaturated() || isQueued, nowMs);
    if (admission.paceMs() > 0) {
      estimator.recordPace();
    }
    boolean isRefilling =
        (!estimator.isLimitUnproven() || estimator.areServersUnaffected())
            && (Double.isInfinite(queueEstimator.getLimit()) || admission.isOpen());
    reserve.addSample(sample, pacer.getPollsPerExchange(), isRefilling, nowMs);
    boolean isUnproven = estimator.isLimitUnproven() || queueEstimator.getLimit() == limit;
    return isUnproven && limit < Pacer.JOIN_LOAD * fixedLimit
        ? reserve.addJoins(admission)
        : admission;
  }
}
