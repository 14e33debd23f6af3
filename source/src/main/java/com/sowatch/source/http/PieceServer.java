package com.sowatch.source.http;

import com.sowatch.source.net.TcpListener;
import com.sowatch.source.quic.QuicSocket;
import com.sowatch.source.runtime.SourceInterceptor;
import com.sowatch.source.storage.PieceVerifier;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.quic.QuicSslContext;
import io.netty.handler.ssl.SslContext;
import java.util.concurrent.Executor;

/** Uploads verified pieces: over HTTP/1.1 with TLS, and from peers also over HTTP/3. */
public final class PieceServer implements AutoCloseable {
  /**
   * An upload frees its slot once the kernel has its last byte, so the kernel must not buffer a
   * whole piece. Linux doubles this, which allows about 30 Mbit/s over a 100 ms round trip.
   */
  private static final int SEND_BUFFER_BYTES = 256 * 1_024;

  /** A viewer cannot reopen a relayed connection, and a live relay ends it with its lease. */
  private static final int RELAYED_IDLE_TIMEOUT_MS = 300_000;

  private static final int MAX_HEADER_BYTES = 4_096;

  /** What all connections of one server share. */
  record Context(
      PieceStore store,
      UploadAdmission admission,
      PieceVerifier verifier,
      Executor diskExecutor,
      ConnectionLimiter limiter,
      SourceInterceptor interceptor) {}

  private final Context context;

  /** {@code maxSlotCount} sizes the connection limit. */
  public PieceServer(
      int maxSlotCount,
      PieceStore store,
      UploadAdmission admission,
      Executor diskExecutor,
      SourceInterceptor interceptor) {
    context =
        new Context(
            interceptor.wrapStore(store),
            admission,
            new PieceVerifier(),
            diskExecutor,
            new ConnectionLimiter(256 + 4 * maxSlotCount),
            interceptor);
  }

  public void serveTcp(TcpListener listener, SslContext tlsContext) {
    serveTcp(listener, new ServerTls(tlsContext, null, false));
  }

  public void serveTcp(TcpListener listener, ServerTls tls) {
    listener.startAccepting(connection -> {
      addTcpHandlers(
          connection, tls.createHandler(connection.alloc()), PieceProtocol.IDLE_TIMEOUT_MS);
      addConnection(connection);
    });
  }

  /** Serves a connection that has been through {@link #addConnection}. */
  public void serveAccepted(Channel connection, SslContext tlsContext) {
    addTcpHandlers(
        connection, tlsContext.newHandler(connection.alloc()), PieceProtocol.IDLE_TIMEOUT_MS);
  }

  /** Serves a connection that this source has opened to a relay, before it becomes active. */
  public void serveRelayed(Channel connection, SslContext tlsContext) {
    addTcpHandlers(connection, tlsContext.newHandler(connection.alloc()), RELAYED_IDLE_TIMEOUT_MS);
    addConnection(connection);
  }

  private void addTcpHandlers(Channel connection, ChannelHandler tlsHandler, int idleTimeoutMs) {
    limitSendBuffer(connection);
    var limits = new HttpDecoderConfig().setMaxHeaderSize(MAX_HEADER_BYTES);
    connection.pipeline().addLast(tlsHandler, new HttpServerCodec(limits));
    addRequestHandler(connection, connection, idleTimeoutMs);
  }

  /** Call it on the event loop of {@code socket}. */
  public void serveQuic(QuicSocket socket, QuicSslContext tlsContext) {
    socket.startAccepting(
        tlsContext,
        this::addConnection,
        stream -> addRequestHandler(stream, stream.parent(), PieceProtocol.IDLE_TIMEOUT_MS));
  }

  /** Aborts every upload, and refuses new connections. */
  @Override
  public void close() {
    context.limiter().closeConnections();
  }

  /**
   * A server limits only the unsent bytes, so that a long path gets the slot rate too. A peer's
   * bytes in flight may still be queued on its own uplink.
   */
  void limitSendBuffer(Channel connection) {
    if (context.admission().isServer() && connection instanceof EpollSocketChannel socket) {
      socket.config().setTcpNotSentLowAt(SEND_BUFFER_BYTES);
    } else {
      connection.config().setOption(ChannelOption.SO_SNDBUF, SEND_BUFFER_BYTES);
    }
  }

  /** Keeps the limit on connections from closing {@code connection}. */
  public void markBusy(Channel connection) {
    context.limiter().setIdle(connection, false);
  }

  /** Counts {@code connection} toward the limit, and closes it with the server. */
  public void addConnection(Channel connection) {
    context.limiter().addConnection(connection);
    var unused =
        connection
            .closeFuture()
            .addListener(ignored -> context.limiter().removeConnection(connection));
  }

  private void addRequestHandler(Channel channel, Channel connection, int idleTimeoutMs) {
    channel
        .pipeline()
        .addLast(
            new HttpObjectAggregator(0),
            new UploadConnection(context, channel, connection, idleTimeoutMs));
  }
}
