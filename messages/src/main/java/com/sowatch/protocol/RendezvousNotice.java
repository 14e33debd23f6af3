package com.sowatch.protocol;

/**
 * Asks a source to punch toward the viewer of one of its leases.
 *
 * @param issuedMs on the source's clock. With {@code leaseId}, it identifies the notice
 * @param viewerEndpoint the viewer has proved that it receives there
 */
public record RendezvousNotice(
    long sourceIncarnation, long leaseId, long viewerId, long issuedMs, Endpoint viewerEndpoint)
    implements Notice {}
