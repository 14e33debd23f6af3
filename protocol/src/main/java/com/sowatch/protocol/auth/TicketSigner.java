package com.sowatch.protocol.auth;

import com.sowatch.protocol.Ticket;
import java.nio.ByteBuffer;

/** Computes the MACs of tickets. Not thread-safe. */
public final class TicketSigner {
  private final Hmac hmac = new Hmac();

  /** Returns {@code ticket} with the MAC that the source with {@code sourceKey} accepts. */
  public Ticket signTicket(SessionKey sourceKey, Ticket ticket) {
    hmac.setKey(sourceKey.getTicketKey());
    ByteBuffer mac = ByteBuffer.wrap(hmac.computeMac(TicketText.encodeClaims(ticket)));
    return ticket.withMac(mac.getLong(), mac.getLong());
  }

  /** Returns whether the MAC is right, in constant time. */
  public boolean isAuthentic(SessionKey sourceKey, Ticket ticket) {
    Ticket expected = signTicket(sourceKey, ticket);
    return ((expected.macHigh() ^ ticket.macHigh()) | (expected.macLow() ^ ticket.macLow())) == 0;
  }
}
