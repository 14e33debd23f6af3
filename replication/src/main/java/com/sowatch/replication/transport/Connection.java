package com.sowatch.replication.transport;

import com.sowatch.replication.ClusterIdentity;
import com.sowatch.replication.SchedulingDelay;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.IdleState;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.security.PublicKey;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** What both ends of a connection share: TLS, framing and detection of a dead peer. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
abstract class Connection extends SimpleChannelInboundHandler<ByteBuf> {
  static final int MAX_QUEUED_BYTES = 64 << 20;

  private static final int MAX_FRAMES_PER_FLUSH = 64;
  private static final int KEEPALIVE_INTERVAL_SECONDS = 1;

  /** TCP alone takes minutes to notice a peer that lost power, or to resume after a partition. */
  private static final int READ_TIMEOUT_SECONDS = 4;

  private final ClusterIdentity identity;
  private final FoundingGuard guard;
  private final Executor handshakeExecutor;
  private volatile String sentFoundingId = "";
  private String peerFoundingId = "";
  private @Nullable PublicKey peerKey;
  private int silentSeconds;

  /** What all connections of a node share. */
  record Context(ClusterIdentity identity, FoundingGuard guard, Executor handshakeExecutor) {}

  Connection(Context context) {
    identity = context.identity();
    guard = context.guard();
    handshakeExecutor = context.handshakeExecutor();
  }

  /** Returns the text that the peer's hello must have. */
  abstract String getGreeting();

  /** Returns the node id of the peer that sent {@code hello}. */
  abstract int readPeerId(Frame hello);

  /** Returns whether the client has called a removed node, given the peer's {@code hello}. */
  abstract boolean targetsRemovedNode(Frame hello);

  /** Called on the event loop for each frame other than a keepalive. */
  abstract void handleFrame(Channel channel, Frame frame);

  /** Called on the event loop just before the channel is closed because of {@code reason}. */
  abstract void handleFailure(Channel channel, String reason);

  final void installPipeline(Channel channel, boolean isClient) {
    SSLEngine engine = identity.getSslContext().createSSLEngine();
    engine.setUseClientMode(isClient);
    engine.setNeedClientAuth(!isClient);
    engine.setEnabledProtocols(new String[] {"TLSv1.3"});
    var tls = new SslHandler(engine, handshakeExecutor);
    tls.setCloseNotifyFlushTimeoutMillis(100);
    tls.handshakeFuture()
        .addListener(result -> {
          // Netty closes the channel before it reports the cause to the pipeline.
          if (result.cause() instanceof SSLException failure) {
            handleFailure(channel, Transport.describeFailure(failure));
          }
        });
    var idleTimer = new IdleStateHandler(READ_TIMEOUT_SECONDS, KEEPALIVE_INTERVAL_SECONDS, 0);
    // The frames of all groups that one iteration of the loop writes share a record and a packet.
    var flushes = new FlushConsolidationHandler(MAX_FRAMES_PER_FLUSH, true);
    channel
        .pipeline()
        .addLast(idleTimer, tls, flushes, new ChunkedWriter(channel), Frame.createSplitter(), this);
  }

  /** A new founding id precedes {@code frame} in a keepalive. */
  final ChannelFuture writeFrame(Channel channel, Frame frame) {
    String foundingId = guard.getFoundingId();
    if (!foundingId.equals(sentFoundingId)) {
      channel.write(new Frame(Frame.Kind.KEEPALIVE, 0, foundingId).encode());
      sentFoundingId = foundingId;
    }
    return channel.writeAndFlush(frame.encode());
  }

  final void closeChannel(Channel channel, String reason) {
    handleFailure(channel, reason);
    channel.close();
  }

  @Override
  protected final void channelRead0(ChannelHandlerContext context, ByteBuf buffer)
      throws SSLException {
    Frame frame = Frame.decode(buffer);
    if (peerKey == null) {
      SSLEngine engine = context.pipeline().get(SslHandler.class).engine();
      peerKey = engine.getSession().getPeerCertificates()[0].getPublicKey();
    }
    if (!identity.isTrusted(peerKey)) {
      closeChannel(context.channel(), "the connection's cluster secret was removed");
    } else if (frame.kind() == Frame.Kind.KEEPALIVE) {
      peerFoundingId = frame.text().isEmpty() ? peerFoundingId : frame.text();
    } else if (guard.isCompatible(peerFoundingId) || frame.greetsOtherCluster(getGreeting())) {
      // Another cluster is no second founding, and handleFrame refuses its greeting.
      handleFrame(context.channel(), frame);
    } else {
      if (frame.kind() == Frame.Kind.HELLO) {
        // Any cluster may use a removed node's address.
        if (!targetsRemovedNode(frame)) {
          guard.recordConflict(readPeerId(frame));
        }
        if (this instanceof InboundConnection) {
          handleFrame(context.channel(), frame); // The response tells the client the cause.
        }
      }
      closeChannel(context.channel(), FoundingGuard.REFUSAL_REASON);
    }
  }

  @Override
  public final void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof IdleStateEvent idle) {
      if (idle.state() == IdleState.READER_IDLE) {
        silentSeconds = READ_TIMEOUT_SECONDS + (idle.isFirst() ? 0 : silentSeconds);
        if (silentSeconds
            >= READ_TIMEOUT_SECONDS + SchedulingDelay.PROCESS.getTimeoutExtension().toSeconds()) {
          closeChannel(context.channel(), "nothing received for " + silentSeconds + " s");
        }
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
