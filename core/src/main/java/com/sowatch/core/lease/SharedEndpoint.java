package com.sowatch.core.lease;

/** The sums over several sources that name one address and port, and so have one set of slots. */
final class SharedEndpoint {
  int sourceCount;
  int leaseCount;
  int retiredLeaseCount;

  /** The highest lease limit that a source offers, so that none can end another's renewals. */
  int leaseLimit;

  long leaseLimitSourceId;
}
