package com.sowatch.core.lease;

import com.sowatch.core.member.Member;
import org.jspecify.annotations.Nullable;

/** The leases that {@link LeaseLedger} has charged to a member, and those that the member holds. */
public final class LeaseAccount {
  static final Lease[] NO_LEASES = {};

  // As a source.
  public int leaseCount;
  int retiredLeaseCount;

  // Set by EndpointLedger.
  long endpointKey;
  @Nullable SharedEndpoint sharedEndpoint;

  // As a viewer.
  public Lease[] leases = NO_LEASES;

  /** The peer whose lease the viewer gave up last. It can still be accused. */
  public long lastReleasedSourceId = Member.NEVER;

  public boolean hasExpiredLease;

  /** Returns the leases on this source and on any other that names the same endpoint. */
  public int getEndpointLeaseCount() {
    return sharedEndpoint == null ? leaseCount : sharedEndpoint.leaseCount;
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
