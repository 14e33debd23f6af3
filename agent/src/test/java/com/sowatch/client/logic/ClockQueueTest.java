package com.sowatch.client.logic;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Title;
import org.junit.jupiter.api.Test;

class ClockQueueTest {
  private static final Title TITLE = new Title(0, 200_000_000, 2_000_000, 4_000);
  private static final int LEAD_MS = 300_000;

  @Test
  void evictedPieceIsFetchedAtItsTurnWhileLaterJobsFillTheQueue() {
    var inventory = new PieceInventory(100);
    inventory.addPieces(TITLE.id(), 0, 13);
    var queue = new ClockQueue(TITLE, 0, inventory, new LinkEstimator(8_000_000), 0);
    queue.updateJobs(LEAD_MS, 3, 1_000);
    assertThat(queue.jobs).extracting(PieceJob::getPiece).containsExactly(13, 14, 15);

    inventory.removePiece(TITLE.id(), 8);

    assertThat(queue.updateJobs(LEAD_MS, 0, 13_000)).isEqualTo(32_000);
    queue.updateJobs(LEAD_MS, 0, 32_000);
    assertThat(queue.jobs).extracting(PieceJob::getPiece).containsExactly(8, 13, 14, 15);
  }
}
