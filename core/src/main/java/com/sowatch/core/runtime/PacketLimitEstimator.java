package com.sowatch.core.runtime;

import static com.sowatch.core.runtime.Pacer.RESERVE;

import java.util.Arrays;

/**
 * Estimates a limit on the datagrams that reach a tracker. The process cannot see those that are
 * dropped, but their senders mark their next ones. While many are marked, the received rate is the
 * limit. See journal/pacing.md.
 */
final class PacketLimitEstimator {
  private static final int PERIOD_MS = 1_000;

  /** Clients report an outage that has ended within this many periods. It is no overload. */
  private static final int PERIOD_COUNT = 8;

  /** Loss that rises this far above its usual level starts a measurement. */
  private static final double OVERLOAD_LOSS = 0.15;

  /** Without loss, the estimate grows by this share in each period, to find a limit that rose. */
  private static final double PROBE_GROWTH = 0.001;

  /** Loss that rises this far ends a probe. */
  private static final double PROBE_LOSS = 0.01;

  private final double[] rates = new double[PERIOD_COUNT];
  private final double[] retryShares = new double[PERIOD_COUNT];
  private int periodIndex;
  private long periodStartMs;
  private int exchangeCount;
  private int retryCount;
  private int retriedJoinCount;

  /** The loss that has other causes than this tracker's load. */
  private double usualLoss;

  private double measuredLimit = Double.POSITIVE_INFINITY;
  private double probedLimit = Double.POSITIVE_INFINITY;
  private double lossShare;

  /** For how long there has been heavy loss below the measured limit. */
  private int unexplainedLossMs;

  PacketLimitEstimator(long nowMs) {
    periodStartMs = nowMs;
  }

  /** Returns datagrams a second, or infinity. */
  double getLimit() {
    return probedLimit;
  }

  /** Returns the share of datagrams that the limit drops. */
  double getLossShare() {
    return lossShare;
  }

  void addSample(TrafficSample sample, int paceMs, long nowMs) {
    exchangeCount += sample.exchangeCount;
    retryCount += sample.retryCount;
    retriedJoinCount += sample.retriedJoinCount;
    if (nowMs - periodStartMs < PERIOD_MS) {
      return;
    }
    double rate = 1_000.0 * exchangeCount / (nowMs - periodStartMs);
    double divisor = Math.max(1, exchangeCount);
    periodIndex = (periodIndex + 1) % PERIOD_COUNT;
    rates[periodIndex] = rate;
    retryShares[periodIndex] = retryCount / divisor;
    // A join has no history, so its retry reports loss that is happening now.
    double loss =
        Math.max(Arrays.stream(retryShares).min().orElseThrow(), retriedJoinCount / divisor);
    updateLimit(rate, Arrays.stream(rates).average().orElseThrow(), loss, paceMs);
    periodStartMs = nowMs;
    exchangeCount = 0;
    retryCount = 0;
    retriedJoinCount = 0;
  }

  private void updateLimit(double rate, double meanRate, double loss, int paceMs) {
    usualLoss = Math.min(loss, usualLoss + PROBE_GROWTH / PERIOD_COUNT);
    double excessLoss = loss - usualLoss;
    boolean isAtLimit = rate >= (1 - RESERVE / 2) * measuredLimit;
    unexplainedLossMs =
        excessLoss > OVERLOAD_LOSS && !isAtLimit ? unexplainedLossMs + PERIOD_MS : 0;
    lossShare = isAtLimit ? excessLoss : 0;
    if (isAtLimit && excessLoss > PROBE_LOSS) {
      setLimit(Math.max(measuredLimit, meanRate));
    } else if (unexplainedLossMs > (paceMs == 0 ? 0 : paceMs + PERIOD_COUNT * PERIOD_MS)) {
      // Paced clients report a loss only when they return, so that much later it must be a new one.
      unexplainedLossMs = 0;
      if (rate < (1 - 2 * RESERVE) * measuredLimit) {
        setLimit(rate);
      } else {
        // The load is where the pace has put it, below the limit, so it does not cause the loss.
        usualLoss = loss;
        setLimit(Double.POSITIVE_INFINITY);
      }
    } else if (meanRate > (1 + RESERVE) * measuredLimit) {
      setLimit(Double.POSITIVE_INFINITY);
    } else {
      probedLimit *= 1 + PROBE_GROWTH;
    }
  }

  private void setLimit(double limit) {
    measuredLimit = limit;
    probedLimit = limit;
  }
}
