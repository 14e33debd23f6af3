package com.sowatch.protocol.wire;

import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Reply;
import java.nio.ByteBuffer;

/**
 * The wire encoding without its encryption, for traces and digests. Not thread-safe. Each result is
 * a view of one buffer, which the next call overwrites.
 */
public final class PlaintextCodec {
  private final byte[] bytes = new byte[4 * Datagrams.MAX_BYTES];
  private final ArrayBuffer buffer = new ArrayBuffer(bytes);
  private final ExchangeFormat exchangeFormat = new ExchangeFormat();
  private final ReplyFormat replyFormat = new ReplyFormat();

  public ByteBuffer encodeExchange(Exchange exchange) {
    int length = exchangeFormat.encodeExchange(exchange, null, buffer.setLength(bytes.length));
    return ByteBuffer.wrap(bytes, 0, length);
  }

  /** Consumes {@code length} bytes of {@code input}. */
  public Exchange decodeExchange(ByteBuffer input, int length) {
    input.get(bytes, 0, length);
    return exchangeFormat.decodeExchange(buffer.setLength(length));
  }

  public ByteBuffer encodeReply(Reply reply) {
    int length = replyFormat.encodeReply(reply, buffer.setLength(bytes.length));
    return ByteBuffer.wrap(bytes, 0, length);
  }
}
