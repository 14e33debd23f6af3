package com.sowatch.protocol;

/**
 * A lease that the viewer may still use.
 *
 * @param deliveredKibibytes what arrived under it since the previous exchange
 */
public record HeldLease(long leaseId, int deliveredKibibytes) {
  public HeldLease {
    Arguments.checkRange("deliveredKibibytes", deliveredKibibytes, 0, Integer.MAX_VALUE);
  }
}
