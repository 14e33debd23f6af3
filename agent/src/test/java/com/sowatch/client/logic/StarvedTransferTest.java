package com.sowatch.client.logic;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.SourceFailure;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.Track;
import com.sowatch.testing.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A peer with one slot and a server share a downlink of 3 Mbit/s, for a title of 4 Mbit/s. */
class StarvedTransferTest extends ClusterFixture {
  private static final int STEP_MS = 50;
  private static final int DOWNLINK_BYTES_PER_MS = 375;

  @ParameterizedTest
  @ValueSource(ints = {128_000, 250_000, 500_000})
  void peerThatAServerStarvesIsKept(int pieceBytes) {
    TestViewer peer = startReader(pieceBytes);

    starveSource(peer, server);

    assertThat(viewer.getReportedFailures()).isEmpty();
    assertThat(viewer.latePieceCount).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {128_000, 250_000, 500_000})
  void serverThatAPeerStarvesIsKept(int pieceBytes) {
    TestViewer peer = startReader(pieceBytes);

    starveSource(server, peer);

    assertThat(viewer.getReportedFailures()).isEmpty();
    assertThat(viewer.latePieceCount).isZero();
  }

  @Test
  @ExpectedFailure("paths-1")
  void starvedPeerIsKeptIfTwoPiecesFillTheDeadline() {
    TestViewer peer = startReader(1_000_000);

    starveSource(peer, server);

    assertThat(viewer.getReportedFailures())
        .noneMatch(failure -> failure.sourceId() == peer.getPeerId());
  }

  @ParameterizedTest
  @CsvSource({"128000, 5", "250000, 5", "500000, 5", "250000, 0", "500000, 0"})
  void peerThatIsAlsoSlowAloneIsReplacedInTime(int pieceBytes, int peerBytesPerMs) {
    TestViewer peer = startReader(pieceBytes);
    cluster.runUntil(() -> peer.gate.getUploadCount() > 0 && server.gate.getUploadCount() > 0);
    int piece =
        viewer.startedTransfers.stream()
            .filter(transfer -> !transfer.getSource().isServer())
            .toList()
            .getLast()
            .getPiece();

    peer.uploadBytesPerMs = peerBytesPerMs;
    cluster.runUntil(() -> viewer.containsPiece(1, piece));

    assertThat(viewer.latePieceCount).isZero();
    cluster.runFor(5_000);
    assertThat(viewer.getReportedFailures())
        .extracting(SourceFailure::sourceId)
        .containsOnly(peer.getPeerId());
  }

  @ParameterizedTest
  @CsvSource({"0, 0, true", "300, 0, false", "0, 600, false"})
  void prefetchesYieldOnlyOnAShortPath(int roundTripMs, int firstByteMs, boolean isYieldExpected) {
    server.uploadBytesPerMs = 5;
    server.roundTripMs = roundTripMs;
    // Only a late first byte shows the round trip of a QUIC connection.
    viewer.firstByteDelayMs = firstByteMs - 3 * roundTripMs;
    var link = new LinkEstimator(ViewerSettings.DEFAULT_SLOT_BITS_PER_SECOND);
    link.recordSample(new LinkEstimator.Sample(200, 200));
    var servers = new DirectServers();
    servers.setServers(
        cluster.servers.stream().<DirectSource>map(DirectSource.Server::new).toList());
    var runner =
        new TransferRunner(
            link,
            new LeaseTable(new PathTable(viewer)),
            servers,
            new UsageCounter(),
            new ViewingCounter(),
            viewer);
    var title = new Title(1, 100_000_000, 250_000, 1_000);
    var queue =
        new ReaderQueue(
            title,
            List.of(new Track(0, 400, 1_000)),
            viewer.inventory,
            viewer.blocks,
            link,
            runner::cancelJob);
    for (int piece = 0; piece < 2; piece++) {
      queue.jobs.add(new PieceJob(title, piece, cluster.nowMs, cluster.nowMs));
      runner.startTransfer(
          queue, queue.jobs.getLast(), requireNonNull(servers.selectServer(0)), cluster.nowMs);
    }

    for (int step = 0; step < 5; step++) {
      cluster.runFor(500);
      queue.jobs.forEach(job -> runner.recordProgress(job, cluster.nowMs));
      queue.jobs.forEach(job -> runner.checkJob(queue, job, cluster.nowMs));
    }

    assertThat(queue.jobs.getFirst().hasPriority()).isEqualTo(isYieldExpected);
    assertThat(queue.jobs.getLast().getAttemptCount() == 0)
        .as("interrupted")
        .isEqualTo(isYieldExpected);
  }

  /** For 30 s, {@code starved} sends almost nothing while {@code dominant} is uploading. */
  private void starveSource(TestNode starved, TestNode dominant) {
    for (int elapsedMs = 0; elapsedMs < 30_000; elapsedMs += STEP_MS) {
      int dominantCount = dominant.gate.getUploadCount();
      int totalCount = dominantCount + starved.gate.getUploadCount();
      starved.uploadBytesPerMs = dominantCount > 0 ? 5 : 1_000;
      // TestViewer divides its downlink equally, but here the dominant transfers get all of it.
      viewer.downlinkBytesPerMs =
          dominantCount > 0
              ? DOWNLINK_BYTES_PER_MS * totalCount / dominantCount
              : DOWNLINK_BYTES_PER_MS;
      cluster.runFor(STEP_MS);
    }
  }

  /** Returns the peer. */
  private TestViewer startReader(int pieceBytes) {
    var title = new Title(1, 100_000_000, pieceBytes, pieceBytes / 500);
    TestViewer peer = cluster.addViewer(1);
    peer.inventory.addPieces(title.id(), 1, title.getPieceCount());
    peer.play(title, 1);
    cluster.runFor(1_000);
    viewer.downlinkBytesPerMs = DOWNLINK_BYTES_PER_MS;
    viewer.agent.setStartDirect(true);
    openTitle(title);
    new TestReader(viewer, title, 0, 0, _ -> 500_000);
    return peer;
  }
}
