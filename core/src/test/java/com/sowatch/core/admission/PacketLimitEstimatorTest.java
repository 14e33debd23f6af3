package com.sowatch.core.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A quarter of the exchanges are urgent. */
class PacketLimitEstimatorTest {
  private final PacketLimitEstimator estimator = new PacketLimitEstimator(0);
  private long nowMs;
  private boolean isThrottled;

  @BeforeEach
  void startWithoutLoss() {
    runFor(10, 1_000, 0);
  }

  @Test
  void lossAtAlmostIdleTrackerSetsNoLimit() {
    runFor(10, 48, 0);

    runFor(100, 48, 0.7);

    assertThat(estimator.getLimit()).isInfinite();
  }

  @Test
  void lossSetsLimitWithinHalfASecond() {
    runFor(20, 3_000, 0);

    runFor(0.5, 1_000, 0.4);

    assertThat(estimator.isSaturated()).isTrue();
    assertThat(estimator.getLimit()).isLessThan(2_000);
  }

  @Test
  void lastingLossMakesTheReceivedRateTheLimit() {
    runFor(20, 3_000, 0);

    runFor(10, 1_000, 0.4);

    assertThat(estimator.getLimit()).isBetween(1_000.0, 1_050.0);
  }

  @Test
  void heavyLossIsFoundFromFewUrgentExchanges() {
    for (int i = 0; i < 120; i++) {
      var sample = new TrafficSample();
      sample.exchangeCount = 250;
      sample.urgentCount = 1;
      sample.retryCount = i % 3 == 2 ? 1 : 0;
      nowMs += 250;
      estimator.addSample(sample, nowMs);
    }

    assertThat(estimator.isSaturated()).isTrue();
  }

  @Test
  void lightLossSetsNoLimit() {
    runFor(100, 4_000, 0.03);

    assertThat(estimator.getLimit()).isInfinite();
  }

  @Test
  void steadyLightLossRaisesTheThreshold() {
    runFor(30, 4_000, 0.035);

    runFor(30, 4_000, 0.06);

    assertThat(estimator.getLimit()).isInfinite();
  }

  @Test
  void lossThatEndsBeforeAnyPaceActsLeavesNoLimit() {
    runFor(20, 1_000, 0);
    runFor(1, 800, 0.3);

    runFor(1, 1_000, 0);

    assertThat(estimator.getLimit()).isInfinite();
  }

  @Test
  void retriesAfterAnOutageSetNoLimit() {
    runFor(20, 1_000, 0);
    runFor(2, 0, 0);

    runFor(2, 1_300, 0.5);

    assertThat(estimator.getLimit()).isInfinite();
  }

  @Test
  void lossThatContinuesAtLowerRateIsIgnored() {
    runFor(10, 1_000, 0.3);

    runFor(5, 800, 0.3);
    assertThat(estimator.getLimit()).isInfinite();

    runFor(100, 1_000, 0.3);
    assertThat(estimator.getLimit()).isInfinite();
  }

  @Test
  void lossFromTheSendThrottleIsNeverIgnored() {
    isThrottled = true;
    runFor(20, 1_000, 0);
    runFor(5, 1_000, 0.3);

    runFor(15, 700, 0.3);

    assertThat(estimator.getLimit()).isBetween(690.0, 750.0);
  }

  @Test
  void stallOfTheDeviceLeavesNoLimit() {
    isThrottled = true;
    runFor(6, 1_000, 0.3);
    assertThat(estimator.getLimit()).isFinite();

    isThrottled = false;
    runFor(1, 1_000, 0);

    assertThat(estimator.getLimit()).isInfinite();
  }

  @Test
  void limitOfTheDeviceOutlastsAPaceButIsProbedSoon() {
    isThrottled = true;
    runFor(40, 1_000, 0.4);
    estimator.recordPace();

    isThrottled = false;

    assertThat(probeUntilLimitEnds()).isBetween(10, 30);
  }

