package com.sowatch.core.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Without a pace, 1,000 exchanges a second arrive, of which 20 are servers'. */
class TrackerCapacityTest {
  private final TrackerCapacity node = new TrackerCapacity(0);
  private Admission admission = Admission.OPEN;
  private double receivedShare = 1;
  private long nowMs;
  private int maxPaceMs;
  private int admittedCount;
  private int refusedCount;

  @Test
  void usualJoinsPassWhileRandomLossIsTested() {
    runSeconds(60, 8, 0, 0);

    runSeconds(1_200, 8, 0.4, 0.4);

    assertThat(maxPaceMs).isPositive();
    assertThat(refusedCount).isZero();
  }

  @Test
  void usualJoinsPassWhenHeavyLossFollowsAnEarlierEstimate() {
    runSeconds(60, 8, 0, 0);
    for (int i = 0; i < 20; i++) {
      runSeconds(3, 8, 0.15, 0.2);
      runSeconds(7, 8, 0, 0);
    }
    receivedShare = 0.6;
    runSeconds(1, 8, 0.4, 0.4);
    refusedCount = 0;

    runSeconds(30, 8, 0.4, 0.4);

    assertThat(refusedCount).isZero();
  }

  @Test
  void usualJoinsPassUnderALimitThatOnlyViewersReport() {
    runSeconds(60, 8, 0, 0);

    // Like a true limit, the retries end whenever the pace has lowered the rate.
    for (int second = 0; second < 300; second++) {
      runSeconds(1, 8, admission.paceMs() < 7_000 ? 0.9 : 0, 0);
    }

    assertThat(maxPaceMs).isPositive();
    assertThat(refusedCount).isZero();
  }

  @Test
  void crowdThatReachesALimitIsRefusedAtOnce() {
    runSeconds(60, 8, 0, 0);
    runSeconds(20, 160, 0, 0);
    runSeconds(1, 160, 0.4, 0.4);
    admittedCount = 0;

    runSeconds(3, 160, 0.4, 0.4);

    assertThat(admittedCount).isLessThan(80);
  }

  private void runSeconds(
      int secondCount, int joinsPerSecond, double viewerLoss, double serverLoss) {
    for (int i = 0; i < 4 * secondCount; i++) {
      var sample = new TrafficSample();
      sample.exchangeCount =
          (int) (250 * receivedShare) * 4_000 / Math.max(4_000, admission.paceMs());
      int listRequestCount = sample.exchangeCount / 4;
      sample.serverUrgentCount = 5;
      sample.serverRetryCount = (int) (serverLoss * sample.serverUrgentCount);
      sample.urgentCount = listRequestCount + sample.serverUrgentCount;
      sample.retryCount = (int) (viewerLoss * listRequestCount) + sample.serverRetryCount;
      sample.admittedJoinCount = Math.min(joinsPerSecond / 4, admission.joinAllowance());
      sample.refusedJoinCount = joinsPerSecond / 4 - sample.admittedJoinCount;
      nowMs += 250;
      admission = node.addSample(sample, nowMs);
      maxPaceMs = Math.max(maxPaceMs, admission.paceMs());
      admittedCount += sample.admittedJoinCount;
      refusedCount += sample.refusedJoinCount;
    }
  }
}
