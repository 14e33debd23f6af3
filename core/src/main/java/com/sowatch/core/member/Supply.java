package com.sowatch.core.member;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Offer;
import com.sowatch.protocol.SlotTime;
import org.jspecify.annotations.Nullable;

/** What a source offered this leader in its latest exchange with a fresh echo. */
public final class Supply {
  /** A sample that is lower by more than this is of another clock, or shows drift. */
  private static final int MAX_OFFER_DELAY_MS = 400;

  private static final int OFFSET_DECAY_MS = 10;

  public long listableUntilMs = Member.NEVER;

  /** When the source will have missed a heartbeat. */
  public long heartbeatDueMs = Member.NEVER;

  /** When the source will have missed a heartbeat and its repetition. */
  public long overdueMs = Member.NEVER;

  /** Until then, a viewer is so close behind that it needs each new piece reported. */
  public long followedUntilMs = Member.NEVER;

  public int port;

  /** A dual-stack server's endpoint in the family that it does not send from. */
  public @Nullable Endpoint alternateEndpoint;

  public SlotTime budget = SlotTime.NONE;
  public SlotTime leaseLimit = SlotTime.NONE;

  /** 0 if the source takes only leases of whole slots. */
  public int slotKilobitsPerSecond;

  /** The fewest cells that a piece of the latest lease takes. A shorter run is not free. */
  public int minWindowCellCount = 1;

  public int loadPercent;

  /** The source's clock minus the leader's, too low by the delay of a recent exchange. */
  public long clockOffsetMs;

  public int recentDemand;

  /** Stores only what has changed, because any store makes the collector scan the member. */
  @SuppressWarnings("ReferenceEquality")
  public void updateSlots(Offer offer) {
    SlotTime newBudget = budget.update(offer.budget(), offer.budgetCells());
    SlotTime newLeaseLimit = leaseLimit.update(offer.leaseLimit(), offer.leaseLimitCells());
    if (newBudget != budget || newLeaseLimit != leaseLimit) {
      budget = newBudget;
      leaseLimit = newLeaseLimit;
    }
  }

  /** A delayed offer makes {@code sampleMs} too low, so the offset follows a fall only slowly. */
  public void updateClockOffset(long sampleMs) {
    long excessMs = clockOffsetMs - OFFSET_DECAY_MS - sampleMs;
    clockOffsetMs = sampleMs + (excessMs > 0 && excessMs <= MAX_OFFER_DELAY_MS ? excessMs : 0);
  }
}
