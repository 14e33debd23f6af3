package com.sowatch.core.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchIntervalTest {
  @ParameterizedTest
  @CsvSource({
    "100, 0.01, 1, 20",
    "4500, 0.12, 1, 40",
    "9000, 0.22, 1, 40",
    "12000, 0.34, 1, 20",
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

    assertThat(interval.getIntervalMs()).isEqualTo(40);
    assertThat(interval.getReadPauseMs()).isEqualTo(2);
    assertThat(interval.isEarlyRead(39)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "0.1, 400, false, 435",
    "0.1, 434, false, 435",
    "0.1, 435, true, 440",
    "0.1, 439, true, 440",
    "0.3, 402, false, 427",
    "0.3, 436, true, 440",
    "0.4, 419, false, 420"
  })
  void extendedBatchIsReadEarlyAndProposedAtTheTick(
      double utilization, long timeMs, boolean isEarly, long expectedReadMs) {
    var interval = new BatchInterval(20, Integer.MAX_VALUE);

    interval.updateInterval(4_500, utilization, 1);

    assertThat(interval.isEarlyRead(timeMs)).isEqualTo(isEarly);
    assertThat(timeMs + interval.computeReadDelayMs(timeMs, Integer.MAX_VALUE))
        .isEqualTo(expectedReadMs);
  }
}
