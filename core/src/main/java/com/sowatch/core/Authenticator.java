package com.sowatch.core;

import com.sowatch.protocol.Ticket;

/** The cryptography that a shard needs. Called only on the shard's thread. */
public interface Authenticator {
  /** Returns a value that only a receiver of replies at the sender's address can know. */
  long computeCookie(Sender sender);

  /** Returns {@code ticket} with a MAC that {@code source} can verify. */
  Ticket signTicket(Sender source, Ticket ticket);
}
