package com.sowatch.source;

import com.sowatch.protocol.Acknowledgement;
import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.Numbers;
import com.sowatch.protocol.Timing;
import java.util.ArrayList;
import java.util.List;

/**
 * Divides a source's slots among shards. Each shard keeps the slots that it has leased; idle ones
 * follow the shards' demand.
 *
 * <p>The safety rule: a slot is reserved for a shard from the moment that an exchange offers it,
 * until the shard confirms a later, smaller offer with the slot unleased, or until every stamp and
 * lease that could use it has expired. A budget grows only into unreserved slots.
 */
final class SlotAllocator {
  /** One shard's part of the slots. */
  static final class Share {
    private int reservedCount;

    /**
     * The reserved slots that no other shard may use. A shard can report leases beyond these: ones
     * that it inherited after their slots were reclaimed. They must not be renewed.
     */
    private int ownedCount;

    private int leaseCount;
    private int budget;
    private int leaseLimit;
    private int demandWeight = 1;
    private long reclaimMs = Long.MIN_VALUE;

    /** Multiplies the shard's demand weight. With 0, the shard gets no idle slot. */
    int priority = 1;

    /** Only a responsive shard can take or return a slot. */
    boolean isResponsive;

    int getBudget() {
      return budget;
    }

    int getLeaseLimit() {
      return leaseLimit;
    }

    boolean hasReservedSlots() {
      return reservedCount > 0;
    }

    boolean hasFreeSlot() {
      return budget > leaseCount;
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
      leaseCount = acknowledgement.leaseCount();
      demandWeight = acknowledgement.demandWeight();
      reservedCount = Math.max(budget, leaseCount);
      ownedCount = Math.min(ownedCount, reservedCount);
    }

    private long getWeight() {
      return isResponsive ? (long) priority * demandWeight : 0;
    }
  }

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
    Share share = new Share();
    shares.add(share);
    return share;
  }

  void removeShare(Share share) {
    if (share.hasReservedSlots()) {
      throw new IllegalStateException(
          "the share still has " + share.reservedCount + " reserved slots");
    }
    shares.remove(share);
  }

  void reclaimExpiredShares(long nowMs) {
    for (Share share : shares) {
      if (nowMs >= share.reclaimMs) {
        share.reservedCount = 0;
        share.ownedCount = 0;
        share.leaseCount = 0;
        share.budget = 0;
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
    int previousBudget = share.budget;
    int previousLeaseLimit = share.leaseLimit;
    int leasedCount = 0;
    for (Share other : shares) {
      leasedCount += other.leaseCount;
    }
    // With lowered slots, every shard gives up the same fraction of its leases, rounded up.
    int renewableCount =
        leasedCount > slotCount
            ? (int) ((long) share.leaseCount * slotCount / leasedCount)
            : slotCount;
    share.budget = Math.min(computeBudget(share, nowMs), renewableCount);
    share.reservedCount = Math.max(share.reservedCount, share.budget);
    // During the hold, slots that seem available may be in use under an earlier process's budget.
    if (nowMs >= holdUntilMs) {
      share.ownedCount =
          Numbers.clamp(countAvailableSlots(share), share.ownedCount, share.reservedCount);
    }
    share.leaseLimit = Math.min(share.ownedCount, renewableCount);
    return share.budget < previousBudget || share.leaseLimit < previousLeaseLimit;
  }

  /** Returns whether an exchange now would give a shard that has no free slot at least one. */
  boolean canGainFreeSlot(Share share, long nowMs) {
    return !share.hasFreeSlot()
        && share.getWeight() > 0
        && computeBudget(share, nowMs) > share.leaseCount;
  }

  private int computeBudget(Share share, long nowMs) {
    if (nowMs < holdUntilMs || share.getWeight() == 0) {
      return 0;
    }
    int idleCount = slotCount;

    long totalWeight = 0;
    int candidateCount = 0;
    Share heaviest = null;
    for (Share other : shares) {
      idleCount -= other.isResponsive ? other.leaseCount : other.reservedCount;

      totalWeight += other.getWeight();
      candidateCount += other.getWeight() > 0 ? 1 : 0;
      heaviest = heaviest == null || other.getWeight() > heaviest.getWeight() ? other : heaviest;
    }
    if (idleCount <= 0 && isSlotRecalled(share)) {
      return Numbers.clamp(share.leaseCount - 1, 0, countAvailableSlots(share));
    }
    int minimumCount = keepsMinimumBudgets && idleCount >= candidateCount ? 1 : 0;
    idleCount = Math.max(0, idleCount - minimumCount * candidateCount);
    long idleShare = minimumCount + idleCount * share.getWeight() / totalWeight;
    if (share == heaviest) {
      idleShare += idleCount;
      for (Share other : shares) {
        idleShare -= idleCount * other.getWeight() / totalWeight;
      }
    }
    return Numbers.clamp(share.leaseCount + idleShare, 0, countAvailableSlots(share));
  }

  /**
   * Returns whether another shard would gain more from one of the share's leased slots. A budget
   * below the leases asks their viewers to take turns, which only those of a peer do.
   */
  private boolean isSlotRecalled(Share share) {
    for (Share other : shares) {
      if (other.getWeight() > 0 && other.demandWeight > share.demandWeight) {
        return !keepsMinimumBudgets;
      }
    }
    return false;
  }

  /** Returns the slots that are not reserved for any other shard. */
  private int countAvailableSlots(Share share) {
    int availableCount = slotCount + share.reservedCount;
    for (Share other : shares) {
      availableCount -= other.reservedCount;
    }
    return Math.max(0, availableCount);
  }
}
