package com.sowatch.tracker.map;

import static com.sowatch.tracker.map.TestCluster.CREDENTIAL;
import static com.sowatch.tracker.map.TestCluster.NETWORK;
import static com.sowatch.tracker.map.TestCluster.createDocument;
import static com.sowatch.tracker.map.TestCluster.formatCosts;
import static com.sowatch.tracker.map.TestCluster.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sowatch.alto.MapSources;
import com.sowatch.http.Access;
import com.sowatch.http.HttpService;
import com.sowatch.protocol.Endpoint;
import com.sowatch.tracker.map.MapClient.ChangeOptions;
import com.sowatch.tracker.map.TestCluster.Node;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MapFollowTest {
  private static final String IDLE_STREAM =
      ",'u':{'uri':'idle/stream','media-type':'text/event-stream','uses':['n','c'],"
          + "'accepts':'application/alto-updatestreamparams+json'}";

  @TempDir Path directory;
  private final Map<String, String> documents = new ConcurrentHashMap<>();
  private TestCluster cluster;
  private Node node;
  private final CountDownLatch directoryStall = new CountDownLatch(1);
  private volatile boolean isDirectoryStalled;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new TestCluster(directory.resolve("follower"), 3);
    node = cluster.nodes.get(2);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  private String getFollowStatus() throws IOException {
    return node.client.getStatus().upstreams().get(MapSources.OPERATOR).status();
  }

  @Test
  void clusterFollowsAnotherOverAnUpdateStreamAcrossFailover() throws Exception {
    try (TestCluster upstreamCluster = new TestCluster(directory.resolve("upstream"), 1)) {
      Node upstream = upstreamCluster.nodes.getFirst();
      upstream.pushFullMaps(3);
      URI url = upstream.url.resolve("/alto/directory");

      assertThatThrownBy(
              () -> node.client.setSubscription(null, new Subscription("s", url, 1, null, null)))
          .hasMessageContaining("HTTP status 401");
      node.client.setSubscription(null, new Subscription("s", url, 1, CREDENTIAL, null));
      cluster.assertConverges(1, 3);
      upstream.client.pushMaps(
          createDocument("{'network-map':{'b':null,'c':{'ipv6':['::/0']}}}", true),
          createDocument("{'cost-map':{'a:1':{'a:2':4},'c':{'c':2}}}", true),
          null,
          ChangeOptions.NONE);
      cluster.assertConverges(2, 4);
      assertThatThrownBy(() -> node.pushCostPatch(9)).hasMessageContaining("follow --stop");

      cluster.nodes.getFirst().stopNode();
      upstream.pushCostPatch(5);
      cluster.leaderIndex = 1;

      cluster.assertConverges(3, 5);
      assertThat(node.getTopology().getMaps()).isEqualTo(upstream.getTopology().getMaps());
      assertThat(getFollowStatus()).isEqualTo("streaming");
      node.client.setSubscription(null, null);
      assertThat(node.pushCostPatch(9)).isEqualTo(4);
    }
  }

  /** Follows a server of {@code documents}, whose directory also has {@code otherResources}. */
  private HttpService followStaticServer(String otherResources) throws IOException {
    documents.put(
        "directory",
        "{'resources':{'n':{'uri':'n','media-type':'application/alto-networkmap+json'},"
            + "'c':{'uri':'c','media-type':'application/alto-costmap+json'}"
            + otherResources
            + "}}");
    documents.put("n", NETWORK);
    documents.put("c", formatCosts(3));
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    HttpService upstream = new HttpService(address, null, _ -> null);
    upstream.addRoute(
        "GET",
        "/{name}",
        Access.PUBLIC,
        call -> {
          if (call.getPathParameter("name").equals("directory") && isDirectoryStalled) {
            directoryStall.countDown();
            Thread.sleep(Long.MAX_VALUE);
          }
          String json = documents.get(call.getPathParameter("name")).replace('\'', '"');
          call.sendBytes(200, "application/json", json.getBytes(UTF_8));
        });
    upstream.addRoute(
        "POST",
        "/empty/stream",
        Access.PUBLIC,
        call -> call.sendBytes(200, "text/event-stream", new byte[0]));
    upstream.addRoute(
        "POST",
        "/invalid/stream",
        Access.PUBLIC,
        call ->
            call.sendBytes(200, "text/event-stream", "event: ping\ndata: 1\n\n".getBytes(UTF_8)));
    upstream.addRoute(
        "POST",
        "/idle/stream",
        Access.PUBLIC,
        call -> {
          var output = call.startStream("text/event-stream");
          while (true) {
            String events = Objects.requireNonNullElse(documents.remove("events"), ":\n");
            output.write(events.replace('\'', '"').getBytes(UTF_8));
            output.flush();
            Thread.sleep(100);
          }
        });
    upstream.start();
    URI url = URI.create("http://127.0.0.1:" + upstream.getLocalAddress().getPort() + "/directory");
    node.client.setSubscription(null, new Subscription("s", url, 1, null, null));
    return upstream;
  }

  @Test
  void serverThatRefusesItsUpdateStreamIsPolled() throws Exception {
    String stream =
        ",'u':{'uri':'u','media-type':'text/event-stream','uses':['n','c'],"
            + "'accepts':'application/alto-updatestreamparams+json'}";
    try (var _ = followStaticServer(stream)) {
      cluster.assertConverges(1, 3);
      waitUntil(() -> getFollowStatus().endsWith("HTTP status 405; polling meanwhile"));

      documents.put("c", formatCosts(5));
      cluster.assertConverges(2, 5);
    }
  }

  @Test
  void pollingKeepsTheLastGoodMapsWhileTheUpstreamIsInvalid() throws Exception {
    try (var _ = followStaticServer("")) {
      cluster.assertConverges(1, 3);

      documents.put("c", formatCosts(4).substring(0, 110));
      waitUntil(() -> getFollowStatus().contains("truncated"));
      cluster.assertConverges(1, 3);

      documents.put("c", formatCosts(5));
      cluster.assertConverges(2, 5);
    }
  }

  @Test
  void altoRoutesUseTheStandardMediaTypesAndErrors() throws Exception {
    node.pushFullMaps(3);

    var response = node.admin.sendRequest("/alto/cost-map", _ -> {});

    assertThat(response.headers().allValues("Content-Type"))
        .containsExactly("application/alto-costmap+json");
    assertThat(new String(response.body().readAllBytes(), UTF_8)).contains("\"a:2\":3");
    assertThatThrownBy(() ->
            node.admin.sendRequest(
                "/alto/updates", request -> request.POST(BodyPublishers.ofString("{}"))))
        .hasMessage("{\"meta\":{\"code\":\"E_MISSING_FIELD\",\"field\":\"add\"}}\n");
  }

  @Test
  void serverWhoseStreamDeliversNothingIsPolled() throws Exception {
    try (var _ =
        followStaticServer(
            ",'u':{'uri':'empty/stream','media-type':'text/event-stream','uses':['n','c'],"
                + "'accepts':'application/alto-updatestreamparams+json'}")) {
      cluster.assertConverges(1, 3);
    }
  }

  @Test
  void numberedPushDoesNotReplaceAFollowedSource() throws Exception {
    try (var _ = followStaticServer("")) {
      cluster.assertConverges(1, 3);
      assertThatThrownBy(() ->
              node.client.pushMaps(
                  createDocument(NETWORK, false),
                  createDocument(formatCosts(4), false),
                  null,
                  new ChangeOptions(null, 10L, null)))
          .hasMessageContaining("follow --stop");
    }
  }

  @Test
  void deposedFollowerCannotPublishWhatItReceivedEarlier() throws Exception {
    try (var _ = followStaticServer("")) {
      cluster.assertConverges(1, 3);
      waitUntil(() -> getFollowStatus().equals("polling"));
      Node deposed = cluster.nodes.getFirst();
      try {
        deposed.pauseLatch = new CountDownLatch(1);
        documents.put("c", formatCosts(200));
        waitUntil(() -> deposed.isReadPaused);
        // A paused process does not learn that its session has ended.
        deposed.staleTable = Map.copyOf(cluster.table);
        cluster.leaderIndex = 1;
        cluster.assertConverges(2, 200);
        documents.put("c", formatCosts(3));
        cluster.assertConverges(3, 3);
        // Only a new connection is left to tell that the deposed follower has finished its attempt.
        documents.put("directory", "{}");
      } finally {
        deposed.pauseLatch.countDown();
      }

      var subscriptions = new Subscriptions(cluster.nodes.get(1));
      waitUntil(() ->
          node.getTopology().getVersion() > 3
              || subscriptions.getLocalStatus(MapSources.OPERATOR).startsWith("retrying"));
      cluster.assertConverges(3, 3);
    }
  }

  @Test
  void updateStreamEndsWithItsCredential() throws Exception {
    node.pushFullMaps(3);
    var body = createDocument("{'add':{'c':{'resource-id':'cost-map'}}}", false).body();
    try (var reader =
        new BufferedReader(
            new InputStreamReader(
                node.admin.sendRequest("/alto/updates", request -> request.POST(body)).body(),
                UTF_8))) {
      cluster.isCredentialValid = false;
      assertThatThrownBy(() -> reader.lines().anyMatch(": keep-alive"::equals))
          .isInstanceOf(UncheckedIOException.class);
    }
  }

  @Test
  void serverWhoseStreamDeliversOnlyKeepAlivesIsPolled() throws Exception {
    try (var _ = followStaticServer(IDLE_STREAM)) {
      cluster.assertConverges(1, 3);
      documents.put("c", formatCosts(5));
      cluster.assertConverges(2, 5);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", IDLE_STREAM})
  void changedDirectoryIsFollowed(String streamResource) throws Exception {
    queueFullMapEvents(3);
    try (var _ = followStaticServer(streamResource)) {
      cluster.assertConverges(1, 3);
      documents.put("d", formatCosts(5));
      documents.put(
          "directory", documents.get("directory").replace("'c':{'uri':'c'", "'d':{'uri':'d'"));
      cluster.assertConverges(2, 5);
    }
  }

  @Test
  void streamedPrefixMoveWithoutNewCostsIsPublished() throws Exception {
    queueFullMapEvents(3);
    try (var _ = followStaticServer(IDLE_STREAM)) {
      cluster.assertConverges(1, 3);
      String moved = NETWORK.replace("192.0.2.0/25", "198.51.100.0/25");
      documents.put("n", moved);
      documents.put("events", "event: application/json,n\ndata: " + moved + "\n\n");

      cluster.assertConverges(2, 3);
      Endpoint address = Endpoint.fromAddress(InetAddress.ofLiteral("198.51.100.1"), 0);
      assertThat(node.getTopology().findGroup(address.addressHigh(), address.addressLow()))
          .isZero();
    }
  }

  private void queueFullMapEvents(int cost) {
    documents.put(
        "events",
        "event: application/json,n\ndata: %s\n\nevent: application/json,c\ndata: %s\n\n"
            .formatted(NETWORK.replace('\n', ' '), formatCosts(cost).replace('\n', ' ')));
  }

  @Test
  @Timeout(40)
  void stalledDirectoryDoesNotDelayTheStream() throws Exception {
    queueFullMapEvents(3);
    try (var _ = followStaticServer(IDLE_STREAM)) {
      cluster.assertConverges(1, 3);
      isDirectoryStalled = true;
      directoryStall.await();
      queueFullMapEvents(5);
      cluster.assertConverges(2, 5);
    }
  }

  @Test
  void pollingContinuesIfARefusedStreamThenDeliversOnlyKeepAlives() throws Exception {
    try (var _ = followStaticServer(IDLE_STREAM.replace("idle/stream", "refused"))) {
      cluster.assertConverges(1, 3);
      documents.put("directory", documents.get("directory").replace("refused", "idle/stream"));
      waitUntil(() -> getFollowStatus().equals("streaming"));
      documents.put("c", formatCosts(5));
      cluster.assertConverges(2, 5);
    }
  }

  @Test
  void serverWhoseStreamIsInvalidIsPolled() throws Exception {
    try (var _ = followStaticServer(IDLE_STREAM.replace("idle/", "invalid/"))) {
      cluster.assertConverges(1, 3);
      documents.put("c", formatCosts(5));
      cluster.assertConverges(2, 5);
    }
  }

  @Test
  void pollingContinuesIfANewStreamDeliversOnlyKeepAlives() throws Exception {
    try (var _ = followStaticServer("")) {
      cluster.assertConverges(1, 3);
      documents.put(
          "directory", documents.get("directory").replace("}}}", "}" + IDLE_STREAM + "}}"));
      waitUntil(() -> getFollowStatus().equals("streaming"));
      documents.put("c", formatCosts(5));
      cluster.assertConverges(2, 5);
    }
  }

  @Test
  void pollingContinuesIfANewLeaderFindsAStreamOfKeepAlives() throws Exception {
    try (var _ = followStaticServer("")) {
      cluster.assertConverges(1, 3);
      // Only a stream that resumes from tags can be silent without owing the maps.
      String tag = "'vtag':{'resource-id':'%s','tag':'1'}";
      documents.put("n", "{'meta':{" + tag.formatted("n") + "}," + NETWORK.substring(1));
      cluster.assertConverges(2, 3);
      documents.put("c", formatCosts(4).replace("'meta':{", "'meta':{" + tag.formatted("c") + ","));
      cluster.assertConverges(3, 4);
      cluster.nodes.getFirst().stopNode();
      documents.put(
          "directory", documents.get("directory").replace("}}}", "}" + IDLE_STREAM + "}}"));
      cluster.leaderIndex = 1;
      waitUntil(() -> getFollowStatus().equals("streaming"));
      documents.put("c", formatCosts(5));
      cluster.assertConverges(4, 5);
    }
  }
}
