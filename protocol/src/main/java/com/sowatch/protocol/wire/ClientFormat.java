package com.sowatch.protocol.wire;

import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Signal;
import com.sowatch.protocol.TrackerMessage;
import com.sowatch.protocol.auth.AccessPass;
import com.sowatch.protocol.auth.RejectedException;
import java.util.Arrays;

/**
 * A viewer's plaintexts, for a host that seals and opens datagrams itself. Unlike {@link
 * ClientCodec}, it compiles to JavaScript. Not thread-safe.
 */
public final class ClientFormat {
  private final ExchangeFormat exchangeFormat = new ExchangeFormat();
  private final ReplyFormat replyFormat = new ReplyFormat();
  private final TraversalFormat traversalFormat = new TraversalFormat();

  /** Returns the padded plaintext, for a datagram whose token has {@code tokenLength} bytes. */
  public byte[] encodeExchange(Exchange exchange, AccessPass pass, int tokenLength) {
    int overheadBytes = Datagrams.PEER_ID_OFFSET + tokenLength + DatagramCipher.OVERHEAD_BYTES;
    byte[] bytes = new byte[Datagrams.MAX_BYTES - overheadBytes];
    int length = exchangeFormat.encodeExchange(exchange, pass, new ArrayBuffer(bytes));
    return Arrays.copyOf(
        bytes, Math.max(length, Datagrams.getMinRequestLength(exchange) - overheadBytes));
  }

  public byte[] encodeSignal(Signal signal) {
    byte[] bytes = new byte[Datagrams.MAX_BYTES];
    return Arrays.copyOf(bytes, traversalFormat.encodeNotice(signal, new ArrayBuffer(bytes)));
  }

  /** Decodes an authenticated plaintext, and throws as {@link ClientCodec#openMessage} does. */
  public TrackerMessage decodeMessage(byte[] plaintext) throws RejectedException {
    var buffer = new ArrayBuffer(plaintext);
    try {
      TrackerMessage message = traversalFormat.decodeMessage(buffer);
      return message == null ? replyFormat.decodeReply(buffer) : message;
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw RejectedException.fromParseFailure(e);
    }
  }
}
