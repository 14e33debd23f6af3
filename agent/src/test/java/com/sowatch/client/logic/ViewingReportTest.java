package com.sowatch.client.logic;

import static com.sowatch.client.logic.ClusterFixture.TITLE;
import static com.sowatch.client.logic.ClusterFixture.createTitle;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.sowatch.protocol.Timing;
import com.sowatch.protocol.Track;
import com.sowatch.protocol.ViewingReport;
import com.sowatch.testing.ExpectedFailure;
import java.util.List;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;

class ViewingReportTest {
  /** It has one shard because of journal/bugs/repeated-report.md. */
  private final TestCluster cluster = new TestCluster(1, 1);

  private final TestServer server = cluster.addServer(30);
  private final TestViewer viewer = cluster.addViewer(0);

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
  @ExpectedFailure("repeated-report")
  void newLeaderCountsAReportOnceIfItsAcknowledgementIsLost() {
    loseAcknowledgement();
    cluster.getShard(TITLE, 0).electLeader();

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

  /** Plays until the shard has counted some bytes, and drops its reply. */
  private void loseAcknowledgement() {
    viewer.play(TITLE, 0);
    cluster.runUntil(() -> sumReports(ViewingReport::serverKibibytes) > 0);
    viewer.isOffline = true;
    cluster.runFor(100);
    viewer.isOffline = false;
  }

  private void assertEachByteIsCountedOnce() {
    cluster.runFor(60_000);
    viewer.stop();
    cluster.runFor(30_000);
    assertThat(sumReports(ViewingReport::serverKibibytes)).isEqualTo(countReceivedKibibytes(true));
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
