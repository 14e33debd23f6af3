package com.sowatch.core.admission;

/**
 * Estimates a limit on the datagrams that reach a tracker. The process cannot see those that are
 * dropped, but their senders repeat the urgent ones at once, marked as retries. See
 * journal/return-times.md.
 *
 * <p>A limit holds the received rate constant while it drops datagrams. So that rate is the
 * estimate until the loss proves to have another cause: it ends before any pace has acted, it
 * continues at a lower rate, or a higher rate passes. A limit that has fallen also continues at a
 * lower rate, so a heavy loss stays accepted only if the rate recovers once the pace has ended.
 */
final class PacketLimitEstimator {
  private static final int PERIOD_MS = 250;

  /** No network has a lower limit, and fewer datagrams a second are too few to measure one. */
  static final int MIN_LIMIT = 60;

  /** The time that the averages take to follow a change. No pace acts this soon. */
  private static final int SETTLING_MS = 2_500;

  /** Loss this soon after a silence is that of an outage, or of the clients that return from it. */
  private static final int OUTAGE_RECOVERY_MS = 8_000;

  /** Stopping the joins can end a loss at once, so a brief loss that recurs this soon counts. */
  private static final int DISMISSAL_SPACING_MS = 20_000;

  /** Two rates, or two shares of loss, differ if they are this far apart. */
  private static final double TOLERANCE = 0.1;

  /** Without loss, the estimate grows by this share, then by twice as much, and so on. */
  private static final double FIRST_GROWTH = 0.025;

  private static final int MIN_GROWTH_STEP_MS = 5_000;
  private static final int MAX_GROWTH_STEP_MS = 50_000;

  /** Every viewer returns from the pace of a disproved limit within this time. */
  private static final int RECOVERY_TIMEOUT_MS = 30_000;

  /** A limit that passes this many times a rate cannot have caused the loss at that rate. */
  private static final double RECOVERY_FACTOR = 1.5;

  private static final int MEAN_LOSS_WINDOW_MS = 20_000;

  /** The pace disproves a wrong estimate within this time. */
  private static final int TEST_DURATION_MS = 60_000;

  // A limit drops servers' datagrams too. This many show whether it drops this share of them.
  private static final int MIN_SERVER_SAMPLE_COUNT = 50;
  private static final double MIN_SERVER_LOSS = 0.02;

  private final LossDetector detector = new LossDetector();
  private final MovingRate received = new MovingRate(SETTLING_MS / 4.0);
  private TrafficSample period = new TrafficSample();
  private long periodStartMs;
  private long silentMs = Long.MIN_VALUE / 2;

  private double measuredLimit = Double.POSITIVE_INFINITY;
  private double measuredLoss;
  private double growthStepCount;

  // The time with loss: of the measurement, then at the measured rate, and at a lower rate.
  private long measuredMs;
  private double confirmedMs;
  private long lowRateMs;

  // The exchanges in the time with loss. Their share of retries is less noisy than the detector's.
  private MovingRate lossyExchanges = new MovingRate(MEAN_LOSS_WINDOW_MS);
  private MovingRate lossyRetries = new MovingRate(MEAN_LOSS_WINDOW_MS);

  /** The rate that would confirm the latest disproof, until it has; else 0. */
  private double recoveredRate;

  private long recoveredMs;
  private long recoveryDeadlineMs;
  private long testEndMs;

  // The servers' exchanges in the time with loss.
  private long lossyServerExchangeCount;
  private long lossyServerRetryCount;

  /** The loss is then known to be that of a limit. */
  private boolean isThrottled;

  // Since the limit was first measured.
  private boolean wasThrottled;
  private boolean wasPaced;

  private long highRateMs;
  private long nextDismissalMs = Long.MIN_VALUE;

  PacketLimitEstimator(long nowMs) {
    periodStartMs = nowMs;
  }

  /** Returns datagrams a second, or infinity. */
  double getLimit() {
    return measuredLimit * (1 + FIRST_GROWTH * (StrictMath.pow(2, growthStepCount) - 1));
  }

  /** Returns whether the limit is dropping datagrams now. */
  boolean isSaturated() {
    return detector.isLossElevated() && Double.isFinite(measuredLimit);
  }

  /** Returns whether there is an estimate, but its loss may have another cause or be faked. */
  boolean isLimitUnproven() {
    boolean isLossBelowLimit = lowRateMs > 0 && detector.isLossCertain();
    return Double.isFinite(measuredLimit)
        && (periodStartMs < testEndMs || isLossBelowLimit || areServersUnaffected());
  }

  /** Returns whether only viewers have reported the loss. */
  boolean areServersUnaffected() {
    return lossyServerExchangeCount >= MIN_SERVER_SAMPLE_COUNT
        && lossyServerRetryCount < MIN_SERVER_LOSS * lossyServerExchangeCount;
  }

  /** Call while the tracker paces its viewers. */
  void recordPace() {
    wasPaced |= measuredMs > 0;
  }

