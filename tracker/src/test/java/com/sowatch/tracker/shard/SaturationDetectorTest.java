package com.sowatch.tracker.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Purpose;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Runs the detector in virtual time, in a model thread that saturates at 10,000 exchanges/s. */
class SaturationDetectorTest {
  private static final int EXCHANGE_MICROS = 100;
  private static final int REFUSAL_MICROS = 20;
  private static final int DISCARD_MICROS = 2;

  private record Datagram(Purpose purpose, long arrivalMs) {}

  private final SaturationDetector detector =
      new SaturationDetector(new SplittableRandom(1), new LongAdder(), 0);
  private final Queue<Datagram> socket = new ArrayDeque<>();
  private final int[] admittedCounts = new int[Purpose.values().length];
  private final int[] refusedCounts = new int[Purpose.values().length];
  private boolean isPaused;
  private int discardedCount;
  private long maxDelayMs;
  private long nowMs;

  @Test
  void admitsEverythingAt70PercentOfSaturation() {
    for (int i = 0; i < 1_000; i++) {
      runThread(9, 7, 0);
      runThread(1, 6, 1);
    }

    assertThat(refusedCounts).containsOnly(0);
  }

  @Test
  void floodOfJoinsIsAdmittedGraduallyAndDelaysNoHeartbeat() {
    runThread(10_000, 3, 9);

    assertThat(refusedCounts[Purpose.HEARTBEAT.ordinal()]).isZero();
    assertThat(admittedCounts[Purpose.JOIN.ordinal()]).isBetween(1_000, 7_000);
    assertThat(discardedCount).isZero();
    assertThat(maxDelayMs).isLessThan(250);
  }

  @Test
  void backlogAfterPauseRefusesNoHeartbeat() {
    runThread(2_000, 5, 0);
    for (int i = 0; i < 900; i++) {
      receiveDatagrams(5, 0);
    }

    runThread(2_000, 5, 0);

    assertThat(refusedCounts).containsOnly(0);
  }

  @Test
  void excessHeartbeatsAreRefusedBeforeTheyTimeOut() {
    runThread(4_000, 15, 0);
    resetCounts();
    runThread(6_000, 15, 0);

    assertThat(admittedCounts[Purpose.HEARTBEAT.ordinal()]).isGreaterThan(45_000);
    assertThat(discardedCount).isZero();
    assertThat(maxDelayMs).isLessThan(500);
  }

  @Test
  void queueStaysBoundedWhenRefusalsAloneSaturate() {
    runThread(3_000, 2, 100);
    resetCounts();
    runThread(5_000, 2, 100);

    assertThat(discardedCount).isPositive();
    assertThat(admittedCounts[Purpose.HEARTBEAT.ordinal()]).isPositive();
    assertThat(maxDelayMs).isLessThan(1_500);
  }

  @Test
  void slowCommitsShedJoinsOnlyOnBusyThread() {
    IntStream.range(0, 50).forEach(_ -> detector.recordCommitDelay(200));
    runThread(2_000, 2, 0);
    assertThat(detector.admitExchange(Purpose.JOIN)).isNull();

    runThread(2_000, 6, 0);
    assertThat(detector.admitExchange(Purpose.JOIN)).isNotNull();
  }

  @Test
  void retryTimeOfJoinsGrowsWhileSaturationLasts() {
    runThread(10_000, 8, 10);

    assertThat(detector.admitExchange(Purpose.JOIN).retryAfterMs()).isBetween(10_000, 30_000);
  }

  @Test
  void shortageOfSourcesShedsJoinsOnlyInStorm() {
    runThread(2_000, 2, 0);
    IntStream.range(0, 300).forEach(_ -> detector.recordShortage());
    assertThat(detector.admitExchange(Purpose.JOIN)).isNull();

    runThread(200, 1, 1);

    assertThat(detector.admitExchange(Purpose.JOIN)).isNotNull();
    assertThat(admittedCounts[Purpose.JOIN.ordinal()]).isLessThan(190);
    assertThat(detector.admitExchange(Purpose.REPAIR)).isNull();
  }

  private void runThread(int durationMs, int heartbeatsPerMs, int joinsPerMs) {
    int budgetMicros = 0;
    for (int i = 0; i < durationMs; i++) {
      receiveDatagrams(heartbeatsPerMs, joinsPerMs);
      budgetMicros += 1_000;
      // Like a serving thread, the model resumes reading only every 20 ms.
      if (isPaused && nowMs % 20 != 0) {
        budgetMicros = 0;
        continue;
      }
      while (budgetMicros > 0 && !socket.isEmpty()) {
        budgetMicros -= handleDatagram(socket.remove());
      }
      isPaused = socket.isEmpty();
      if (isPaused) {
        detector.recordDrainedSocket();
      }
    }
  }

  /** Excludes the onset of an overload, in which only joins are shed. */
  private void resetCounts() {
    Arrays.fill(admittedCounts, 0);
    Arrays.fill(refusedCounts, 0);
    discardedCount = 0;
    maxDelayMs = 0;
  }

  private void receiveDatagrams(int heartbeatCount, int joinCount) {
    nowMs++;
    for (int i = 0; i < heartbeatCount + joinCount; i++) {
      socket.add(new Datagram(i < heartbeatCount ? Purpose.HEARTBEAT : Purpose.JOIN, nowMs));
    }
  }

  /** Returns the cost in microseconds. */
  private int handleDatagram(Datagram datagram) {
    detector.recordDatagram(nowMs);
    if (detector.shouldDiscard()) {
      discardedCount++;
      return DISCARD_MICROS;
    }
    maxDelayMs = Math.max(maxDelayMs, nowMs - datagram.arrivalMs());
    boolean isShed = detector.admitExchange(datagram.purpose()) != null;
    (isShed ? refusedCounts : admittedCounts)[datagram.purpose().ordinal()]++;
    return isShed ? REFUSAL_MICROS : EXCHANGE_MICROS;
  }
}
