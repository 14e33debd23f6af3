package com.sowatch.client.logic;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.alto.MapTopology;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.Title;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlotSharingTest extends ClusterFixture {
  private static final Title LOW_BITRATE_TITLE = createTitle(1, 16_000);

  @Test
  void threeViewersPlayFromOneSlotWithoutRepairs() {
    TestViewer seeder = cluster.addSeeder(LOW_BITRATE_TITLE, 1);
    List<TestViewer> viewers = IntStream.range(0, 3).mapToObj(_ -> cluster.addViewer(0)).toList();
    for (TestViewer node : viewers) {
      node.inventory.setCapacity(4); // No deep buffer, which would take the idle time.
      node.play(LOW_BITRATE_TITLE, 0);
      cluster.runFor(2_400);
    }
    cluster.runFor(60_000);
    viewers.forEach(node -> node.acceptedTransfers.clear());
    viewers.forEach(node -> node.sentExchanges.clear());

    cluster.runFor(160_000);

    for (TestViewer node : viewers) {
      assertAssignedSource(node.acceptedTransfers, seeder);
      assertThat(node.acceptedTransfers).hasSizeBetween(9, 11);
      assertThat(node.sentExchanges).extracting(Exchange::purpose).doesNotContain(Purpose.REPAIR);
      assertThat(node.latePieceCount).isZero();
    }
  }

  @Test
  void uploadExpectsToShareTheUplinkWithHalfOfManySlots() {
    assertThat(
            IntStream.of(0, 1, 2, 8)
                .mapToLong(count -> ViewerSettings.estimateSlotRate(100, count)))
        .containsExactly(100L, 100L, 50L, 20L);
  }

  @Test
  void viewerThatMissesWindowsBlamesNobodyAndIsNeverLate() {
    TestViewer seeder = cluster.addSeeder(TITLE, 1);
    seeder.agent.setSlotRate(11_000_000); // It delivers 8 Mbit/s.
    viewer.inventory.setCapacity(10);
    cluster.runFor(5_000);

    viewer.play(TITLE, 0);
    cluster.runFor(120_000);

    assertThat(viewer.getReportedFailures()).isEmpty();
    assertThat(viewer.latePieceCount).isZero();
    assertAssignedSource(viewer.acceptedTransfers.subList(10, 30), seeder);
  }

  @Test
  void piecesThatAPeerHoldsFurtherAheadOutliveIt() {
    cluster.setTopology(
        MapTopology.createBuilder()
            .addPid("near:metro:group", "240.0.0.0/8")
            .addPid("far:metro:group", "10.0.0.0/8")
            .setCosts((source, target) -> source == target ? 1 : 50)
            .build(2));
    TestViewer peer = cluster.addSeeder(TITLE, 1);
    IntStream.range(0, 40).forEach(piece -> peer.inventory.removePiece(TITLE.id(), piece));
    peer.stop();
    cluster.runFor(10_000);
    viewer.play(TITLE, 0);
    cluster.runFor(120_000);

    peer.leave();
    cluster.runFor(200_000);

    assertThat(viewer.acceptedTransfers)
        .filteredOn(transfer -> transfer.getPiece() >= 42 && transfer.getPiece() < 62)
        .hasSize(20)
        .allMatch(transfer -> !transfer.getSource().isServer());
    assertThat(viewer.latePieceCount).isZero();
  }
}
