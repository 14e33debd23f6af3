package com.sowatch.tracker.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.testing.ExpectedFailure;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Trackers that clients cannot reach, while the trackers reach each other. */
class IsolationTest extends ModelCluster {
  private final Map<Integer, IsolationDetector> detectors = new HashMap<>();
  private int shardMemberCount = 10_000;
  private double isolatedRate = 10;
  private int nowSeconds;

  @BeforeEach
  void startCluster() {
    foundCluster(3, 6);
    runCluster(60);
  }

  @Test
  void isolatedLeaderHandsOverAndIsRetriedAtGrowingIntervals() {
    assertThat(runCluster(IsolationDetector.MIN_SAMPLE_COUNT - 1, 1)).isZero();
    assertThat(runCluster(1, 1)).isEqualTo(2);
    assertThat(createView().planSuccessors()).doesNotContain(1);
    assertThat(runCluster(110, 1)).isZero();

    // One shard goes there and back after 2 minutes, and again after 4 more.
    assertThat(runCluster(600, 1)).isEqualTo(4);

    assertThat(runCluster(600)).isEqualTo(2);
    assertThat(Collections.frequency(createView().findShardLeaderIds(), 1)).isEqualTo(2);
  }

  @Test
  void nothingMovesIfAllAreCutOffAndResumeSecondsApart() {
    int moveCount = runCluster(1, 0) + runCluster(20, 0, 1, 2) + runCluster(2, 1, 2);

    assertThat(moveCount + runCluster(60)).isZero();
  }

  @Test
  void isolatedNodeGetsNothingBackWhileAllAreCutOff() {
    assertThat(runCluster(10, 1)).isEqualTo(2);

    assertThat(runCluster(60, 0, 1, 2)).isZero();
  }

  @Test
  void isolatedLeaderOfSmallShardsHandsOverLater() {
    shardMemberCount = 40;
    isolatedRate = 0;

    assertThat(runCluster(3, 1)).isZero();
    assertThat(runCluster(1, 1)).isEqualTo(2);
  }

  @Test
  @ExpectedFailure("history-1")
  void isolatedLeaderOfFewMembersHandsOver() {
    shardMemberCount = 4;
    isolatedRate = 0;

    assertThat(runCluster(60, 1)).isEqualTo(2);
  }

  /** Returns the number of transfers. */
  private int runCluster(int durationSeconds, Integer... isolatedIds) {
    int moveCount = 0;
    for (int step = 0; step < durationSeconds; step++) {
      long nowMs = 1_000L * nowSeconds++;
      List<Integer> shardLeaderIds = createView().findShardLeaderIds();
      for (int nodeId : layout.getMemberIds()) {
        int memberCount = shardMemberCount * Collections.frequency(shardLeaderIds, nodeId);
        double rate = List.of(isolatedIds).contains(nodeId) ? isolatedRate : memberCount / 4.0;
        IsolationDetector detector =
            detectors.computeIfAbsent(nodeId, _ -> new IsolationDetector());
        clientContacts.put(nodeId, detector.addSample(rate, memberCount, nowMs));
      }
      moveCount += runPacer(nowMs).size();
    }
    return moveCount;
  }
}
