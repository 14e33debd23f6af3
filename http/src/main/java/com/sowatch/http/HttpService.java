package com.sowatch.http;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Role;
import com.sowatch.source.http.ConnectionLimiter;
import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerExpectContinueHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP/1.1 server whose handlers block, each on its own virtual thread. Bodies are streams. A
 * request may take any time, but a client that stalls is disconnected. At the connection limit, a
 * new connection replaces the one that has waited longest for its client.
 */
public final class HttpService implements AutoCloseable {
  private static final int BACKLOG = 4_096;
  private static final int MAX_EVENT_LOOP_COUNT = 16;
  private static final int MAX_HEADER_BYTES = 16_384;

  private final Router router;
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final EventLoopGroup eventLoops;
  private final Channel listener;
  private volatile int maxHeaderBytes = MAX_HEADER_BYTES;

  /** Answers a call. {@link IllegalArgumentException} gives 400, {@link HttpError} its status. */
  @FunctionalInterface
  public interface Handler {
    void handleCall(HttpCall call) throws IOException, InterruptedException;
  }

  /** Checks bearer credentials. */
  @FunctionalInterface
  public interface CredentialVerifier {
    /** Returns the role of a valid, unexpired credential, else null. */
    @Nullable Role verifyCredential(String credential);

    /**
     * Returns the PEM certificates that clients may authenticate under, or null to ask for none.
     */
    default @Nullable Path findClientTrustFile() {
      return null;
    }

    /** Returns the role of the call's sender, or throws 401. */
    default Role authenticateCall(HttpCall call) throws HttpError {
      String credential = call.findBearerCredential();
      Role role = credential == null ? null : verifyCredential(credential);
      if (role == null) {
        call.setResponseHeader("WWW-Authenticate", "Bearer");
        throw new HttpError(
            401, "the credential is missing, expired or not from this cluster's keys");
      }
      return role;
    }
  }

  /**
   * What clients may occupy.
   *
   * @param timeout the longest wait for the TLS handshake and a request's headers together, and for
   *     each 64 KiB of a body in either direction
   * @param sendBufferBytes of each socket; null lets the kernel size it
   */
  public record ClientLimits(
      Duration timeout, int maxConnectionCount, @Nullable Integer sendBufferBytes) {
    private static final int MAX_CONNECTION_COUNT = 32_768;

    /** A listener leaves three quarters of the process's file descriptors to its other parts. */
    public static ClientLimits createDefault() {
      long descriptorCount =
          ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
              ? unix.getMaxFileDescriptorCount()
              : Long.MAX_VALUE;
      return new ClientLimits(
          IdleWatchdog.DEFAULT_TIMEOUT,
          Math.clamp(descriptorCount / 4, 1, MAX_CONNECTION_COUNT),
          null);
    }
  }

  public HttpService(InetSocketAddress address, @Nullable TlsFiles tls, CredentialVerifier verifier)
      throws IOException {
    this(address, tls, verifier, ClientLimits.createDefault());
  }

  /**
   * Binds {@code address}. Requests wait until {@link #start}.
   *
   * @param tls null for plain HTTP, which is allowed on loopback only
   */
  public HttpService(
      InetSocketAddress address,
      @Nullable TlsFiles tls,
      CredentialVerifier verifier,
      ClientLimits limits)
      throws IOException {
    if (tls == null && !address.getAddress().isLoopbackAddress()) {
      throw new IllegalArgumentException(
          Endpoint.fromSocketAddress(address) + " is not a loopback address, so it needs TLS");
    }
    SslContext tlsContext =
        tls == null ? null : tls.createServerContext(verifier.findClientTrustFile());
    router = new Router(verifier);
    eventLoops =
        new MultiThreadIoEventLoopGroup(
            // Only handshakes need more than one core.
            tls == null
                ? 1
                : Math.min(Runtime.getRuntime().availableProcessors(), MAX_EVENT_LOOP_COUNT),
            new DefaultThreadFactory("sowatch-http", true),
            NioIoHandler.newFactory());
    var limiter = new ConnectionLimiter(limits.maxConnectionCount());
    ChannelFuture binding =
        new ServerBootstrap()
            .group(eventLoops)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_BACKLOG, BACKLOG)
            .option(ChannelOption.AUTO_READ, false)
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
            .childOption(ChannelOption.SO_SNDBUF, limits.sendBufferBytes())
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    addCodecs(channel, tlsContext);
                    channel
                        .pipeline()
                        .addLast(
                            new HttpConnection(
                                channel, limits.timeout(), limiter, HttpService.this::startCall));
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    listener = binding.channel();
    if (!binding.isSuccess()) {
      close();
      throw new IOException(
          "cannot listen on %s: %s"
              .formatted(Endpoint.fromSocketAddress(address), binding.cause().getMessage()),
          binding.cause());
    }
  }

  /**
   * Adds a route. In {@code pattern}, {@code {name}} matches one path segment, and a final {@code
   * {name...}} the rest of the path.
   */
  public void addRoute(String method, String pattern, Access access, Handler handler) {
    router.addRoute(method, pattern, access, handler);
  }

  /** Runs {@code precondition} before each route that is not public. It throws to refuse a call. */
  public void setPrecondition(Handler precondition) {
    router.precondition = precondition;
  }

  /** Lets pages of {@code origins} read every response; {@code *} stands for any origin. */
  public void allowOrigins(List<String> origins) {
    router.corsPolicy = new CorsPolicy(List.copyOf(origins));
  }

  /** Returns the access of each route, by {@code "METHOD pattern"}. */
  public Map<String, Access> listRoutes() {
    return router.listRoutes();
  }

  public void start() {
    listener.config().setAutoRead(true);
  }

  public InetSocketAddress getLocalAddress() {
    return (InetSocketAddress) listener.localAddress();
  }

  /** Closes every connection and interrupts the running handlers. */
  @Override
  public void close() {
    var _ = eventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
    executor.shutdownNow();
  }

  private void addCodecs(Channel channel, @Nullable SslContext tlsContext) {
    if (tlsContext != null) {
      SslHandler tlsHandler = tlsContext.newHandler(channel.alloc());
      // The connection's own timer covers the handshake.
      tlsHandler.setHandshakeTimeoutMillis(0);
      tlsHandler.setCloseNotifyFlushTimeoutMillis(100);
      channel.pipeline().addLast(tlsHandler);
    }
    HttpDecoderConfig config =
        new HttpDecoderConfig()
            .setMaxInitialLineLength(MAX_HEADER_BYTES)
            .setMaxHeaderSize(maxHeaderBytes)
            .setMaxChunkSize(HttpConnection.BLOCK_BYTES);
    channel.pipeline().addLast(new HttpServerCodec(config), new HttpServerExpectContinueHandler());
  }

  private void startCall(HttpCall call) {
    executor.execute(() -> router.answerCall(call));
  }

  /** Sets the limit on a request's headers, which each connection may hold in memory. */
  public void setMaxHeaderBytes(int byteCount) {
    maxHeaderBytes = byteCount;
  }

  /** Checks the credential of a call again, for a response that lasts. */
  public void checkAccess(HttpCall call, Access access) throws HttpError {
    router.checkAccess(call, access);
  }
}
