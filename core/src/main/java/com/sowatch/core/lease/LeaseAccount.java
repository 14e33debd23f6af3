package com.sowatch.core.lease;

import com.sowatch.core.member.Member;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The leases that {@link LeaseLedger} has charged to a member, and those that the member holds. */
public final class LeaseAccount {
  static final Lease[] NO_LEASES = {};
  private static final int MAX_EXPIRED_VIEWER_COUNT = 32;

  // As a source.
  public int leaseCount;
  int retiredLeaseCount;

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
  public int getEndpointLeaseCount() {
    return sharedEndpoint == null ? leaseCount : sharedEndpoint.leaseCount;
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

  void addLeaseCounts(int leaseDelta, int retiredDelta) {
    leaseCount += leaseDelta;
    retiredLeaseCount += retiredDelta;
    if (sharedEndpoint != null) {
      sharedEndpoint.leaseCount += leaseDelta;
      sharedEndpoint.retiredLeaseCount += retiredDelta;
    }
  }
}
