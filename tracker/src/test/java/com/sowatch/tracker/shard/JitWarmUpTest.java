package com.sowatch.tracker.shard;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class JitWarmUpTest {
  /** Refused exchanges would leave the ranking in the interpreter. */
  @Test
  void syntheticViewersGetListsWithoutUsingTheSocket() {
    assertThat(new JitWarmUp(null).runExchanges()).isGreaterThan(5_000);
  }
}