  void addSample(TrafficSample sample, long nowMs) {
    period.exchangeCount += sample.exchangeCount;
    period.urgentCount += sample.urgentCount;
    period.retryCount += sample.retryCount;
    period.serverUrgentCount += sample.serverUrgentCount;
    period.serverRetryCount += sample.serverRetryCount;
    isThrottled = sample.isThrottled;
    long elapsedMs = nowMs - periodStartMs;
    if (elapsedMs < PERIOD_MS) {
      return;
    }
    double rate = received.getPerSecond();
    // Ignoring the retries at a rate that the pace has lowered would seem to confirm the limit.
    boolean isPaced = isSaturated() && measuredMs >= SETTLING_MS;
    if ((rate < MIN_LIMIT && !isPaced)
        || period.exchangeCount <= TOLERANCE * rate * elapsedMs / 1_000) {
      silentMs = nowMs;
    }
    int retryCount = period.retryCount;
    if (nowMs - silentMs < OUTAGE_RECOVERY_MS && !isThrottled) {
      // Ignoring the usual retries too would make the detector forget their share.
      retryCount = Math.min(retryCount, detector.computeUsualRetryCount(period.urgentCount));
    }
    received.addEvents(period.exchangeCount, elapsedMs);
    detector.addPeriod(period.urgentCount, retryCount, elapsedMs);
    if (detector.isLossElevated()) {
      lossyExchanges.addEvents(period.urgentCount, elapsedMs);
      lossyRetries.addEvents(retryCount, elapsedMs);
      lossyServerExchangeCount += period.serverUrgentCount;
      lossyServerRetryCount += period.serverRetryCount;
    }
    period = new TrafficSample();
    periodStartMs = nowMs;
    if (recoveredRate > 0) {
      checkRecovery(received.getPerSecond(), elapsedMs, nowMs);
    }
    if (detector.isLossCertain()) {
      recordLoss(received.getPerSecond(), elapsedMs, nowMs);
    } else {
      recordAbsenceOfLoss(received.getPerSecond(), elapsedMs, nowMs);
    }
  }

  private void recordLoss(double rate, long elapsedMs, long nowMs) {
    growthStepCount = 0;
    highRateMs = 0;
    wasThrottled |= isThrottled;
    if (measuredMs == 0) {
      testEndMs = nowMs + TEST_DURATION_MS;
    }
    if (measuredMs < SETTLING_MS) {
      measuredMs += elapsedMs;
      measuredLimit = rate;
      measuredLoss = detector.getLoss();
      lowRateMs = 0;
      return;
    }
    // 1 at the measured rate, and -1 at a rate that differs from it.
    double agreement = Math.min(2, 1 + 2 * (rate / measuredLimit - 1) / TOLERANCE);
    // A device's limit varies with its CPU time and the packets' sizes, so it is probed soon.
    confirmedMs = isThrottled ? 0 : Math.max(0, confirmedMs + agreement * elapsedMs);
    lowRateMs = Math.max(0, lowRateMs + (agreement < -1 ? elapsedMs : -elapsedMs));
    if (agreement >= -1) {
      measuredLimit += Math.max(0, rate - measuredLimit) * elapsedMs / (2 * SETTLING_MS);
      measuredLoss = detector.getLoss();
    } else if (lowRateMs >= SETTLING_MS) {
      // With more loss than before, the limit has fallen, and the next period measures it again.
      if (isThrottled || detector.isLossAbove(measuredLoss + TOLERANCE)) {
        measuredMs = 0;
      } else {
        disproveLimit(rate, nowMs);
      }
    }
  }

  private void disproveLimit(double rate, long nowMs) {
    double meanLoss = lossyRetries.getCount() / Math.max(1, lossyExchanges.getCount());
    // If the lower rate has lowered the loss, only the rest has another cause.
    detector.acceptLoss(Math.min(meanLoss, detector.getLoss() + TOLERANCE));
    // A limit that was measured in a burst of retransmissions is never reached again.
    recoveredRate = Math.min((1 - TOLERANCE / 2) * measuredLimit, RECOVERY_FACTOR * rate);
    recoveredMs = 0;
    recoveryDeadlineMs = nowMs + RECOVERY_TIMEOUT_MS;
    forgetLimit();
  }

  private void checkRecovery(double rate, long elapsedMs, long nowMs) {
    recoveredMs += rate > recoveredRate ? elapsedMs : 0;
    if (recoveredMs >= SETTLING_MS) {
      recoveredRate = 0;
    } else if (nowMs >= recoveryDeadlineMs) {
      recoveredRate = 0;
      detector.capAcceptedLoss();
    }
  }

  private void recordAbsenceOfLoss(double rate, long elapsedMs, long nowMs) {
    // A confirmed limit is unlikely to go, and each probe beyond it loses datagrams.
    growthStepCount +=
        elapsedMs / Math.min(MIN_GROWTH_STEP_MS + 2 * confirmedMs, MAX_GROWTH_STEP_MS);
    boolean isRateHigh = rate > (1 + TOLERANCE) * measuredLimit;
    highRateMs = Math.max(0, highRateMs + (isRateHigh ? elapsedMs : -elapsedMs));
    // A device that recovers without a pace has only stalled. See journal/busy-moves.md.
    boolean wasStall = wasThrottled && !isThrottled && !wasPaced;
    boolean wasLossBrief =
        measuredMs > 0 && (measuredMs < SETTLING_MS || wasStall) && !detector.isLossElevated();
    if (highRateMs >= SETTLING_MS) {
      forgetLimit();
    } else if (wasLossBrief && nowMs >= nextDismissalMs) {
      nextDismissalMs = nowMs + DISMISSAL_SPACING_MS;
      forgetLimit();
    }
  }

  private void forgetLimit() {
    measuredLimit = Double.POSITIVE_INFINITY;
    measuredMs = 0;
    confirmedMs = 0;
    highRateMs = 0;
    wasThrottled = false;
    wasPaced = false;
    lossyServerExchangeCount = 0;
    lossyServerRetryCount = 0;
    lossyExchanges = new MovingRate(MEAN_LOSS_WINDOW_MS);
    lossyRetries = new MovingRate(MEAN_LOSS_WINDOW_MS);
  }
}
