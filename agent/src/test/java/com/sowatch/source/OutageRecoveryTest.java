package com.sowatch.source;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Timing;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a viewer sends late in an outage and after it, when all others return too. */
class OutageRecoveryTest extends TrackerClientFixture {
  @Test
  void registrationsAfterOutagesAreSpreadOverOneInterval() {
    registerLink();
    List<Long> delaysMs = new ArrayList<>();
    for (int outage = 0; outage < 20; outage++) {
      runFor(2 * Timing.STAMP_VALIDITY_MS);
      runUntilSent();
      deliverReply(createAcknowledgement(getLastExchange(), 0, false));
      link.advanceHeartbeat(nowMs);
      delaysMs.add(runUntilSent());
      deliverReply(createAcknowledgement(getLastExchange(), 0));
    }

    assertThat(delaysMs).allMatch(delayMs -> delayMs <= INTERVAL_MS);
    assertThat(delaysMs).filteredOn(delayMs -> delayMs > 1_000).hasSizeGreaterThan(10);
  }

  @Test
  void probesOfHomeShardAreAbout16SecondsApart() {
    runFor(20_000);
    link.startProbing();
    sent.clear();

    runFor(800_000);

    assertThat(sent).hasSizeBetween(45, 55);
  }

  private long runUntilSent() {
    long startMs = nowMs;
    while (link.pendingExchange == null || link.firstSentMs < nowMs) {
      runFor(1);
    }
    return nowMs - startMs;
  }
}
