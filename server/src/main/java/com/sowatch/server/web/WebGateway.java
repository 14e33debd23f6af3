package com.sowatch.server.web;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.TrackerDiscovery;
import com.sowatch.http.Access;
import com.sowatch.http.HttpError;
import com.sowatch.http.HttpService;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.wire.GatewayTrailer;
import com.sowatch.server.ProcessMetrics;
import com.sowatch.source.net.TcpListener;
import com.sowatch.source.net.UdpSocket;
import com.sowatch.source.runtime.CloseStack;
import com.sowatch.source.runtime.IoThreads;
import com.sowatch.source.runtime.MonotonicClock;
import com.sowatch.source.storage.ReloadingSecret;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The process behind {@code sowatch web-gateway}. It relays browsers' sealed datagrams to trackers
 * and back, and answers STUN. It can read no datagram and stores nothing, so any number can run.
 */
public final class WebGateway implements AutoCloseable {
  public static final String PATH = "/v1/datagrams";

  private static final Logger LOGGER = LoggerFactory.getLogger(WebGateway.class);
  private static final Duration DISCOVERY_INTERVAL = Duration.ofSeconds(10);

  /** With the kernel's, these bound what a page that does not read can occupy. */
  private static final WriteBufferWaterMark WRITE_LIMITS = new WriteBufferWaterMark(8_192, 16_384);

  private static final int SEND_BUFFER_BYTES = 16_384;

  private final WebGatewayConfig config;
  private final CloseStack resources;
  private final GatewayMetrics metrics = new GatewayMetrics();
  private final ReloadingSecret<Credential> credential;
  private final Admission admission;
  private final Map<EventExecutor, DatagramRelay> relaysByLoop = new HashMap<>();
  private final Map<EventExecutor, HandshakePacer> pacersByLoop = new HashMap<>();
  private final @Nullable SslContext tlsContext;
  private final TcpListener listener;
  private final HttpService health;
  private final TrackerDiscovery discovery;
  private final TrackerContact contact;

