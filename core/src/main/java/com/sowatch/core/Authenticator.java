package com.sowatch.core;

import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Ticket;
import org.jspecify.annotations.Nullable;

/** The cryptography that a shard needs. Called only on the shard's thread. */
public interface Authenticator {
  /** Returns a value that only a receiver of replies at the sender's address can know. */
  long computeCookie(Sender sender);

  /** Returns {@code ticket} with a MAC that {@code source} can verify. */
  Ticket signTicket(Sender source, Ticket ticket);

  /**
   * Returns the datagram for {@code reply}, or null if it is sent in another form. A shard asks as
   * soon as it decides, while the key of the request is still expanded.
   */
  default byte @Nullable [] sealReply(Sender recipient, Reply reply) {
    return null;
  }
}
