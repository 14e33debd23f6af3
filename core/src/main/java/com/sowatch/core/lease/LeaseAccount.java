package com.sowatch.core.lease;

import com.sowatch.core.member.Member;

/** The leases that {@link LeaseLedger} has charged to a member, and those that the member holds. */
public final class LeaseAccount {
  static final Lease[] NO_LEASES = {};

  // As a source.
  public int leaseCount;
  int retiredLeaseCount;

  // As a viewer.
  public Lease[] leases = NO_LEASES;

  /** The peer whose lease the viewer gave up last. It can still be accused. */
  public long lastReleasedSourceId = Member.NEVER;

  public boolean hasExpiredLease;
}
