package com.sowatch.client.logic;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.KeyFingerprint;
import com.sowatch.protocol.Relay;
import com.sowatch.protocol.Ticket;
import org.jspecify.annotations.Nullable;

/** A peer, a server or an origin that a viewer may fetch from. */
public sealed interface Source permits Source.Listed, DirectSource {
  /** A peer or a server that a {@link SourceSelector} supplies. */
  non-sealed interface Listed extends Source {}

  long getSourceId();

  /** An origin has a URL instead, and returns {@link DirectSource.Origin#NO_ENDPOINT}. */
  Endpoint getEndpoint();

  /** Returns true for an origin too. */
  boolean isServer();

  /** Returns a value that is equal for all assignments and direct uses of one source. */
  default Object getKey() {
    return getEndpoint();
  }

  /** Returns the ticket of the assignment, or null if there is none, as on the direct path. */
  default @Nullable Ticket getTicket() {
    return null;
  }

  /** Returns when the viewer must stop using the source. */
  default long getExpiryMs() {
    return Long.MAX_VALUE;
  }

  /** Returns the key that the source must prove, or null if it has reported none. */
  default @Nullable KeyFingerprint getKeyFingerprint() {
    return null;
  }

  /** Returns the open path to a peer, or null for a server. */
  default @Nullable Path getPath() {
    return null;
  }

  /** Returns the relay through which the source is reached, or null. */
  default @Nullable Relay getRelay() {
    return null;
  }
}
