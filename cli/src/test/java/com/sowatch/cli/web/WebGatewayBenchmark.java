package com.sowatch.cli.web;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.sowatch.cli.Main;
import com.sowatch.http.TlsFiles;
import com.sowatch.launcher.Directories;
import com.sowatch.launcher.LocalCluster;
import com.sowatch.launcher.PortBlock;
import com.sowatch.protocol.Connectivity;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.Reachability;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.Stamp;
import com.sowatch.protocol.Usage;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.auth.SecretFiles;
import com.sowatch.protocol.tls.ClientTls;
import com.sowatch.protocol.wire.ClientCodec;
import com.sowatch.source.net.TcpChannels;
import com.sowatch.source.runtime.IoThreads;
import com.sowatch.source.runtime.MonotonicClock;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolConfig;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;

/**
 * Measures a one-core web gateway with TLS in front of a real tracker, and then kills it. The
 * argument is the number of connections. See journal/web-gateway.md.
 */
public final class WebGatewayBenchmark {
  private static final int EXCHANGE_INTERVAL_MS = 5_000;
  private static final int RECONNECT_SPREAD_MS = 3_000;

  /** With a viewer's demand, offer and leases, its exchanges are about this long. */
  private static final int DATAGRAM_BYTES = 360;

  private record Gateway(Process process, Endpoint address) implements AutoCloseable {
    double readCpuMs() {
      return process.info().totalCpuDuration().orElseThrow().toNanos() / 1e6;
    }

    /** The heap is resident from the start, so the resident set grows only outside it. */
    double measureKilobytes() throws IOException {
      String command = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
      Process histogram =
          new ProcessBuilder(command, "" + process.pid(), "GC.class_histogram").start();
      String heap = new String(histogram.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      String status = Files.readString(Path.of("/proc/" + process.pid() + "/status"));
      return (findNumber("Total +\\d+ +(\\d+)", heap)
              + 1_024 * findNumber("VmRSS:\\s+(\\d+)", status))
          / 1e3;
    }

    @Override
    public void close() {
      process.destroyForcibly();
    }
  }

  private final LocalCluster cluster;
  private final EventLoop loop;
  private final Endpoint tracker;
  private final SslContext tls;
  private final ClientCodec codec = new ClientCodec();
  private final AtomicInteger answeredCount = new AtomicInteger();
  private final AtomicInteger replyCount = new AtomicInteger();
  private final List<Page> pages = new ArrayList<>();
  private volatile Endpoint gatewayAddress;

  /** One connection at a time, on the benchmark's event loop. */
  private final class Page {
    final Credential credential;
    Channel openChannel;
    boolean isAnswered;
    long sequence;

    Page(long peerId) {
      credential =
          cluster
              .getKeyRing()
              .issueCredential(Role.VIEWER, peerId, Instant.now().plusSeconds(3_600), null);
    }

    void connect() {
      var config =
          WebSocketClientProtocolConfig.newBuilder().webSocketUri("wss://127.0.0.1/v1/datagrams");
      var initializer =
          new ChannelInitializer<Channel>() {
            @Override
            protected void initChannel(Channel channel) {
              channel
                  .pipeline()
                  .addLast(
                      tls.newHandler(channel.alloc()),
                      new HttpClientCodec(),
                      new HttpObjectAggregator(0),
                      new WebSocketClientProtocolHandler(config.build()),
                      new FrameHandler(Page.this));
            }
          };
      new Bootstrap()
          .group(loop)
          .channel(TcpChannels.getSocketClass(loop))
          .handler(initializer)
          .connect(gatewayAddress.toSocketAddress())
          .channel()
          .closeFuture()
          .addListener(_ -> onClosed());
    }

    void onClosed() {
      openChannel = null;
      answeredCount.addAndGet(isAnswered ? -1 : 0);
      isAnswered = false;
      if (!loop.isShuttingDown()) {
        loop.schedule(
            this::connect, ThreadLocalRandom.current().nextInt(RECONNECT_SPREAD_MS), MILLISECONDS);
      }
    }

    void sendExchange() {
      if (openChannel == null) {
        return;
      }
      var connectivity = new Connectivity(Reachability.WEBRTC, 0, false, null, null);
      var exchange =
          new Exchange(
              0,
              1,
              ++sequence,
              Purpose.HEARTBEAT,
              Stamp.NONE,
              1,
              null,
              null,
              Usage.NONE,
              0,
              false,
              connectivity);
      ByteBuf message = openChannel.alloc().buffer();
      message
          .writeLong(tracker.addressHigh())
          .writeLong(tracker.addressLow())
          .writeShort(tracker.port());
      message.writeBytes(codec.sealExchange(credential, null, exchange, DATAGRAM_BYTES));
      openChannel.writeAndFlush(new BinaryWebSocketFrame(message));
    }
  }

  private final class FrameHandler extends SimpleChannelInboundHandler<WebSocketFrame> {
    private final Page page;

