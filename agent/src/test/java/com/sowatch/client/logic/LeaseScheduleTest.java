package com.sowatch.client.logic;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Assignment;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.LeaseWindow;
import com.sowatch.protocol.Ticket;
import com.sowatch.protocol.Timing;
import org.junit.jupiter.api.Test;

class LeaseScheduleTest {
  private final WindowTiming timing = new WindowTiming();
  private final LeaseSchedule schedule = new LeaseSchedule();

  @Test
  void oneLateOfferOfTheSourceNeitherMovesItsWindowNorCountsAsAClockError() {
    assertThat(renewLease(0, 0)).isEqualTo(4_000);

    assertThat(renewLease(16_000, 1_000)).isEqualTo(4_000);
    assertThat(renewLease(32_000, 0)).isEqualTo(4_000);
    assertThat(timing.getClockMarginMs()).isZero();
  }

  @Test
  void clockThatStaysBehindMovesTheWindowAtTheSecondList() {
    renewLease(0, 0);
    renewLease(16_000, 1_000);

    assertThat(renewLease(32_000, 1_000)).isEqualTo(5_000);
  }

  /** The shard's reading of the source's clock is {@code lagMs} behind. Returns the wait. */
  private long renewLease(long nowMs, int lagMs) {
    var ticket =
        new Ticket(1, 1, 1, 1, nowMs - lagMs + Timing.LEASE_MS, new LeaseWindow(32, 8), 0, 0);
    schedule.update(
        new Assignment(1, false, Endpoint.fromIpv4(1, 1), 100, ticket), timing, nowMs, nowMs);
    return schedule.findStartMs(nowMs, timing, nowMs) - nowMs;
  }
}