  @Test
  void lossThatContinuesAtAlmostNoRateIsIgnored() {
    runFor(10, 112, 0);
    runFor(10, 112, 0.3);

    runFor(5, 48, 0.34);
    assertThat(estimator.getLimit()).isInfinite();

    runFor(30, 112, 0.3);
    assertThat(estimator.getLimit()).isInfinite();
  }

  @Test
  void ignoredLossIsTestedAgain() {
    runFor(10, 1_000, 0.3);
    runFor(5, 800, 0.3);

    runFor(600, 1_000, 0.3);

    assertThat(estimator.isSaturated()).isTrue();
  }

  @Test
  void limitIsFoundBesideHeavyRandomLoss() {
    runFor(10, 1_000, 0.35);
    runFor(5, 800, 0.35);

    runFor(60, 1_000, 0.35);
    assertThat(estimator.getLimit()).isInfinite();

    runFor(5, 1_000, 0.55);

    assertThat(estimator.isSaturated()).isTrue();
  }

  @Test
  void heavyLossIsNotIgnoredForLongIfTheRateStaysLow() {
    runFor(10, 1_000, 0.35);
    runFor(5, 800, 0.35);

    runFor(35, 800, 0.35);

    assertThat(estimator.isSaturated()).isTrue();
    assertThat(estimator.getLimit()).isBetween(790.0, 810.0);
  }

  @Test
  void lossStaysIgnoredIfTheLimitWasMeasuredInABurst() {
    runFor(4, 2_000, 0.35);
    runFor(5, 600, 0.35);

    runFor(60, 1_000, 0.35);

    assertThat(estimator.getLimit()).isInfinite();
  }

  @Test
  void shortDipAndTheBurstAfterItKeepTheLimit() {
    runFor(20, 1_000, 0.3);

    runFor(1.5, 700, 0.1);
    runFor(0.25, 1_800, 0);
    runFor(5, 970, 0);

    assertThat(estimator.getLimit()).isBetween(980.0, 1_020.0);
  }

  @Test
  void limitThatFallsIsMeasuredAgain() {
    runFor(10, 1_000, 0.2);

    runFor(10, 500, 0.5);

    assertThat(estimator.getLimit()).isBetween(495.0, 505.0);
  }

  @Test
  void unconfirmedLimitEndsWithinHalfAMinute() {
    runFor(3, 1_000, 0.4);
    runFor(4, 930, 0.4);

    assertThat(probeUntilLimitEnds()).isBetween(10, 30);
  }

  @Test
  void confirmedLimitIsProbedSlowlyButEnds() {
    runFor(40, 1_000, 0.4);

    runFor(60, 975, 0);

    assertThat(estimator.getLimit()).isLessThan(1_040);
    assertThat(probeUntilLimitEnds()).isLessThan(90);
  }

  @Test
  void higherRateDisprovesTheLimit() {
    runFor(20, 1_000, 0.4);

    runFor(4, 1_200, 0);

    assertThat(estimator.getLimit()).isInfinite();
  }

  /** Sends what the estimate allows without loss, and returns for how many seconds. */
  private int probeUntilLimitEnds() {
    int secondCount = 0;
    for (; secondCount < 600 && Double.isFinite(estimator.getLimit()); secondCount++) {
      runFor(1, (int) (0.975 * estimator.getLimit()), 0);
    }
    return secondCount;
  }

  private void runFor(double seconds, int exchangesPerSecond, double loss) {
    for (int i = 0; i < 4 * seconds; i++) {
      var sample = new TrafficSample();
      sample.exchangeCount = exchangesPerSecond / 4;
      sample.urgentCount = sample.exchangeCount / 4;
      sample.retryCount = (int) (loss * sample.urgentCount);
      sample.isThrottled = isThrottled;
      nowMs += 250;
      estimator.addSample(sample, nowMs);
    }
  }
}
