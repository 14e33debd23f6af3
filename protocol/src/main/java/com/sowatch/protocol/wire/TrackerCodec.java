package com.sowatch.protocol.wire;

import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Reply;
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

/** Opens exchanges and seals replies. Not thread-safe. No method consumes its input buffer. */
public final class TrackerCodec {
  private final DatagramCipher cipher;
  private final ExchangeFormat exchangeFormat = new ExchangeFormat();
  private final ReplyFormat replyFormat = new ReplyFormat();
  private final SessionKeyDeriver deriver;

  public TrackerCodec(KeyRing keyRing) {
    this(keyRing, NonceSequence.startAtRandom());
  }

  TrackerCodec(KeyRing keyRing, NonceSequence nonces) {
    deriver = keyRing.createDeriver();
    cipher = new DatagramCipher(nonces);
  }

  /** Returns the peer id that {@code datagram} claims, unauthenticated; 0 if it is too short. */
  public static long readClaimedPeerId(ByteBuffer datagram) {
    return datagram.remaining() < Datagrams.PEER_ID_OFFSET + Long.BYTES
        ? 0
        : datagram.getLong(datagram.position() + Datagrams.PEER_ID_OFFSET);
  }

  /**
   * Authenticates and decodes an exchange, and checks its token's expiry and role.
   *
   * @throws RejectedException with {@link RejectionCause#EXPIRED} only for an authentic datagram,
   *     which the caller answers with {@link #sealExpiryNotice}
   */
  public AuthorizedExchange openExchange(ByteBuffer datagram, long nowEpochSecond)
      throws RejectedException {
    Credential credential = loadCredential(datagram);
    DirectBuffer plaintext = cipher.openDatagram(credential.sessionKey());
    credential.token().checkExpiry(nowEpochSecond);
    AccessPass pass;
    Exchange exchange;
    try {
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

  /** Returns the datagram, in a buffer that the next sealing overwrites. */
  public ByteBuffer sealReply(long peerId, SessionKey key, Reply reply) {
    cipher.startHeader(Datagrams.TO_CLIENT).putLong(peerId);
    return cipher.sealDatagram(key, replyFormat.encodeReply(reply, cipher.startPlaintext()), 0);
  }

  /** Returns the answer to a request that {@link #openExchange} rejected as expired. */
  public ByteBuffer sealExpiryNotice(ByteBuffer request) {
    Credential credential;
    try {
      credential = loadCredential(request);
    } catch (RejectedException e) {
      throw new IllegalArgumentException("request was not authentic", e);
    }
    cipher.startHeader(Datagrams.TO_CLIENT).putLong(credential.token().peerId());
    int length = replyFormat.encodeExpiryNotice(cipher.startPlaintext());
    return cipher.sealDatagram(credential.sessionKey(), length, 0);
  }

  private Credential loadCredential(ByteBuffer datagram) throws RejectedException {
    Token token;
    try {
      token = Token.decode(cipher.loadDatagram(datagram, Datagrams.TO_TRACKER));
    } catch (IllegalArgumentException e) {
      throw RejectedException.fromParseFailure(e);
    }
    return new Credential(token, deriver.deriveKey(token));
  }
}
