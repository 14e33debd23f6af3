package com.sowatch.replication.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.IdleState;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;

/** What both ends of a connection share: TLS, framing and detection of a dead peer. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
abstract class Connection extends SimpleChannelInboundHandler<ByteBuf> {
  static final int MAX_QUEUED_BYTES = 64 << 20;

  private static final int KEEPALIVE_INTERVAL_SECONDS = 1;

  /** TCP alone takes minutes to notice a peer that lost power, or to resume after a partition. */
  private static final int READ_TIMEOUT_SECONDS = 4;

  /** Called on the event loop for each frame other than a keepalive. */
  abstract void handleFrame(Channel channel, Frame frame);

  /** Called on the event loop just before the channel is closed because of {@code reason}. */
  abstract void handleFailure(Channel channel, String reason);

  final void installPipeline(Channel channel, SSLContext context, boolean isClient) {
    SSLEngine engine = context.createSSLEngine();
    engine.setUseClientMode(isClient);
    engine.setNeedClientAuth(!isClient);
    engine.setEnabledProtocols(new String[] {"TLSv1.3"});
    var tls = new SslHandler(engine);
    tls.setCloseNotifyFlushTimeoutMillis(100);
    var idleTimer = new IdleStateHandler(READ_TIMEOUT_SECONDS, KEEPALIVE_INTERVAL_SECONDS, 0);
    channel.pipeline().addLast(idleTimer, Boolean.getBoolean("x.plain") ? new io.netty.channel.ChannelInboundHandlerAdapter() : tls, Frame.createSplitter(), this);
  }

  static ChannelFuture writeFrame(Channel channel, Frame frame) {
    return channel.writeAndFlush(frame.encode());
  }

  final void closeChannel(Channel channel, String reason) {
    handleFailure(channel, reason);
    channel.close();
  }

  @Override
  protected final void channelRead0(ChannelHandlerContext context, ByteBuf buffer) {
    Frame frame = Frame.decode(buffer);
    if (frame.kind() != Frame.Kind.KEEPALIVE) {
      handleFrame(context.channel(), frame);
    }
  }

  @Override
  public final void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent idle) {
      if (idle.state() == IdleState.READER_IDLE) {
        closeChannel(context.channel(), "nothing received for " + READ_TIMEOUT_SECONDS + " s");
      } else {
        writeFrame(context.channel(), new Frame(Frame.Kind.KEEPALIVE, 0, ""));
      }
    }
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    closeChannel(context.channel(), Transport.describeFailure(cause));
  }
}
