package com.sowatch.client.logic;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Title;
import com.sowatch.protocol.Track;
import java.util.List;
import java.util.stream.IntStream;

/** Three shards, one server and a viewer that uploads nothing, once the leaders have warmed up. */
abstract class ClusterFixture {
  static final Title TITLE = createTitle(1, 4_000);

  final TestCluster cluster = new TestCluster(3, 1);
  final TestServer server = cluster.addServer(30);
  final TestViewer viewer = cluster.addViewer(0);

  ClusterFixture() {
    cluster.runFor(5_000);
  }

  static Title createTitle(int titleId, int pieceDurationMs) {
    return new Title(
        titleId, 1_000L * Title.DEFAULT_PIECE_BYTES, Title.DEFAULT_PIECE_BYTES, pieceDurationMs);
  }

  static void assertAssignedSource(List<Transfer> transfers, TestNode source) {
    assertThat(transfers)
        .isNotEmpty()
        .noneMatch(Transfer::isDirect)
        .extracting(transfer -> transfer.getSource().getSourceId())
        .containsOnly(source.getPeerId());
  }

  void openTitle(Title title) {
    viewer.followReaders(
        title, List.of(new Track(0, title.getPieceCount(), title.pieceDurationMs())));
  }

  /** Reads the first {@code pieceCount} pieces as fast as they come, and returns the time in ms. */
  long readPieces(Title title, int pieceCount) {
    long startMs = cluster.nowMs;
    openTitle(title);
    IntStream.range(0, pieceCount)
        .forEach(piece -> {
          viewer.readAt((long) piece * title.pieceBytes());
          cluster.runUntil(() -> viewer.containsPiece(title.id(), piece));
        });
    return cluster.nowMs - startMs;
  }
}
