package com.sowatch.source;

import com.sowatch.protocol.Acknowledgement;
import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.LeaseWindow;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.SlotTime;
import com.sowatch.protocol.Timing;
import java.util.ArrayList;
import java.util.List;

/**
 * Divides a source's slots among shards. Each shard keeps the slots that it has leased; idle ones
 * follow the shards' demand.
 *
 * <p>The safety rule: a slot is reserved for a shard from the moment that an exchange offers it,
 * until the shard confirms a later, smaller offer with the slot unleased, or until every stamp and
 * lease that could use it has expired. A budget grows only into unreserved slots. The rule holds
 * for each cell of the frame by itself, so shards can share a slot in time.
 */
final class SlotAllocator {
  /** One shard's part of the slots. */
  static final class Share {
    private final SlotAllocator allocator;
    private SlotTime reserved = SlotTime.NONE;

    /**
     * The reserved slots that no other shard may use. A shard can report leases beyond these: ones
     * that it inherited after their slots were reclaimed. They must not be renewed.
     */
    private SlotTime owned = SlotTime.NONE;

    private SlotTime leased = SlotTime.NONE;
    private SlotTime budget = SlotTime.NONE;
    private SlotTime leaseLimit = SlotTime.NONE;
    private int demandWeight = 1;
    private long reclaimMs = Long.MIN_VALUE;

    /** Multiplies the shard's demand weight. With 0, the shard gets no idle slot. */
    int priority = 1;

    /** Only a responsive shard can take or return a slot. */
    boolean isResponsive;

    private Share(SlotAllocator allocator) {
      this.allocator = allocator;
    }

    SlotTime getBudget() {
      return budget;
    }

    SlotTime getLeaseLimit() {
      return leaseLimit;
    }

    boolean hasReservedSlots() {
      return reserved.getMaxCount() > 0;
    }

    /** Returns whether a useful part of the source's slots is leased in no shard. */
    boolean hasIdleTime() {
      return allocator.hasIdleTime();
    }

    boolean hasFreeSlot() {
      return countFreeCells(budget) >= MIN_USEFUL_CELL_COUNT;
    }

    boolean hasFreeCell() {
      return countFreeCells(budget) > 0;
    }

    /** Returns whether the shard could use more slots. It reports a weight of 1 otherwise. */
    boolean hasDemand() {
      return demandWeight > 1;
    }

    /** Returns whether the shard has a viewer in the peer's ISP that lacks a near source. */
    boolean hasSameIspDemand() {
      return demandWeight >= Acknowledgement.SAME_ISP_WEIGHT;
    }

    /** Returns whether such a viewer would gain from more slot time than the shard has. */
    boolean needsSlotTime() {
      return isResponsive
          && hasSameIspDemand()
          && countFreeCells(budget) < LeaseWindow.CELLS_PER_FRAME;
    }

    private int countFreeCells(SlotTime ofBudget) {
      return Long.bitCount(ofBudget.findCellsAbove(leased));
    }

    void onStamp(long nowMs) {
      reclaimMs = nowMs + Timing.BUDGET_RECLAIM_MS;
    }

    /** The weight only steers idle slots, so it needs no confirmation. */
    void setDemandWeight(int weight) {
      demandWeight = weight;
    }

    /** Call only for a reply to the latest exchange, whose echo was fresh. */
    void onConfirmed(Acknowledgement acknowledgement) {
      leased = acknowledgement.getLeasedTime();
      demandWeight = acknowledgement.demandWeight();
      reserved = budget.max(leased);
      owned = owned.min(reserved);
    }

    private long getWeight() {
      return isResponsive ? (long) priority * demandWeight : 0;
    }
  }

  /** Less idle time than this is not worth an exchange of its own. */
  private static final int MIN_USEFUL_CELL_COUNT = LeaseWindow.CELLS_PER_FRAME / 4;

  private static final int MAX_SHARING_SHARD_COUNT = 32;

  /** The demand weight that a server gets from a shard in which no viewer has needed it. */
  private static final int IDLE_SERVER_WEIGHT = 2;

  private final List<Share> shares = new ArrayList<>(1);
  private int slotCount;

  /** Until then, an earlier process's budgets may be in use in shards that have not confirmed. */
  private long holdUntilMs;

  private boolean keepsMinimumBudgets;

  SlotAllocator(int slotCount, long holdUntilMs) {
    this.holdUntilMs = holdUntilMs;
    setSlotCount(slotCount);
  }

  int getSlotCount() {
    return slotCount;
  }

  void setSlotCount(int newSlotCount) {
    Arguments.checkRange("slotCount", newSlotCount, 0, Limits.MAX_SLOT_COUNT);
    slotCount = newSlotCount;
  }

  /**
   * Gives each shard one idle slot before demand counts, if there are enough. A shard without any
   * could grant no lease, and so could never show its demand.
   */
  void keepMinimumBudgets() {
    keepsMinimumBudgets = true;
  }

  void startHold(long endMs) {
    holdUntilMs = endMs;
  }

  long getHoldEndMs() {
    return holdUntilMs;
  }

  void endHold() {
    holdUntilMs = Long.MIN_VALUE;
  }

