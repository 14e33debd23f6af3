package com.sowatch.cli.web;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sowatch.http.TlsFiles;
import com.sowatch.launcher.LocalCluster;
import com.sowatch.launcher.LocalDelivery;
import com.sowatch.launcher.LocalWebGateway;
import com.sowatch.protocol.Acknowledgement;
import com.sowatch.protocol.Assignment;
import com.sowatch.protocol.Connectivity;
import com.sowatch.protocol.Demand;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Holding;
import com.sowatch.protocol.HoldingsUpdate;
import com.sowatch.protocol.KeyFingerprint;
import com.sowatch.protocol.Offer;
import com.sowatch.protocol.Probe;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.RangeSet;
import com.sowatch.protocol.Reachability;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.Signal;
import com.sowatch.protocol.Stamp;
import com.sowatch.protocol.TrackerMessage;
import com.sowatch.protocol.Usage;
import com.sowatch.protocol.auth.AccessPass;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.auth.SecretFiles;
import com.sowatch.protocol.auth.TicketText;
import com.sowatch.protocol.content.TitleDescriptor;
import com.sowatch.protocol.tls.ClientTls;
import com.sowatch.protocol.wire.ClientCodec;
import com.sowatch.server.account.AccountConfig;
import com.sowatch.server.publishing.Publisher;
import com.sowatch.server.web.WebGateway;
import com.sowatch.server.web.WebGatewayConfig;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a page does, against a real tracker, server and account service. */
@Timeout(120)
class WebGatewayTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(GatewaySocket.TIMEOUT_SECONDS);
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  private static final Endpoint ANY_PORT = Endpoint.fromAddress(LOOPBACK, 0);
  private static final byte[] CONTENT = new byte[300_000];
  private static final int MAX_CONNECTION_COUNT = 3;

  @TempDir private static Path directory;
  private static LocalCluster cluster;
  private static LocalWebGateway launchedGateway;
  private static URI accountUri;
  private static TlsFiles tls;
  private static HttpClient client;
  private static TitleDescriptor descriptor;
  private static Endpoint tracker;
  private static long lastPeerId = 1_000;

  private final List<AutoCloseable> resources = new ArrayList<>();
  private final ClientCodec codec = new ClientCodec();

  /** The protocol state of one browser. */
  private final class Page {
    final long peerId = ++lastPeerId;
    final Credential credential = issueCredential(cluster.getKeyRing(), Role.VIEWER, peerId);
    GatewaySocket socket;
    Stamp stamp = Stamp.NONE;
    Endpoint mapping;
    long cookie;
    long sequence;

    Page(GatewaySocket socket) {
      this.socket = socket;
    }

    /** Repeats exchanges until one with both cookies has a reply that meets {@code condition}. */
    Reply callShard(Offer offer, Demand demand, Predicate<Reply> condition) {
      return waitFor(
          () -> tryExchange(offer, demand),
          reply ->
              reply != null && reply.acknowledgement().mapping() == null && condition.test(reply));
    }

    TrackerMessage pollMessage() throws Exception {
      byte[] sealed = socket.messages.poll(1, TimeUnit.SECONDS);
      return sealed == null
          ? null
          : codec.openMessage(credential.sessionKey(), ByteBuffer.wrap(sealed));
    }

    private Reply tryExchange(Offer offer, Demand demand) throws Exception {
      var connectivity = new Connectivity(Reachability.WEBRTC, cookie, false, null, null);
      Purpose purpose = demand == null ? Purpose.HEARTBEAT : Purpose.REPAIR;
      var exchange =
          new Exchange(
              0,
              1,
              ++sequence,
              purpose,
              stamp,
              1,
              offer,
              demand,
              Usage.NONE,
              0,
              false,
              connectivity);
      Instant expiry = Instant.now().plusSeconds(600);
      String pass =
          cluster
              .getKeyRing()
              .deriveAccessKeys()
              .issuePass(peerId, descriptor.title().id(), expiry);
      socket.sendDatagram(
          tracker, codec.sealExchange(credential, AccessPass.parse(pass), exchange));
      for (TrackerMessage message = pollMessage(); message != null; message = pollMessage()) {
        if (message instanceof Reply reply && reply.sequence() == sequence) {
          return applyReply(reply);
        }
      }
      return null;
    }

    private Reply applyReply(Reply reply) {
      Acknowledgement acknowledgement = reply.acknowledgement();
      if (acknowledgement == null) {
        return null;
      }
      stamp = acknowledgement.stamp();
      if (acknowledgement.mapping() != null) {
        mapping = acknowledgement.mapping().endpoint();
        cookie = acknowledgement.mapping().cookie();
      }
      return acknowledgement.isEchoFresh() ? reply : null;
    }
  }

  @BeforeAll
  static void startCluster() throws Exception {
    new Random(1).nextBytes(CONTENT);
    cluster = LocalCluster.start(new LocalCluster.Settings(directory, 1, 1));
    List<LocalWebGateway> gateways = LocalWebGateway.startGateways(cluster, LOOPBACK, 1);
    launchedGateway = gateways.getFirst();
    var delivery =
        LocalDelivery.start(
            cluster, List.of(LOOPBACK), 20, LocalWebGateway.createSettings(gateways));
    accountUri = delivery.getAccountUri();
    Path file = Files.write(directory.resolve("film"), CONTENT);
    Publisher.publishFile(
        cluster.getAdminClient(), file, delivery.getContentDirectory(), "film", 100_000, 2e5);
    tls = new TlsFiles(directory.resolve("web.pem"), directory.resolve("web.key"));
    tls.generateSelfSigned(List.of("127.0.0.1"), Duration.ofDays(1));
    client =
        HttpClient.newBuilder().sslContext(ClientTls.createContext(tls.certificateFile())).build();
    String credential = issueCredential(cluster.getKeyRing(), Role.VIEWER, ++lastPeerId).toText();
    URI url = accountUri.resolve("/v1/descriptor?title=film");
    descriptor =
        TitleDescriptor.fromJson(
            waitFor(
                    () -> sendRequest("GET", url, "Authorization", "Bearer " + credential),
                    response -> response.statusCode() == 200)
                .body());
    tracker = descriptor.trackers().shardReplicas().getFirst().getFirst();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    try (var _ = cluster) {
      client.shutdownNow();
    }
  }

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources.reversed()) {
      resource.close();
    }
  }

  @Test
  void pageFindsTheGatewayAndFetchesWithoutAPreflight() throws Exception {
    HttpResponse<byte[]> settings = sendRequest("GET", accountUri.resolve("/v1/web-settings"));
    assertThat(settings.body())
        .asString()
        .contains(launchedGateway.url().toString(), "http://{address}:{port}/");
    Assignment assignment =
        new Page(connect(launchedGateway.url(), "192.0.2.1"))
            .callShard(null, createDemand(2), reply -> reply.list() != null)
            .list()
            .assignments()
            .getFirst();
    String url =
        "http://%s/v1/titles/%d/pieces/2".formatted(assignment.endpoint(), descriptor.title().id());

    var ticketed =
        sendRequest(
            "GET", URI.create(url + "?ticket=" + TicketText.formatTicket(assignment.ticket())));
    var direct =
        sendRequest(
            "GET", URI.create(url + "?pass=" + descriptor.accessPass()), "Range", "bytes=9-");
    var refused = sendRequest("GET", URI.create(url + "?pass=wrong"));
    var unauthorized = sendRequest("GET", accountUri.resolve("/v1/descriptor?title=film"));
    var preflight = sendRequest("OPTIONS", accountUri.resolve("/v1/descriptor?title=film"));

    assertThat(ticketed.body()).isEqualTo(Arrays.copyOfRange(CONTENT, 200_000, 300_000));
    assertThat(direct.body()).isEqualTo(Arrays.copyOfRange(CONTENT, 200_009, 300_000));
    assertThat(List.of(refused, unauthorized, preflight))
        .map(HttpResponse::statusCode)
        .containsExactly(403, 401, 204);
    assertThat(List.of(settings, ticketed, direct, refused, unauthorized, preflight))
        .allSatisfy(response ->
            assertThat(response.headers().firstValue("Access-Control-Allow-Origin")).contains("*"));
  }

  @Test
  void pagesSignalThroughTheShardAndKeepTheirMappingAcrossGateways() throws Exception {
    var source = new Page(connect(startGateway().getUri(), "192.0.2.1"));
    var viewer = new Page(connect(startGateway().getUri(), "192.0.2.2"));
    var holding = new Holding(descriptor.title().id(), RangeSet.of(0, 1));
    var offer = new Offer(9, 1, 1, 0, 1_000, new HoldingsUpdate(0, 1, true, List.of(holding)));
    source.callShard(offer, null, _ -> true);
    Endpoint firstMapping = source.mapping;
    source.socket.close();
    source.socket = connect(startGateway().getUri(), "192.0.2.1");

    TrackerMessage received =
        waitFor(
            () -> {
              source.callShard(offer, null, _ -> true);
              Reply reply = viewer.callShard(null, createDemand(0), each -> each.list() != null);
              long leaseId = reply.list().assignments().getFirst().ticket().leaseId();
              var signal =
                  new Signal(
                      leaseId,
                      viewer.peerId,
                      Endpoint.parse("203.0.113.9:5000"),
                      null,
                      new KeyFingerprint(1, 2, 3, 4),
                      "abcd",
                      "p".repeat(24));
              viewer.socket.sendDatagram(tracker, codec.sealSignal(viewer.credential, signal));
              TrackerMessage message = source.pollMessage();
              return message == null || message instanceof Signal ? message : source.pollMessage();
            },
            Signal.class::isInstance);

    assertThat(((Signal) received).endpoint()).isEqualTo(Endpoint.parse("192.0.2.2:5000"));
    assertThat(source.mapping).isEqualTo(firstMapping);
    assertThat(firstMapping.withPort(0)).isEqualTo(Endpoint.parse("192.0.2.1:0"));
  }

  @Test
  void relaysOnlyToTrackersWhichAnswerNoProbe() throws Exception {
    WebGateway gateway = startGateway();
    var page = new Page(connect(gateway.getUri(), "192.0.2.1"));
    try (var other = new DatagramSocket(0, LOOPBACK)) {
      Endpoint otherEndpoint = ANY_PORT.withPort(other.getLocalPort());
      page.socket.sendDatagram(otherEndpoint, codec.sealProbe(page.credential, new Probe(1, true)));
      page.socket.sendDatagram(tracker, codec.sealProbe(page.credential, new Probe(1, true)));
      page.socket.sendMessage(new byte[0]);

      assertThat(page.socket.messages.take()).isEmpty();
      assertThat(readHealth(gateway, "/metrics").body())
          .asString()
          .contains("outcome=\"unknown_tracker\"} 1.0", "outcome=\"to_tracker\"} 1.0");
      assertThat(page.pollMessage()).isNull();
    }
  }

  @Test
  void greetingNamesAStunPortThatReflects() throws Exception {
    String greeting = connect(startGateway().getUri(), "192.0.2.7").awaitGreeting();
    assertThat(greeting)
        .matches("\\{\"address\":\"192.0.2.7\",\"stun_urls\":\\[(,?\"stun:127.0.0.1:\\d+\"){2}]}");
    int port = Integer.parseInt(greeting.replaceAll(".*:(\\d+)\"]}", "$1"));
    byte[] request = HexFormat.of().parseHex("000100002112a442" + "07".repeat(12));
    var response = new DatagramPacket(new byte[100], 100);

    try (var socket = new DatagramSocket(0, LOOPBACK)) {
      socket.send(new DatagramPacket(request, request.length, LOOPBACK, port));
      socket.setSoTimeout((int) TIMEOUT.toMillis());
      socket.receive(response);

      assertThat(ByteBuffer.wrap(response.getData()).getChar(26) ^ 0x2112)
          .isEqualTo(socket.getLocalPort());
    }
  }

  @Test
  void refusesWithARetryTimeWhileFull() throws Exception {
    WebGateway gateway = startGateway();
    GatewaySocket first = connect(gateway.getUri(), "192.0.2.1");
    connect(gateway.getUri(), "192.0.2.1");
    assertClosed(openSocket(gateway.getUri(), "192.0.2.1"), 1_013);
    connect(gateway.getUri(), "192.0.2.2");
    assertClosed(openSocket(gateway.getUri(), "192.0.2.3"), 1_013);
    assertThat(readHealth(gateway, "/readyz").statusCode()).isEqualTo(503);

    first.close();
    waitUntilReady(gateway);
    assertThat(connect(gateway.getUri(), "192.0.2.1").isClosed()).isFalse();
  }

  @Test
  void closesWithARetryTimeOnBadInputAndAtItsStop() throws Exception {
    WebGateway gateway = startGateway();
    resources.remove(gateway);
    GatewaySocket malformed = connect(gateway.getUri(), "192.0.2.1");
    GatewaySocket frequent = connect(gateway.getUri(), "192.0.2.2");
    GatewaySocket correct = connect(gateway.getUri(), "192.0.2.3");

    try (gateway) {
      malformed.sendDatagram(tracker, ByteBuffer.allocate(200));
      while (!frequent.isClosed()) {
        frequent.sendMessage(new byte[0]);
        frequent.messages.poll(100, TimeUnit.MILLISECONDS);
      }
      assertClosed(malformed, 1_003);
      assertClosed(frequent, 1_008);
    }
    assertClosed(correct, 1_012);
  }

  @Test
  void refusesUntilItsCredentialIsReplacedByAValidOne() throws Exception {
    Path file = directory.resolve("replaced.credential");
    SecretFiles.writeSecret(file, issueCredential(KeyRing.generate(), Role.GATEWAY, 0).toText());
    WebGateway gateway = startGateway(file);
    assertClosed(openSocket(gateway.getUri(), "192.0.2.1"), 1_013);

    SecretFiles.updateSecret(file, issueCredential(cluster.getKeyRing(), Role.GATEWAY, 0).toText());
    waitUntilReady(gateway);

    assertThat(
            new Page(connect(gateway.getUri(), "192.0.2.1"))
                .callShard(null, null, _ -> true)
                .refusal())
        .isNull();
  }

  private WebGateway startGateway() throws IOException {
    WebGateway gateway = startGateway(directory.resolve("web-gateway.credential"));
    waitUntilReady(gateway);
    return gateway;
  }

  private WebGateway startGateway(Path credentialFile) throws IOException {
    WebGateway gateway =
        WebGateway.start(
            new WebGatewayConfig(
                ANY_PORT,
                tls,
                credentialFile,
                cluster.getAdminSettings(),
                List.of(0, 0),
                null,
                100,
                600,
                MAX_CONNECTION_COUNT,
                MAX_CONNECTION_COUNT - 1,
                List.of("127.0.0.1"),
                AccountConfig.ForwardedHeader.X_FORWARDED_FOR,
                0,
                ANY_PORT,
                null));
    resources.add(gateway);
    return gateway;
  }

  private GatewaySocket connect(URI url, String address) throws Exception {
    GatewaySocket socket = openSocket(url, address);
    socket.awaitGreeting();
    return socket;
  }

  private GatewaySocket openSocket(URI url, String address) {
    var socket = new GatewaySocket(client, url, address);
    resources.add(socket);
    return socket;
  }

  private static void assertClosed(GatewaySocket socket, int expectedCode) throws Exception {
    assertThat(socket.awaitClose().code()).isEqualTo(expectedCode);
    assertThat(Integer.parseInt(socket.awaitClose().reason())).isPositive();
  }

  private static Demand createDemand(int piece) {
    return new Demand(descriptor.title().id(), piece, 1, 1, 0, false, false);
  }

  private static Credential issueCredential(KeyRing keys, Role role, long peerId) {
    return keys.issueCredential(role, peerId, Instant.now().plusSeconds(3_600), null);
  }

  private static void waitUntilReady(WebGateway gateway) {
    waitFor(() -> readHealth(gateway, "/readyz").statusCode(), status -> status == 200);
  }

  private static HttpResponse<byte[]> readHealth(WebGateway gateway, String path) throws Exception {
    return sendRequest("GET", URI.create("http://" + gateway.getHealthAddress() + path));
  }

  private static HttpResponse<byte[]> sendRequest(String method, URI url, String... headers)
      throws Exception {
    var request =
        HttpRequest.newBuilder(url)
            .version(HttpClient.Version.HTTP_1_1)
            .header("Origin", "https://page.example");
    for (int i = 0; i < headers.length; i += 2) {
      request.header(headers[i], headers[i + 1]);
    }
    return client.send(
        request.method(method, HttpRequest.BodyPublishers.noBody()).build(),
        HttpResponse.BodyHandlers.ofByteArray());
  }

  private static <T> T waitFor(Callable<T> supplier, Predicate<T> condition) {
    return await().atMost(TIMEOUT).pollInSameThread().until(supplier, condition);
  }
}
