package com.sowatch.tracker.shard;

import static com.sowatch.tracker.shard.DataPlaneCluster.waitForValue;
import static com.sowatch.tracker.shard.DataPlaneCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.sowatch.protocol.Assignment;
import com.sowatch.protocol.Demand;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Holding;
import com.sowatch.protocol.HoldingsUpdate;
import com.sowatch.protocol.Offer;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.RangeSet;
import com.sowatch.protocol.Refusal;
import com.sowatch.protocol.RefusalReason;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.Stamp;
import com.sowatch.protocol.Ticket;
import com.sowatch.protocol.Usage;
import com.sowatch.protocol.auth.AccessPass;
import com.sowatch.protocol.auth.ContentTag;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.auth.TicketSigner;
import com.sowatch.protocol.wire.Datagrams;
import com.sowatch.protocol.wire.ExchangeJson;
import com.sowatch.source.net.FallbackTransport;
import com.sowatch.source.net.UdpSocket;
import com.sowatch.tracker.shard.DataPlaneCluster.Node;
import com.sun.net.httpserver.HttpServer;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HttpsExchangeTest {
  private static DataPlaneCluster cluster;
  private static HttpClient httpClient;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new DataPlaneCluster(directory, 10_000);
    httpClient = cluster.createHttpClient();
  }

  @AfterAll
  static void stopCluster() {
    httpClient.shutdownNow();
    cluster.close();
  }

  @Test
  void everyNodeReturnsTheLeadersList() throws Exception {
    long viewerId = 10;
    for (Node node : cluster.getNodes()) {
      try (TestClient peer = new TestClient(cluster.issueCredential(Role.VIEWER, node.id()))) {
        // Peers on one port would share its one slot.
        var offer = new Offer(8_080 + node.id(), 1, 1, 0, 0, TestClient.OFFER.update());
        peer.callLeader(cluster, Purpose.HEARTBEAT, offer);
        byte[] join = ExchangeJson.encodeExchange(createExchange(Purpose.JOIN, 1));

        var response =
            postExchange(
                node,
                cluster.issueCredential(Role.VIEWER, viewerId).toText(),
                cluster.issuePass(viewerId++, TestClient.TITLE_ID),
                join);

        assertThat(response.statusCode()).isEqualTo(200);
        Assignment assignment =
            ExchangeJson.decodeReply(response.body()).list().assignments().getFirst();
        assertThat(assignment.sourceId()).isEqualTo(node.id());
        assertThat(
                new TicketSigner().isAuthentic(peer.credential.sessionKey(), assignment.ticket()))
            .isTrue();
      }
    }
  }

  @Test
  void trackerWithoutARoutingTableGivesNoRefusalWithoutARoute() throws Exception {
    Node node = cluster.getFollowers().getFirst();
    var context = node.dataPlane().getContext();
    var routing = context.routing;
    context.routing = null;
    try {
      byte[] heartbeat = ExchangeJson.encodeExchange(createExchange(Purpose.HEARTBEAT, 1));
      String credential = cluster.issueCredential(Role.VIEWER, 77).toText();
      assertThat(postExchange(node, credential, heartbeat).statusCode()).isEqualTo(503);
    } finally {
      context.routing = routing;
    }
  }

  @Test
  void exchangeFormGrantsOnlyWhatItsPassGrants() throws Exception {
    Node node = cluster.getNodes().iterator().next();
    String credential = cluster.issueCredential(Role.VIEWER, 39).toText();
    // No peer holds this title, so a granted demand takes no slot from the other tests.
    AccessPass pass = cluster.issuePass(39, TestClient.TITLE_ID + 50);
    AccessPass forged =
        new AccessPass(pass.keyId(), 39, pass.titleId(), pass.expiryEpochSecond(), 1, 2);
    byte[] join =
        new String(ExchangeJson.encodeExchange(createExchange(Purpose.JOIN, 1)), UTF_8)
            .replaceFirst("(title_id\":)\\d+", "$1 " + pass.titleId())
            .getBytes(UTF_8);

    for (AccessPass each : List.of(pass, forged, cluster.issuePass(38, pass.titleId()))) {
      var response = postExchange(node, credential, each.deriveExchangePass(), join);
      assertThat(ExchangeJson.decodeReply(response.body()).refusal().reason())
          .isEqualTo(each.equals(pass) ? RefusalReason.NO_SOURCE : RefusalReason.NOT_GRANTED);
    }
  }

  @Test
  void passForOtherContentUnderTheIdIsRefused() throws Exception {
    int titleId = TestClient.TITLE_ID + 60;
    var registeredTag = new ContentTag(1);
    cluster
        .getNodes()
        .forEach(node -> node.dataPlane().setContentTags(Map.of(titleId, registeredTag)));
    Node node = cluster.getFollowers().getFirst();
    long viewerId = 50;

    for (ContentTag tag : Arrays.asList(registeredTag, new ContentTag(2), null)) {
      boolean isGranted = tag == null || tag.equals(registeredTag);
      for (Demand demand : Arrays.asList(new Demand(titleId, 0, 1, 1, 0, false, false), null)) {
        for (boolean isExchangeForm : List.of(false, true)) {
          AccessPass pass = issuePass(++viewerId, titleId, tag);
          Purpose purpose = demand == null ? Purpose.HEARTBEAT : Purpose.JOIN;
          var exchange = new Exchange(0, 1, 1, purpose, Stamp.NONE, 1, null, demand, Usage.NONE, 0);
          var response =
              postExchange(
                  node,
                  cluster.issueCredential(Role.VIEWER, viewerId).toText(),
                  isExchangeForm ? pass.deriveExchangePass() : pass,
                  ExchangeJson.encodeExchange(exchange));

          Refusal refusal = ExchangeJson.decodeReply(response.body()).refusal();
          assertThat(refusal == null ? null : refusal.reason())
              .as("%s, %s, isExchangeForm=%s", tag, demand, isExchangeForm)
              .isEqualTo(
                  !isGranted
                      ? RefusalReason.NOT_GRANTED
                      : demand == null ? null : RefusalReason.NO_SOURCE);
        }
      }
    }
  }

  @Test
  void ticketInheritsTheTagOfAPassForATitleThatTheCatalogueLacks() throws Exception {
    int titleId = TestClient.TITLE_ID + 70;
    var holdings =
        new HoldingsUpdate(0, 1, true, List.of(new Holding(titleId, RangeSet.of(0, 10))));
    var demand = new Demand(titleId, 0, 1, 1, 0, false, false);
    try (var peer = new TestClient(cluster.issueCredential(Role.VIEWER, 70));
        var viewer = new TestClient(cluster.issueCredential(Role.VIEWER, 71))) {
      peer.callLeader(cluster, Purpose.HEARTBEAT, new Offer(8_070, 1, 1, 0, 0, holdings));
      Stamp echo = Stamp.NONE;
      long sequence = 0;
      for (ContentTag tag : Arrays.asList(new ContentTag(1), new ContentTag(2), null)) {
        viewer.setAccessPass(issuePass(71, titleId, tag));
        var join =
            new Exchange(0, 1, ++sequence, Purpose.JOIN, echo, 1, null, demand, Usage.NONE, 0);

        Reply reply = viewer.callTracker(cluster.waitForLeader().getEndpoint(), join);

        Ticket ticket = reply.list().assignments().getFirst().ticket();
        assertThat(ticket.subject()).isEqualTo(tag == null ? 71 : tag.toTicketSubject());
        echo = reply.acknowledgement().stamp();
      }
    }
  }

  private static AccessPass issuePass(long viewerId, int titleId, ContentTag tag) {
    return cluster
        .keyRing
        .deriveAccessKeys()
        .createSigner()
        .signPass(viewerId, titleId, tag, Instant.now().getEpochSecond() + 600);
  }

  @Test
  void demandNeedsTheSendersOwnUnexpiredPassForItsTitle() throws Exception {
    Credential credential = cluster.issueCredential(Role.VIEWER, 40);
    int titleId = TestClient.TITLE_ID;
    long nowSecond = Instant.now().getEpochSecond();
    AccessPass other = cluster.issuePass(40, titleId + 1);
    List<AccessPass> passes =
        Arrays.asList(
            null,
            other,
            cluster.issuePass(41, titleId),
            new AccessPass(
                other.keyId(),
                40,
                titleId,
                other.expiryEpochSecond(),
                other.macHigh(),
                other.macLow()),
            cluster.keyRing.deriveAccessKeys().createSigner().signPass(40, titleId, nowSecond),
            KeyRing.generate()
                .deriveAccessKeys()
                .createSigner()
                .signPass(40, titleId, nowSecond + 999));
    long sequence = 0;
    try (TestClient viewer = new TestClient(credential)) {
      for (AccessPass pass : passes) {
        viewer.setAccessPass(pass);
        for (Purpose purpose :
            List.of(Purpose.JOIN, Purpose.REFRESH, Purpose.REPAIR, Purpose.HEARTBEAT)) {
          for (boolean isFallback : List.of(false, true)) {
            var demand = new Demand(titleId, 0, 1, 1, 0, false, isFallback);
            var exchange =
                new Exchange(0, 1, ++sequence, purpose, Stamp.NONE, 1, null, demand, Usage.NONE, 0);
            Reply expected =
                Reply.refuse(exchange, new Refusal(RefusalReason.NOT_GRANTED, 2_000), null);

            assertThat(viewer.callTracker(cluster.waitForLeader().getEndpoint(), exchange))
                .isEqualTo(expected);
            byte[] body = ExchangeJson.encodeExchange(exchange);
            var response =
                postExchange(cluster.getFollowers().getFirst(), credential.toText(), pass, body);
            assertThat(ExchangeJson.decodeReply(response.body())).isEqualTo(expected);
          }
        }
      }
    }
  }

  @Test
  void badRequestsGetTheirStatus() throws Exception {
    Node node = cluster.waitForLeader();
    byte[] join = ExchangeJson.encodeExchange(createExchange(Purpose.JOIN, 1));
    String viewer = cluster.issueCredential(Role.VIEWER, 20).toText();
    Map<String, Integer> expectedStatuses =
        Map.of(
            "",
            401,
            cluster.keyRing.issueCredential(Role.VIEWER, 20, Instant.EPOCH, null).toText(),
            401,
            KeyRing.generate()
                .issueCredential(Role.VIEWER, 20, Instant.now().plusSeconds(999), null)
                .toText(),
            401,
            cluster.issueCredential(Role.OPERATOR, 20).toText(),
            403,
            cluster.issueCredential(Role.ACCOUNT, 20).toText(),
            403,
            cluster.issueCredential(Role.SERVER, 20).toText(),
            403);

    for (var expected : expectedStatuses.entrySet()) {
      assertThat(postExchange(node, expected.getKey(), join).statusCode())
          .isEqualTo(expected.getValue());
    }
    assertThat(postExchange(node, viewer, Arrays.copyOf(join, 50)).statusCode()).isEqualTo(400);
    assertThat(postExchange(node, viewer, new byte[70_000]).statusCode()).isEqualTo(413);
  }

  @Test
  void transportFallsBackWhileUdpIsSilentAndThenReturns() throws Exception {
    EventLoopGroup loops = new MultiThreadIoEventLoopGroup(1, UdpSocket.createIoHandlerFactory());
    EventLoop loop = loops.next();
    AtomicLong nowMs = new AtomicLong();
    AtomicLong sequence = new AtomicLong();
    AtomicBoolean isHttpsUsed = new AtomicBoolean();
    Supplier<HttpClient> clientFactory =
        () -> {
          isHttpsUsed.set(true);
          return httpClient;
        };
    try (var silentSocket = new DatagramSocket(DataPlaneCluster.ANY_LOOPBACK_PORT);
        var viewer = new TestClient(cluster.issueCredential(Role.VIEWER, 30));
        var transport =
            new FallbackTransport(
                UdpSocket.bind(loop, DataPlaneCluster.ANY_LOOPBACK_PORT, UdpSocket.Capacity.SMALL),
                viewer.credential,
                clientFactory,
                nowMs::get,
                viewer)) {
      Endpoint blocked =
          Endpoint.fromAddress(silentSocket.getLocalAddress(), silentSocket.getLocalPort());
      Consumer<Endpoint> sendHeartbeat =
          tracker ->
              loop.submit(() ->
                      transport.send(
                          tracker, createExchange(Purpose.HEARTBEAT, sequence.incrementAndGet())))
                  .syncUninterruptibly();
      loop.submit(() -> transport.setUrls(List.of(cluster.getFollowers().getFirst().getUrl())))
          .sync();
      for (int i = 0; i < 4; i++) {
        sendHeartbeat.accept(blocked);
        nowMs.addAndGet(250);
      }
      assertThat(isHttpsUsed).isFalse();

      sendHeartbeat.accept(blocked);
      Reply reply =
          waitForValue("a reply", () -> viewer.getUnreadReplies().stream().findAny().orElse(null));
      assertThat(reply.acknowledgement()).isNotNull();

      nowMs.addAndGet(10_000);
      sendHeartbeat.accept(cluster.waitForLeader().getEndpoint());
      waitUntil(
          "the replies to the heartbeat and the probe",
          () -> viewer.getUnreadReplies().size() == 3);
      sendHeartbeat.accept(cluster.waitForLeader().getEndpoint());
      waitUntil("the reply over UDP", () -> viewer.getUnreadReplies().size() == 4);
      sendHeartbeat.accept(blocked);
      byte[] buffer = new byte[Datagrams.MAX_BYTES];
      silentSocket.setSoTimeout(60_000);
      // Four unanswered exchanges and one probe precede the last exchange.
      for (int i = 0; i < 6; i++) {
        silentSocket.receive(new DatagramPacket(buffer, buffer.length));
      }
    } finally {
      loops.shutdownGracefully(0, 5, TimeUnit.SECONDS).sync();
    }
  }

  @Test
  void firstListRequestIsPostedAfterOneUnansweredDatagram() throws Exception {
    EventLoopGroup loops = new MultiThreadIoEventLoopGroup(1, UdpSocket.createIoHandlerFactory());
    EventLoop loop = loops.next();
    try (var silentSocket = new DatagramSocket(DataPlaneCluster.ANY_LOOPBACK_PORT);
        var viewer = new TestClient(cluster.issueCredential(Role.VIEWER, 31));
        var transport =
            new FallbackTransport(
                UdpSocket.bind(loop, DataPlaneCluster.ANY_LOOPBACK_PORT, UdpSocket.Capacity.SMALL),
                viewer.credential,
                () -> httpClient,
                () -> 0,
                viewer)) {
      Endpoint blocked =
          Endpoint.fromAddress(silentSocket.getLocalAddress(), silentSocket.getLocalPort());

      loop.execute(() -> {
        transport.setUrls(List.of(cluster.getFollowers().getFirst().getUrl()));
        transport.send(blocked, createExchange(Purpose.JOIN, 1));
      });

      Reply reply =
          waitForValue("a reply", () -> viewer.getUnreadReplies().stream().findAny().orElse(null));
      assertThat(reply.sequence()).isOne();
    } finally {
      loops.shutdownGracefully(0, 5, TimeUnit.SECONDS).sync();
    }
  }

  @Test
  void transportLeavesATrackerThatReachesNoLeader() throws Exception {
    EventLoopGroup loops = new MultiThreadIoEventLoopGroup(1, UdpSocket.createIoHandlerFactory());
    EventLoop loop = loops.next();
    Set<String> requestedHosts = ConcurrentHashMap.newKeySet();
    HttpServer isolated = HttpServer.create(DataPlaneCluster.ANY_LOOPBACK_PORT, 0);
    isolated.createContext(
        "/",
        request -> {
          requestedHosts.add(request.getRequestHeaders().getFirst("Host"));
          request.sendResponseHeaders(504, -1);
          request.close();
        });
    isolated.start();
    int port = isolated.getAddress().getPort();
    var sequence = new AtomicLong();
    try (var silentSocket = new DatagramSocket(DataPlaneCluster.ANY_LOOPBACK_PORT);
        var viewer = new TestClient(cluster.issueCredential(Role.VIEWER, 32));
        var transport =
            new FallbackTransport(
                UdpSocket.bind(loop, DataPlaneCluster.ANY_LOOPBACK_PORT, UdpSocket.Capacity.SMALL),
                viewer.credential,
                () -> httpClient,
                () -> 1_000 * sequence.get(),
                viewer)) {
      Endpoint blocked =
          Endpoint.fromAddress(silentSocket.getLocalAddress(), silentSocket.getLocalPort());
      loop.execute(() ->
          transport.setUrls(
              List.of(
                  URI.create("http://127.0.0.1:" + port), URI.create("http://localhost:" + port))));

      int hostCount =
          waitForValue(
              "a request to each URL",
              () -> {
                loop.execute(() ->
                    transport.send(
                        blocked, createExchange(Purpose.HEARTBEAT, sequence.incrementAndGet())));
                return requestedHosts.size() < 2 ? null : requestedHosts.size();
              });

      assertThat(hostCount).isEqualTo(2);
    } finally {
      isolated.stop(0);
      loops.shutdownGracefully(0, 5, TimeUnit.SECONDS).sync();
    }
  }

  @Test
  void credentialIsNeverPostedInTheClearBeyondLoopback() {
    ExchangeJson.checkUrl(URI.create("http://127.0.0.1:80"));
    for (String url :
        List.of("http://tracker.example", "http://127.0.0.1.example", "tracker:443")) {
      assertThatIllegalArgumentException().isThrownBy(() -> ExchangeJson.checkUrl(URI.create(url)));
    }
  }

  private static Exchange createExchange(Purpose purpose, long sequence) {
    Demand demand = purpose.isListRequest() ? TestClient.DEMAND : null;
    return new Exchange(0, 1, sequence, purpose, Stamp.NONE, 1, null, demand, Usage.NONE, 0);
  }

  private static HttpResponse<byte[]> postExchange(Node node, String credential, byte[] body)
      throws Exception {
    return postExchange(node, credential, null, body);
  }

  private static HttpResponse<byte[]> postExchange(
      Node node, String credential, AccessPass pass, byte[] body) throws Exception {
    return httpClient.send(
        HttpRequest.newBuilder(
                URI.create(ExchangeJson.resolveBaseUrl(node.getUrl(), pass) + ExchangeJson.PATH))
            .header("Authorization", "Bearer " + credential)
            .POST(HttpRequest.BodyPublishers.ofByteArray(body))
            .build(),
        HttpResponse.BodyHandlers.ofByteArray());
  }
}
