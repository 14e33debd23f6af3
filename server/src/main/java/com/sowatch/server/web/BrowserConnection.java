package com.sowatch.server.web;

import com.sowatch.protocol.Endpoint;
import com.sowatch.source.runtime.MonotonicClock;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One page's WebSocket. Confined to its event loop. */
final class BrowserConnection extends SimpleChannelInboundHandler<WebSocketFrame> {
  /** A message starts with its tracker's endpoint. */
  static final int ENDPOINT_BYTES = 18;

  private static final Logger LOGGER = LoggerFactory.getLogger(BrowserConnection.class);
  private static final int MESSAGE_SPACING_MS = 20;
  private static final int MESSAGE_BURST_MS = 5_000;

  /** A viewer heartbeats at least every 21 s, unless its tab is throttled to once a minute. */
  private static final int IDLE_TIMEOUT_MS = 90_000;

  /** Closing a socket with unread data resets it, and the page would lose the close frame. */
  private static final int CLOSE_TIMEOUT_MS = 1_000;

  final Endpoint address;

  /** Set once the connection is admitted. */
  long connectionId;

  /** The relay's checks since the first request after the latest reply; -1 without one. */
  int unansweredCheckCount = -1;

  private final Channel channel;
  private final DatagramRelay relay;

  /** The generic cell rate algorithm's state, which is also about the latest message's time. */
  private long chargedMs = MonotonicClock.readMs();

  private boolean isClosing;

  BrowserConnection(Channel channel, Endpoint address, DatagramRelay relay) {
    super(WebSocketFrame.class);
    this.channel = channel;
    this.address = address;
    this.relay = relay;
  }

  boolean isIdle(long nowMs) {
    return nowMs - chargedMs >= IDLE_TIMEOUT_MS;
  }

  /** Consumes {@code datagram}. */
  void sendDatagram(ByteBuffer datagram) {
    sendFrame(
        new BinaryWebSocketFrame(
            channel.alloc().directBuffer(datagram.remaining()).writeBytes(datagram)));
  }

  void sendFrame(WebSocketFrame frame) {
    if (channel.isWritable()) {
      var _ = channel.writeAndFlush(frame, channel.voidPromise());
    } else {
      frame.release();
      close(CloseCause.SLOW_READER);
    }
  }

  void close(CloseCause cause) {
    if (isClosing || !channel.isActive()) {
      return;
    }
    isClosing = true;
    relay.removeConnection(this);
    relay.metrics.closes.incrementCount(cause);
    var _ = channel.writeAndFlush(cause.createFrame());
    var _ =
        channel.eventLoop().schedule(this::closeChannel, CLOSE_TIMEOUT_MS, TimeUnit.MILLISECONDS);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    relay.removeConnection(this);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOGGER.debug("Closing the connection from {}", channel.remoteAddress(), cause);
    var _ = context.close();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, WebSocketFrame frame) {
    if (frame instanceof CloseWebSocketFrame) {
      if (!isClosing) {
        var _ = context.writeAndFlush(frame.retain());
      }
      isClosing = true;
      var _ = context.close();
    } else if (!isClosing) {
      CloseCause cause = tryChargeMessage() ? handleFrame(frame) : CloseCause.RATE_LIMITED;
      if (cause != null) {
        close(cause);
      }
    }
  }

  private @Nullable CloseCause handleFrame(WebSocketFrame frame) {
    ByteBuf content = frame.content();
    switch (frame) {
      case BinaryWebSocketFrame _ when content.readableBytes() > ENDPOINT_BYTES -> {
        var tracker =
            new Endpoint(content.readLong(), content.readLong(), content.readUnsignedShort());
        return relay.forwardRequest(this, tracker, content.nioBuffer());
      }
      // A page can send no ping.
      case BinaryWebSocketFrame _ when !content.isReadable() -> sendFrame(frame.retain());
      case PingWebSocketFrame _ -> sendFrame(new PongWebSocketFrame(content.retain()));
      case PongWebSocketFrame _ -> {}
      default -> {
        return CloseCause.MALFORMED;
      }
    }
    return null;
  }

  private boolean tryChargeMessage() {
    long nowMs = MonotonicClock.readMs();
    chargedMs = Math.max(chargedMs, nowMs) + MESSAGE_SPACING_MS;
    return chargedMs <= nowMs + MESSAGE_BURST_MS;
  }

  private void closeChannel() {
    var _ = channel.close();
  }
}
