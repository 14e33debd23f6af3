package com.sowatch.core.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.Refusal;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Runs the detector in virtual time, in a model thread that saturates at 10,000 exchanges/s. Each
 * admitted join adds a member, which sends a heartbeat after 2 to 4 s and then every 4 s.
 */
class SaturationDetectorTest {
  private static final int HEARTBEAT_INTERVAL_MS = 4_000;

  private record Request(Purpose purpose, long peerId) {}

  private final SplittableRandom random = new SplittableRandom(1);
  private final LongAdder busyMs = new LongAdder();
  private final LoadMeter meter = new LoadMeter(busyMs::add, 0);
  private final SaturationDetector detector = new SaturationDetector(meter, random);
  private final Queue<Request> queue = new ArrayDeque<>();
  private final int[] memberCountsByPhase = new int[HEARTBEAT_INTERVAL_MS];
  private final int[] refusedCounts = new int[Purpose.values().length];
  private final ListMultimap<Long, Request> retriesByTimeMs = ArrayListMultimap.create();
  private boolean isJoinRetried;
  private int exchangeMicros = 100;
  private boolean isPaused;
  private long maxBacklogMs;
  private long lastPeerId;
  private long nowMs;

  @Test
  void admitsEverythingAt70PercentOfSaturation() {
    for (int i = 0; i < 100; i++) {
      runThread(99, 7, 0);
      runThread(1, 6, 1);
    }

    assertThat(refusedCounts).containsOnly(0);
  }

  @Test
  void crowdThatFitsIsNotShed() {
    runThread(15_000, 0, 1);

    assertThat(refusedCounts).containsOnly(0);
    assertThat(detector.getBatchFactor()).isOne();
  }

  @Test
  void refusedViewersThatFitAreAdmittedOnTheirRetries() {
    isJoinRetried = true;
    // 30,000 members need 75% of the capacity.
    runThread(5_000, 0, 6);
    assertThat(detector.getBatchFactor()).isGreaterThan(1);

    runThread(60_000, 0, 0);

    assertThat(IntStream.of(memberCountsByPhase).sum()).isEqualTo(30_000);
    assertThat(detector.getBatchFactor()).isOne();
  }

  @Test
  void stormIsAdmittedUpToHalfOfSaturationAndDelaysNoHeartbeat() {
    runThread(100_000, 1, 4);
    busyMs.reset();
    runThread(20_000, 1, 4);

    assertThat(busyMs.sum() / 20_000.0).isBetween(0.5, 0.7);
    assertThat(refusedCounts[Purpose.HEARTBEAT.ordinal()]).isZero();
    assertThat(maxBacklogMs).isLessThan(100);
    assertThat(detector.getBatchFactor()).isGreaterThan(1);
  }

  @Test
  void stormReleasesItsReserveOnlyToPeersThatItHasShed() {
    // The members and the refusals need 70% of the capacity.
    runThread(30_000, 5, 4);
    long peerId = ++lastPeerId;

    assertThat(detector.findRefusal(Purpose.JOIN, peerId)).isNotNull();
    assertThat(detector.findRefusal(Purpose.JOIN, peerId)).isNull();
    assertThat(detector.findRefusal(Purpose.JOIN, peerId + 1)).isNotNull();
  }

  @Test
  void refusedViewersThatDoNotFitShedNoHeartbeat() {
    isJoinRetried = true;
    runThread(10_000, 0, 5);
    runThread(100_000, 0, 0);

    assertThat(IntStream.of(memberCountsByPhase).sum()).isBetween(15_000, 40_000);
    assertThat(refusedCounts[Purpose.HEARTBEAT.ordinal()]).isZero();
  }

  @Test
  void stormDoesNotFillCapacityThatComesAndGoes() {
    for (int i = 0; i < 15; i++) {
      exchangeMicros = 100;
      runThread(3_000, 2, 6);
      exchangeMicros = 35;
      runThread(3_000, 2, 6);
    }

    assertThat(maxBacklogMs).isLessThan(250);
  }

