package com.sowatch.core.lease;

import com.sowatch.core.member.Member;
import com.sowatch.protocol.LeaseWindow;
import com.sowatch.protocol.SlotTime;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The leases that {@link LeaseLedger} has charged to a member, and those that the member holds. */
public final class LeaseAccount {
  static final Lease[] NO_LEASES = {};
  private static final int MAX_EXPIRED_VIEWER_COUNT = 32;

  // As a source.
  public int leaseCount;
  public SlotTime leased = SlotTime.NONE;

  /** The part of {@link #leased} that is not being renewed. */
  SlotTime retired = SlotTime.NONE;

  // Set by EndpointLedger.
  long endpointKey;
  @Nullable SharedEndpoint sharedEndpoint;

  /**
   * The latest viewers whose leases expired. However long they were cut off, they can accuse it.
   */
  private long @Nullable [] expiredViewerIds;

  // As a viewer.
  public Lease[] leases = NO_LEASES;

  /** The peer whose lease the viewer gave up last. It can still be accused. */
  public long lastReleasedSourceId = Member.NEVER;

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

  public boolean hasExpiredLeaseOf(long viewerId) {
    return expiredViewerIds != null
        && Arrays.stream(expiredViewerIds).anyMatch(id -> id == viewerId);
  }

  void recordExpiredLease(long viewerId) {
    long[] previousIds = expiredViewerIds == null ? new long[0] : expiredViewerIds;
    expiredViewerIds = new long[Math.min(previousIds.length + 1, MAX_EXPIRED_VIEWER_COUNT)];
    expiredViewerIds[0] = viewerId;
    System.arraycopy(previousIds, 0, expiredViewerIds, 1, expiredViewerIds.length - 1);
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
