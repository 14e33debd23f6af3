package com.sowatch.client.logic;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Stamp;
import org.junit.jupiter.api.Test;

class DecisionClockTest {
  private final WindowTiming timing = new WindowTiming();

  @Test
  void firstListOfANewTermIsDatedByItsArrivalAndLaterOnesByTheirStamps() {
    timing.recordStamp(0, new Stamp(1, 5_000, 0), 0);

    // The successor decides a copy that was sent 800 ms after the first.
    timing.recordStamp(0, new Stamp(2, 70_815, 0), 10_000);
    assertThat(timing.findIssueMs(10_000, 10_840)).isEqualTo(10_840);

    // A commit delays this reply by 500 ms.
    timing.recordStamp(0, new Stamp(2, 80_015, 0), 20_000);
    assertThat(timing.findIssueMs(20_000, 20_540)).isEqualTo(20_060);
  }
}
