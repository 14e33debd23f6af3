package com.sowatch.protocol.auth;

import com.sowatch.protocol.Ticket;
import com.sowatch.protocol.Timing;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * A source's check of the tickets that viewers present. Leases outlast a token renewal, so it also
 * accepts the previous session key for the length of one lease. Thread-safe.
 */
public final class TicketVerifier {
  private final TicketSigner signer = new TicketSigner();
  private final LongSupplier clockMs;
  private SessionKey currentKey;
  private SessionKey previousKey;
  private long previousKeyExpiryMs = Long.MIN_VALUE;

  public TicketVerifier(SessionKey sessionKey) {
    this(sessionKey, () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
  }

  TicketVerifier(SessionKey sessionKey, LongSupplier clockMs) {
    this.clockMs = clockMs;
    currentKey = sessionKey;
    previousKey = sessionKey;
  }

  /** Call before trackers see the renewed credential. */
  public synchronized void setSessionKey(SessionKey sessionKey) {
    if (!sessionKey.matches(currentKey)) {
      previousKey = currentKey;
      previousKeyExpiryMs = clockMs.getAsLong() + Timing.LEASE_MS;
      currentKey = sessionKey;
    }
  }

  /** Parses a header value and checks its MAC. The caller checks title, incarnation and expiry. */
  public synchronized Ticket verifyTicket(String text) throws RejectedException {
    Ticket ticket;
    try {
      ticket = TicketText.parseTicket(text);
    } catch (IllegalArgumentException e) {
      throw RejectedException.fromParseFailure(e);
    }
    if (!signer.isAuthentic(currentKey, ticket)
        && !(clockMs.getAsLong() < previousKeyExpiryMs
            && signer.isAuthentic(previousKey, ticket))) {
      throw new RejectedException(RejectionCause.FORGED, "ticket has a wrong MAC");
    }
    return ticket;
  }
}
