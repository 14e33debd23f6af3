package com.sowatch.core.runtime;

import static com.sowatch.core.runtime.Pacer.RESERVE;

import java.util.Arrays;

/**
 * Estimates a limit on the datagrams that reach a tracker. The process cannot see those that are
 * dropped, but their senders mark their next ones as retries. While many are marked, the received
 * rate is the limit. See journal/pacing.md.
 */
final class PacketLimitEstimator {
  /** Loss counts once it has lasted this long, because clients report an outage after its end. */
  static final int WINDOW_MS = 8_000;

  /** Loss that rises this far above its usual level starts a measurement. */
  static final double OVERLOAD_LOSS = 0.15;

  private static final int PERIOD_MS = 500;
  private static final int PERIOD_COUNT = WINDOW_MS / PERIOD_MS;

  /** The estimate grows by this share in the time that clients take to report an overshoot. */
  private static final double PROBE_GROWTH = RESERVE / 2;

  /** A period with fewer exchanges is silent. */
  private static final int MIN_SAMPLE_COUNT = 30;

  // By period, the newest first.
  private final double[] rates = new double[PERIOD_COUNT];
  private final double[] retryShares = new double[PERIOD_COUNT];

  private TrafficSample period = new TrafficSample();
  private long periodStartMs;
  private long silentMs = Long.MIN_VALUE / 2;

  /** The loss that has other causes than this tracker's load. */
  private double usualLoss;

  /** The mean loss at the latest measurement, until the loss ends. */
  private double measuredLoss;

  private long measuredMs = Long.MIN_VALUE / 2;
  private double measuredLimit = Double.POSITIVE_INFINITY;
  private double probedLimit = Double.POSITIVE_INFINITY;
  private boolean isFromJoins;
  private double lossShare;
  private boolean areJoinsLost;

  PacketLimitEstimator(long nowMs) {
    periodStartMs = nowMs;
  }

  /** Returns datagrams a second, or infinity. */
  double getLimit() {
    return probedLimit;
  }

  /** Returns the share of members' datagrams that the limit drops. */
  double getLossShare() {
    return lossShare;
  }

  /** Returns whether lost joins are a large share of the load. */
  boolean areJoinsLost() {
    return areJoinsLost;
  }

  /** {@code admission} is what the estimate has led to so far. */
  void addSample(TrafficSample sample, Admission admission, long nowMs) {
    period.exchangeCount += sample.exchangeCount;
    period.retryCount += sample.retryCount;
    period.retriedJoinCount += sample.retriedJoinCount;
    if (nowMs - periodStartMs < PERIOD_MS) {
      return;
    }
    int count = period.exchangeCount;
    if (count < MIN_SAMPLE_COUNT || nowMs - periodStartMs > 4 * PERIOD_MS) {
      silentMs = nowMs;
    }
    insertValue(rates, 1_000.0 * count / (nowMs - periodStartMs));
    // The retries that follow a silence report an outage, and can take two windows to arrive.
    boolean isAfterSilence = nowMs - silentMs < WINDOW_MS;
    insertValue(retryShares, isAfterSilence ? 0 : (double) period.retryCount / count);
    // A join has no history, so its retry reports loss that is happening now. In a storm, any
    // rise of the loss does.
    boolean wereJoinsLost = areJoinsLost;
    areJoinsLost =
        !isAfterSilence
            && (period.retriedJoinCount > OVERLOAD_LOSS * count
                || (admission.joinShare() < 1
                    && admission.paceMs() == 0
                    && period.retryCount > (usualLoss + RESERVE + 1 / Math.sqrt(count)) * count));
    period = new TrafficSample();
    periodStartMs = nowMs;

    double loss = Arrays.stream(retryShares).min().orElseThrow();
    usualLoss = Math.min(loss, usualLoss + PROBE_GROWTH / 100);
    if (areJoinsLost) {
      // A limit lets a short burst pass, so a short mean would overstate it.
      double meanRate = computeMean(rates, 0, PERIOD_COUNT / 2);
      setLimit(wereJoinsLost ? Math.max(measuredLimit, meanRate) : meanRate);
      isFromJoins = true;
    } else {
      updateLimit(loss, admission.paceMs(), nowMs);
    }
    lossShare = isAtLimit(computeMean(rates, 0, 2)) ? loss - usualLoss : 0;
  }

  private void updateLimit(double loss, int paceMs, long nowMs) {
    double rate = computeMean(rates, 0, PERIOD_COUNT);
    double earlierLoss = computeMean(retryShares, PERIOD_COUNT / 2, PERIOD_COUNT);
    double laterLoss = computeMean(retryShares, 0, PERIOD_COUNT / 2);
    double meanLoss = (earlierLoss + laterLoss) / 2;
    boolean isHeavy = loss - usualLoss > OVERLOAD_LOSS;
    measuredLoss = meanLoss - usualLoss > OVERLOAD_LOSS ? measuredLoss : 0;
    double samplingError = 1 / Math.sqrt(rate * WINDOW_MS / 1_000);
    if (rate > (1 + RESERVE) * measuredLimit) {
      // A storm's short measurement may be a little low, and without a limit it would flood in.
      setLimit(isFromJoins ? rate : Double.POSITIVE_INFINITY);
    } else if (isAtLimit(rate) && loss - usualLoss > Math.max(RESERVE / 5, samplingError)) {
      probedLimit = measuredLimit;
    } else if (!isHeavy
        // The retries after an outage become fewer as each client gets through.
        || laterLoss < (1 - OVERLOAD_LOSS) * earlierLoss
        // Paced clients report a loss only when they return.
        || nowMs - measuredMs < paceMs + WINDOW_MS) {
      // A false limit is near the demand and leads to a short pace. With a long one, a probe is
      // unlikely to succeed, and each datagram that it loses leaves a viewer without an answer.
      double growth = paceMs > WINDOW_MS ? PROBE_GROWTH / 4 : PROBE_GROWTH;
      probedLimit *= 1 + growth * PERIOD_MS / (paceMs + WINDOW_MS);
    } else if (Math.abs(meanLoss - measuredLoss) < measuredLoss / 4) {
      // Less load has not changed the loss, so the load is not its cause.
      usualLoss = loss;
      setLimit(Double.POSITIVE_INFINITY);
    } else {
      measuredLoss = meanLoss;
      measuredMs = nowMs;
      setLimit(rate);
    }
  }

  private boolean isAtLimit(double rate) {
    return rate >= (1 - RESERVE / 2) * measuredLimit;
  }

  private void setLimit(double limit) {
    measuredLimit = limit;
    probedLimit = limit;
    isFromJoins = false;
  }

  private static void insertValue(double[] values, double value) {
    System.arraycopy(values, 0, values, 1, values.length - 1);
    values[0] = value;
  }

  private static double computeMean(double[] values, int start, int end) {
    return Arrays.stream(values, start, end).average().orElseThrow();
  }
}
