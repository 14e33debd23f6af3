package com.sowatch.protocol.wire;

import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Numbers;
import com.sowatch.protocol.Probe;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Signal;
import com.sowatch.protocol.TitleStateQuery;
import com.sowatch.protocol.TrackerMessage;
import com.sowatch.protocol.auth.AccessPass;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.auth.RejectedException;
import com.sowatch.protocol.auth.RejectionCause;
import com.sowatch.protocol.auth.SessionKey;
import java.nio.ByteBuffer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Seals exchanges and opens replies. It keeps nothing about an identity, so one codec serves any
 * number of them. Not thread-safe. No method consumes its input buffer.
 */
public final class ClientCodec {
  private final DatagramCipher cipher;
  private final ExchangeFormat exchangeFormat = new ExchangeFormat();
  private final ReplyFormat replyFormat = new ReplyFormat();
  private final TraversalFormat traversalFormat = new TraversalFormat();
  private final TitleStateFormat titleStateFormat = new TitleStateFormat();

  public ClientCodec() {
    this(NonceSequence.startAtRandom());
  }

  ClientCodec(NonceSequence nonces) {
    cipher = new DatagramCipher(nonces);
  }

  /** Returns the datagram, in a buffer that the next call overwrites. */
  public ByteBuffer sealExchange(
      Credential credential, @Nullable AccessPass pass, Exchange exchange) {
    return sealExchange(credential, pass, exchange, 1);
  }

  /** Also pads the datagram to a multiple of {@code lengthMultiple}, or to the maximum length. */
  public ByteBuffer sealExchange(
      Credential credential, @Nullable AccessPass pass, Exchange exchange, int lengthMultiple) {
    credential.token().encode(cipher.startHeader(Datagrams.TO_TRACKER));
    int length = exchangeFormat.encodeExchange(exchange, pass, cipher.startPlaintext());
    int minLength =
        Math.max(cipher.getUnpaddedLength(length), Datagrams.getMinRequestLength(exchange));
    int paddedLength = Numbers.ceilDiv(minLength, lengthMultiple) * lengthMultiple;
    return cipher.sealDatagram(
        credential.sessionKey(), length, Math.min(paddedLength, Datagrams.MAX_BYTES));
  }

  /** Returns the datagram, in a buffer that the next call overwrites. */
  public ByteBuffer sealProbe(Credential credential, Probe probe) {
    credential.token().encode(cipher.startHeader(Datagrams.TO_TRACKER));
    int length = traversalFormat.encodeProbe(probe, cipher.startPlaintext());
    return cipher.sealDatagram(credential.sessionKey(), length, 0);
  }

  /** Returns the datagram, in a buffer that the next call overwrites. */
  public ByteBuffer sealSignal(Credential credential, Signal signal) {
    credential.token().encode(cipher.startHeader(Datagrams.TO_TRACKER));
    int length = traversalFormat.encodeNotice(signal, cipher.startPlaintext());
    return cipher.sealDatagram(credential.sessionKey(), length, 0);
  }

  /** Returns the datagram, in a buffer that the next call overwrites. */
  public ByteBuffer sealQuery(Credential credential, TitleStateQuery query) {
    credential.token().encode(cipher.startHeader(Datagrams.TO_TRACKER));
    int length = titleStateFormat.encodeQuery(query, cipher.startPlaintext());
    return cipher.sealDatagram(credential.sessionKey(), length, TitleStateFormat.MIN_QUERY_BYTES);
  }

  /** Returns the peer id that selects the key for {@link #openMessage}, which authenticates it. */
  public static long readRecipientId(ByteBuffer datagram) throws RejectedException {
    Datagrams.checkHeader(datagram, Datagrams.TO_CLIENT);
    return datagram.getLong(datagram.position() + Datagrams.PEER_ID_OFFSET);
  }

  /**
   * Authenticates and decodes any message from a tracker.
   *
   * @throws RejectedException with {@link RejectionCause#EXPIRED} if the datagram is a tracker's
   *     authentic notice that the token has expired
   */
  public TrackerMessage openMessage(SessionKey key, ByteBuffer datagram) throws RejectedException {
    cipher.loadDatagram(datagram, Datagrams.TO_CLIENT).getLong();
    DirectBuffer plaintext = cipher.openDatagram(key);
    try {
      TrackerMessage message = traversalFormat.decodeMessage(plaintext);
      if (message == null) {
        message = titleStateFormat.decodePage(plaintext);
      }
      return message == null ? replyFormat.decodeReply(plaintext) : message;
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw RejectedException.fromParseFailure(e);
    }
  }

  /** As {@link #openMessage}, for a client that sends no probe and gets no notice. */
  public Reply openReply(SessionKey key, ByteBuffer datagram) throws RejectedException {
    if (openMessage(key, datagram) instanceof Reply reply) {
      return reply;
    }
    throw new RejectedException(RejectionCause.MALFORMED, "the message is not a reply");
  }
}
