package com.sowatch.protocol;

/**
 * A shard's statement to a source that a viewer holds one of its slots.
 *
 * @param expiryMs on the source's monotonic clock
 * @param macHigh with {@code macLow}, authenticates the other fields under the source's session key
 */
public record Ticket(
    long leaseId,
    long viewerId,
    int titleId,
    long sourceIncarnation,
    long expiryMs,
    long macHigh,
    long macLow) {
  public Ticket withMac(long newMacHigh, long newMacLow) {
    return new Ticket(
        leaseId, viewerId, titleId, sourceIncarnation, expiryMs, newMacHigh, newMacLow);
  }
}
