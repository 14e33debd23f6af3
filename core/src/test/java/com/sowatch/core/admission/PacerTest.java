package com.sowatch.core.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Members return after their interval or their pace, to a resource for 1,000 exchanges a second.
 */
class PacerTest {
  private static final int CYCLE_MS = 20;
  private static final int CYCLES_PER_SECOND = 1_000 / CYCLE_MS;
  private static final int INTERVAL_MS = 4_000;
  private static final int MEMBER_CAPACITY = 4_000;

  private final Pacer pacer = new Pacer(0);
  private final int[] dueCounts = new int[400 * CYCLES_PER_SECOND];
  private Admission admission = Admission.OPEN;
  private double capacity = 1_000;
  private int cycle;
  private int maxPaceMs;
  private int admittedCount;
  private int refusedCount;

  @Test
  void loadThatFitsIsNeitherPacedNorRefused() {
    addMembers(MEMBER_CAPACITY * 7 / 10);

    runSeconds(10, 1);

    assertThat(maxPaceMs).isZero();
    assertThat(refusedCount).isZero();
    assertThat(admission.joinsPerSecond()).isPositive();
  }

  @Test
  void burstAfterPauseIsNotPaced() {
    addMembers(MEMBER_CAPACITY / 2);
    dueCounts[100] += 900;

    runSeconds(10, 0);

    assertThat(maxPaceMs).isZero();
  }

  @ParameterizedTest
  @ValueSource(doubles = {1.2, 1.5, 3})
  void excessMembersAreSpacedEvenlyBelowTheCapacity(double load) {
    addMembers((int) (load * MEMBER_CAPACITY));
    runSeconds(30, 0);

    for (int second = 0; second < 30; second += 2) {
      int firstCount = runSeconds(1, 0);
      int secondCount = runSeconds(1, 0);
      assertThat(List.of(firstCount, secondCount))
          .allMatch(count -> count >= 900 && count <= 1_000);
      assertThat(firstCount + secondCount).isBetween(1_880, 2_000);
    }
    assertThat((double) admission.paceMs()).isCloseTo(load * INTERVAL_MS / 0.975, within(300.0));
  }

  @ParameterizedTest
  @CsvSource({"1.1, 20", "1.5, 0", "3, 0"})
  void onlyAShortPaceAdmitsAFewJoins(double load, int joinsPerSecond) {
    addMembers((int) (load * MEMBER_CAPACITY));
    runSeconds(60, 0);

    runSeconds(5, 1);

    assertThat(admission.joinsPerSecond()).isEqualTo(joinsPerSecond);
    assertThat(admittedCount).isBetween(5 * joinsPerSecond, 6 * joinsPerSecond + 1);
  }

  @Test
  void waitingCrowdReplacesNoViewerUnderAShortPace() {
    addMembers(MEMBER_CAPACITY * 11 / 10);
    runSeconds(60, 0);
    runSeconds(15, 1);
    admittedCount = 0;

    runSeconds(15, 1);

    assertThat(admittedCount).isZero();
  }

  @Test
  void saturationPacesAtOnceAndForAWholeRoundOnceItLasts() {
    addMembers(3 * MEMBER_CAPACITY);
    capacity = Double.POSITIVE_INFINITY;
    runSeconds(60, 0);

    admission = pacer.addSample(new TrafficSample(), 1_000, true, (long) cycle * CYCLE_MS);

    assertThat(admission.paceMs()).isEqualTo(12_000);
    cycle++;
    runLongIntervals(1_000, 1_000, true, 8, INTERVAL_MS);
    assertThat(admission.paceMs()).isBetween(12_000, 14_000);
  }

  @Test
  void saturationPacesAtOnceForAWholeRoundThatLeavesSourcesListed() {
    addMembers(2 * MEMBER_CAPACITY);
    capacity = Double.POSITIVE_INFINITY;
    runSeconds(60, 0);

    admission = pacer.addSample(new TrafficSample(), 1_000, true, (long) cycle * CYCLE_MS);

    assertThat(admission.paceMs()).isBetween(8_000, 9_300);
  }

  @Test
  void lastingSaturationQuadruplesThePaceWithinAMinute() {
    var sample = new TrafficSample();
    sample.exchangeCount = 100;

    for (long nowMs = 100; nowMs <= 60_000; nowMs += 100) {
      admission = pacer.addSample(sample, 1_000, true, nowMs);
    }

    assertThat(admission.paceMs()).isGreaterThan(4 * INTERVAL_MS);
  }

