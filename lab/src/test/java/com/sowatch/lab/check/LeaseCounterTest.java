package com.sowatch.lab.check;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Reachability;
import org.junit.jupiter.api.Test;

class LeaseCounterTest {
  private final LeaseCounter counter = new LeaseCounter();
  private int clockLagMs;

  @Test
  void renewalReleaseAndExpiryEachKeepOneLeaseWithinOneSlot() {
    counter.onSlotsReported(1, 0);

    assertThat(grantLease(1, 0, 0)).isNull();
    assertThat(grantLease(1, 0, 20_000)).isNull();
    counter.removeLease(1, 1);
    assertThat(grantLease(2, 0, 21_000)).isNull();
    assertThat(grantLease(3, 0, 51_000)).isNull();
  }

  @Test
  void leasesOfDifferentShardsAreSummed() {
    counter.onSlotsReported(1, 0);

    assertThat(grantLease(1, 0, 0)).isNull();
    assertThat(grantLease(2, 1, 29_999)).contains("has 2 usable leases and 1 slots");
  }

  @Test
  void unusedSlotsTakeNoMemoryAndEveryLeaseIsCounted() {
    counter.onSlotsReported(Integer.MAX_VALUE, 0); // No array can have this length.
    counter.onSlotsReported(1_000, 0);

    for (int leaseId = 0; leaseId < 2_000; leaseId++) {
      assertThat(grantLease(leaseId % 1_000, 0, 50_000)).isNull();
    }
    assertThat(grantLease(1_000, 0, 50_000)).contains("has 1001 usable leases and 1000 slots");
  }

  @Test
  void leaseExpiresInRealTimeWhileTheGeneratorLags() {
    counter.onSlotsReported(1, 0);
    assertThat(grantLease(1, 0, 0)).isNull();

    clockLagMs = 5_000;

    assertThat(grantLease(2, 0, 27_000)).isNull();
    assertThat(grantLease(3, 0, 56_999)).contains("has 2 usable leases and 1 slots");
  }

  /** The source's clock has then run fast too, so it reclaims a silent shard's budget early. */
  @Test
  void leaseExpiresOnItsViewersClockWhileTheGeneratorCatchesUp() {
    counter.onSlotsReported(1, 0);
    clockLagMs = 20_000;
    assertThat(grantLease(1, 0, 0)).isNull();

    clockLagMs = 0;
    assertThat(grantLease(2, 1, 47_000)).isNull();
  }

  @Test
  void formerCellsThatExpiredDuringALagDoNotReturnWithTheNextWindow() {
    counter.onSlotsReported(1, 0);
    assertThat(grantLease(1, 0, 0xff, 0)).isNull();
    assertThat(grantLease(1, 0, 0x0f, 10_000)).isNull();

    clockLagMs = 3_000;
    assertThat(grantLease(1, 0, 0x03, 29_000)).isNull();
    assertThat(grantLease(2, 0, 0xf0, 29_500)).isNull();
  }

  @Test
  void lowerReportStopsExcessRenewalsOnlyInShardsThatReceivedIt() {
    counter.onSlotsReported(4, 0);
    counter.onSlotsReported(1, 1_000);
    counter.onSlotsAcknowledged(0, 1_100);

    assertThat(grantLease(1, 1, 2_000)).isNull();
    assertThat(grantLease(2, 1, 2_000)).isNull();
    assertThat(grantLease(3, 0, 2_000)).isNull();
    assertThat(grantLease(4, 0, 2_000)).contains("2 leases renewed by shard 0");
  }

  @Test
  void lowerReportIsTheLimitOnceEveryBudgetHasExpired() {
    counter.onSlotsReported(4, 0);
    counter.onSlotsReported(1, 1_000);

    assertThat(grantLease(1, 1, 48_000)).isNull();
    assertThat(grantLease(2, 1, 48_000)).contains("has 2 usable leases and 1 slots");
  }

  @Test
  void windowsShareASlotOnlyIfNoCellIsInTwo() {
    counter.onSlotsReported(1, 0);

    assertThat(grantLease(1, 0, 0x0f, 0)).isNull();
    assertThat(grantLease(2, 1, 0xf0, 0)).isNull();
    assertThat(grantLease(3, 0, 0x180, 0)).contains("has 2 usable leases and 1 slots");
  }

  @Test
  void narrowedLeaseCountsInItsFormerCellsUntilTheWiderTicketExpires() {
    counter.onSlotsReported(1, 0);
    assertThat(grantLease(1, 0, 0xff, 0)).isNull();
    assertThat(grantLease(1, 0, 0x0f, 10_000)).isNull();
    assertThat(grantLease(1, 0, 0x0f, 20_000)).isNull();

    assertThat(grantLease(2, 0, 0x10, 29_999)).contains("has 2 usable leases and 1 slots");
    assertThat(grantLease(3, 0, 0x20, 30_000)).isNull();
  }

  private String grantLease(long leaseId, int shardId, long nowMs) {
    return grantLease(leaseId, shardId, -1L, nowMs);
  }

  private String grantLease(long leaseId, int shardId, long cells, long nowMs) {
    return counter.addLease(
        new Observation.LeaseGranted(
            nowMs,
            9,
            shardId,
            leaseId,
            leaseId,
            nowMs,
            clockLagMs,
            clockLagMs,
            Reachability.UNKNOWN,
            cells),
        nowMs);
  }
}
