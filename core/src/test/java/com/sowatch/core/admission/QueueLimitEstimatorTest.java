package com.sowatch.core.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;

/** 1,000 exchanges a second arrive, and one of a server every 20 ms. */
class QueueLimitEstimatorTest {
  private final TransitMeter transit = TransitMeter.createForServers();
  private final TransitMeter viewerTransit = TransitMeter.createForViewers();
  private final QueueLimitEstimator estimator = new QueueLimitEstimator(0);
  private int exchangesPerCycle = 20;
  private int serverCount = 10;
  private int viewerDelayMs = 3_000;
  private double serverClockRate = 1;
  private boolean isRetry;
  private boolean isServerPathSlow;
  private long nowMs;

  @Test
  void standingQueueSetsTheLimitBelowTheReceivedRate() {
    runSeconds(5, 0);

    runSeconds(1, 600);

    assertThat(estimator.getLimit()).isCloseTo(900, within(70.0));
    assertThat(estimator.getDelayMs()).isBetween(500, 600);
  }

  @Test
  void limitIsForgottenAtOnceIfMorePasses() {
    runSeconds(5, 0);
    runSeconds(1, 600);
    exchangesPerCycle = 40;

    runSeconds(1, 0);

    assertThat(estimator.getLimit()).isInfinite();
  }

  @Test
  void limitGrowsAndEndsWithoutAQueue() {
    runSeconds(5, 0);
    runSeconds(1, 600);

    runSeconds(10, 0);
    assertThat(estimator.getLimit()).isBetween(1_000.0, 1_150.0);
    runSeconds(80, 0);
    assertThat(estimator.getLimit()).isInfinite();
  }

  @Test
  void slowClocksAreNoQueue() {
    serverClockRate = 0.962;

    runSeconds(300, 0);

    assertThat(estimator.getLimit()).isInfinite();
  }

  @Test
  void retransmissionsAreNoQueue() {
    runSeconds(5, 0);
    isRetry = true;

    runSeconds(5, 600);

    assertThat(estimator.getLimit()).isInfinite();
  }

  @Test
  void delayOfTwoServersIsNoQueue() {
    serverCount = 2;
    runSeconds(5, 0);

    runSeconds(5, 600);

    assertThat(estimator.getLimit()).isInfinite();
  }

  @Test
  void delayThatViewersContradictIsNoQueue() {
    viewerDelayMs = 200;
    runSeconds(5, 0);

    runSeconds(2, 1_500);

    assertThat(estimator.getDelayMs()).isZero();
  }

  @Test
  void viewersClocksTellTheServersOwnDelayFromAQueue() {
    runSeconds(25, 0);

    isServerPathSlow = true;
    runSeconds(5, 400);
    assertThat(estimator.getLimit()).isInfinite();

    runSeconds(5, 0);
    isServerPathSlow = false;
    runSeconds(1, 400);
    assertThat(estimator.getLimit()).isFinite();
  }

  private void runSeconds(int secondCount, int serverDelayMs) {
    for (int cycle = 0; cycle < 50 * secondCount; cycle++) {
      nowMs += 20;
      long serverId = 1 + cycle % serverCount;
      long clockMs = (long) (serverClockRate * (nowMs - serverDelayMs)) + 1_000_000 * serverId;
      long delayMs = transit.measureDelayMs(serverId, 1, clockMs, nowMs);
      if (delayMs != TransitMeter.UNKNOWN) {
        estimator.recordDelay(serverId, isRetry, delayMs, nowMs);
      }
      var sample = new TrafficSample();
      sample.exchangeCount = exchangesPerCycle;
      sample.promptCount = estimator.isPrompt(viewerDelayMs) ? exchangesPerCycle : 0;
      // Each of 500 viewers sends every 10 s.
      long viewerClockMs = nowMs - (isServerPathSlow ? 0 : serverDelayMs);
      sample.recordViewerDelay(
          viewerTransit.measureDelayMs(nowMs / 20 % 500, 1, viewerClockMs, nowMs));
      estimator.addSample(sample, nowMs);
    }
  }
}
