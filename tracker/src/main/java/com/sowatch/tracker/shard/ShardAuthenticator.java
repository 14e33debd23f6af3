package com.sowatch.tracker.shard;

import com.sowatch.core.Authenticator;
import com.sowatch.core.Sender;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Ticket;
import com.sowatch.protocol.auth.CookieGenerator;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.auth.TicketSigner;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** The cookies, ticket MACs and sealed replies of one leadership. */
final class ShardAuthenticator implements Authenticator {
  private final CookieGenerator cookies;
  private final TicketSigner signer = new TicketSigner();
  private final BiFunction<ClientSender, Reply, byte @Nullable []> sealer;

  ShardAuthenticator(KeyRing keyRing, BiFunction<ClientSender, Reply, byte @Nullable []> sealer) {
    this.sealer = sealer;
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

  @Override
  public byte @Nullable [] sealReply(Sender recipient, Reply reply) {
    return sealer.apply((ClientSender) recipient, reply);
  }
}