  Share addShare() {
    Share share = new Share(this);
    shares.add(share);
    return share;
  }

  void removeShare(Share share) {
    if (share.hasReservedSlots()) {
      throw new IllegalStateException("the share still has " + share.reserved + " reserved slots");
    }
    shares.remove(share);
  }

  void reclaimExpiredShares(long nowMs) {
    for (Share share : shares) {
      if (nowMs >= share.reclaimMs) {
        share.reserved = SlotTime.NONE;
        share.owned = SlotTime.NONE;
        share.leased = SlotTime.NONE;
        share.budget = SlotTime.NONE;
        share.isResponsive = false;
      }
    }
  }

  /**
   * Sets and reserves the budget and the lease limit for the share's next exchange. Returns whether
   * either is lower than in the previous one.
   */
  boolean offerSlots(Share share, long nowMs) {
    reclaimExpiredShares(nowMs);
    SlotTime previousBudget = share.budget;
    SlotTime previousLeaseLimit = share.leaseLimit;
    SlotTime renewable = findRenewableSlots(share);
    share.budget = computeBudget(share, nowMs).min(renewable);
    share.reserved = share.reserved.max(share.budget);
    // During the hold, slots that seem available may be in use under an earlier process's budget.
    if (nowMs >= holdUntilMs) {
      share.owned = findAvailableSlots(share).min(share.reserved).max(share.owned);
    }
    share.leaseLimit = share.owned.min(renewable);
    return previousBudget.exceeds(share.budget) || previousLeaseLimit.exceeds(share.leaseLimit);
  }

  /** Returns whether an exchange now would give a shard that has no free slot at least one. */
  boolean canGainFreeSlot(Share share, long nowMs) {
    return !share.hasFreeSlot()
        && share.getWeight() > 0
        && share.countFreeCells(computeBudget(share, nowMs)) >= MIN_USEFUL_CELL_COUNT;
  }

  private boolean hasIdleTime() {
    SlotTime leased = SlotTime.NONE;
    for (Share share : shares) {
      leased = leased.plus(share.leased);
    }
    return Long.bitCount(SlotTime.of(slotCount).findCellsAbove(leased)) >= MIN_USEFUL_CELL_COUNT;
  }

  /** With lowered slots, every shard gives up the same fraction of its leases, rounded up. */
  private SlotTime findRenewableSlots(Share share) {
    SlotTime leased = SlotTime.NONE;
    long leasedCount = 0;
    for (Share other : shares) {
      leased = leased.plus(roundCharge(other.leased));
      leasedCount += other.leased.getMaxCount();
    }
    return SlotTime.of(
        leased.getMaxCount() > slotCount
            ? (int) ((long) share.leased.getMaxCount() * slotCount / leasedCount)
            : slotCount);
  }

  private SlotTime computeBudget(Share share, long nowMs) {
    if (nowMs < holdUntilMs || share.getWeight() == 0) {
      return SlotTime.NONE;
    }
    SlotTime idle = SlotTime.of(slotCount);
    long totalWeight = 0;
    Share heaviest = null;
    for (Share other : shares) {
      idle = idle.minus(roundCharge(other.isResponsive ? other.leased : other.reserved));
      totalWeight += other.getWeight();
      heaviest = heaviest == null || other.getWeight() > heaviest.getWeight() ? other : heaviest;
    }
    // If there are too few idle slots for every shard, those with a demand get one each.
    int minWeight = idle.getMinCount() >= countShares(1) ? 1 : IDLE_SERVER_WEIGHT + 1;
    int candidateCount = countShares(minWeight);
    int minimumCount = keepsMinimumBudgets && idle.getMinCount() >= candidateCount ? 1 : 0;
    int idleCount = idle.getMinCount() - minimumCount * candidateCount;
    SlotTime idleShare =
        SlotTime.of(
            (share.getWeight() >= minWeight ? minimumCount : 0)
                + (int) (idleCount * share.getWeight() / totalWeight));
    if (share == heaviest) {
      long dividedCount = (long) minimumCount * candidateCount;
      for (Share other : shares) {
        dividedCount += idleCount * other.getWeight() / totalWeight;
      }
      idleShare = idleShare.plus(idle.minus(SlotTime.of((int) dividedCount)));
    }
    return roundCharge(share.leased).plus(idleShare).roundDown().min(findAvailableSlots(share));
  }

  private int countShares(int minWeight) {
    int count = 0;
    for (Share share : shares) {
      count += share.getWeight() >= minWeight ? 1 : 0;
    }
    return count;
  }

  /** Returns the slots that are not reserved for any other shard. */
  private SlotTime findAvailableSlots(Share share) {
    SlotTime available = SlotTime.of(slotCount);
    for (Share other : shares) {
      available = other == share ? available : available.minus(roundCharge(other.reserved));
    }
    return available.roundDown();
  }

  /** Many shards get whole slots, because the sum of their cells takes quadratic time. */
  private SlotTime roundCharge(SlotTime charged) {
    return shares.size() > MAX_SHARING_SHARD_COUNT ? SlotTime.of(charged.getMaxCount()) : charged;
  }
}
