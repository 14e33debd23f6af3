package com.sowatch.client.logic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.sowatch.client.logic.PieceRecord.LateCause;
import com.sowatch.client.logic.PieceRecord.SourceKind;
import com.sowatch.client.logic.PieceRecord.TransferRecord;
import org.junit.jupiter.api.Test;

class PieceLogTest extends ClusterFixture {
  private final PieceLog log = new PieceLog();

  PieceLogTest() {
    viewer.agent.setPieceLog(log);
  }

  @Test
  void recordsBothSourcesOfAResumedPiece() {
    TestViewer seeder = cluster.addSeeder(TITLE, 2);
    viewer.play(TITLE, 0);
    viewer.fetchPieces(3);
    seeder.isCrashed = true;
    cluster.runFor(30_000);

    assertThat(log.listRecords().get(0).transfers())
        .extracting(TransferRecord::sourceId, TransferRecord::sourceKind, TransferRecord::byteCount)
        .containsExactly(
            tuple(Long.toString(seeder.getPeerId()), SourceKind.PEER, TITLE.pieceBytes()));
    assertThat(log.listRecords())
        .anySatisfy(record -> {
          assertThat(record.transfers()).hasSize(2);
          assertThat(record.transfers().get(0).failure()).isNotNull();
          assertThat(record.transfers().get(1).sourceId())
              .isEqualTo(Long.toString(server.getPeerId()));
        });
  }

  @Test
  void latePieceKeepsItsCauseAndOutlastsTimelyOnes() {
    viewer.play(TITLE, 0);
    viewer.fetchPieces(3);
    server.isCrashed = true;
    cluster.runFor(20_000);
    cluster.addSeeder(TITLE, 2);
    cluster.runFor(1_000_000);

    assertThat(log.listRecords().get(0).lateCause()).isEqualTo(LateCause.FAILED_SOURCE);
    assertThat(log.listRecords())
        .filteredOn(record -> record.lateCause() == null)
        .hasSize(PieceLog.MAX_TIMELY_COUNT);
  }

  @Test
  void slowDownlinkIsTheCauseOfItsLatePieces() {
    viewer.downlinkBytesPerMs = 200;
    viewer.play(TITLE, 0);
    cluster.runFor(120_000);

    assertThat(log.listRecords())
        .last()
        .extracting(PieceRecord::lateCause)
        .isEqualTo(LateCause.SLOW_DOWNLINK);
  }
}
