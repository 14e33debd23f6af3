package com.sowatch.protocol;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A lease of one slot of one source, in the window of its ticket.
 *
 * @param endPiece the source reported every piece from the list's first piece up to this one,
 *     exclusive; {@link Limits#MAX_PIECE_COUNT} for a server
 * @param localEndpoint to be tried first; only for a viewer with the source's public address
 * @param transferMs the time that the window allows for each piece; 0 for a whole slot
 * @param leadSeconds the viewer fetches a piece from this source this long before its turn
 * @param skippedPieceCount if not 0, the lease is only for fetching early, and its pieces begin
 *     this far after the list's first
 * @param relay if present, {@code endpoint} is the relay's, and {@code keyFingerprint} is still the
 *     source's
 */
public record Assignment(
    long sourceId,
    boolean isServer,
    Endpoint endpoint,
    int endPiece,
    Ticket ticket,
    @OptionalField PathKind pathKind,
    @OptionalField @Nullable Endpoint localEndpoint,
    @OptionalField @Nullable KeyFingerprint keyFingerprint,
    @OptionalField int transferMs,
    @OptionalField int leadSeconds,
    @OptionalField int skippedPieceCount,
    @OptionalField @Nullable Relay relay) {
  /** The lead of a source that is neither costly nor scarce. It rides out a failover. */
  public static final int DEFAULT_LEAD_MS = 6_000;

  public Assignment {
    Arguments.checkRange("transferMs", transferMs, 0, LeaseWindow.FRAME_MS);
    Arguments.checkRange("leadSeconds", leadSeconds, 0, 65_535);
    Arguments.checkRange("skippedPieceCount", skippedPieceCount, 0, 65_535);
    Connectivity.checkLocalEndpoint(localEndpoint);
    // During an upgrade, a forwarded reply may come from a tracker that has no such field.
    pathKind = Objects.requireNonNullElse(pathKind, PathKind.TCP);
  }

  /** Creates the assignment of a whole slot. */
  public Assignment(
      long sourceId,
      boolean isServer,
      Endpoint endpoint,
      int endPiece,
      Ticket ticket,
      PathKind pathKind,
      @Nullable Endpoint localEndpoint,
      @Nullable KeyFingerprint keyFingerprint) {
    this(
        sourceId,
        isServer,
        endpoint,
        endPiece,
        ticket,
        pathKind,
        localEndpoint,
        keyFingerprint,
        0,
        DEFAULT_LEAD_MS / 1_000,
        0,
        null);
  }

  public Assignment withSchedule(int newTransferMs, int newLeadSeconds, int newSkippedPieceCount) {
    return new Assignment(
        sourceId,
        isServer,
        endpoint,
        endPiece,
        ticket,
        pathKind,
        localEndpoint,
        keyFingerprint,
        newTransferMs,
        newLeadSeconds,
        newSkippedPieceCount,
        relay);
  }

  public Assignment withRelay(Relay newRelay) {
    return new Assignment(
        sourceId,
        isServer,
        endpoint,
        endPiece,
        ticket,
        pathKind,
        localEndpoint,
        keyFingerprint,
        transferMs,
        leadSeconds,
        skippedPieceCount,
        newRelay);
  }

  /** Creates the assignment of a source that has reported no {@link Connectivity}. */
  public Assignment(
      long sourceId, boolean isServer, Endpoint endpoint, int endPiece, Ticket ticket) {
    this(sourceId, isServer, endpoint, endPiece, ticket, PathKind.TCP, null, null);
  }
}
