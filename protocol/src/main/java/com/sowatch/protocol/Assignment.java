package com.sowatch.protocol;

/**
 * A lease of one slot of one source.
 *
 * @param endPiece the source reported every piece from the list's first piece up to this one,
 *     exclusive; {@link Limits#MAX_PIECE_COUNT} for a server
 */
public record Assignment(
    long sourceId, boolean isServer, Endpoint endpoint, int endPiece, Ticket ticket) {}
