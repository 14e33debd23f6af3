package com.sowatch.tracker.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;

class StaleCopyDetectorTest extends ModelCluster {
  private final StaleCopyDetector detector = new StaleCopyDetector();

  @Test
  void copyIsStaleOnlyWhileControlLeaderPolls() {
    assertThat(detector.isStale(Long.MAX_VALUE, 0)).isFalse();

    recordPolls(0, 10_000);
    assertThat(detector.isStale(10_000, 10_000)).isTrue();
    assertThat(detector.isStale(1_000, 10_000)).isFalse();
    assertThat(detector.isStale(20_000, 20_000)).isFalse();

    recordPolls(60_000, 61_000);
    assertThat(detector.isStale(61_000, 61_000)).isFalse();
  }

  @Test
  void trackerWithStaleCopyLeadsNothing() {
    foundCluster(3, 6);
    runUntilBalanced(Set.of());
    assertThat(leaderIds).containsValue(2);

    staleCopyIds.add(2);
    runUntilBalanced(Set.of());

    assertThat(leaderIds).doesNotContainValue(2);
    assertThat(layout.successorIds()).doesNotContain(2);
  }

  private void recordPolls(long startMs, long endMs) {
    for (long nowMs = startMs; nowMs <= endMs; nowMs += 500) {
      detector.recordPoll(nowMs);
    }
  }
}
