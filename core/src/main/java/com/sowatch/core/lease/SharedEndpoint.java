package com.sowatch.core.lease;

import static com.sowatch.core.flat.Rows.NONE;

import com.sowatch.protocol.SlotTime;

/** The sums over several sources that name one address and port, and so have one set of slots. */
final class SharedEndpoint {
  private int sourceCount;
  private SlotTime leased = SlotTime.NONE;
  private SlotTime retired = SlotTime.NONE;

  /** The highest lease limit that a source offers, so that none can end another's renewals. */
  private SlotTime leaseLimit = SlotTime.NONE;

  private int leaseLimitSource;

  boolean isEmpty() {
    return sourceCount == 0;
  }

  SlotTime getLeasedTime() {
    return leased;
  }

  SlotTime getRetiredTime() {
    return retired;
  }

  SlotTime getLeaseLimit() {
    return leaseLimit;
  }

  void addSource(SlotTime sourceLeased, SlotTime sourceRetired) {
    sourceCount++;
    leased = leased.plus(sourceLeased);
    retired = retired.plus(sourceRetired);
  }

  void removeSource(int source, SlotTime sourceLeased, SlotTime sourceRetired) {
    sourceCount--;
    leased = leased.minus(sourceLeased);
    retired = retired.minus(sourceRetired);
    if (leaseLimitSource == source) {
      leaseLimit = SlotTime.NONE;
      leaseLimitSource = NONE;
    }
  }

  void offerLeaseLimit(int source, SlotTime limit) {
    if (!leaseLimit.exceeds(limit) || leaseLimitSource == source) {
      leaseLimit = limit;
      leaseLimitSource = source;
    }
  }

  void chargeCells(long cells, boolean isAdded) {
    leased = isAdded ? leased.plusCells(cells) : leased.minusCells(cells);
  }

  void retireCells(long cells, boolean isAdded) {
    retired = isAdded ? retired.plusCells(cells) : retired.minusCells(cells);
  }
}
