package com.sowatch.core.lease;

import com.sowatch.protocol.SlotTime;

/** The sums over several sources that name one address and port, and so have one set of slots. */
final class SharedEndpoint {
  int sourceCount;
  SlotTime leased = SlotTime.NONE;
  SlotTime retired = SlotTime.NONE;

  /** The highest lease limit that a source offers, so that none can end another's renewals. */
  SlotTime leaseLimit = SlotTime.NONE;

  long leaseLimitSourceId;
}
