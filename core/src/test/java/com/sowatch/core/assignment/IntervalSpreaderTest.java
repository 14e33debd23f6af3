package com.sowatch.core.assignment;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class IntervalSpreaderTest {
  private static final int INTERVAL_MS = 10_000;
  private static final int MEMBER_COUNT = 5_000;

  @Test
  void waveIsFlatAfterAMinute() {
    int[] countsBySecond = countExchanges(INTERVAL_MS / 2);

    assertThat(Arrays.stream(countsBySecond, 60, 100).max().orElseThrow())
        .isLessThan(MEMBER_COUNT / 10 * 120 / 100);
  }

  @Test
  void steadyFlowKeepsTheWholeInterval() {
    int[] countsBySecond = countExchanges(INTERVAL_MS);

    assertThat(Arrays.stream(countsBySecond, 0, 100).sum()).isLessThan(MEMBER_COUNT * 101 / 10);
  }

  /** Counts the exchanges of members whose first ones are spread over {@code startMs}. */
  private static int[] countExchanges(int startMs) {
    var spreader = new IntervalSpreader(INTERVAL_MS);
    RandomGenerator random = new SplittableRandom(1);
    Queue<Integer> dueTimesMs = new PriorityQueue<>();
    random.ints(MEMBER_COUNT, 0, startMs).forEach(dueTimesMs::add);
    int[] countsBySecond = new int[100];
    while (dueTimesMs.element() < 100_000) {
      int nowMs = dueTimesMs.remove();
      countsBySecond[nowMs / 1_000]++;
      dueTimesMs.add(nowMs + spreader.takeIntervalMs(nowMs));
    }
    return countsBySecond;
  }
}