  @Test
  void briefSaturationNearTheCapacityIsNotPaced() {
    addMembers(MEMBER_CAPACITY * 9 / 10);
    runSeconds(60, 0);

    admission = pacer.addSample(new TrafficSample(), 900, true, (long) cycle * CYCLE_MS + 100);

    assertThat(admission.paceMs()).isZero();
  }

  @Test
  void saturationOfOneRoundNearTheCapacityStopsOnlyTheJoins() {
    runLongIntervals(950, Double.POSITIVE_INFINITY, false, 60);

    runLongIntervals(950, 1_000, true, 10);

    assertThat(maxPaceMs).isZero();
    assertThat(admission.queueMs()).isGreaterThanOrEqualTo(2_000);
    assertThat(admission.joinsPerSecond()).isLessThanOrEqualTo(20);
  }

  @Test
  void paceThatDelaysNoMemberEndsSoonAfterTheSaturation() {
    runLongIntervals(850, Double.POSITIVE_INFINITY, false, 60);
    runLongIntervals(850, 870, true, 16);
    assertThat(admission.paceMs()).isGreaterThan(10_000);

    runLongIntervals(850, 1_000, false, 35);

    assertThat(admission.paceMs()).isZero();
  }

  @Test
  void paceOfBurstWhoseSendersNeverReturnEndsWithinSeconds() {
    var sample = new TrafficSample();
    sample.exchangeCount = 30_000;
    assertThat(pacer.addSample(sample, 1_000, false, 0).paceMs()).isGreaterThan(29_000);

    runSeconds(10, 0);

    assertThat(admission.paceMs()).isZero();
  }

  @Test
  void unknownCapacityAllowsJoinsAShareOfTheLoad() {
    addMembers(MEMBER_CAPACITY);
    capacity = Double.POSITIVE_INFINITY;

    runSeconds(20, 0);

    assertThat(admission.joinsPerSecond()).isCloseTo(150, within(2.0));
  }

  @Test
  void joinsFillOnlyWhatMembersLeaveAndPaceNobodyBeyondTheirStamp() {
    addMembers(MEMBER_CAPACITY / 2);

    runSeconds(60, 3 * 1_000 / CYCLES_PER_SECOND);

    assertThat(admittedCount).isBetween(1, MEMBER_CAPACITY * 4 / 10);
    assertThat(maxPaceMs).isLessThan(10_000);
    assertThat(admission.joinsPerSecond()).isLessThanOrEqualTo(20);
  }

  @Test
  void crowdIsAdmittedUpToTheReserve() {
    runSeconds(120, 1);

    assertThat(admittedCount).isBetween(MEMBER_CAPACITY * 8 / 10, MEMBER_CAPACITY * 9 / 10);
    assertThat(maxPaceMs).isLessThan(INTERVAL_MS);
  }

  @Test
  void everyLimitEndsAfterTheStorm() {
    addMembers(MEMBER_CAPACITY / 2);
    runSeconds(20, 3 * 1_000 / CYCLES_PER_SECOND);

    runSeconds(45, 0);

    assertThat(admission.paceMs()).isZero();
    assertThat(admission.joinAllowance()).isPositive();
    assertThat(admission.joinsPerSecond()).isPositive();
  }

  @Test
  void crowdLeavesRoomForMembersThatReturnFromAnOutage() {
    int memberCount = MEMBER_CAPACITY * 7 / 10;
    addMembers(memberCount);
    runSeconds(60, 0);
    Arrays.fill(dueCounts, 0);
    runSeconds(10, 0);
    for (int i = 0; i < memberCount; i++) {
      dueCounts[cycle + i % (16 * CYCLES_PER_SECOND)]++;
    }

    runSeconds(15, 4);
    runSeconds(75, 0);

    assertThat(admission.paceMs()).isZero();
  }

  @Test
  void paceEndsWithinSecondsOfTheCapacitysReturn() {
    addMembers(3 * MEMBER_CAPACITY);
    runSeconds(60, 0);
    capacity = 4_000;

    runSeconds(3, 0);

    assertThat(admission.paceMs()).isZero();
  }

  @Test
  void roundOfASaturationFollowsTheGivenIntervals() {
    var sample = new TrafficSample();
    sample.exchangeCount = 300;
    sample.intervalCount = 300;
    sample.intervalSumMs = 300 * 10_500;
    for (long nowMs = 100; nowMs <= 60_000; nowMs += 100) {
      pacer.addSample(sample, Double.POSITIVE_INFINITY, false, nowMs);
    }

    cycle = 60 * CYCLES_PER_SECOND;
    runLongIntervals(1_000, 1_000, true, 1);
    assertThat(admission.paceMs()).isBetween(12_000, 12_500);
    runLongIntervals(1_000, 1_000, true, 8);

    assertThat(admission.paceMs()).isBetween(30_000, 35_000);
  }

