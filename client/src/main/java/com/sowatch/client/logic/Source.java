package com.sowatch.client.logic;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Ticket;
import org.jspecify.annotations.Nullable;

/** A peer or a server that a viewer may fetch from. */
public interface Source {
  long getSourceId();

  Endpoint getEndpoint();

  boolean isServer();

  /** Returns the ticket of the assignment, or null if there is none, as on the direct path. */
  default @Nullable Ticket getTicket() {
    return null;
  }

  /** Returns when the viewer must stop using the source. */
  default long getExpiryMs() {
    return Long.MAX_VALUE;
  }
}
