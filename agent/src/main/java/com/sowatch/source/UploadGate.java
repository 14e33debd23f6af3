package com.sowatch.source;

import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.Ticket;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Keeps a source's concurrent uploads within its slots. A request without a ticket gets only an
 * idle slot, and loses it to a request with one. Not thread-safe.
 */
public final class UploadGate {
  /** A running upload. The gate compares uploads by identity. */
  public interface Upload {
    /** Ends the upload, which has already lost its slot. */
    void abort();
  }

  /** The answer to a request. */
  public enum Verdict {
    ADMITTED,
    /** No slot is free. The viewer may ask again soon. */
    BUSY,
    /** No slot is free, and so many viewers are asking that this one must back off. */
    OVERLOADED,
    INVALID_TICKET
  }

  /** A direct upload has no lease, and counts as expired. */
  private record Slot(Upload upload, long leaseId, long expiryMs) {
    boolean isDirect() {
      return expiryMs == Long.MIN_VALUE;
    }
  }

  /** Each such answer invites one early retry, so this bounds the load that they add. */
  private static final int MAX_BUSY_ANSWERS_PER_SECOND = 100;

  private final List<Slot> slots = new ArrayList<>(2);
  private long incarnation;
  private int slotCount;
  private long remainingQuotaBytes = Long.MAX_VALUE;

  // The direct requests that were refused in the current second.
  private int refusalSecond;
  private int refusalCount;

  public UploadGate(long incarnation, int slotCount) {
    this.incarnation = incarnation;
    this.slotCount = slotCount;
  }

  /**
   * Admits a request whose ticket MAC the caller has verified. The caller ends the upload at {@link
   * Ticket#getUploadEndMs}. A lease is one slot, so the request replaces any upload under the same
   * lease.
   */
  public Verdict admitTicketed(Upload upload, Ticket ticket, int titleId, long nowMs) {
    long endMs = ticket.getUploadEndMs(nowMs);
    if (!isValid(ticket, titleId, nowMs) || nowMs >= endMs) {
      return Verdict.INVALID_TICKET;
    }
    if (isQuotaExhausted()) {
      return Verdict.BUSY;
    }
    abortNewest(slot -> !slot.isDirect() && slot.leaseId() == ticket.leaseId());
    if (slots.size() >= slotCount && !abortNewest(slot -> nowMs >= slot.expiryMs())) {
      return Verdict.BUSY;
    }
    slots.add(new Slot(upload, ticket.leaseId(), endMs));
    return Verdict.ADMITTED;
  }

  /**
   * Returns whether {@code ticket} is for this process and {@code titleId}, and has not expired.
   * Without that, no answer may depend on what the source holds.
   */
  public boolean isValid(Ticket ticket, int titleId, long nowMs) {
    return ticket.sourceIncarnation() == incarnation
        && ticket.titleId() == titleId
        && nowMs < ticket.expiryMs();
  }

  /** Returns whether {@code ticket} is valid for its own title, and could get a slot. */
  public boolean isCurrent(Ticket ticket, long nowMs) {
    return isValid(ticket, ticket.titleId(), nowMs) && slotCount > 0 && !isQuotaExhausted();
  }

  /** Admits a request on a server's direct path. */
  public Verdict admitDirect(Upload upload, long nowMs) {
    if (slots.size() >= slotCount) {
      return refuseDirect(nowMs);
    }
    slots.add(new Slot(upload, 0, Long.MIN_VALUE));
    return Verdict.ADMITTED;
  }

  private Verdict refuseDirect(long nowMs) {
    int second = (int) Math.floorDiv(nowMs, 1_000);
    refusalCount = second == refusalSecond ? refusalCount + 1 : 1;
    refusalSecond = second;
    return refusalCount <= MAX_BUSY_ANSWERS_PER_SECOND ? Verdict.BUSY : Verdict.OVERLOADED;
  }

  /** Frees the slot of {@code upload}, if it still has one. */
  @SuppressWarnings("ReferenceEquality")
  public void releaseSlot(Upload upload) {
    for (int i = 0; i < slots.size(); i++) {
      if (slots.get(i).upload() == upload) {
        slots.remove(i);
        return;
      }
    }
  }

  /** Refuses the tickets of the previous incarnation from now on. */
  public void setIncarnation(long newIncarnation) {
    incarnation = newIncarnation;
  }

  /** Changes the limit, and aborts the uploads beyond it, direct ones first. */
  public void setSlotCount(int newSlotCount) {
    Arguments.checkRange("slotCount", newSlotCount, 0, Limits.MAX_SLOT_COUNT);
    slotCount = newSlotCount;
    while (slots.size() > slotCount) {
      if (!abortNewest(Slot::isDirect)) {
        abortNewest(ignored -> true);
      }
    }
  }

  /** Admits ticketed uploads until {@code byteCount} more bytes have been charged. */
  public void setQuotaBytes(long byteCount) {
    Arguments.checkRange("upload quota in bytes", byteCount, 0, Long.MAX_VALUE);
    remainingQuotaBytes = byteCount;
  }

  /** Call at the end of each upload, or as its bytes pass if it spans several pieces. */
  public void chargeQuota(long sentBytes) {
    remainingQuotaBytes -= sentBytes;
  }

  /** While this is true, the source must offer no slots. */
  public boolean isQuotaExhausted() {
    return remainingQuotaBytes <= 0;
  }

  public boolean isFull() {
    return slots.size() >= slotCount;
  }

  public int getUploadCount() {
    return slots.size();
  }

  /**
   * Returns the load to report to trackers. It is 100 while direct requests are being refused, so
   * that descriptors name the servers with a free slot first.
   */
  public int getLoadPercent(long nowMs) {
    boolean isRefusing = refusalCount > 0 && Math.floorDiv(nowMs, 1_000) <= refusalSecond + 1L;
    return isRefusing ? 100 : getDirectLoadPercent();
  }

  /** Returns the share of the slots that direct uploads occupy, which no shard knows about. */
  public int getDirectLoadPercent() {
    return (int) (100 * slots.stream().filter(Slot::isDirect).count() / Math.max(1, slotCount));
  }

  /** The newest upload has the least progress to lose. */
  private boolean abortNewest(Predicate<Slot> isMatch) {
    for (int i = slots.size() - 1; i >= 0; i--) {
      if (isMatch.test(slots.get(i))) {
        slots.remove(i).upload().abort();
        return true;
      }
    }
    return false;
  }
}