  private WebGateway(WebGatewayConfig config, CloseStack resources) throws IOException {
    this.config = config;
    this.resources = resources;
    credential = new ReloadingSecret<>(config.credentialFile(), WebGateway::parseCredential);
    tlsContext = config.tls() == null ? null : config.tls().createServerContext(null);
    IoThreads threads =
        resources.push(new IoThreads(Runtime.getRuntime().availableProcessors(), 1));
    AdminClient admin =
        resources.push(
            new AdminClient(
                config.trackers().shuffleUrls(), () -> credential.readValue().toText()));
    discovery = resources.push(new TrackerDiscovery(admin, DISCOVERY_INTERVAL));
    var trackers = resources.push(new TrackerTable(admin));
    var prober =
        resources.push(new TrackerProber(threads.getEventLoops().next(), credential::readValue));
    contact =
        new TrackerContact(
            () ->
                prober.getResponseCount()
                    + metrics.datagrams.getCount(GatewayMetrics.Outcome.TO_BROWSER),
            MonotonicClock::readMs);
    admission = new Admission(config, trackers, startStun(threads.getEventLoops().next()));
    for (EventExecutor loop : threads.getEventLoops()) {
      var relay =
          new DatagramRelay(
              (EventLoop) loop,
              admission,
              trackers,
              credential.readValue(),
              metrics,
              config.handshakeRate());
      pacersByLoop.put(loop, new HandshakePacer(config.handshakeRate()));
      relaysByLoop.put(loop, resources.push(relay));
    }
    var _ =
        resources
            .push(Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory()))
            .scheduleWithFixedDelay(
                () -> {
                  reloadCredential();
                  contact.sampleResponses();
                  if (contact.isProbeDue()) {
                    prober.sendProbes(trackers.listAddresses());
                  }
                },
                1,
                1,
                TimeUnit.SECONDS);
    listener =
        resources.push(
            new TcpListener(threads.getEventLoops(), config.listenAddress().toSocketAddress()));
    health =
        resources.push(
            new HttpService(
                config.healthAddress().toSocketAddress(), config.healthTls(), _ -> null));
    addHealthRoutes();
    health.start();
    listener.startAccepting(this::scheduleHandshake);
    LOGGER.info("Relaying browsers' datagrams at {}", getUri());
  }

  public static WebGateway start(WebGatewayConfig config) throws IOException {
    return CloseStack.createOrClose(resources -> new WebGateway(config, resources));
  }

  /** See {@link TrackerDiscovery#setUrlReader}. */
  public void setTrackerUrlReader(TrackerDiscovery.UrlReader reader) {
    // A gateway follows no catalogue, so a leftover tracker looks like a current one.
    discovery.setUrlReader(reader, () -> false);
  }

  public URI getUri() {
    String scheme = config.tls() == null ? "ws://" : "wss://";
    return URI.create(scheme + Endpoint.fromSocketAddress(listener.getAddress()) + PATH);
  }

  public Endpoint getHealthAddress() {
    return Endpoint.fromSocketAddress(health.getLocalAddress());
  }

  /** Stops once no connection is left, which takes at most {@code drainSeconds}. */
  @Override
  public void close() {
    long drainMs = config.drainSeconds() * 1_000L;
    long deadlineMs = MonotonicClock.readMs() + drainMs + 1_000;
    admission.stopAdmitting();
    relaysByLoop.values().forEach(relay -> relay.drainConnections(drainMs));
    try {
      while (admission.getConnectionCount() > 0 && MonotonicClock.readMs() < deadlineMs) {
        Thread.sleep(50);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    resources.close();
  }

  private static Credential parseCredential(String text) {
    Credential parsed = Credential.parse(text);
    GatewayTrailer.checkToken(parsed.token());
    return parsed;
  }

  private void reloadCredential() {
    Credential current = credential.readValue();
    relaysByLoop.values().forEach(relay -> relay.setCredential(current));
  }

  /** Returns the bound ports. */
  private List<Integer> startStun(EventLoop loop) throws IOException {
    var responder = new StunResponder(config.stunRate(), metrics);
    List<Integer> ports = new ArrayList<>();
    for (int port : config.stunPorts()) {
      InetSocketAddress address = config.listenAddress().withPort(port).toSocketAddress();
      UdpSocket socket = resources.push(UdpSocket.bind(loop, address, UdpSocket.Capacity.MEDIUM));
      socket.startReceiving((request, sender) -> {
        ByteBuffer response = responder.answerRequest(request, sender, System.nanoTime());
        if (response != null && socket.write(response, sender)) {
          socket.flush();
        }
      });
      ports.add(socket.getLocalAddress().getPort());
    }
    return ports;
  }

  /** A close frame would need the handshake, so a refused connection is only closed. */
  private void scheduleHandshake(Channel channel) {
    long delayNs =
        Objects.requireNonNull(pacersByLoop.get(channel.eventLoop()))
            .reserveStart(System.nanoTime());
    if (delayNs == HandshakePacer.REFUSED) {
      metrics.closes.incrementCount(CloseCause.OVERLOADED);
      var _ = channel.close();
      return;
    }
    channel.config().setAutoRead(false);
    var _ =
        channel.eventLoop().schedule(() -> startHandshake(channel), delayNs, TimeUnit.NANOSECONDS);
  }

  private void startHandshake(Channel channel) {
    if (!channel.isActive()) {
      return;
    }
    channel.config().setWriteBufferWaterMark(WRITE_LIMITS);
    channel.config().setOption(ChannelOption.SO_SNDBUF, SEND_BUFFER_BYTES);
    if (tlsContext != null) {
      channel.pipeline().addLast(tlsContext.newHandler(channel.alloc()));
    }
    DatagramRelay relay = Objects.requireNonNull(relaysByLoop.get(channel.eventLoop()));
    channel
        .pipeline()
        .addLast(
            new HttpServerCodec(),
            new HttpObjectAggregator(0),
            new HandshakeHandler(channel, admission, relay));
    channel.config().setAutoRead(true);
  }

  private void addHealthRoutes() throws IOException {
    ProcessMetrics process = metrics.process;
    process.addCertificate("web", config.tls());
    process.addCertificate("health", config.healthTls());
    process.addGauge("connections", "Accepted connections.", admission::getConnectionCount);
    process.addGauge("max_connections", "max_connection_count.", config::maxConnectionCount);
    process.addGauge(
        "trackers_reachable",
        "1 if a tracker accepted the latest poll, and one answers datagrams.",
        () -> discovery.isReachable() && !contact.isLost() ? 1 : 0);
    process.addGauge(
        "credential_expiry_timestamp_seconds",
        "The Unix time at which trackers stop accepting the gateway's credential.",
        () -> credential.readValue().token().expiryEpochSecond());
    process.addRoute(health);
    health.addRoute(
        "GET", "/healthz", Access.PUBLIC, call -> call.sendJson(Map.of("status", "live")));
    health.addRoute(
        "GET",
        "/readyz",
        Access.PUBLIC,
        call -> {
          CloseCause refusal = admission.findRefusal();
          if (refusal != null) {
            throw new HttpError(
                503, "connections are refused: " + refusal.name().toLowerCase(Locale.ROOT));
          }
          if (contact.isLost()) {
            throw new HttpError(
                503, "no tracker answers datagrams; check trackers.urls and the UDP path");
          }
          call.sendJson(Map.of("status", "ready"));
        });
  }
}
