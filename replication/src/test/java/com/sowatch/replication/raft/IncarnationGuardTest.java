package com.sowatch.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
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

  @Test
  void restartsOfTheReplacementsProcessEvictNoIncarnation() {
    var guard = new IncarnationGuard(0);
    long[] incarnations = new SplittableRandom(1).longs(1_000).toArray();
    for (long incarnation : incarnations) {
      assertThat(guard.admitIncarnation(3, incarnation)).isTrue();
      guard.supersedeOthers(3, incarnation);
    }
    var restored = new IncarnationGuard(1);
    restored.mergeEntries(ByteBuffer.wrap(guard.encodeEntries()));

    assertThat(LongStream.of(incarnations).filter(each -> restored.admitIncarnation(3, each)))
        .containsExactly(incarnations[incarnations.length - 1]);
  }
}
