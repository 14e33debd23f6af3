package com.sowatch.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class SchedulingDelayTest {
  private final SchedulingDelay delay = new SchedulingDelay();

  @Test
  void onePauseAndShortDelaysExtendNoTimeout() {
    recordDelays(20, 100);
    delay.recordDelay(5_000);

    assertThat(delay.getTimeoutExtension()).isZero();
    assertThat(delay.getTypicalMs()).isEqualTo(20);
  }

  @Test
  void secondLongDelayExtendsTimeoutsForAFewSeconds() {
    recordDelays(270, 2);
    recordDelays(0, 30);
    assertThat(delay.getTimeoutExtension()).isEqualTo(Duration.ofSeconds(4));

    recordDelays(0, 20);
    assertThat(delay.getTimeoutExtension()).isZero();
  }

  private void recordDelays(int delayMs, int count) {
    for (int i = 0; i < count; i++) {
      delay.recordDelay(delayMs);
    }
  }
}
