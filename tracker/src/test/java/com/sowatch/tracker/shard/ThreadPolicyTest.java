package com.sowatch.tracker.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ThreadPolicyTest {
  @ParameterizedTest
  @CsvSource({
    "8, false, 0.4, 1, false",
    "8, false, 0.7, 1, true",
    "8, true, 0.3, 1, true",
    "8, true, 0.1, 1, false",
    "8, true, 1, 4, true",
    "8, true, 1, 5, false",
    "2, false, 1, 1, false"
  })
  void offloadsOnlyWhileBusyAndWithSpareProcessors(
      int processorCount,
      boolean isOffloading,
      double utilization,
      double utilizationSum,
      boolean expected) {
    var policy =
        new ThreadPolicy(
            () -> processorCount,
            ThreadPolicy.DEFAULT.startUtilization(),
            ThreadPolicy.DEFAULT.stopUtilization());

    assertThat(policy.shouldOffload(isOffloading, utilization, () -> utilizationSum))
        .isEqualTo(expected);
  }
}
