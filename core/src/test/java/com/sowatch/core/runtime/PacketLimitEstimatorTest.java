package com.sowatch.core.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PacketLimitEstimatorTest {
  private final PacketLimitEstimator estimator = new PacketLimitEstimator(0);
  private long nowMs;

  @Test
  void lastingLossMakesTheReceivedRateTheLimit() {
    runSeconds(10, 1_000, 0.5, 0);

    assertThat(estimator.getLimit()).isEqualTo(1_000);
    assertThat(estimator.getLossShare()).isBetween(0.49, 0.5);
  }

  @Test
  void retriesAfterAnOutageSetNoLimit() {
    runSeconds(20, 1_000, 0, 0);
    nowMs += 10_000;
    runSeconds(6, 1_300, 1, 0);
    runSeconds(20, 1_000, 0, 0);

    assertThat(estimator.getLimit()).isInfinite();
  }

  @Test
  void retriedJoinsSetTheLimitAtOnce() {
    runSeconds(20, 700, 0, 0);
    var sample = new TrafficSample();
    sample.exchangeCount = 500;
    sample.retryCount = 200;
    sample.retriedJoinCount = 200;

    for (int period = 1; period <= 8; period++) {
      estimator.addSample(sample, Admission.OPEN, nowMs + 500L * period);
      assertThat(estimator.areJoinsLost()).isTrue();
    }

    assertThat(estimator.getLimit()).isEqualTo(1_000);
  }

  @Test
  void lossThatPacingDoesNotEndIsIgnored() {
    runSeconds(10, 1_000, 0.3, 0);

    runSeconds(12, 950, 0.3, 2_000);
    assertThat(estimator.getLimit()).isInfinite();

    runSeconds(100, 1_000, 0.3, 0);
    assertThat(estimator.getLimit()).isInfinite();
  }

  @Test
  void oldLossThatPacedClientsReportKeepsTheLimit() {
    runSeconds(10, 1_000, 0.6, 0);

    runSeconds(20, 700, 0.3, 15_000);

    assertThat(estimator.getLimit()).isBetween(1_000.0, 1_050.0);
  }

  @Test
  void limitThatFallsIsMeasuredAgain() {
    runSeconds(10, 1_000, 0.3, 0);

    runSeconds(20, 500, 0.6, 5_000);

    assertThat(estimator.getLimit()).isEqualTo(500);
  }

  @Test
  void estimateFollowsLimitThatHasGone() {
    runSeconds(10, 1_000, 0.5, 0);

    for (int second = 0; second < 120 && estimator.getLimit() < 3_000; second++) {
      runSeconds(1, (int) (0.95 * estimator.getLimit()), 0, 5_000);
    }

    assertThat(estimator.getLimit()).isGreaterThan(3_000);
  }

  @Test
  void longPaceSlowsTheProbeButDoesNotEndIt() {
    runSeconds(10, 1_000, 0.5, 0);

    runSeconds(120, 950, 0, 13_000);
    assertThat(estimator.getLimit()).isLessThan(1_050);

    for (int second = 0; second < 300 && Double.isFinite(estimator.getLimit()); second++) {
      runSeconds(1, (int) (0.95 * estimator.getLimit()), 0, 13_000);
    }
    assertThat(estimator.getLimit()).isInfinite();
  }

  @Test
  void rateAboveTheLimitDisprovesIt() {
    runSeconds(10, 1_000, 0.4, 0);

    runSeconds(5, 1_200, 0.4, 6_000);

    assertThat(estimator.getLimit()).isInfinite();
  }

  @Test
  void longDeclineOfRetriesSetsNoLimit() {
    runSeconds(20, 1_000, 0, 0);
    for (double loss = 1; loss > 0; loss -= 0.08) {
      runSeconds(1, 1_200, loss, 0);
    }

    assertThat(estimator.getLimit()).isInfinite();
  }

  private void runSeconds(int secondCount, int exchangesPerSecond, double loss, int paceMs) {
    for (int i = 0; i < 2 * secondCount; i++) {
      var sample = new TrafficSample();
      sample.exchangeCount = exchangesPerSecond / 2;
      sample.retryCount = (int) (loss * sample.exchangeCount);
      nowMs += 500;
      estimator.addSample(sample, new Admission(paceMs, 0, 1), nowMs);
    }
  }
}
