package com.sowatch.client.logic;

import static com.sowatch.client.logic.ClusterFixture.TITLE;
import static com.sowatch.client.logic.ClusterFixture.createTitle;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.sowatch.core.ReceivedReport;
import com.sowatch.protocol.Timing;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.Track;
import com.sowatch.protocol.ViewingReport;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ViewingReportTest {
  private TestCluster cluster = new TestCluster(1, 1);
  private TestServer server = cluster.addServer(30);
  private TestViewer viewer = cluster.addViewer(0);

  @Test
  void shardsCountEachByteOnceThroughLossDuplicationAndAnOutage() {
    cluster.addSeeder(TITLE, 2);
    cluster.runFor(30_000);
    cluster.viewingReports.clear();
    cluster.lossProbability = 0.3;
    cluster.duplicationProbability = 0.2;
    viewer.play(TITLE, 0);
    cluster.runFor(300_000);

    cluster.lossProbability = 0;
    cluster.runFor(30_000);
    cluster.getShard(TITLE, 0).isReachable = false;
    cluster.runFor(8_000);
    cluster.getShard(TITLE, 0).electLeader();
    cluster.getShard(TITLE, 0).isReachable = true;
    cluster.runFor(60_000);
    viewer.stop();
    cluster.runFor(30_000);

    assertThat(sumReports(ViewingReport::peerKibibytes))
        .isPositive()
        .isEqualTo(countReceivedKibibytes(false));
    assertThat(sumReports(ViewingReport::serverKibibytes)).isEqualTo(countReceivedKibibytes(true));
    assertThat(sumReports(ViewingReport::startupCount)).isEqualTo(1);
  }

  @Test
  void leaderCountsAReportOnceIfItsAcknowledgementIsLost() {
    loseAcknowledgement();

    assertEachByteIsCountedOnce();
    assertThat(listPossibleDuplicates()).isEmpty();
  }

  @Test
  void newLeaderDoesNotCountAnAcknowledgedReport() {
    viewer.play(TITLE, 0);
    cluster.runUntil(() -> sumReports(ViewingReport::serverKibibytes) > 0);
    cluster.runFor(100);
    cluster.getShard(TITLE, 0).electLeader();

    assertEachByteIsCountedOnce();
  }

  @Test
  void newLeaderMarksAReportWhoseAcknowledgementIsLost() {
    loseAcknowledgement();
    cluster.getShard(TITLE, 0).electLeader();

    assertEachByteIsCountedOnce();
    assertThat(cluster.receivedReports).hasSizeGreaterThan(cluster.viewingReports.size());
    assertThat(listPossibleDuplicates().getFirst().report().number()).isPositive();
    assertThat(listPossibleDuplicates()).hasSizeBetween(1, ViewingReport.MAX_COUNT_PER_EXCHANGE);
  }

  @Test
  void fallbackShardMarksAReportWhoseAcknowledgementIsLost() {
    startCluster(3, 1);
    registerAtEveryShard();
    loseAcknowledgement();
    cluster.getShard(TITLE, 0).isReachable = false;
    cluster.runFor(300_000);

    assertEachByteIsCountedOnce();
    assertThat(cluster.receivedReports).hasSizeGreaterThan(cluster.viewingReports.size());
    assertThat(listPossibleDuplicates().getFirst().report().number()).isPositive();
    assertThat(listPossibleDuplicates()).hasSizeBetween(1, ViewingReport.MAX_COUNT_PER_EXCHANGE);
  }

  @Test
  void changeOfTitleAndShardMarksNoReport() {
    startCluster(3, 1);
    for (int titleId = 1; titleId <= 6; titleId++) {
      viewer.play(createTitle(titleId, 4_000), 0);
      cluster.runFor(25_000);
    }

    assertEachByteIsCountedOnce();
    assertThat(listPossibleDuplicates()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void idsRevealEveryDuplicateThroughLossElectionsAndOutages(int seed) {
    startCluster(3, seed);
    registerAtEveryShard();
    cluster.lossProbability = 0.3;
    cluster.duplicationProbability = 0.2;
    viewer.play(TITLE, 0);
    for (int i = 0; i < 30; i++) {
      cluster.runFor(cluster.random.nextInt(30_000));
      TestCluster.TestShard shard = cluster.getShard(TITLE, cluster.random.nextInt(2));
      shard.isReachable = cluster.random.nextInt(3) > 0;
      if (cluster.random.nextBoolean()) {
        shard.electLeader();
      }
    }
    cluster.lossProbability = 0;
    cluster.shards.forEach(shard -> shard.isReachable = true);

    assertEachByteIsCountedOnce();
  }

  @Test
  void reportsNameTheTitleThatWasPlaying() {
    viewer.play(TITLE, 0);
    cluster.runFor(30_000);
    viewer.play(createTitle(2, 4_000), 0);
    cluster.runFor(50_000);
    viewer.leave();
    cluster.runFor(5_000);

    assertThat(sumReports(report -> report.titleId() == 1 ? report.viewingMs() : 0))
        .isEqualTo(30_000);
    assertThat(sumReports(report -> report.titleId() == 2 ? report.viewingMs() : 0))
        .isEqualTo(50_000);
    assertThat(sumReports(ViewingReport::startupCount)).isEqualTo(2);
    assertThat(sumReports(ViewingReport::stallCount)).isZero();
  }

  @Test
  void firstWaitIsTheStartupAndAnOverdueOneIsAStall() {
    viewer.followReaders(TITLE, List.of(new Track(0, TITLE.getPieceCount(), 4_000)));
    long startMs = cluster.nowMs;
    viewer.readAt(0);
    cluster.runUntil(() -> viewer.containsPiece(TITLE.id(), 0));
    long startupMs = cluster.nowMs - startMs;
    viewer.isOffline = true;
    server.isCrashed = true;
    viewer.readAt(500L * TITLE.pieceBytes());
    cluster.runFor(10_000);
    viewer.abandonPiece(500);
    viewer.isOffline = false;
    cluster.runFor(60_000);

    assertThat(sumReports(ViewingReport::startupMs)).isPositive().isCloseTo(startupMs, within(50L));
    assertThat(sumReports(ViewingReport::stallCount)).isEqualTo(1);
    assertThat(sumReports(ViewingReport::stallMs)).isEqualTo(10_000 - Timing.PIECE_DEADLINE_MS);
  }

  @Test
  void repeatedReportStatesItsAge() {
    loseAcknowledgement();
    viewer.isOffline = true;
    cluster.runFor(100_000);
    cluster.getShard(TITLE, 0).electLeader();
    viewer.isOffline = false;
    cluster.runUntil(() -> !listPossibleDuplicates().isEmpty());

    assertThat(listPossibleDuplicates().getFirst().report().ageSeconds()).isBetween(98, 160);
  }

  @Test
  void repeatedReadsAreOneStartupOrOneStall() {
    viewer.followReaders(TITLE, List.of(new Track(0, TITLE.getPieceCount(), 4_000)));
    long startupMs = readDuringOutage(0);
    long waitMs = readDuringOutage(500);
    cluster.runFor(60_000);

    assertThat(sumReports(ViewingReport::startupMs)).isCloseTo(startupMs, within(50L));
    assertThat(sumReports(ViewingReport::stallCount)).isEqualTo(1);
    assertThat(sumReports(ViewingReport::stallMs))
        .isCloseTo(waitMs - Timing.PIECE_DEADLINE_MS, within(50L));
  }

  @Test
  void blocksThatArriveSteadilyEndTheStartupAndAreNoStall() {
    viewer.blocks.hasHashes = true;
    viewer.downlinkBytesPerMs = TITLE.pieceBytes() / 6_000;
    viewer.followReaders(TITLE, List.of(new Track(0, TITLE.getPieceCount(), 20_000)));
    long maxWaitMs = 0;
    for (long position = 0; position < 3L * TITLE.pieceBytes(); position += Title.BLOCK_BYTES) {
      int piece = (int) (position / TITLE.pieceBytes());
      int offset = (int) (position % TITLE.pieceBytes());
      BooleanSupplier isVerified =
          () ->
              viewer.containsPiece(TITLE.id(), piece)
                  || viewer.blocks.findMissingBlock(piece, offset) > offset;
      long startMs = cluster.nowMs;
      if (!isVerified.getAsBoolean()) {
        viewer.readAt(position);
        cluster.runUntil(isVerified::getAsBoolean);
      }
      maxWaitMs = Math.max(maxWaitMs, cluster.nowMs - startMs);
    }
    viewer.stop();
    cluster.runFor(30_000);

    assertThat(maxWaitMs).isLessThan(2_000);
    assertThat(sumReports(ViewingReport::startupCount)).isEqualTo(1);
    assertThat(sumReports(ViewingReport::startupMs)).isBetween(1L, maxWaitMs);
    assertThat(sumReports(ViewingReport::stallCount)).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void webPlayerWaitsForItsWholeSegmentOnlyWithAShortBuffer(boolean isBuffering) {
    viewer.blocks.hasHashes = true;
    viewer.downlinkBytesPerMs = TITLE.pieceBytes() / 6_000;
    viewer.followReaders(TITLE, List.of(new Track(0, TITLE.getPieceCount(), 20_000)));
    long startMs = cluster.nowMs;
    viewer.agent.awaitSegmentBytes(0, TITLE.pieceBytes(), false, isBuffering, startMs);
    viewer.poll();
    cluster.runUntil(() -> viewer.containsPiece(TITLE.id(), 0));
    long segmentMs = cluster.nowMs - startMs;
    cluster.runFor(30_000);

    assertThat(sumReports(ViewingReport::startupMs))
        .isBetween(isBuffering ? segmentMs - 50 : 1, isBuffering ? segmentMs : 2_000);
  }

  /** The reader gives up every 3 s, and repeats its read 1 s later. Returns its whole wait. */
  private long readDuringOutage(int piece) {
    long startMs = cluster.nowMs;
    server.isCrashed = true;
    for (int i = 0; i < 4; i++) {
      viewer.readAt((long) piece * TITLE.pieceBytes());
      cluster.runFor(3_000);
      viewer.abandonPiece(piece);
      cluster.runFor(1_000);
    }
    server.isCrashed = false;
    viewer.readAt((long) piece * TITLE.pieceBytes());
    cluster.runUntil(() -> viewer.containsPiece(TITLE.id(), piece));
    return cluster.nowMs - startMs;
  }

  private void startCluster(int shardCount, long seed) {
    cluster = new TestCluster(shardCount, seed);
    server = cluster.addServer(30);
    viewer = cluster.addViewer(2);
  }

  /** A viewer falls back only while other shards answer. */
  private void registerAtEveryShard() {
    for (int titleId = 2; titleId < 12; titleId++) {
      viewer.inventory.addPieces(titleId, 0, 10);
    }
    viewer.poll();
    cluster.runFor(120_000);
  }

  /** Plays until the shard has counted some bytes, and drops its reply. */
  private void loseAcknowledgement() {
    viewer.play(TITLE, 0);
    cluster.runUntil(() -> sumReports(ViewingReport::serverKibibytes) > 0);
    viewer.isOffline = true;
    cluster.runFor(100);
    viewer.isOffline = false;
  }

  /** Ends the playback. Trackers look up only the ids of possible duplicates. */
  private void assertEachByteIsCountedOnce() {
    cluster.runFor(60_000);
    viewer.stop();
    cluster.runFor(30_000);
    assertThat(sumReports(ViewingReport::serverKibibytes)).isEqualTo(countReceivedKibibytes(true));
    assertThat(cluster.receivedReports)
        .filteredOn(received -> !received.isPossibleDuplicate())
        .extracting(ReceivedReport::id)
        .doesNotHaveDuplicates();
  }

  private List<ReceivedReport> listPossibleDuplicates() {
    return cluster.receivedReports.stream().filter(ReceivedReport::isPossibleDuplicate).toList();
  }

  private long sumReports(ToLongFunction<ViewingReport> value) {
    return cluster.viewingReports.stream().mapToLong(value).sum();
  }

  private long countReceivedKibibytes(boolean isServer) {
    return viewer.startedTransfers.stream()
            .filter(transfer -> transfer.getSource().isServer() == isServer)
            .mapToLong(viewer::getReceivedBytes)
            .sum()
        / 1_024;
  }
}
