package com.sowatch.tracker.shard;

import com.sowatch.core.Sender;
import com.sowatch.protocol.AddressFamily;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.auth.SessionKey;
import com.sowatch.protocol.auth.Token;
import com.sowatch.source.net.UdpSocket;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The origin of an exchange, and the way back to it. A shard retains one for each member, so the
 * fields are flat.
 */
abstract sealed class ClientSender implements Sender {
  private final long peerId;
  private final Role role;
  private final long addressHigh;
  private final long addressLow;
  private final long datagramKeyHigh;
  private final long datagramKeyLow;
  private final long ticketKeyHigh;
  private final long ticketKeyLow;

  /** Set by the {@link GrantChecker}, before a shard sees this sender. */
  long ticketSubject;

  private ClientSender(Credential credential, Endpoint origin) {
    Token token = credential.token();
    Endpoint address = Objects.requireNonNullElse(token.attestedAddress(), origin);
    SessionKey key = credential.sessionKey();
    peerId = token.peerId();
    ticketSubject = peerId;
    role = token.role();
    addressHigh = address.addressHigh();
    addressLow = address.addressLow();
    datagramKeyHigh = key.datagramHigh();
    datagramKeyLow = key.datagramLow();
    ticketKeyHigh = key.ticketHigh();
    ticketKeyLow = key.ticketLow();
  }

  @Override
  public final long getPeerId() {
    return peerId;
  }

  @Override
  public final Role getRole() {
    return role;
  }

  @Override
  public final long getTicketSubject() {
    return ticketSubject;
  }

  @Override
  public final Endpoint getAddress() {
    return new Endpoint(addressHigh, addressLow, 0);
  }

  /** Includes the way back, which notices take. The session key stands for the token's claims. */
  @Override
  public final boolean equals(@Nullable Object other) {
    return other instanceof ClientSender sender
        && getSessionKey().equals(sender.getSessionKey())
        && getAddress().equals(sender.getAddress())
        && ticketSubject == sender.ticketSubject
        && hasSameRoute(sender);
  }

  abstract boolean hasSameRoute(ClientSender other);

  @Override
  public final int hashCode() {
    return Long.hashCode(peerId);
  }

  final SessionKey getSessionKey() {
    return new SessionKey(datagramKeyHigh, datagramKeyLow, ticketKeyHigh, ticketKeyLow);
  }

  /** A client that is answered with a datagram. */
  static final class DatagramSender extends ClientSender {
    final int requestLength;
    final UdpSocket socket;
    private final long originHigh;
    private final long originLow;
    private final int originPort;

    DatagramSender(Credential credential, Endpoint origin, UdpSocket socket, int requestLength) {
      super(credential, origin);
      this.socket = socket;
      this.requestLength = requestLength;
      originHigh = origin.addressHigh();
      originLow = origin.addressLow();
      originPort = origin.port();
    }

    @Override
    boolean hasSameRoute(ClientSender other) {
      return other instanceof DatagramSender sender
          && originPort == sender.originPort
          && originLow == sender.originLow
          && originHigh == sender.originHigh
          && Objects.equals(socket, sender.socket);
    }

    AddressFamily getOriginFamily() {
      return new Endpoint(originHigh, originLow, 0).getFamily();
    }

    @Override
    public Endpoint getOrigin() {
      return new Endpoint(originHigh, originLow, originPort);
    }

    @Override
    public boolean usesDatagrams() {
      return true;
    }
  }

  /** A client that is answered through a future. */
  static final class FutureSender extends ClientSender {
    private @Nullable CompletableFuture<Reply> future;

    FutureSender(Credential credential, Endpoint origin, CompletableFuture<Reply> future) {
      super(credential, origin);
      this.future = future;
    }

    @Override
    public @Nullable Endpoint getOrigin() {
      return null;
    }

    @Override
    boolean hasSameRoute(ClientSender other) {
      return other instanceof FutureSender;
    }

    /** Also releases the future, which the shard would otherwise retain. */
    void completeReply(Reply reply) {
      Objects.requireNonNull(future, "an exchange has one reply").complete(reply);
      future = null;
    }
  }
}
