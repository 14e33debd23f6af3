package com.sowatch.protocol;

/**
 * A shard's statement to a source that a viewer holds one of its slots.
 *
 * @param subject the content tag of the viewer's pass, or the viewer's id if that has none
 * @param expiryMs on the source's monotonic clock
 * @param window when, until the expiry, the source serves the ticket
 * @param macHigh with {@code macLow}, authenticates the other fields under the source's session key
 */
public record Ticket(
    long leaseId,
    long subject,
    int titleId,
    long sourceIncarnation,
    long expiryMs,
    LeaseWindow window,
    long macHigh,
    long macLow) {
  /** The bits of a lease id from this one up are the id of its shard. */
  public static final int SHARD_ID_SHIFT = 51;

  /** Creates the ticket of a whole slot. */
  public Ticket(
      long leaseId,
      long subject,
      int titleId,
      long sourceIncarnation,
      long expiryMs,
      long macHigh,
      long macLow) {
    this(
        leaseId, subject, titleId, sourceIncarnation, expiryMs, LeaseWindow.WHOLE, macHigh, macLow);
  }

  /** Returns when an upload that starts at {@code nowMs} must end: no later if none may start. */
  public long getUploadEndMs(long nowMs) {
    return Math.min(expiryMs, nowMs + window.getRemainingMs(nowMs));
  }

  public Ticket withMac(long newMacHigh, long newMacLow) {
    return new Ticket(
        leaseId, subject, titleId, sourceIncarnation, expiryMs, window, newMacHigh, newMacLow);
  }
}
