package com.sowatch.lab.network;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class TimerWheelTest {
  @Test
  void everyTaskRunsOnceAtItsTimeWhateverItsDistance() {
    var wheel = new TimerWheel();
    var random = new SplittableRandom(1);
    List<Long> errorsMs = new ArrayList<>();

    for (int i = 0; i < 20_000; i++) {
      long timeMs = wheel.getNowMs() + random.nextLong(-5, 1L << random.nextInt(16));
      long expectedMs = Math.max(timeMs, wheel.getNowMs());
      wheel.schedule(timeMs, nowMs -> errorsMs.add(nowMs - expectedMs));
      wheel.runUntil(wheel.getNowMs() + random.nextInt(3));
    }
    wheel.runUntil(wheel.getNowMs() + (1 << 16));

    assertThat(errorsMs).hasSize(20_000).containsOnly(0L);
  }
}
