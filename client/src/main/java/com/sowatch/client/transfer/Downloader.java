package com.sowatch.client.transfer;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.KeyFingerprint;
import com.sowatch.protocol.Limits;
import com.sowatch.source.http.PieceProtocol;
import com.sowatch.source.net.TcpChannels;
import com.sowatch.source.runtime.MonotonicClock;
import com.sowatch.source.tls.PinnedTls;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The client side of the piece protocol over TCP and TLS. It keeps idle connections to each source,
 * so that the next piece needs no handshake and no slow start. Callers time downloads out
 * themselves.
 */
public final class Downloader {
  private static final int MAX_READ_BYTES = 256 * 1_024;

  /** Before the source closes it, but after the pause that follows a burst of three pieces. */
  private static final int MAX_IDLE_MS = PieceProtocol.IDLE_TIMEOUT_MS - 3_000;

  /**
   * If a reused connection is silent this long beyond two round trips, the source's idle ones may
   * be dead too, as after a change of network. They are closed before the caller's next attempt.
   */
  private static final int MAX_SILENCE_MS = 500;

  private final EventLoop eventLoop;
  private final Bootstrap bootstrap;
  private final Deque<Connection> idleConnections = new ArrayDeque<>();

  /** {@code localAddress} is null to let the kernel choose. */
  public Downloader(EventLoop eventLoop, @Nullable InetAddress localAddress) {
    this.eventLoop = eventLoop;
    bootstrap =
        new Bootstrap()
            .group(eventLoop)
            .channel(TcpChannels.getSocketClass(eventLoop))
            .option(
                ChannelOption.RECVBUF_ALLOCATOR,
                new AdaptiveRecvByteBufAllocator(1_024, 16_384, MAX_READ_BYTES));
    if (localAddress != null) {
      bootstrap.localAddress(localAddress, 0);
    }
  }

  public void startDownload(Download download) {
    Connection idle = streamIdleConnections(download.source).findFirst().orElse(null);
    if (idle != null) {
      idleConnections.remove(idle);
      idle.sendRequest(download);
    } else {
      downloadOnNewConnection(download);
    }
  }

  /** Opens {@code count} connections that later downloads are expected to need. */
  public void openSpareConnections(SourceAddress source, int count) {
    KeyFingerprint fingerprint = source.keyFingerprint();
    for (int index = 0; fingerprint != null && index < count; index++) {
      Future<Boolean> opening = openIdleConnection(source, fingerprint);
      var unused =
          eventLoop.schedule(() -> opening.cancel(false), MAX_IDLE_MS, TimeUnit.MILLISECONDS);
    }
  }

  public void closeIdleConnections() {
    for (Connection connection : List.copyOf(idleConnections)) {
      connection.closeChannel();
    }
  }

  /** Opens an idle connection, and succeeds when its handshake has. Cancel it to give up. */
  Future<Boolean> connectInAdvance(SourceAddress source, KeyFingerprint fingerprint) {
    return streamIdleConnections(source).findAny().isPresent()
        ? eventLoop.newSucceededFuture(true)
        : openIdleConnection(source, fingerprint);
  }

  private Future<Boolean> openIdleConnection(SourceAddress source, KeyFingerprint fingerprint) {
    Promise<Boolean> result = eventLoop.newPromise();
    ChannelFuture connecting = openConnection(source, fingerprint);
    Channel channel = connecting.channel();
    var unused =
        connecting.addListener(ignored -> {
          if (!connecting.isSuccess()) {
            result.tryFailure(new ClosedChannelException());
            return;
          }
          Connection connection = channel.pipeline().get(Connection.class);
          var unusedHandshake =
              channel
                  .pipeline()
                  .get(SslHandler.class)
                  .handshakeFuture()
                  .addListener(handshake -> {
                    if (handshake.isSuccess()) {
                      connection.onResponseEnded(true);
                      result.trySuccess(true);
                    } else {
                      result.tryFailure(handshake.cause());
                    }
                  });
        });
    return result.addListener(ignored -> {
      if (result.isCancelled()) {
        var unusedClose = channel.close();
      }
    });
  }

  private Stream<Connection> streamIdleConnections(SourceAddress source) {
    return idleConnections.stream().filter(connection -> connection.source.equals(source));
  }

