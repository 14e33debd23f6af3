package com.sowatch.core.lease;

import com.sowatch.protocol.LeaseWindow;
import com.sowatch.protocol.SlotTime;
import org.jspecify.annotations.Nullable;

/** The leases that {@link LeaseLedger} has charged to a member, and those that the member holds. */
public final class LeaseAccount {
  static final Lease[] NO_LEASES = {};

  // As a source.
  public int leaseCount;
  public SlotTime leased = SlotTime.NONE;

  /** The part of {@link #leased} that is not being renewed. */
  SlotTime retired = SlotTime.NONE;

  // Set by EndpointLedger.
  long endpointKey;
  @Nullable SharedEndpoint sharedEndpoint;

  // As a viewer.
  public Lease[] leases = NO_LEASES;

  /** Returns the leases on this source and on any other that names the same endpoint. */
  public SlotTime getEndpointLeasedTime() {
    return sharedEndpoint == null ? leased : sharedEndpoint.leased;
  }

  /** Returns the viewer's lease with the highest id, or null if it has none. */
  public @Nullable Lease findLatestLease() {
    Lease latest = null;
    for (Lease lease : leases) {
      latest = latest == null || lease.id > latest.id ? lease : latest;
    }
    return latest;
  }

  /** Adds a window to the leased time, or removes it. */
  void chargeWindow(LeaseWindow window, boolean isAdded) {
    leaseCount += isAdded ? 1 : -1;
    leased = change(leased, window, isAdded);
    if (sharedEndpoint != null) {
      sharedEndpoint.leased = change(sharedEndpoint.leased, window, isAdded);
    }
  }

  /** The same for the retired time. */
  void retireWindow(LeaseWindow window, boolean isAdded) {
    retired = change(retired, window, isAdded);
    if (sharedEndpoint != null) {
      sharedEndpoint.retired = change(sharedEndpoint.retired, window, isAdded);
    }
  }

  private static SlotTime change(SlotTime time, LeaseWindow window, boolean isAdded) {
    return isAdded ? time.plusCells(window.getCells()) : time.minusCells(window.getCells());
  }
}
