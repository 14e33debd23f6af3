package com.sowatch.core.admission;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.core.admission.AdmissionController.Standing;
import com.sowatch.protocol.Demand;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.Refusal;
import com.sowatch.protocol.RefusalReason;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.Stamp;
import com.sowatch.protocol.Usage;
import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** 200 repairs a second arrive, each marked as a retry. */
class AdmissionControllerTest {
  private final LoadMeter meter = new LoadMeter(_ -> {}, 0);
  private final TrackerCapacity node = new TrackerCapacity(0);
  private final AdmissionController controller =
      new AdmissionController(meter, node, new SplittableRandom(1), 0);
  private int echoAgeMs = 300;
  private int receivedPerHandledCount = 1;

  @Test
  void retriesOfManyPeersStartAPace() {
    runRetries(index -> index, 0);

    assertThat(controller.getAdmission().paceMs()).isGreaterThan(4_000);
  }

  @Test
  void retriesOfOnePeerChangeNothing() {
    runRetries(_ -> 7, 0);

    assertNoPacketLimit();
  }

  @Test
  void retriesOfTwelveViewersBesideManyOthersRefuseNoJoinForLong() {
    int refusingMs = 0;
    var demand = new Demand(1, 0, 1, 1, 0, false, false);
    for (int nowMs = 0; nowMs < 300_000; nowMs += 10) {
      // Every 800 ms, each of the twelve sends once, and so do 68 of 1,700 others.
      int slot = nowMs / 10 % 80;
      boolean isRetry = slot < 12 && nowMs >= 20_000;
      var echo = new Stamp(1, nowMs - echoAgeMs, 0);
      var refresh = new Exchange(0, 1, 1, Purpose.REFRESH, echo, 1, null, demand, Usage.NONE, 0);
      controller.recordExchange();
      controller.recordLoss(
          slot < 12 ? slot : nowMs / 10 % 2_000, Role.VIEWER, refresh.withRetry(isRetry), nowMs);
      controller.updateAdmission(nowMs);
      refusingMs += controller.getAdmission().joinAllowance() == 0 ? 10 : 0;
    }

    assertThat(refusingMs).isLessThan(2_500);
  }

  @Test
  void retriesOfPastLossChangeNothing() {
    echoAgeMs = 3_800;

    runRetries(index -> index, 0);

    assertNoPacketLimit();
  }

  @Test
  void retriesOfExchangesThatArrivedChangeNothing() {
    runRetries(index -> index % 500, 0);

    assertNoPacketLimit();
  }

  @Test
  void lateCopiesOfExchangesThatArrivedChangeNothing() {
    runRetries(index -> index % 1_900, 0);

    assertNoPacketLimit();
  }

  @Test
  void retriesAtBusyProcessorThatKeepsUpSetPacketLimit() {
    runRetries(index -> index, 5);

    assertThat(node.addSample(new TrafficSample(), 20_000).paceMs()).isPositive();
  }

  @Test
  void retriesAtSaturatedProcessorSetNoPacketLimit() {
    receivedPerHandledCount = 2;

    runRetries(index -> index, 5);

    assertThat(controller.getAdmission().joinAllowance()).isZero();
    assertNoPacketLimit();
  }

  /** The reserve holds one second of the load, which is 200 exchanges. */
  @ParameterizedTest
  @CsvSource({"20000, 200", "90000, 0"})
  void saturatedProcessorRefusesOnlyJoinsAndAuditsWithRetryTime(int endMs, int maxReserveCount) {
    runRetries(index -> index, 5, 0, endMs);
    for (int i = 0; i < maxReserveCount; i++) {
      controller.findRefusal(Purpose.JOIN, Standing.ORDINARY, 0);
    }

    assertThat(Purpose.values())
        .filteredOn(purpose -> controller.findRefusal(purpose, Standing.ORDINARY, 0) != null)
        .containsExactly(Purpose.JOIN, Purpose.AUDIT);
    Refusal refusal = controller.findRefusal(Purpose.JOIN, Standing.ORDINARY, 0);
    assertThat(refusal.reason()).isEqualTo(RefusalReason.OVERLOADED);
    assertThat(refusal.retryAfterMs()).isBetween(2_000, 6_000);
  }

