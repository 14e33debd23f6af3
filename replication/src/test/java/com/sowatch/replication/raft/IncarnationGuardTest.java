package com.sowatch.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class IncarnationGuardTest {
  @Test
  void restartsOfReplacementKeepEarlierIncarnationsSuperseded() {
    var guard = new IncarnationGuard(0);
    long frozenIncarnation = 1L << 60;
    guard.admitIncarnation(3, frozenIncarnation);

    for (long incarnation = 0; incarnation < 200; incarnation++) {
      assertThat(guard.admitIncarnation(3, incarnation)).isTrue();
      guard.supersedeOthers(3, incarnation);
    }

    assertThat(guard.admitIncarnation(3, frozenIncarnation)).isFalse();
    assertThat(guard.admitIncarnation(3, 0)).isFalse();
  }
}
