package com.sowatch.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class CatchUpThrottleTest {
  private final CatchUpThrottle throttle = new CatchUpThrottle();

  @Test
  void congestionLowersTheRateUntilItHasPassed() {
    long beforeNanos = System.nanoTime();
    throttle.recordCongestion();
    long afterNanos = System.nanoTime() + CatchUpThrottle.CONGESTION_MEMORY.toNanos();

    assertThat(measureSendTime(beforeNanos)).hasSeconds(4);
    assertThat(measureSendTime(afterNanos)).hasSeconds(1);
  }

  private Duration measureSendTime(long nowNanos) {
    long startNanos = throttle.reserveSendTime(CatchUpThrottle.BYTES_PER_SECOND, nowNanos);
    return Duration.ofNanos(throttle.reserveSendTime(0, nowNanos) - startNanos);
  }
}
