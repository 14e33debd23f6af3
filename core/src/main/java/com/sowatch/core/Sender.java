package com.sowatch.core;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Role;
import org.jspecify.annotations.Nullable;

/**
 * The authenticated origin of an exchange. A runtime adds what it needs to send the reply and to
 * sign tickets. A shard keeps each member's latest sender, or an equal one, for its address and
 * tickets. Replies always go to the sender of their own exchange.
 */
public interface Sender {
  long getPeerId();

  Role getRole();

  /** Returns the {@link com.sowatch.protocol.Ticket#subject} for this exchange's demand. */
  default long getTicketSubject() {
    return getPeerId();
  }

  /** As {@link #getTicketSubject}, for a source that is a server. */
  default long getServerTicketSubject() {
    return getTicketSubject();
  }

  /** Returns the address that the token attests, or else the datagram's. The port is ignored. */
  Endpoint getAddress();

  /** Returns the origin of the datagram, or null if the exchange did not arrive as one. */
  default @Nullable Endpoint getOrigin() {
    return getAddress();
  }

  /** Returns whether {@link #getOrigin} is not null. */
  default boolean usesDatagrams() {
    return getOrigin() != null;
  }
}
