package com.sowatch.protocol.auth;

import com.sowatch.protocol.Ticket;

/**
 * A source's check of the tickets that viewers present. Leases outlast a token renewal, so it also
 * accepts the previous session key. Thread-safe.
 */
public final class TicketVerifier {
  private final TicketSigner signer = new TicketSigner();
  private SessionKey currentKey;
  private SessionKey previousKey;

  public TicketVerifier(SessionKey sessionKey) {
    currentKey = sessionKey;
    previousKey = sessionKey;
  }

  /** Call before trackers see the renewed credential. */
  public synchronized void setSessionKey(SessionKey sessionKey) {
    if (!sessionKey.matches(currentKey)) {
      previousKey = currentKey;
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
    if (!signer.isAuthentic(currentKey, ticket) && !signer.isAuthentic(previousKey, ticket)) {
      throw new RejectedException(RejectionCause.FORGED, "ticket has a wrong MAC");
    }
    return ticket;
  }
}