  @Test
  void briefSaturationRefusesNoUsualJoin() {
    runRetries(index -> index, 0, 0, 5_000);
    receivedPerHandledCount = 2;

    runRetries(index -> index, 5, 5_000, 15_000);

    assertThat(controller.getAdmission().queueMs()).isPositive();
    assertThat(controller.findRefusal(Purpose.JOIN, Standing.ORDINARY, 15_000)).isNull();
  }

  @ParameterizedTest
  @CsvSource({"24000, true", "90000, false"})
  void saturatedLeaderAdmitsUsualJoinsWhileItIsNew(int endMs, boolean isAdmitted) {
    receivedPerHandledCount = 2;
    runRetries(index -> index, 5, 0, 70_000);
    controller.recordLeadershipStart(70_000);
    runRetries(index -> index, 5, 70_000, 70_000 + endMs);

    assertThat(controller.getAdmission().joinsPerSecond() > 5).isEqualTo(isAdmitted);
  }

  @ParameterizedTest
  @CsvSource({"1000, true, false", "500, true, true", "500, false, false"})
  void busyFollowerIsShedOnlyWhileALeaderWaitsForAProcessor(
      int leaderCpuMs, boolean hasProcessorShortage, boolean isShed) {
    node.setProcessorShortage(() -> hasProcessorShortage);
    var followerMeter = new LoadMeter(_ -> {}, 0);
    var follower = new AdmissionController(followerMeter, node, new SplittableRandom(2), 0);
    meter.recordBusyTime(500);
    meter.recordBusyTime(1_000);
    controller.recordCpuTime(leaderCpuMs, 1_000);
    assertThat(follower.isFollowerShed(1_000)).isFalse();

    followerMeter.recordBusyTime(100);

    assertThat(follower.isFollowerShed(1_000)).isEqualTo(isShed);
    assertThat(follower.isFollowerShed(7_000)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"1, false", "0, true"})
  void formerLeaderIsNotShedWhileItsClientsStillCome(int remainingMs, boolean isShed) {
    var followerMeter = new LoadMeter(_ -> {}, 0);
    var follower = new AdmissionController(followerMeter, node, new SplittableRandom(2), 0);
    meter.recordBusyTime(500);
    meter.recordBusyTime(1_000);
    controller.recordCpuTime(500, 1_000);
    follower.recordLeadershipEnd(1_000 + remainingMs - AdmissionController.REDIRECT_MS);
    followerMeter.recordBusyTime(100);

    assertThat(follower.isFollowerShed(1_000)).isEqualTo(isShed);
  }

  private void assertNoPacketLimit() {
    assertThat(node.addSample(new TrafficSample(), 20_000).joinAllowance())
        .isEqualTo(Integer.MAX_VALUE);
  }

  /** With a {@code costMs}, the thread never empties its queue. */
  private void runRetries(LongUnaryOperator peerIds, int costMs) {
    runRetries(peerIds, costMs, 0, 20_000);
  }

  private void runRetries(LongUnaryOperator peerIds, int costMs, long startMs, long endMs) {
    var demand = new Demand(1, 0, 1, 1, 0, false, false);
    for (long nowMs = startMs; nowMs < endMs; nowMs += 5) {
      for (int i = 0; i < receivedPerHandledCount; i++) {
        meter.recordReceipt(nowMs);
      }
      meter.recordHandling();
      meter.recordBusyTime(nowMs + costMs);
      if (costMs == 0) {
        meter.endBacklog();
      }
      controller.recordExchange();
      var echo = new Stamp(1, nowMs - echoAgeMs, 0);
      var repair = new Exchange(0, 1, 1, Purpose.REPAIR, echo, 1, null, demand, Usage.NONE, 0);
      controller.recordLoss(
          peerIds.applyAsLong(nowMs), Role.VIEWER, repair.withRetry(nowMs >= 5_000), nowMs);
      controller.updateAdmission(nowMs);
    }
  }
}