  @Test
  void limitRecoversAfterStorm() {
    runThread(5_000, 1, 10);
    runThread(30_000, 6, 0);

    assertThat(meter.getUtilization()).isGreaterThan(0.65);
    assertThat(detector.getBatchFactor()).isOne();
    assertThat(
            IntStream.range(0, 100).mapToObj(_ -> detector.findRefusal(Purpose.JOIN, ++lastPeerId)))
        .containsNull();
  }

  @Test
  void fewRefusedJoinsDoNotLowerLimit() {
    runThread(10_000, 8, 0);
    runThread(5_000, 8, 1);
    assertThat(refusedCounts[Purpose.JOIN.ordinal()]).isGreaterThan(1_000);

    assertThat(detector.getBatchFactor()).isOne();
  }

  @Test
  void burstOfHeartbeatsShedsNoTrickleOfJoins() {
    runThread(5_000, 6, 0);
    runThread(500, 13, 1);

    assertThat(meter.getBacklogMs()).isGreaterThan(400);
    assertThat(refusedCounts).containsOnly(0);
  }

  @Test
  void backlogAfterPauseRefusesNoHeartbeat() {
    runThread(2_000, 5, 0);
    IntStream.range(0, 1_200).forEach(_ -> receiveDatagrams(5, 0));

    runThread(4_000, 5, 0);

    assertThat(refusedCounts).containsOnly(0);
  }

  @Test
  void echoesAfterFailoverShedNothing() {
    // A new leader's thread was idle. Its usual load of 55% doubles for one heartbeat interval.
    for (int i = 0; i < 1_000; i++) {
      int heartbeatsPerMs = i < 450 ? 11 : 5 + i % 2;
      runThread(9, heartbeatsPerMs, 0);
      runThread(1, heartbeatsPerMs, i % 2);
    }

    assertThat(maxBacklogMs).isGreaterThan(5_000);
    assertThat(refusedCounts).containsOnly(0);
    assertThat(queue).hasSizeLessThan(200);
  }

  @Test
  void lastingBacklogShedsOnlyJoinsAndAudits() {
    runThread(20_000, 5, 0);
    runThread(7_000, 12, 0);

    assertThat(Purpose.values())
        .filteredOn(purpose -> detector.findRefusal(purpose, ++lastPeerId) != null)
        .containsExactly(Purpose.JOIN, Purpose.AUDIT);
  }

  @Test
  void excessHeartbeatsLowerNoGoodputAndStartNoStorm() {
    runThread(30_000, 15, 0);

    assertThat(refusedCounts).containsOnly(0);
    assertThat(15 * 30_000 - queue.size()).isGreaterThan(9_900 * 30);
    assertThat(detector.getBatchFactor()).isOne();
  }

  @Test
  void heartbeatsAreAdmittedWhenRefusedJoinsAloneSaturate() {
    runThread(10_000, 2, 30);

    assertThat(meter.getBacklogMs()).isGreaterThan(9_000);
    assertThat(refusedCounts[Purpose.HEARTBEAT.ordinal()]).isZero();
    assertThat(detector.findRefusal(Purpose.JOIN, ++lastPeerId).retryAfterMs())
        .isBetween(10_000, 30_000);
  }

  @Test
  void smallShortageOfSourcesShedsJoinsOnlyInStorm() {
    runThread(2_000, 2, 0);
    IntStream.range(0, 50).forEach(_ -> meter.recordShortage());
    assertThat(detector.findRefusal(Purpose.JOIN, ++lastPeerId)).isNull();

    runThread(2_000, 0, 8);
    runThread(6_000, 1, 0);
    assertThat(detector.findRefusal(Purpose.JOIN, ++lastPeerId)).isNull();
    IntStream.range(0, 50).forEach(_ -> meter.recordShortage());

    assertThat(detector.findRefusal(Purpose.JOIN, ++lastPeerId)).isNotNull();
    assertThat(detector.findRefusal(Purpose.REPAIR, ++lastPeerId)).isNull();
  }

