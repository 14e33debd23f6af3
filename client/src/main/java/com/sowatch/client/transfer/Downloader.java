package com.sowatch.client.transfer;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.FailureKind;
import com.sowatch.source.http.PieceProtocol;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.net.InetAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The client side of the piece protocol. It keeps one idle connection to each source, so that the
 * next piece needs no handshake and no slow start. Callers time downloads out themselves.
 */
public final class Downloader {
  private static final int MAX_READ_BYTES = 256 * 1_024;

  private final Bootstrap bootstrap;
  private final Map<Endpoint, Connection> idleConnections = new HashMap<>();

  /** {@code localAddress} is null to let the kernel choose. */
  public Downloader(EventLoop eventLoop, @Nullable InetAddress localAddress) {
    bootstrap =
        new Bootstrap()
            .group(eventLoop)
            .channel(NioSocketChannel.class)
            .option(
                ChannelOption.RECVBUF_ALLOCATOR,
                new AdaptiveRecvByteBufAllocator(1_024, 16_384, MAX_READ_BYTES));
    if (localAddress != null) {
      bootstrap.localAddress(localAddress, 0);
    }
  }

  public void startDownload(Download download) {
    Connection idle = idleConnections.remove(download.source);
    if (idle != null) {
      idle.sendRequest(download);
    } else {
      openConnection(download);
    }
  }

  public void closeIdleConnections() {
    for (Connection connection : List.copyOf(idleConnections.values())) {
      connection.closeChannel();
    }
  }

  private void openConnection(Download download) {
    var initializer =
        new ChannelInitializer<Channel>() {
          @Override
          protected void initChannel(Channel channel) {
            var config = new HttpDecoderConfig().setMaxChunkSize(MAX_READ_BYTES);
            channel
                .pipeline()
                .addLast(
                    new HttpClientCodec(config, false, false),
                    new Connection(channel, download.source));
          }
        };
    ChannelFuture connecting =
        bootstrap.clone().handler(initializer).connect(download.source.toSocketAddress());
    download.channel = connecting.channel();
    var unused =
        connecting.addListener(result -> {
          if (result.isSuccess()) {
            connecting.channel().pipeline().get(Connection.class).sendRequest(download);
          } else {
            download.end(FailureKind.UNREACHABLE);
          }
        });
  }

  private final class Connection extends SimpleChannelInboundHandler<HttpObject> {
    private final Channel channel;
    private final Endpoint source;
    private @Nullable Download download;
    private @Nullable ScheduledFuture<?> idleTimer;
    private boolean isKeepAlive;

    Connection(Channel channel, Endpoint source) {
      this.channel = channel;
      this.source = source;
    }

    void sendRequest(Download next) {
      if (idleTimer != null) {
        idleTimer.cancel(false);
      }
      download = next;
      next.channel = channel;
      var request = new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, next.path);
      request.headers().set(HttpHeaderNames.HOST, source.toString());
      request.headers().set(HttpHeaderNames.AUTHORIZATION, next.authorization);
      if (next.offset > 0) {
        request.headers().set(HttpHeaderNames.RANGE, "bytes=" + next.offset + "-");
      }
      var unused =
          channel.writeAndFlush(request).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
      if (download == null || download.isEnded() || message.decoderResult().isFailure()) {
        closeChannel();
      } else if (!acceptMessage(download, message)) {
        download.end(FailureKind.REFUSED);
        closeChannel();
      } else if (message instanceof LastHttpContent) {
        Download finished = download;
        becomeIdle();
        finished.end(finished.getRemainingBytes() == 0 ? null : FailureKind.UNREACHABLE);
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      idleConnections.remove(source, this);
      if (download == null || download.isEnded()) {
        return;
      }
      boolean wasReused = idleTimer != null;
      if (wasReused && download.getReceivedBytes() == 0) {
        // The source may have closed the idle connection as the request was sent.
        openConnection(download);
      } else {
        download.end(FailureKind.UNREACHABLE);
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      closeChannel();
    }

    private boolean acceptMessage(Download current, HttpObject message) {
      if (message instanceof HttpResponse response) {
        isKeepAlive = HttpUtil.isKeepAlive(response);
        current.status = response.status().code();
        return current.status == (current.offset > 0 ? 206 : 200)
            && current.acceptContentLength(HttpUtil.getContentLength(response, -1L));
      }
      ByteBuf content = ((HttpContent) message).content();
      if (content.readableBytes() > current.getRemainingBytes()) {
        return false;
      }
      current.appendBytes(content);
      return true;
    }

    void closeChannel() {
      var unused = channel.close();
    }

    private void becomeIdle() {
      download = null;
      if (isKeepAlive && channel.isActive() && idleConnections.putIfAbsent(source, this) == null) {
        idleTimer =
            channel
                .eventLoop()
                .schedule(
                    this::closeChannel, PieceProtocol.IDLE_TIMEOUT_MS / 2, TimeUnit.MILLISECONDS);
      } else {
        closeChannel();
      }
    }
  }
}
