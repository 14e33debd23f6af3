package com.sowatch.replication;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Replaces one disk at a time amid partitions, restarts and proposals in flight. The seed fixes the
 * faults, not the thread schedule. {@code -Dsowatch.faultSeedCount=N} runs more seeds.
 */
class RandomFaultTest extends ClusterFixture {
  private static final int ROUND_COUNT = 4;

  static LongStream listSeeds() {
    return LongStream.range(0, Integer.getInteger("sowatch.faultSeedCount", 3));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void noAcknowledgedEntryIsLost(long seed) throws Exception {
    var random = new SplittableRandom(seed);
    cluster.useFrequentSnapshots();
    cluster.startNodes(1, 2, 3);
    cluster.commitEntries(10);
    cluster.waitForConvergence(1, 2, 3);
    for (int round = 0; round < ROUND_COUNT; round++) {
      List<Integer> nodeIds = new ArrayList<>(List.of(1, 2, 3));
      Collections.shuffle(nodeIds, random);
      runRound(random, nodeIds.get(0), nodeIds.get(1), nodeIds.get(2));
    }
  }

  /** A disk is intact or an old copy. No leader may lack an entry, whoever stays down. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void restartBesideDeadVoterLosesNoAcknowledgedEntry(long seed) throws Exception {
    var random = new SplittableRandom(seed);
    cluster.useFrequentSnapshots();
    cluster.startNodes(1, 2, 3);
    cluster.commitEntries(10);
    cluster.waitForConvergence(1, 2, 3);
    for (int round = 0; round < ROUND_COUNT; round++) {
      List<Integer> nodeIds = new ArrayList<>(List.of(1, 2, 3));
      Collections.shuffle(nodeIds, random);
      restartBesideDeadVoter(random, nodeIds.get(0), nodeIds.get(1), nodeIds.get(2));
    }
  }

  private void restartBesideDeadVoter(
      SplittableRandom random, int victimId, int staleId, int deadId) throws Exception {
    cluster.blockTraffic(staleId, victimId);
    cluster.blockTraffic(staleId, deadId);
    cluster.stopNodes(victimId);
    cluster.backUpDisk(victimId);
    cluster.startNodes(victimId);
    cluster.commitEntries(random.nextInt(1, 80));
    cluster.proposeWithoutWaiting(random.nextInt(50));
    cluster.stopNodes(victimId, deadId);
    if (random.nextBoolean()) {
      cluster.stopNodes(staleId);
      cluster.startNodes(staleId);
    }
    boolean isDiskIntact = random.nextBoolean();
    if (!isDiskIntact) {
      cluster.restoreDisk(victimId);
    }
    cluster.unblockTraffic();

    cluster.startNodes(victimId);
    if (isDiskIntact) {
      cluster.commitEntries(60);
    } else {
      cluster.assertNoLeaderIsElected();
    }

    cluster.startNodes(deadId);
    cluster.commitEntries(60);
    cluster.waitForConvergence(1, 2, 3);
  }

  private void runRound(SplittableRandom random, int victimId, int staleId, int otherId)
      throws Exception {
    cluster.stopNodes(victimId);
    cluster.backUpDisk(victimId);
    cluster.startNodes(victimId);
    cluster.waitForConvergence(victimId);
    cluster.blockTraffic(staleId, victimId);
    cluster.blockTraffic(staleId, otherId);
    cluster.commitEntries(random.nextInt(1, 80));
    cluster.proposeWithoutWaiting(random.nextInt(50));

    int[] stoppedIds =
        IntStream.of(victimId, staleId, otherId)
            .filter(nodeId -> nodeId == victimId || random.nextBoolean())
            .toArray();
    cluster.stopNodes(stoppedIds);
    if (random.nextBoolean()) {
      cluster.eraseDisk(victimId);
    } else {
      cluster.restoreDisk(victimId);
    }
    cluster.unblockTraffic();
    for (int nodeId : stoppedIds) {
      cluster.startNodes(nodeId);
      Thread.sleep(random.nextLong(2 * TestCluster.ELECTION_TIMEOUT.toMillis()));
    }

    cluster.commitEntries(60);
    cluster.waitForConvergence(1, 2, 3);
  }
}
