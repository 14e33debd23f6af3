package com.sowatch.protocol;

import org.jspecify.annotations.Nullable;

/**
 * Asks a source to punch toward the viewer of one of its leases, or to dial that lease's relay.
 *
 * @param issuedMs on the source's clock. With {@code leaseId}, it identifies the notice
 * @param endpoint the viewer's or the relay's, which has proved that it receives at that address
 * @param relayTicket what to present to the relay; null for a punch
 */
public record RendezvousNotice(
    long sourceIncarnation,
    long leaseId,
    long viewerId,
    long issuedMs,
    Endpoint endpoint,
    @Nullable Ticket relayTicket)
    implements Notice {
  /** Creates the request for a punch. */
  public RendezvousNotice(
      long sourceIncarnation, long leaseId, long viewerId, long issuedMs, Endpoint endpoint) {
    this(sourceIncarnation, leaseId, viewerId, issuedMs, endpoint, null);
  }
}
