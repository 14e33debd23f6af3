package com.sowatch.tracker.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.core.ServerContact;
import com.sowatch.testing.ExpectedFailure;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Trackers that clients cannot reach, while the trackers reach each other. */
class IsolationTest extends ModelCluster {
  private static final int SHARD_MEMBER_COUNT = 10_000;

  private final Map<Integer, IsolationDetector> detectors = new HashMap<>();
  private int nowSeconds;

  /** One of this node's shards has late commits, and so reports no exchanges. */
  private int lateShardNodeId = -1;

  @BeforeEach
  void startCluster() {
    foundCluster(3, 6);
    runCluster(60);
  }

  @ParameterizedTest
  @CsvSource({
    "0, SILENT, true, ISOLATED",
    "0, SILENT, false, UNKNOWN",
    "0, UNKNOWN, true, UNKNOWN",
    "20, SILENT, true, UNKNOWN",
    "0, ACTIVE, false, ACTIVE"
  })
  void smallTrackerIsJudgedByItsServers(
      double rate,
      ServerContact servers,
      boolean isServerHeard,
      IsolationDetector.ClientContact expected) {
    var detector = new IsolationDetector();
    detector.addSample(rate, 80, List.of(servers), isServerHeard, 0);
    detector.addSample(rate, 80, List.of(servers), isServerHeard, 1_000);

    assertThat(detector.addSample(rate, 80, List.of(servers), isServerHeard, 2_000))
        .isEqualTo(expected);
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

  @ExpectedFailure("late-shard")
  @Test
  void oneShardWithLateCommitsMoves() {
    lateShardNodeId = 1;

    assertThat(runCluster(30)).isPositive();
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

  /** Returns the number of transfers. */
  private int runCluster(int durationSeconds, Integer... isolatedIds) {
    int moveCount = 0;
    for (int step = 0; step < durationSeconds; step++) {
      long nowMs = 1_000L * nowSeconds++;
      List<Integer> shardLeaderIds = createView().findShardLeaderIds();
      for (int nodeId : layout.getMemberIds()) {
        int memberCount = SHARD_MEMBER_COUNT * Collections.frequency(shardLeaderIds, nodeId);
        double rate = List.of(isolatedIds).contains(nodeId) ? 10 : memberCount / 4.0;
        rate -= nodeId == lateShardNodeId ? SHARD_MEMBER_COUNT / 4.0 : 0;
        IsolationDetector detector =
            detectors.computeIfAbsent(nodeId, _ -> new IsolationDetector());
        clientContacts.put(nodeId, detector.addSample(rate, memberCount, nowMs));
      }
      moveCount += runPacer(nowMs).size();
    }
    return moveCount;
  }
}
