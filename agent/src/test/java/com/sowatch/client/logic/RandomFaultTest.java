package com.sowatch.client.logic;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Assignment;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.Track;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

class RandomFaultTest {
  private static final int CACHE_PIECE_COUNT = 40;
  private static final List<Title> TITLES =
      List.of(
          ClusterFixture.createTitle(1, 4_000),
          ClusterFixture.createTitle(2, 4_000),
          ClusterFixture.createTitle(3, 1_000));

  @Property(tries = 50, seed = "1", shrinking = ShrinkingMode.OFF)
  void keepsPromisesUnderFaultsAndRecovers(@ForAll long seed) {
    runSchedule(new TestCluster(3, seed));
  }

  /** As by default in the SDK. A second server also lets viewers compare and search. */
  @Property(tries = 50, seed = "1", shrinking = ShrinkingMode.OFF)
  void keepsPromisesWithFirstPiecesFromServers(@ForAll long seed) {
    TestCluster cluster = new TestCluster(3, seed);
    cluster.isStartDirect = true;
    cluster.addServer(40);
    runSchedule(cluster);
  }

  /** The cluster checks the promises throughout; the end checks that nothing is stuck or leaked. */
  private static void runSchedule(TestCluster cluster) {
    TestServer server = cluster.addServer(40);
    List<TestViewer> viewers =
        IntStream.range(0, 8).mapToObj(index -> cluster.addViewer(index % 3)).toList();
    viewers.forEach(viewer -> viewer.inventory.setCapacity(CACHE_PIECE_COUNT));
    cluster.lossProbability = cluster.random.nextDouble(0.3);
    cluster.duplicationProbability = 0.1;
    cluster.maxJitterMs = cluster.random.nextInt(1_000);
    for (int step = 0; step < 100; step++) {
      injectEvent(cluster, server, viewers.get(cluster.random.nextInt(viewers.size())));
      cluster.runFor(cluster.random.nextInt(4_000));
    }

    endFaults(cluster);
    Map<TestViewer, Integer> startPieces = new HashMap<>();
    for (TestViewer viewer : viewers) {
      Title title = TITLES.get(cluster.random.nextInt(2));
      startPieces.put(viewer, 200 + cluster.random.nextInt(50));
      viewer.maxLeadSeconds = 0;
      viewer.acceptedTransfers.clear();
      viewer.play(title, startPieces.get(viewer));
    }
    cluster.runFor(130_000);
    Map<TestViewer, Integer> acceptedCounts = new HashMap<>();
    Map<TestViewer, Integer> lastPieces = new HashMap<>();
    for (TestViewer viewer : viewers) {
      lastPieces.put(viewer, findLastPiece(viewer));
      acceptedCounts.put(viewer, viewer.acceptedTransfers.size());
      viewer.startedTransfers.clear();
      viewer.sentExchanges.clear();
      viewer.latePieceCount = 0;
    }
    cluster.runFor(40_000);
    for (TestViewer viewer : viewers) {
      // Playback takes 10 pieces. A viewer that fetches early also fills or drains a buffer.
      int turnPiece = startPieces.get(viewer) + 170 / 4;
      int lastPiece = findLastPiece(viewer);
      assertThat(lastPiece)
          .isBetween(
              Math.min(lastPieces.get(viewer) + 8, turnPiece - 1),
              turnPiece + 2 + viewer.maxLeadSeconds / 4);
      // Neither bound depends on the tracker's lists, and one early piece is not progress.
      assertThat(lastPiece).isLessThanOrEqualTo(turnPiece + CACHE_PIECE_COUNT / 2 + 2);
      assertThat(viewer.acceptedTransfers)
          .extracting(Transfer::getPiece)
          .containsAll(IntStream.range(startPieces.get(viewer), turnPiece).boxed().toList());
      assertThat(viewer.startedTransfers)
          .hasSizeLessThanOrEqualTo(
              viewer.acceptedTransfers.size() - acceptedCounts.get(viewer) + 4)
          .noneMatch(Transfer::isDirect);
      assertThat(viewer.acceptedTransfers.stream().skip(acceptedCounts.get(viewer)))
          .extracting(Transfer::getPiece)
          .doesNotHaveDuplicates();
      if (viewer.maxLeadSeconds * 1_000 <= Assignment.DEFAULT_LEAD_MS) {
        assertThat(viewer.startedTransfers).hasSizeBetween(8, 14);
        assertThat(lastPiece).isLessThanOrEqualTo(turnPiece + 2);
      }
      assertThat(viewer.latePieceCount).isZero();
      assertThat(viewer.sentExchanges).hasSizeLessThan(60);
    }

    viewers.forEach(TestViewer::leave);
    assertThat(viewers).allMatch(viewer -> viewer.countOpenTransfers() == 0);
    cluster.runFor(15_000);
    viewers.forEach(viewer -> viewer.sentExchanges.clear());
    cluster.runFor(10_000);
    assertThat(cluster.countLeases()).isZero();
    assertThat(viewers).allMatch(viewer -> viewer.sentExchanges.isEmpty());
  }

  private static int findLastPiece(TestViewer viewer) {
    return viewer.acceptedTransfers.stream().mapToInt(Transfer::getPiece).max().orElseThrow();
  }

  private static void injectEvent(TestCluster cluster, TestServer server, TestViewer viewer) {
    Random random = cluster.random;
    TestCluster.TestShard shard = cluster.shards.get(random.nextInt(3));
    Title title = TITLES.get(random.nextInt(TITLES.size()));
    switch (random.nextInt(16)) {
      case 0 -> shard.electLeader();
      case 1 -> shard.isReachable = !shard.isReachable;
      case 2 -> cluster.moveTitle(title, random.nextInt(3));
      case 3 -> (random.nextInt(4) == 0 ? server : viewer).restart();
      case 4 -> viewer.isCrashed = true;
      case 5 -> resumeNode(viewer);
      case 6 -> viewer.uploadBytesPerMs = random.nextInt(1, 1_500);
      case 7 -> viewer.isCorrupt = random.nextInt(3) == 0;
      case 8 -> {
        viewer.stop();
        assertThat(viewer.countOpenTransfers()).isZero();
      }
      case 9 -> viewer.leave();
      case 10 -> {
        viewer.agent.setSlotCount(random.nextInt(viewer.slotCount + 1), cluster.nowMs);
        viewer.poll();
      }
      case 11 -> {
        viewer.followReaders(
            title, List.of(new Track(0, title.getPieceCount(), title.pieceDurationMs())));
        long position = (long) random.nextInt(30) * title.pieceBytes();
        viewer.readAt((long) random.nextInt(30) * title.pieceBytes());
        viewer.readAt(position);
        viewer.readAt(position + random.nextInt(1, 6) * 50_000L);
      }
      default -> viewer.play(title, random.nextInt(20));
    }
  }

  private static void endFaults(TestCluster cluster) {
    cluster.lossProbability = 0;
    cluster.duplicationProbability = 0;
    cluster.maxJitterMs = 0;
    cluster.shards.forEach(shard -> shard.isReachable = true);
    for (TestNode node : cluster.nodes.values()) {
      node.isCorrupt = false;
      node.uploadBytesPerMs = 1_000;
      resumeNode(node);
    }
  }

  private static void resumeNode(TestNode node) {
    node.isCrashed = false;
    node.poll();
  }
}