  private void downloadOnNewConnection(Download download) {
    KeyFingerprint fingerprint = download.source.keyFingerprint();
    if (fingerprint == null) {
      eventLoop.execute(() -> download.end(FailureKind.UNREACHABLE));
      return;
    }
    ChannelFuture connecting = openConnection(download.source, fingerprint);
    download.channel = connecting.channel();
    var unused =
        connecting.addListener(result -> {
          if (result.isSuccess()) {
            // The TLS handler holds the request back until the source has proved its key.
            connecting.channel().pipeline().get(Connection.class).sendRequest(download);
          } else {
            download.end(FailureKind.UNREACHABLE);
          }
        });
  }

  private ChannelFuture openConnection(SourceAddress source, KeyFingerprint fingerprint) {
    return openConnection(
        source.endpoint(), fingerprint, channel -> new Connection(channel, source));
  }

  /** {@code readerFactory} gets the channel while its pipeline is empty. */
  ChannelFuture openConnection(
      Endpoint endpoint,
      KeyFingerprint fingerprint,
      Function<Channel, ResponseReader> readerFactory) {
    var initializer =
        new ChannelInitializer<Channel>() {
          @Override
          protected void initChannel(Channel channel) {
            var config = new HttpDecoderConfig().setMaxChunkSize(MAX_READ_BYTES);
            SslHandler tls = PinnedTls.createHandler(channel.alloc(), fingerprint);
            tls.setHandshakeTimeoutMillis(0);
            ResponseReader connection = readerFactory.apply(channel);
            channel
                .pipeline()
                .addLast(
                    new ChannelInboundHandlerAdapter() {
                      @Override
                      public void channelRead(ChannelHandlerContext context, Object message) {
                        if (tls.handshakeFuture().isSuccess()) {
                          connection.countEncryptedBytes(((ByteBuf) message).readableBytes());
                        }
                        context.fireChannelRead(message);
                      }
                    },
                    tls,
                    new HttpClientCodec(config, false, false),
                    connection);
          }
        };
    return bootstrap.clone().handler(initializer).connect(endpoint.toSocketAddress());
  }

  private final class Connection extends ResponseReader {
    private final SourceAddress source;
    private @Nullable ScheduledFuture<?> idleTimer;
    private @Nullable ScheduledFuture<?> silenceTimer;
    private long handshakeStartMs = MonotonicClock.readMs();
    private int roundTripMs = Integer.MAX_VALUE;

    Connection(Channel channel, SourceAddress source) {
      super(channel);
      this.source = source;
    }

    @Override
    void sendRequest(Download next) {
      next.isConnectionReused = idleTimer != null;
      if (idleTimer != null) {
        idleTimer.cancel(false);
        silenceTimer =
            eventLoop.schedule(
                () -> streamIdleConnections(source).toList().forEach(Connection::closeChannel),
                MAX_SILENCE_MS + 2L * roundTripMs,
                TimeUnit.MILLISECONDS);
      }
      super.sendRequest(next);
      if (roundTripMs == Integer.MAX_VALUE) {
        recordHandshake();
      }
      next.roundTripMs = roundTripMs;
    }

    @Override
    void countEncryptedBytes(int byteCount) {
      cancelSilenceTimer();
      super.countEncryptedBytes(byteCount);
    }

    private void cancelSilenceTimer() {
      if (silenceTimer != null) {
        silenceTimer.cancel(false);
        silenceTimer = null;
      }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof SslHandshakeCompletionEvent) {
        recordHandshake();
      }
      context.fireUserEventTriggered(event);
    }

    /** TCP and TLS each take one round trip, unless a packet is lost. */
    private void recordHandshake() {
      long nowMs = MonotonicClock.readMs();
      roundTripMs = (int) Math.min(roundTripMs, nowMs - handshakeStartMs);
      handshakeStartMs = nowMs;
      if (download != null) {
        download.roundTripMs = roundTripMs;
      }
    }

    @Override
    void onResponseEnded(boolean isReusable) {
      if (isReusable
          && channel.isActive()
          && streamIdleConnections(source).count() < Limits.MAX_LIST_SIZE) {
        // The latest is used first, so that those which the viewer no longer needs time out.
        idleConnections.addFirst(this);
        idleTimer = eventLoop.schedule(this::closeChannel, MAX_IDLE_MS, TimeUnit.MILLISECONDS);
      } else {
        closeChannel();
      }
    }

    @Override
    void onInterrupted(Download interrupted) {
      boolean wasReused = idleTimer != null;
      if (wasReused && interrupted.getReceivedBytes() == 0) {
        // The source may have closed the idle connection as the request was sent.
        downloadOnNewConnection(interrupted);
      } else {
        super.onInterrupted(interrupted);
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      idleConnections.remove(this);
      cancelSilenceTimer();
      super.channelInactive(context);
    }
  }
}
