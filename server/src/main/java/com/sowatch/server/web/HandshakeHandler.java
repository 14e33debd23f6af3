package com.sowatch.server.web;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.wire.GatewayTrailer;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketDecoderConfig;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import io.netty.handler.codec.http.websocketx.WebSocketHandshakeException;
import io.netty.handler.codec.http.websocketx.WebSocketServerHandshaker13;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Upgrades one connection to a WebSocket, and then gives way to a {@link BrowserConnection}. */
final class HandshakeHandler extends SimpleChannelInboundHandler<FullHttpRequest> {
  private static final Logger LOGGER = LoggerFactory.getLogger(HandshakeHandler.class);

  /** For TLS and the request together. */
  private static final int TIMEOUT_MS = 10_000;

  private static final int MAX_MESSAGE_BYTES =
      BrowserConnection.ENDPOINT_BYTES + GatewayTrailer.MAX_REQUEST_BYTES;
  private static final WebSocketDecoderConfig DECODER_CONFIG =
      WebSocketDecoderConfig.newBuilder().maxFramePayloadLength(MAX_MESSAGE_BYTES).build();

  private final Admission admission;
  private final DatagramRelay relay;
  private final Future<?> timeout;

  HandshakeHandler(Channel channel, Admission admission, DatagramRelay relay) {
    this.admission = admission;
    this.relay = relay;
    timeout =
        channel
            .eventLoop()
            .schedule(
                () -> {
                  var _ = channel.close();
                },
                TIMEOUT_MS,
                TimeUnit.MILLISECONDS);
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    timeout.cancel(false);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOGGER.debug("The handshake with {} failed", context.channel().remoteAddress(), cause);
    var _ = context.close();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
    Channel channel = context.channel();
    if (request.decoderResult().isFailure()) {
      sendError(channel, HttpResponseStatus.BAD_REQUEST);
      return;
    }
    if (!request.uri().equals(WebGateway.PATH)) {
      sendError(channel, HttpResponseStatus.NOT_FOUND);
      return;
    }
    try {
      var _ =
          new WebSocketServerHandshaker13(null, null, DECODER_CONFIG).handshake(channel, request);
    } catch (WebSocketHandshakeException _) {
      sendError(channel, HttpResponseStatus.UPGRADE_REQUIRED);
      return;
    }
    InetAddress address =
        admission.findClientAddress(
            ((InetSocketAddress) channel.remoteAddress()).getAddress(), request.headers());
    var connection = new BrowserConnection(channel, Endpoint.fromAddress(address, 0), relay);
    channel
        .pipeline()
        .remove(this)
        .addLast("aggregator", new WebSocketFrameAggregator(MAX_MESSAGE_BYTES))
        .addLast("connection", connection);
    CloseCause refusal = relay.addConnection(connection);
    if (refusal == null) {
      connection.sendFrame(
          new TextWebSocketFrame(admission.formatGreeting(address, request.headers())));
    } else {
      connection.close(refusal);
    }
  }

  private static void sendError(Channel channel, HttpResponseStatus status) {
    var response = new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status);
    HttpUtil.setContentLength(response, 0);
    var _ = channel.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE);
  }
}
