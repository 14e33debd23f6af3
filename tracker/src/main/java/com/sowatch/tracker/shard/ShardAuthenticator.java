package com.sowatch.tracker.shard;

import com.sowatch.core.Authenticator;
import com.sowatch.core.Sender;
import com.sowatch.protocol.Ticket;
import com.sowatch.protocol.auth.CookieGenerator;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.auth.TicketSigner;

/** The cookies and ticket MACs of one leadership. */
final class ShardAuthenticator implements Authenticator {
  private final CookieGenerator cookies;
  private final TicketSigner signer = new TicketSigner();

  ShardAuthenticator(KeyRing keyRing) {
    cookies = new CookieGenerator(keyRing);
  }

  @Override
  public long computeCookie(Sender sender) {
    return cookies.computeCookie(sender.getPeerId(), sender.getAddress());
  }

  @Override
  public Ticket signTicket(Sender source, Ticket ticket) {
    return signer.signTicket(((ClientSender) source).getSessionKey(), ticket);
  }
}
