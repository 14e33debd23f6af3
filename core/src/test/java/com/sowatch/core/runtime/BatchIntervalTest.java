package com.sowatch.core.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchIntervalTest {
  @ParameterizedTest
  @CsvSource({
    "100, 0.01, 1, 20",
    "4500, 0.12, 1, 36",
    "9000, 0.22, 1, 20",
    "17000, 0.4, 1, 20",
    "4500, 0.12, 4, 80"
  })
  void onlyAModerateLoadWithSpareCpuTimeExtendsTheInterval(
      double datagramRate, double utilization, int stretchFactor, int expectedMs) {
    var interval = new BatchInterval(20, Integer.MAX_VALUE);
    interval.updateInterval(4_500, 0.12, 1);

    interval.updateInterval(datagramRate, utilization, stretchFactor);

    assertThat(interval.getIntervalMs()).isEqualTo(expectedMs);
    assertThat(interval.getReadPauseMs()).isEqualTo(expectedMs);
  }

  @Test
  void extensionDoesNotLeaveASmallReceiveBufferUnreadForLonger() {
    var interval = new BatchInterval(20, 2);

    interval.updateInterval(4_500, 0.12, 1);

    assertThat(interval.getIntervalMs()).isEqualTo(36);
    assertThat(interval.getReadPauseMs()).isEqualTo(2);
  }
}
