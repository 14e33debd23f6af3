package com.sowatch.tracker.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.core.ServerContact;
import com.sowatch.testing.ExpectedFailure;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Trackers that clients cannot reach, while the trackers reach each other. */
class IsolationTest extends ModelCluster {
  private static final int SHARD_MEMBER_COUNT = 10_000;

  private final Map<Integer, IsolationDetector> detectors = new HashMap<>();
  private final Map<Integer, LateShardDetector> lateShardDetectors = new HashMap<>();
  private int nowSeconds;

  /** Whether a node's shard has late commits, and so reports no exchanges. */
  private BiPredicate<Integer, Integer> hasLateCommits = (_, _) -> false;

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
  void newLeaderWhoseClientsArriveSlowlyIsIsolatedOnlyIfThatLasts() {
    var detector = new IsolationDetector();
    int second = 0;
    while (second < 30) {
      detector.addSample(0, 0, 1_000L * second++);
    }
    for (double rate : new double[] {0, 0, 20, 60, 60, 60, 60, 60, 60, 60, 60, 60}) {
      assertThat(detector.addSample(rate, 5_000, 1_000L * second++))
          .isEqualTo(IsolationDetector.ClientContact.UNKNOWN);
    }

    assertThat(detector.addSample(60, 5_000, 1_000L * second))
        .isEqualTo(IsolationDetector.ClientContact.ISOLATED);
  }

  @Test
  void trackerWithOnlyHttpsViewersIsJudgedByItsServers() {
    var detector = new IsolationDetector();
    detector.addSample(0, 0, List.of(ServerContact.SILENT), true, 0);
    detector.addSample(0, 0, List.of(ServerContact.SILENT), true, 1_000);

    assertThat(detector.addSample(0, 0, List.of(ServerContact.SILENT), true, 2_000))
        .isEqualTo(IsolationDetector.ClientContact.ISOLATED);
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
  void silentShardIsUnreachableOnlyWhileOtherShardsHearAServer() {
    var detector = new UnreachableShardDetector();
    for (int i = 0; i < 60; i++) {
      assertThat(detector.addSample(List.of(4), false, NodeLoad.IDLE)).isEmpty();
    }
    for (int i = 1; i < UnreachableShardDetector.MIN_SAMPLE_COUNT; i++) {
      assertThat(detector.addSample(List.of(4), true, NodeLoad.IDLE)).isEmpty();
    }

    assertThat(detector.addSample(List.of(1, 4), true, NodeLoad.IDLE)).containsExactly(4);
    assertThat(detector.addSample(List.of(1), true, NodeLoad.IDLE)).isEmpty();
  }

  @Test
  void clusterWithAnUnreachableShardIsNotReady() {
    assertThat(createView().isReady()).isTrue();

    unreachableShardIds.put(1, List.of(4));

    assertThat(createView().isReady()).isFalse();
  }

  @Test
  void oneShardWithLateCommitsMoves() {
    int lateId = createView().findShardLeaderIds().indexOf(1);
    hasLateCommits = (nodeId, shardId) -> nodeId == 1 && shardId == lateId;

    assertThat(runCluster(30)).isPositive();
    assertThat(createView().findShardLeaderIds().get(lateId)).isNotEqualTo(1);
    assertThat(runCluster(90)).isZero();

    hasLateCommits = (_, _) -> false;
    runCluster(30);
    assertThat(Collections.frequency(createView().findShardLeaderIds(), 1)).isEqualTo(2);
  }

  /** A shard whose port is blocked is reported like one with late commits. */
  @ExpectedFailure("partial-outage")
  @Test
  void shardDoesNotKeepReturningToANodeThatCannotServeIt() {
    int blockedId = createView().findShardLeaderIds().indexOf(1);
    hasLateCommits = (nodeId, shardId) -> nodeId == 1 && shardId == blockedId;
    runCluster(30);

    // An isolated node is retried with one shard after 2 minutes, and again after 4 more.
    assertThat(runCluster(690)).isLessThanOrEqualTo(4);
  }

  @Test
  void shardThatIsLateEverywhereTriesEachReplicaOnce() {
    hasLateCommits = (_, shardId) -> shardId == 0;
    long term = terms.getOrDefault("shard-0", 1L);

    runCluster(110);

    assertThat(terms).containsEntry("shard-0", term + 2);
  }

  @Test
  void nothingMovesIfAllShardsAreLate() {
    hasLateCommits = (_, _) -> true;

    assertThat(runCluster(60)).isZero();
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
        List<Integer> ledIds =
            IntStream.range(0, shardLeaderIds.size())
                .filter(shardId -> shardLeaderIds.get(shardId) == nodeId)
                .boxed()
                .toList();
        List<Integer> lateIds =
            ledIds.stream().filter(shardId -> hasLateCommits.test(nodeId, shardId)).toList();
        lateShardIds.put(
            nodeId,
            lateShardDetectors
                .computeIfAbsent(nodeId, _ -> new LateShardDetector())
                .addSample(ledIds, lateIds, nowMs));
        rate -= lateIds.size() * SHARD_MEMBER_COUNT / 4.0;
        IsolationDetector detector =
            detectors.computeIfAbsent(nodeId, _ -> new IsolationDetector());
        clientContacts.put(nodeId, detector.addSample(rate, memberCount, nowMs));
      }
      moveCount += runPacer(nowMs).size();
    }
    return moveCount;
  }
}