    FrameHandler(Page page) {
      this.page = page;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, WebSocketFrame frame) {
      if (frame instanceof TextWebSocketFrame) {
        page.openChannel = context.channel();
        page.sendExchange();
      } else {
        replyCount.incrementAndGet();
        answeredCount.addAndGet(page.isAnswered ? 0 : 1);
        page.isAnswered = true;
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }

  private WebGatewayBenchmark(LocalCluster cluster, EventLoop loop) throws IOException {
    this.cluster = cluster;
    this.loop = loop;
    tracker = cluster.getAdminClient().getDirectory().shardReplicas().getFirst().getFirst();
    tls =
        SslContextBuilder.forClient()
            .trustManager(InsecureTrustManagerFactory.INSTANCE)
            .endpointIdentificationAlgorithm(null)
            .build();
  }

  public static void main(String[] arguments) throws Exception {
    Path directory = Files.createTempDirectory("sowatch-");
    try (var cluster = LocalCluster.start(new LocalCluster.Settings(directory, 1, 1));
        var threads = new IoThreads(1, 1)) {
      new WebGatewayBenchmark(cluster, threads.getEventLoops().next())
          .runBenchmark(Integer.parseInt(arguments[0]));
    } finally {
      Directories.deleteTree(directory);
    }
  }

  private void runBenchmark(int connectionCount) throws Exception {
    Path directory = cluster.getDirectory();
    new TlsFiles(directory.resolve("web.pem"), directory.resolve("web.key"))
        .generateSelfSigned(List.of("127.0.0.1"), Duration.ofDays(1));
    Credential credential =
        cluster
            .getKeyRing()
            .issueCredential(Role.GATEWAY, 0, Instant.now().plusSeconds(3_600), null);
    SecretFiles.writeSecret(directory.resolve("web.credential"), credential.toText());
    try (Gateway first = startGateway();
        Gateway second = startGateway()) {
      gatewayAddress = first.address;
      addPages(connectionCount / 3);
      double startKilobytes = first.measureKilobytes();
      double startCpuMs = first.readCpuMs();
      int addedCount = connectionCount - pages.size();
      addPages(connectionCount);
      System.out.printf(
          "cpu_ms_per_handshake %.2f%n", (first.readCpuMs() - startCpuMs) / addedCount);
      Thread.sleep(2 * EXCHANGE_INTERVAL_MS);
      for (int i = 0; i < 3; i++) {
        measureCpu(first);
      }
      System.out.printf(
          "kilobytes_per_connection %.1f%n",
          (first.measureKilobytes() - startKilobytes) / addedCount);
      gatewayAddress = second.address;
      measureReturn(first, second);
    }
  }

  private void addPages(int totalCount) throws InterruptedException {
    while (answeredCount.get() < totalCount) {
      while (pages.size() < Math.min(totalCount, answeredCount.get() + 200)) {
        var page = new Page(1_000L + pages.size());
        pages.add(page);
        loop.execute(page::connect);
        int phaseMs = ThreadLocalRandom.current().nextInt(EXCHANGE_INTERVAL_MS);
        loop.scheduleAtFixedRate(page::sendExchange, phaseMs, EXCHANGE_INTERVAL_MS, MILLISECONDS);
      }
      Thread.sleep(10);
    }
  }

  private void measureCpu(Gateway gateway) throws InterruptedException {
    double startCpuMs = gateway.readCpuMs();
    replyCount.set(0);
    Thread.sleep(2 * EXCHANGE_INTERVAL_MS);
    double exchangeMs = (gateway.readCpuMs() - startCpuMs) / replyCount.get();
    System.out.printf(
        "replies %d cpu_us_per_exchange %.0f viewers_per_core %.0f%n",
        replyCount.get(), 1e3 * exchangeMs, EXCHANGE_INTERVAL_MS / exchangeMs);
  }

  /** Also times the echoes of a page that is already on the surviving gateway. */
  private void measureReturn(Gateway killed, Gateway survivor) throws Exception {
    var context = ClientTls.createContext(cluster.getDirectory().resolve("web.pem"));
    URI url = URI.create("wss://" + survivor.address + "/v1/datagrams");
    try (var client = HttpClient.newBuilder().sslContext(context).build();
        var socket = new GatewaySocket(client, url, "192.0.2.1")) {
      killed.close();
      long startMs = MonotonicClock.readMs();
      long maxEchoMs = 0;
      long elapsedMs;
      do {
        long sentMs = MonotonicClock.readMs();
        socket.sendMessage(new byte[0]);
        socket.messages.take();
        maxEchoMs = Math.max(maxEchoMs, MonotonicClock.readMs() - sentMs);
        Thread.sleep(200);
        elapsedMs = MonotonicClock.readMs() - startMs;
      } while (elapsedMs < RECONNECT_SPREAD_MS || answeredCount.get() < pages.size());
      System.out.printf("ms_until_all_answered %d max_echo_ms %d%n", elapsedMs, maxEchoMs);
    }
  }

  private Gateway startGateway() throws IOException {
    PortBlock ports = cluster.reservePorts();
    String config =
        """
        listen_address: %s
        health_address: %s
        stun_ports: [0]
        max_address_connection_count: 1000000
        tls: {certificate_file: web.pem, key_file: web.key}
        credential_file: web.credential
        trackers: {urls: ['%s']}
        """
            .formatted(
                ports.getAddress(0),
                ports.getAddress(1),
                cluster.getAdminSettings().urls().getFirst());
    Path file =
        Files.writeString(Files.createTempFile(cluster.getDirectory(), "web", ".yaml"), config);
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@bin/jvm/common.args",
                "-XX:ActiveProcessorCount=1",
                "-Xms256m",
                "-Xmx256m",
                "-XX:+AlwaysPreTouch",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "web-gateway",
                "--config",
                file.toString())
            .inheritIO()
            .start();
    return new Gateway(process, ports.getAddress(0));
  }

  private static double findNumber(String pattern, String text) {
    return Double.parseDouble(
        Pattern.compile(pattern).matcher(text).results().findFirst().orElseThrow().group(1));
  }
}