  @Test
  void largeShortageOfSourcesShedsJoins() {
    runThread(10_000, 3, 0);

    IntStream.range(0, 500).forEach(_ -> meter.recordShortage());

    assertThat(detector.findRefusal(Purpose.JOIN, ++lastPeerId)).isNotNull();
  }

  @Test
  void misdirectedJoinIsRefusedOnlyIfHintsAreCostly() {
    runThread(2_000, 5, 0);
    assertThat(countRefusedMisdirectedJoins(2_000, 1)).isZero();

    assertThat(countRefusedMisdirectedJoins(10_000, 1)).isGreaterThan(5_000);
  }

  @Test
  void hintsAfterFailoverShedNoTrickleOfJoins() {
    runThread(2_000, 5, 0);

    assertThat(countRefusedMisdirectedJoins(20_000, 25)).isZero();
  }

  /** One in {@code exchangesPerJoin} of the misdirected exchanges is a join. */
  private int countRefusedMisdirectedJoins(int exchangeCount, int exchangesPerJoin) {
    int refusedCount = 0;
    for (int i = 0; i < exchangeCount; i++) {
      if (i % exchangesPerJoin == 0 && detector.findMisdirectedJoinRefusal() != null) {
        refusedCount++;
      }
      meter.recordRefusal();
    }
    return refusedCount;
  }

  private void runThread(int durationMs, int heartbeatsPerMs, int joinsPerMs) {
    int budgetMicros = 0;
    for (int i = 0; i < durationMs; i++) {
      receiveDatagrams(heartbeatsPerMs, joinsPerMs);
      // Like a serving thread, the model resumes reading only every 20 ms.
      if (isPaused && nowMs % 20 != 0) {
        continue;
      }
      meter.startBacklog(nowMs - 1);
      budgetMicros = 1_000 + Math.min(0, budgetMicros);
      while (budgetMicros > 0 && !queue.isEmpty()) {
        budgetMicros -= handleExchange(queue.remove());
      }
      meter.recordBusyTime(nowMs);
      maxBacklogMs = Math.max(maxBacklogMs, meter.getBacklogMs());
      isPaused = queue.isEmpty();
      if (isPaused) {
        meter.endBacklog();
      }
    }
  }

  private void receiveDatagrams(int heartbeatCount, int joinCount) {
    nowMs++;
    int totalHeartbeatCount = heartbeatCount + memberCountsByPhase[getPhase(nowMs)];
    for (int i = 0; i < totalHeartbeatCount + joinCount; i++) {
      queue.add(
          new Request(i < totalHeartbeatCount ? Purpose.HEARTBEAT : Purpose.JOIN, ++lastPeerId));
    }
    queue.addAll(retriesByTimeMs.removeAll(nowMs));
  }

  /** Returns the cost in microseconds. */
  private int handleExchange(Request request) {
    Purpose purpose = request.purpose();
    Refusal refusal = detector.findRefusal(purpose, request.peerId());
    if (refusal != null) {
      meter.recordRefusal();
      refusedCounts[purpose.ordinal()]++;
      if (isJoinRetried && purpose == Purpose.JOIN) {
        retriesByTimeMs.put(nowMs + refusal.retryAfterMs(), request);
      }
      return exchangeMicros / 2;
    }
    meter.recordAdmission(purpose);
    if (purpose == Purpose.JOIN) {
      memberCountsByPhase[getPhase(nowMs + HEARTBEAT_INTERVAL_MS - random.nextInt(2_000))]++;
    }
    return exchangeMicros;
  }

  private static int getPhase(long timeMs) {
    return (int) (timeMs % HEARTBEAT_INTERVAL_MS);
  }
}