  @Test
  void slowSecondsPaceNoSourceBeyondItsStamp() {
    runLongIntervals(3_000, 5_000, false, 60);

    runLongIntervals(500, 500, true, 3);
    runLongIntervals(3_000, 5_000, false, 20);

    assertThat(maxPaceMs).isBetween(9_000, 13_000);
    assertThat(admission.paceMs()).isZero();
  }

  /** Only the first case exceeds the longest pace of a brief saturation. */
  @ParameterizedTest
  @CsvSource({"2, 11900, 8000, 9500", "1.4, 10500, 5600, 6650"})
  void roundShrinksWhenTheFirstEstimateOfTheCapacityWasTooLow(
      double load, int minFirstPaceMs, int minPaceMs, int maxLaterPaceMs) {
    addMembers((int) (load * MEMBER_CAPACITY));
    capacity = Double.POSITIVE_INFINITY;
    runSeconds(60, 0);
    var sample = new TrafficSample();
    sample.exchangeCount = 90;

    assertThat(pacer.addSample(sample, 500, true, 60_100).paceMs()).isGreaterThan(minFirstPaceMs);
    for (long nowMs = 60_200; nowMs < 63_000; nowMs += 100) {
      admission = pacer.addSample(sample, 1_000, true, nowMs);
    }

    assertThat(admission.paceMs()).isBetween(minPaceMs, maxLaterPaceMs);
  }

  @ParameterizedTest
  @ValueSource(ints = {1_000, 1_500})
  void lullAfterALastingSaturationKeepsThePace(int lullCapacity) {
    addMembers(4 * MEMBER_CAPACITY);
    capacity = Double.POSITIVE_INFINITY;
    runSeconds(60, 0);
    var sample = new TrafficSample();
    for (long nowMs = 60_100; nowMs <= 80_000; nowMs += 100) {
      boolean isSaturated = nowMs <= 75_000;
      sample.exchangeCount = isSaturated ? 100 : 5;
      admission =
          pacer.addSample(sample, nowMs < 79_000 ? 1_000 : lullCapacity, isSaturated, nowMs);
    }

    assertThat(admission.paceMs()).isGreaterThan(10_000);
  }

  /** Adds the exchanges of members whose round is 10 s, at a rate that no pace changes. */
  private void runLongIntervals(int rate, double limit, boolean isSaturated, int secondCount) {
    runLongIntervals(rate, limit, isSaturated, secondCount, 10_500);
  }

  private void runLongIntervals(
      int rate, double limit, boolean isSaturated, int secondCount, int intervalMs) {
    var sample = new TrafficSample();
    sample.exchangeCount = rate / CYCLES_PER_SECOND;
    sample.intervalCount = sample.exchangeCount;
    sample.intervalSumMs = sample.exchangeCount * intervalMs;
    for (int end = cycle + secondCount * CYCLES_PER_SECOND; cycle < end; cycle++) {
      admission = pacer.addSample(sample, limit, isSaturated, (cycle + 1L) * CYCLE_MS);
      maxPaceMs = Math.max(maxPaceMs, admission.paceMs());
    }
  }

  private void addMembers(int count) {
    for (int i = 0; i < count; i++) {
      dueCounts[i % (INTERVAL_MS / CYCLE_MS)]++;
    }
  }

  /** Returns the number of exchanges of members. The joins ignore the join rate. */
  private int runSeconds(int secondCount, int joinsPerCycle) {
    int memberExchangeCount = 0;
    for (int end = cycle + secondCount * CYCLES_PER_SECOND; cycle < end; cycle++) {
      var sample = new TrafficSample();
      sample.exchangeCount = dueCounts[cycle] + joinsPerCycle;
      sample.admittedJoinCount = Math.min(joinsPerCycle, admission.joinAllowance());
      sample.refusedJoinCount = joinsPerCycle - sample.admittedJoinCount;
      for (int i = 0; i < dueCounts[cycle] + sample.admittedJoinCount; i++) {
        dueCounts[cycle + Math.max(INTERVAL_MS, admission.computePaceMs(i)) / CYCLE_MS]++;
      }
      admission = pacer.addSample(sample, capacity, false, (cycle + 1L) * CYCLE_MS);
      maxPaceMs = Math.max(maxPaceMs, admission.paceMs());
      admittedCount += sample.admittedJoinCount;
      refusedCount += sample.refusedJoinCount;
      memberExchangeCount += dueCounts[cycle];
    }
    return memberExchangeCount;
  }
}
