package com.sowatch.tracker.shard;

import com.sowatch.core.Sender;
import com.sowatch.protocol.AddressFamily;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.auth.AccessPass;
import com.sowatch.protocol.auth.ContentTag;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.auth.SessionKey;
import com.sowatch.protocol.auth.TicketSubjects;
import com.sowatch.protocol.auth.Token;
import com.sowatch.tracker.udp.LocalEndpoint;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The origin of an exchange, and the way back to it. A shard retains one for each member, so the
 * fields are flat, and they also cache the member's session key and verified pass.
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

  // Set by the GrantChecker, before a shard sees this sender.
  private long ticketSubject;
  private boolean isRevocationUnknown;
  private boolean hasPass;
  private int passTitleId;
  private char passKeyId;
  private int passExpiryEpochSecond;
  private long passMacHigh;
  private long passMacLow;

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
  public final long getServerTicketSubject() {
    return isRevocationUnknown ? TicketSubjects.addViewer(ticketSubject, peerId) : ticketSubject;
  }

  /** While this tracker may have missed a revocation, its tickets let servers check for one. */
  final void setRevocationUnknown(boolean isUnknown) {
    isRevocationUnknown = isUnknown;
  }

  @Override
  public final Endpoint getAddress() {
    return new Endpoint(addressHigh, addressLow, 0);
  }

  /** Includes the way back, which notices take. The session key stands for the token's claims. */
  @Override
  public final boolean equals(@Nullable Object other) {
    return this == other
        || (other instanceof ClientSender sender
            && getSessionKey().equals(sender.getSessionKey())
            && getAddress().equals(sender.getAddress())
            && passMacLow == sender.passMacLow
            && ticketSubject == sender.ticketSubject
            && isRevocationUnknown == sender.isRevocationUnknown
            && hasSameTransport(sender));
  }

  /** Compares the fields of the subclass. */
  abstract boolean hasSameTransport(ClientSender other);

  @Override
  public final int hashCode() {
    return Long.hashCode(peerId);
  }

  final SessionKey getSessionKey() {
    return new SessionKey(datagramKeyHigh, datagramKeyLow, ticketKeyHigh, ticketKeyLow);
  }

  /** Call only with an authentic pass of this sender's own id. */
  final void setVerifiedPass(AccessPass pass, @Nullable ContentTag tag) {
    ticketSubject = tag == null ? peerId : tag.toTicketSubject();
    hasPass = true;
    passTitleId = pass.titleId();
    passKeyId = (char) pass.keyId();
    passExpiryEpochSecond = (int) pass.expiryEpochSecond();
    passMacHigh = pass.macHigh();
    passMacLow = pass.macLow();
  }

  /** Returns whether the MAC of {@code pass} has been verified. The pass may have expired. */
  final boolean hasVerifiedPass(@Nullable AccessPass pass) {
    return hasPass
        && pass != null
        && pass.viewerId() == peerId
        && pass.titleId() == passTitleId
        && pass.keyId() == passKeyId
        && pass.expiryEpochSecond() == Integer.toUnsignedLong(passExpiryEpochSecond)
        && ((pass.macHigh() ^ passMacHigh) | (pass.macLow() ^ passMacLow)) == 0;
  }

  /** A client that is answered with a datagram. */
  static final class DatagramSender extends ClientSender {
    /** Where the client's datagrams arrive, and replies must leave. */
    final LocalEndpoint destination;

    /** Of the exchange that is being answered, whose reply it bounds. */
    int requestLength;

    private final long originHigh;
    private final long originLow;
    private final char originPort;

    // The ring that derived the key and verified the pass, and the rest of the token's claims.
    private final KeyRing keyRing;
    private final int tokenExpiryEpochSecond;
    private final char tokenKeyId;
    private final boolean usesAccountSecret;
    private final boolean isAddressAttested;

    DatagramSender(
        Credential credential, KeyRing keyRing, Endpoint origin, LocalEndpoint destination) {
      super(credential, origin);
      this.keyRing = keyRing;
      this.destination = destination;
      originHigh = origin.addressHigh();
      originLow = origin.addressLow();
      originPort = (char) origin.port();
      Token token = credential.token();
      tokenExpiryEpochSecond = (int) token.expiryEpochSecond();
      tokenKeyId = (char) token.keyId();
      usesAccountSecret = token.usesAccountSecret();
      isAddressAttested = token.attestedAddress() != null;
    }

    /** Returns whether {@code currentKeyRing} would derive this sender's key for {@code token}. */
    @SuppressWarnings("ReferenceEquality") // Any new ring may lack a key, so it empties the cache.
    boolean hasToken(Token token, KeyRing currentKeyRing) {
      Endpoint attestedAddress = token.attestedAddress();
      return keyRing == currentKeyRing
          && token.peerId() == getPeerId()
          && token.role() == getRole()
          && token.expiryEpochSecond() == Integer.toUnsignedLong(tokenExpiryEpochSecond)
          && token.keyId() == tokenKeyId
          && token.usesAccountSecret() == usesAccountSecret
          && (attestedAddress == null
              ? !isAddressAttested
              : isAddressAttested && attestedAddress.hasSameAddress(getAddress()));
    }

    boolean hasRoute(Endpoint origin, LocalEndpoint otherDestination) {
      return originPort == origin.port()
          && originLow == origin.addressLow()
          && originHigh == origin.addressHigh()
          && destination.equals(otherDestination);
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    boolean hasSameTransport(ClientSender other) {
      return other instanceof DatagramSender sender
          && keyRing == sender.keyRing
          && hasRoute(sender.getOrigin(), sender.destination);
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
    boolean hasSameTransport(ClientSender other) {
      return other instanceof FutureSender;
    }

    /** Also releases the future, which the shard would otherwise retain. */
    void completeReply(Reply reply) {
      Objects.requireNonNull(future, "an exchange has one reply").complete(reply);
      future = null;
    }
  }
}
