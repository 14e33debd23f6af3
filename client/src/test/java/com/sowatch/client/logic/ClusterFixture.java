package com.sowatch.client.logic;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Title;
import java.util.List;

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
}
