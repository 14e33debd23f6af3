package com.sowatch.protocol.wire;

import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Notice;
import com.sowatch.protocol.Probe;
import com.sowatch.protocol.Reflection;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.Signal;
import com.sowatch.protocol.TitleStatePage;
import com.sowatch.protocol.TitleStateQuery;
import com.sowatch.protocol.auth.AccessPass;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.auth.RejectedException;
import com.sowatch.protocol.auth.RejectionCause;
import com.sowatch.protocol.auth.SessionKey;
import com.sowatch.protocol.auth.SessionKeyDeriver;
import com.sowatch.protocol.auth.Token;
import java.nio.ByteBuffer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Opens exchanges and seals replies. Not thread-safe. No method consumes its input buffer. */
public final class TrackerCodec {
  /** Spares the derivation of a key that this codec's key ring has derived before. */
  @FunctionalInterface
  public interface KeyCache {
    KeyCache EMPTY = token -> null;

    /** Returns null unless all claims of {@code token} are those of the cached key. */
    @Nullable SessionKey findKey(Token token);
  }

  private final DatagramCipher cipher;
  private final ExchangeFormat exchangeFormat = new ExchangeFormat();
  private final ReplyFormat replyFormat = new ReplyFormat();
  private final TraversalFormat traversalFormat = new TraversalFormat();
  private final TitleStateFormat titleStateFormat = new TitleStateFormat();
  private final SessionKeyDeriver deriver;

  public TrackerCodec(KeyRing keyRing) {
    this(keyRing, NonceSequence.startAtRandom());
  }

  TrackerCodec(KeyRing keyRing, NonceSequence nonces) {
    deriver = keyRing.createDeriver();
    cipher = new DatagramCipher(nonces);
  }

  /**
   * Authenticates and decodes a request, and checks its token's expiry and role.
   *
   * @throws RejectedException with {@link RejectionCause#EXPIRED} only for an authentic datagram,
   *     which the caller answers with {@link #sealExpiryNotice}
   */
  public AuthenticRequest openRequest(ByteBuffer datagram, long nowEpochSecond)
      throws RejectedException {
    return openRequest(datagram, KeyCache.EMPTY, nowEpochSecond);
  }

  /** The same with cached keys. */
  public AuthenticRequest openRequest(ByteBuffer datagram, KeyCache keys, long nowEpochSecond)
      throws RejectedException {
    Credential credential = loadCredential(datagram, keys);
    DirectBuffer plaintext = cipher.openDatagram(credential.sessionKey());
    credential.token().checkExpiry(nowEpochSecond);
    AccessPass pass;
    Exchange exchange;
    try {
      Probe probe = traversalFormat.decodeProbe(plaintext);
      if (probe != null) {
        return new AuthenticProbe(credential, probe);
      }
      Signal signal = traversalFormat.decodeSignal(plaintext);
      if (signal != null) {
        return new AuthenticSignal(credential, signal);
      }
      TitleStateQuery query = titleStateFormat.decodeQuery(plaintext);
      if (query != null) {
        return authorizeQuery(credential, query, datagram.remaining());
      }
      exchange = exchangeFormat.decodeExchange(plaintext);
      pass = exchangeFormat.getAccessPass();
      Arguments.checkRange(
          "padded length",
          datagram.remaining(),
          Datagrams.getMinRequestLength(exchange),
          Datagrams.MAX_BYTES);
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw RejectedException.fromParseFailure(e);
    }
    return AuthorizedExchange.authorize(credential, pass, exchange);
  }

  /** As {@link #openRequest}, but it rejects a probe. */
  public AuthorizedExchange openExchange(ByteBuffer datagram, long nowEpochSecond)
      throws RejectedException {
    if (openRequest(datagram, nowEpochSecond) instanceof AuthorizedExchange exchange) {
      return exchange;
    }
    throw new RejectedException(RejectionCause.MALFORMED, "the request is not an exchange");
  }

  /** Returns the datagram, in a buffer that the next sealing overwrites. */
  public ByteBuffer sealReflection(long peerId, SessionKey key, Reflection reflection) {
    cipher.startHeader(Datagrams.TO_CLIENT).putLong(peerId);
    int length = traversalFormat.encodeReflection(reflection, cipher.startPlaintext());
    return cipher.sealDatagram(key, length, 0);
  }

  /** Returns the datagram, in a buffer that the next sealing overwrites. */
  public ByteBuffer sealNotice(long peerId, SessionKey key, Notice notice) {
    cipher.startHeader(Datagrams.TO_CLIENT).putLong(peerId);
    int length = traversalFormat.encodeNotice(notice, cipher.startPlaintext());
    return cipher.sealDatagram(key, length, 0);
  }

  /** Returns the datagram, in a buffer that the next sealing overwrites. */
  public ByteBuffer sealReply(long peerId, SessionKey key, Reply reply) {
    cipher.startHeader(Datagrams.TO_CLIENT).putLong(peerId);
    return cipher.sealDatagram(key, replyFormat.encodeReply(reply, cipher.startPlaintext()), 0);
  }

  /** Returns the datagram, in a buffer that the next sealing overwrites. */
  public ByteBuffer sealPage(Credential recipient, TitleStatePage page) {
    cipher.startHeader(Datagrams.TO_CLIENT).putLong(recipient.token().peerId());
    int length = titleStateFormat.encodePage(page, cipher.startPlaintext());
    return cipher.sealDatagram(recipient.sessionKey(), length, 0);
  }

  /** Returns the answer to a request that {@link #openRequest} rejected as expired. */
  public ByteBuffer sealExpiryNotice(ByteBuffer request) {
    Credential credential;
    try {
      credential = loadCredential(request, KeyCache.EMPTY);
    } catch (RejectedException e) {
      throw new IllegalArgumentException("request was not authentic", e);
    }
    cipher.startHeader(Datagrams.TO_CLIENT).putLong(credential.token().peerId());
    int length = replyFormat.encodeExpiryNotice(cipher.startPlaintext());
    return cipher.sealDatagram(credential.sessionKey(), length, 0);
  }

  private static AuthorizedQuery authorizeQuery(
      Credential credential, TitleStateQuery query, int datagramLength) throws RejectedException {
    Arguments.checkRange(
        "padded length", datagramLength, TitleStateFormat.MIN_QUERY_BYTES, Datagrams.MAX_BYTES);
    if (credential.token().role() != Role.SERVER) {
      throw new RejectedException(
          RejectionCause.WRONG_ROLE, "only a server may query title states");
    }
    return new AuthorizedQuery(credential, query);
  }

  private Credential loadCredential(ByteBuffer datagram, KeyCache keys) throws RejectedException {
    Token token;
    try {
      token = Token.decode(cipher.loadDatagram(datagram, Datagrams.TO_TRACKER));
    } catch (IllegalArgumentException e) {
      throw RejectedException.fromParseFailure(e);
    }
    SessionKey cachedKey = keys.findKey(token);
    return new Credential(token, cachedKey == null ? deriver.deriveKey(token) : cachedKey);
  }
}
