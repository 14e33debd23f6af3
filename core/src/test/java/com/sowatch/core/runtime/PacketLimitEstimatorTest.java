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
    sample.exchangeCount = 1_000;
    sample.retryCount = 400;
    sample.retriedJoinCount = 400;

    estimator.addSample(sample, 0, nowMs + 1_000);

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
  void limitThatHasGoneIsForgotten() {
    runSeconds(10, 1_000, 0.5, 0);

    for (int second = 0; second < 120 && Double.isFinite(estimator.getLimit()); second++) {
      runSeconds(1, (int) (0.95 * estimator.getLimit()), 0, 10_000);
    }

    assertThat(estimator.getLimit()).isInfinite();
  }

  private void runSeconds(int secondCount, int exchangesPerSecond, double loss, int paceMs) {
    for (int i = 0; i < secondCount; i++) {
      var sample = new TrafficSample();
      sample.exchangeCount = exchangesPerSecond;
      sample.retryCount = (int) (loss * exchangesPerSecond);
      nowMs += 1_000;
      estimator.addSample(sample, paceMs, nowMs);
    }
  }
}
