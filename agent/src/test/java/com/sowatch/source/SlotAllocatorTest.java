package com.sowatch.source;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Acknowledgement;
import com.sowatch.protocol.LeaseWindow;
import com.sowatch.protocol.SlotTime;
import com.sowatch.protocol.Stamp;
import com.sowatch.protocol.Timing;
import java.util.List;
import org.junit.jupiter.api.Test;

class SlotAllocatorTest {
  private final SlotAllocator allocator = new SlotAllocator(4, Long.MIN_VALUE);
  private final SlotAllocator.Share first = allocator.addShare();
  private final SlotAllocator.Share second = allocator.addShare();

  @Test
  void offersNothingToShardThatHasNotAnswered() {
    assertThat(offerBudget(first, 0)).isZero();
  }

  @Test
  void serverWithFewIdleSlotsGivesOneToEachShardWithADemand() {
    allocator.keepMinimumBudgets();
    for (int i = 0; i < 4; i++) {
      confirmOffer(allocator.addShare(), 0, 2, 0);
    }
    confirmOffer(first, 0, 60, 0);
    confirmOffer(second, 0, 6, 0);

    assertThat(offerBudget(first, 0)).isEqualTo(3);
    assertThat(offerBudget(second, 0)).isEqualTo(1);
  }

  @Test
  void dividesIdleSlotsByDemandWeight() {
    confirmOffer(first, 0, 3, 0);
    confirmOffer(second, 0, 1, 0);

    assertThat(offerBudget(first, 0)).isEqualTo(3);
    assertThat(offerBudget(second, 0)).isEqualTo(1);
  }

  @Test
  void movesSlotOnlyAfterFormerShardConfirmsItUnleased() {
    leaseAllSlots(first);
    confirmOffer(second, 0, 1, 0);
    first.priority = 0;
    assertThat(offerBudget(first, 0)).isZero();
    assertThat(offerBudget(second, 0)).isZero();

    confirmOffer(first, 1, 1, 0);

    assertThat(offerBudget(second, 0)).isEqualTo(3);
  }

  @Test
  void givesTheIdleCellsOfALeasedSlotToTheShardThatWouldGainMost() {
    allocator.setSlotCount(1);
    long leasedCells = new LeaseWindow(60, 29).getCells();
    confirmOffer(first, 0, 1, 0);
    assertThat(offerBudget(first, 0)).isEqualTo(1);
    confirmOffer(first, SlotTime.of(0, leasedCells), 1, 0);
    confirmOffer(second, 0, 16, 0);

    allocator.offerSlots(first, 0);
    allocator.offerSlots(second, 0);
    assertThat(first.getBudget()).isEqualTo(SlotTime.of(0, leasedCells));
    assertThat(second.getBudget()).as("before the confirmation").isEqualTo(SlotTime.NONE);

    // The first shard has leased more before it learned of the lower budget.
    long laterCells = leasedCells | new LeaseWindow(25, 15).getCells();
    confirmOffer(first, SlotTime.of(0, laterCells), 1, 0);
    allocator.offerSlots(second, 0);
    allocator.offerSlots(first, 0);
    assertThat(second.getBudget()).isEqualTo(SlotTime.of(0, ~laterCells));
    assertThat(first.getLeaseLimit()).isEqualTo(SlotTime.of(0, laterCells));
  }

  @Test
  void reclaimsUnconfirmedSlotsOnlyAfterEveryStampAndLeaseHasExpired() {
    leaseAllSlots(first);
    confirmOffer(second, 0, 1, 40_000);

    assertThat(offerBudget(second, Timing.BUDGET_RECLAIM_MS - 1)).isZero();
    assertThat(offerBudget(second, Timing.BUDGET_RECLAIM_MS)).isEqualTo(4);
  }

  @Test
  void forbidsRenewalOfInheritedLeasesWhoseSlotsWereReclaimed() {
    long nowMs = Timing.BUDGET_RECLAIM_MS;
    leaseAllSlots(first);
    confirmOffer(second, 0, 1, nowMs);
    assertThat(offerBudget(second, nowMs)).isEqualTo(4);

    confirmOffer(first, 4, 1, nowMs);
    allocator.offerSlots(first, nowMs);

    assertThat(first.getLeaseLimit()).isEqualTo(SlotTime.NONE);
  }

  @Test
  void loweredSlotsLimitRenewalsInProportion() {
    confirmOffer(first, 0, 1, 0);
    confirmOffer(second, 0, 1, 0);
    assertThat(List.of(offerBudget(first, 0), offerBudget(second, 0))).containsOnly(2);
    confirmOffer(first, 2, 1, 0);
    confirmOffer(second, 2, 1, 0);

    allocator.setSlotCount(2);
    allocator.offerSlots(first, 0);
    allocator.offerSlots(second, 0);

    assertThat(List.of(first.getLeaseLimit(), second.getLeaseLimit())).containsOnly(SlotTime.of(1));
  }

  @Test
  void offersNothingDuringRestartHold() {
    SlotAllocator restarted = new SlotAllocator(4, 1_000);
    SlotAllocator.Share share = restarted.addShare();
    share.onStamp(0);
    share.isResponsive = true;

    restarted.offerSlots(share, 999);
    assertThat(share.getLeaseLimit()).isEqualTo(SlotTime.NONE);
    restarted.offerSlots(share, 1_000);
    assertThat(share.getBudget()).isEqualTo(SlotTime.of(4));
  }

  @Test
  void forbidsRenewalOfLeasesThatExceedSlotsAfterRestart() {
    SlotAllocator restarted = new SlotAllocator(2, Timing.BUDGET_RECLAIM_MS);
    List<SlotAllocator.Share> shares = List.of(restarted.addShare(), restarted.addShare());
    for (SlotAllocator.Share share : shares) {
      confirmOffer(share, 2, 1, 0);
      restarted.offerSlots(share, 0);
    }

    restarted.endHold();
    shares.forEach(share -> restarted.offerSlots(share, 0));

    assertThat(shares).extracting(SlotAllocator.Share::getLeaseLimit).containsOnly(SlotTime.NONE);
  }

  private void leaseAllSlots(SlotAllocator.Share share) {
    confirmOffer(share, 0, 1, 0);
    assertThat(offerBudget(share, 0)).isEqualTo(4);
    confirmOffer(share, 4, 1, 0);
  }

  private int offerBudget(SlotAllocator.Share share, long nowMs) {
    allocator.offerSlots(share, nowMs);
    return share.getBudget().getMaxCount();
  }

  private static void confirmOffer(
      SlotAllocator.Share share, int leaseCount, int demandWeight, long nowMs) {
    confirmOffer(share, SlotTime.of(leaseCount), demandWeight, nowMs);
  }

  private static void confirmOffer(
      SlotAllocator.Share share, SlotTime leased, int demandWeight, long nowMs) {
    int leaseCount = leased.getMaxCount();
    share.onStamp(nowMs);
    share.isResponsive = true;
    share.onConfirmed(
        new Acknowledgement(
            new Stamp(1, nowMs, 0),
            true,
            4_000,
            0,
            leaseCount,
            demandWeight,
            List.of(),
            List.of(),
            ~leased.findCellsAbove(leaseCount - 1)));
  }
}
