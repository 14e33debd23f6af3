package com.sowatch.protocol;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A lease of one slot of one source.
 *
 * @param endPiece the source reported every piece from the list's first piece up to this one,
 *     exclusive; {@link Limits#MAX_PIECE_COUNT} for a server
 * @param localEndpoint to be tried first; only for a viewer with the source's public address
 */
public record Assignment(
    long sourceId,
    boolean isServer,
    Endpoint endpoint,
    int endPiece,
    Ticket ticket,
    @JsonSetter(nulls = Nulls.SET) PathKind pathKind,
    @JsonSetter(nulls = Nulls.SET) @Nullable Endpoint localEndpoint,
    @JsonSetter(nulls = Nulls.SET) @Nullable KeyFingerprint keyFingerprint) {
  public Assignment {
    Connectivity.checkLocalEndpoint(localEndpoint);
    // During an upgrade, a forwarded reply may come from a tracker that has no such field.
    pathKind = Objects.requireNonNullElse(pathKind, PathKind.TCP);
  }

  /** Creates the assignment of a source that has reported no {@link Connectivity}. */
  public Assignment(
      long sourceId, boolean isServer, Endpoint endpoint, int endPiece, Ticket ticket) {
    this(sourceId, isServer, endpoint, endPiece, ticket, PathKind.TCP, null, null);
  }
}
