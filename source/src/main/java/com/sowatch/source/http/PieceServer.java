package com.sowatch.source.http;

import com.sowatch.protocol.Endpoint;
import com.sowatch.source.runtime.IoThreads;
import com.sowatch.source.runtime.SourceInterceptor;
import com.sowatch.source.storage.PieceVerifier;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.Executor;

/** Uploads verified pieces over HTTP, with {@code sendfile}. Servers and peers both run it. */
public final class PieceServer implements AutoCloseable {
  /**
   * An upload frees its slot once the kernel has its last byte, so the kernel must not buffer a
   * whole piece. Linux doubles this, which allows about 30 Mbit/s over a 100 ms round trip.
   */
  private static final int SEND_BUFFER_BYTES = 256 * 1_024;

  private static final int MAX_HEADER_BYTES = 4_096;

  /** What all connections of one server share. */
  record Context(
      PieceStore store,
      UploadAdmission admission,
      PieceVerifier verifier,
      Executor diskExecutor,
      ConnectionLimiter limiter,
      SourceInterceptor interceptor) {}

  private final Channel listener;
  private final ConnectionLimiter limiter;

  /**
   * Starts listening. Do not call it on one of {@code threads}.
   *
   * @param maxSlotCount sizes the connection limit
   */
  public PieceServer(
      InetSocketAddress address,
      int maxSlotCount,
      PieceStore store,
      UploadAdmission admission,
      IoThreads threads,
      SourceInterceptor interceptor)
      throws IOException {
    limiter = new ConnectionLimiter(256 + 4 * maxSlotCount);
    var context =
        new Context(
            interceptor.wrapStore(store),
            admission,
            new PieceVerifier(),
            threads.getDiskExecutor(),
            limiter,
            interceptor);
    ChannelFuture binding =
        new ServerBootstrap()
            .group(threads.getEventLoops())
            .channel(NioServerSocketChannel.class)
            .childOption(ChannelOption.SO_SNDBUF, SEND_BUFFER_BYTES)
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    var limits = new HttpDecoderConfig().setMaxHeaderSize(MAX_HEADER_BYTES);
                    channel
                        .pipeline()
                        .addLast(
                            new HttpServerCodec(limits),
                            new HttpObjectAggregator(0),
                            new UploadConnection(context, channel));
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException(
          "cannot listen on "
              + Endpoint.fromSocketAddress(address)
              + ": "
              + binding.cause().getMessage(),
          binding.cause());
    }
    listener = binding.channel();
  }

  public InetSocketAddress getAddress() {
    return (InetSocketAddress) listener.localAddress();
  }

  /** Stops listening, and aborts every upload. */
  @Override
  public void close() {
    var unused = listener.close().awaitUninterruptibly();
    limiter.closeConnections();
  }
}
