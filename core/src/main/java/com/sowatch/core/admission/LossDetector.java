package com.sowatch.core.admission;

/**
 * Detects that the share of retries has risen above its usual level, with Page's cumulative sum.
 * The busier the tracker, the sooner that is.
 */
final class LossDetector {
  /** Retries are evidence above this share of the exchanges, beside the usual ones. */
  private static final double MIN_LOSS = 0.04;

  /** Bounds the loss that an overload can cause for long after a wrong finding. */
  private static final double MAX_UNPROVEN_LOSS = 0.15;

  private static final double HEAVY_EXCESS_LOSS = 0.15;

  /** This many such retries are no coincidence. */
  private static final int SUFFICIENT_EVIDENCE = 8;

  /** The usual loss falls by this much in a minute, so that a wrong finding ends. */
  private static final double USUAL_LOSS_DECAY = 0.012;

  private static final int EVIDENCE_LIFETIME_MS = 5_000;
  private static final int WINDOW_MS = 2_000;

  private final MovingRate exchanges = new MovingRate(WINDOW_MS);
  private final MovingRate retries = new MovingRate(WINDOW_MS);
  private double usualLoss;

  /** From 0 to 1. */
  private double evidence;

  void addPeriod(int exchangeCount, int retryCount, long elapsedMs) {
    exchanges.addEvents(exchangeCount, elapsedMs);
    retries.addEvents(retryCount, elapsedMs);
    // Both the margin and the necessary evidence grow with the usual loss, whose variance does.
    double excessCount = retryCount - (1.2 * usualLoss + MIN_LOSS) * exchangeCount;
    evidence += excessCount / (SUFFICIENT_EVIDENCE + 40 * usualLoss);
    // Evidence also fades, but not during a heavy loss that few exchanges report.
    boolean isLossHeavy = getLoss() > usualLoss + HEAVY_EXCESS_LOSS;
    evidence -= isLossHeavy ? 0 : (double) elapsedMs / EVIDENCE_LIFETIME_MS;
    evidence = Math.clamp(evidence, 0, 1);
    double weight = Math.min(1, (double) elapsedMs / EVIDENCE_LIFETIME_MS);
    usualLoss -= weight * Math.max(0, usualLoss - 1.5 * getLoss());
    if (!isLossElevated()) {
      // Otherwise a steady loss near MIN_LOSS would be detected again and again.
      usualLoss += weight / 2 * Math.max(0, Math.min(getLoss(), MIN_LOSS) - usualLoss);
    }
    usualLoss = Math.max(0, usualLoss - USUAL_LOSS_DECAY * elapsedMs / 60_000);
  }

  int computeUsualRetryCount(int exchangeCount) {
    return (int) Math.round(usualLoss * exchangeCount);
  }

  /** Returns the recent share of retries. */
  double getLoss() {
    return retries.getCount() / Math.max(1, exchanges.getCount());
  }

  /** Returns whether that share exceeds {@code loss} by more than its sampling error. */
  boolean isLossAbove(double loss) {
    return getLoss() > loss + 0.5 / Math.sqrt(1 + exchanges.getCount());
  }

  /** Returns whether the evidence suffices, and the latest period has added to it. */
  boolean isLossCertain() {
    return evidence == 1;
  }

  boolean isLossElevated() {
    return evidence > 0.75;
  }

  /** Takes {@code loss} for one that has other causes than this tracker's load. */
  void acceptLoss(double loss) {
    usualLoss = loss;
    evidence = 0;
  }

  /** Call if the accepted loss may be that of a limit after all. */
  void capAcceptedLoss() {
    usualLoss = Math.min(usualLoss, MAX_UNPROVEN_LOSS);
  }
}
