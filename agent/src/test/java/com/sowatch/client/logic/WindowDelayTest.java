package com.sowatch.client.logic;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Delays between a shard's decision and its reply must not cost a viewer its windows. */
class WindowDelayTest extends ClusterFixture {
  @ParameterizedTest
  @ValueSource(ints = {200, 300})
  void viewerKeepsWindowsWhileEveryReplyIsDelayed(int delayMs) {
    server.agent.setSlotRate(ViewerSettings.DEFAULT_SLOT_BITS_PER_SECOND);
    server.agent.setSlotCount(4, cluster.nowMs); // With many idle slots, it would give whole ones.
    cluster.runFor(5_000);
    viewer.replyDelayMs = delayMs;
    viewer.play(TITLE, 0);
    viewer.fetchPieces(10);
    viewer.sentExchanges.clear();

    List<Transfer> transfers = viewer.fetchPieces(30);

    assertAssignedSource(transfers, server);
    assertThat(transfers).noneMatch(transfer -> transfer.getTicket().window().isWhole());
    assertThat(viewer.sentExchanges).allMatch(exchange -> exchange.usage().failures().isEmpty());
    assertThat(viewer.latePieceCount).isZero();
  }

  @Test
  void oneWrongDatingAddsNoMarginAndSeveralExpire() {
    var timing = new WindowTiming();
    timing.recordClockError(900, 0);
    assertThat(timing.getClockMarginMs()).isZero();

    timing.recordClockError(900, 20_000);
    timing.recordPiece(false, 70_000);
    assertThat(timing.getClockMarginMs()).isPositive();

    timing.recordPiece(false, 80_000);
    assertThat(timing.getClockMarginMs()).isZero();
  }
}
