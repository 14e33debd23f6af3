package com.sowatch.tracker.shard;

import static org.awaitility.Awaitility.await;

import com.sowatch.core.ShardObserver;
import com.sowatch.core.routing.RoutingTable;
import com.sowatch.http.HttpService;
import com.sowatch.http.TlsFiles;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.TrackerDirectory;
import com.sowatch.protocol.Usage;
import com.sowatch.protocol.auth.AccessPass;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.tls.ClientTls;
import com.sowatch.replication.ClusterIdentity;
import com.sowatch.replication.HostSettings;
import com.sowatch.replication.ReplicationHost;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Three data planes in this JVM, with real Raft and sockets. Each has a replica of shard 0. */
final class DataPlaneCluster implements ShardObserver, AutoCloseable {
  static final InetSocketAddress ANY_LOOPBACK_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  static final Set<Integer> NODE_IDS = Set.of(1, 2, 3);
  static final ThreadPolicy ALWAYS_OFFLOADING = new ThreadPolicy(() -> 8, 0, 0);
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(60);

  record Node(int id, ReplicationHost host, DataPlane dataPlane, HttpService http) {
    URI getUrl() {
      return URI.create("https://" + Endpoint.fromSocketAddress(http.getLocalAddress()));
    }

    Endpoint getEndpoint() {
      return DataPlane.selectEndpoint(dataPlane.getLocalEndpoints(), 0);
    }
  }

  final KeyRing keyRing = KeyRing.generate();
  private final TlsFiles tls;
  private final Path directory;
  private final DataPlaneSettings settings;
  private final ThreadPolicy threadPolicy;
  private final ClusterIdentity identity =
      ClusterIdentity.deriveFromSecrets(keyRing.deriveSecrets("cluster"));
  private final Map<Integer, Node> nodes = new ConcurrentHashMap<>();

  private final AtomicBoolean isFailureArmed = new AtomicBoolean();

  DataPlaneCluster(Path directory, int maxExchangesPerSecond) throws IOException {
    this(directory, maxExchangesPerSecond, ThreadPolicy.DEFAULT);
  }

  DataPlaneCluster(Path directory, int maxExchangesPerSecond, ThreadPolicy threadPolicy)
      throws IOException {
    this.threadPolicy = threadPolicy;
    this.directory = directory;
    tls = new TlsFiles(directory.resolve("certificate.pem"), directory.resolve("key.pem"));
    tls.generateSelfSigned(List.of("127.0.0.1"), Duration.ofDays(1));
    settings = new DataPlaneSettings(ANY_LOOPBACK_PORT, 2, maxExchangesPerSecond, 10);
    startNodes();
  }

  /** Starts every node from its disk, on new ports. */
  void startNodes() throws IOException {
    for (int nodeId : NODE_IDS) {
      var hostSettings =
          new HostSettings(
              "test",
              nodeId,
              directory.resolve("node-" + nodeId),
              ANY_LOOPBACK_PORT,
              identity,
              this::resolveAddress,
              HostSettings.DEFAULT_ELECTION_TIMEOUT,
              HostSettings.DEFAULT_SNAPSHOT_THRESHOLD_BYTES);
      DataPlane dataPlane = DataPlane.start(nodeId, settings, keyRing, _ -> this, threadPolicy);
      ReplicationHost host = ReplicationHost.start(hostSettings);
      HttpService http = new HttpService(ANY_LOOPBACK_PORT, tls, _ -> null);
      dataPlane.createExchangeHandler(host.getMessenger()).addRoutes(http);
      http.start();
      nodes.put(nodeId, new Node(nodeId, host, dataPlane, http));
    }
    Map<Integer, List<Endpoint>> endpoints =
        getNodes().stream()
            .collect(Collectors.toMap(Node::id, node -> node.dataPlane().getLocalEndpoints()));
    for (Node node : getNodes()) {
      node.dataPlane().setRouting(new RoutingTable(getDirectory(), Map.of()));
      node.dataPlane().setNodeEndpoints(endpoints);
      node.dataPlane().startShard(node.host(), 0, NODE_IDS);
    }
    waitForLeader();
  }

  HttpClient createHttpClient() throws IOException {
    return HttpClient.newBuilder()
        .sslContext(ClientTls.createContext(tls.certificateFile()))
        .build();
  }

  TrackerDirectory getDirectory() {
    return new TrackerDirectory(1, List.of(getNodes().stream().map(Node::getEndpoint).toList()));
  }

  List<Node> getNodes() {
    return List.copyOf(nodes.values());
  }

  List<Node> getFollowers() {
    Node leader = waitForLeader();
    return getNodes().stream().filter(node -> node.id() != leader.id()).toList();
  }

  Node waitForLeader() {
    return waitForValue(
        "a leader",
        () ->
            getNodes().stream()
                .filter(node -> !node.dataPlane().getLedShardIds().isEmpty())
                .findAny()
                .orElse(null));
  }

  Credential issueCredential(Role role, long peerId) {
    return keyRing.issueCredential(role, peerId, Instant.now().plusSeconds(3_600), null);
  }

  AccessPass issuePass(long viewerId, int titleId) {
    return keyRing
        .deriveAccessKeys()
        .createSigner()
        .signPass(viewerId, titleId, Instant.now().getEpochSecond() + 3_600);
  }

  /** Makes the leading shard throw in the middle of the next exchange. */
  void failNextUsageReport() {
    isFailureArmed.set(true);
  }

  @Override
  public void onUsage(Usage usage) {
    if (isFailureArmed.getAndSet(false)) {
      throw new IllegalStateException("injected failure");
    }
  }

  void stopNode(Node node) {
    nodes.remove(node.id());
    node.http().close();
    node.host().close();
    node.dataPlane().close();
  }

  @Override
  public void close() {
    getNodes().forEach(this::stopNode);
  }

  static <T> T waitForValue(String description, Supplier<@Nullable T> supplier) {
    return await(description)
        .pollInSameThread()
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(10))
        .atMost(WAIT_TIMEOUT)
        .until(supplier::get, Objects::nonNull);
  }

  static void waitUntil(String description, BooleanSupplier condition) {
    waitForValue(description, () -> condition.getAsBoolean() ? true : null);
  }

  private @Nullable InetSocketAddress resolveAddress(int nodeId) {
    Node node = nodes.get(nodeId);
    return node == null ? null : node.host().getLocalAddress();
  }
}
