package com.sowatch.core.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SendThrottleTest {
  private static final int TICK_MS = 20;

  private final SendThrottle throttle = new SendThrottle();
  private long nowMs;

  @Test
  void holdsNothingWithoutLossOrAfterAStrayDrop() {
    throttle.recordLoss(0, 1);
    runTraffic(50_000, 60_000, 0, 5);

    assertThat(throttle.reserveDatagrams(100_000, nowMs)).isZero();
    assertThat(throttle.reserveDatagrams(100_000, nowMs)).isZero();
    assertThat(throttle.getDiscardedShare(nowMs)).isZero();
  }

  @Test
  void answersWhatTheDeviceCarries() {
    runTraffic(100_000, 60_000, 0, 5);

    assertThat(runTraffic(100_000, 60_000, 0, 20)).isBetween(57_000.0, 63_000.0);
  }

  @Test
  void spreadsTheBatchesOfALateCommit() {
    runTraffic(100_000, 50_000, 0, 5);
    nowMs += 500;

    assertThat(throttle.reserveDatagrams(1_000, nowMs)).isZero();
    assertThat(throttle.reserveDatagrams(1_000, nowMs)).isBetween(18L, 22L);
    assertThat(throttle.reserveDatagrams(1_000, nowMs)).isBetween(36L, 44L);
  }

  @Test
  void recoversOnceTheDeviceDoes() {
    runTraffic(100_000, 60_000, 0, 5);
    runTraffic(100_000, 200_000, 0, 3);

    assertThat(runTraffic(100_000, 200_000, 0, 1)).isEqualTo(100_000);
  }

  @Test
  void lossOfABulkTransferHoldsNoReply() {
    assertThat(runTraffic(100_000, 200_000, 5_000, 10)).isEqualTo(100_000);
  }

  @Test
  void stallsOfTheDeviceDiscardNoRequest() {
    for (int i = 0; i < 20; i++) {
      assertThat(runPeriods(50_000, 200_000, 0, 3)).isEqualTo(50_000);
      assertThat(runPeriods(50_000, 30_000, 0, 1)).isEqualTo(50_000);
    }
  }

  @Test
  void batchesOfOneTickDiscardNoRequest() {
    runTraffic(100_000, 50_000, 0, 5);
    nowMs += 500;

    throttle.reserveDatagrams(2_000, nowMs);

    assertThat(throttle.getDiscardedShare(nowMs)).isZero();
  }

  @Test
  void lossAtAnyRateLeavesPartOfTheRequestsAnswered() {
    runTraffic(100_000, 200_000, 500, 10);

    assertThat(runTraffic(100_000, 200_000, 500, 10)).isGreaterThan(39_000);
  }

  /** Returns the mean rate of replies. Rates are for each second. */
  private double runTraffic(int requestRate, int deviceRate, int otherDropCount, int seconds) {
    return runPeriods(
        requestRate, deviceRate, otherDropCount, 1_000 * seconds / SendThrottle.PERIOD_MS);
  }

  private double runPeriods(int requestRate, int deviceRate, int otherDropCount, int periodCount) {
    long totalCount = 0;
    for (int period = 0; period < periodCount; period++) {
      int replyCount = 0;
      for (int tick = 0; tick < SendThrottle.PERIOD_MS / TICK_MS; tick++) {
        nowMs += TICK_MS;
        int requestCount = requestRate * TICK_MS / 1_000;
        int handledCount = (int) (requestCount * (1 - throttle.getDiscardedShare(nowMs)));
        throttle.recordReceipts(requestCount);
        throttle.reserveDatagrams(handledCount, nowMs);
        replyCount += handledCount;
      }
      int sentCount = Math.min(replyCount, deviceRate * SendThrottle.PERIOD_MS / 1_000);
      throttle.recordLoss(sentCount, replyCount - sentCount + otherDropCount);
      totalCount += replyCount;
    }
    return 1_000.0 * totalCount / (periodCount * SendThrottle.PERIOD_MS);
  }
}
