package com.sowatch.tracker.map;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sowatch.admin.AdminClient;
import com.sowatch.admin.AdminSettings;
import com.sowatch.alto.MapTopology;
import com.sowatch.alto.Topology;
import com.sowatch.http.Access;
import com.sowatch.http.HttpCall;
import com.sowatch.http.HttpError;
import com.sowatch.http.HttpService;
import com.sowatch.protocol.Role;
import com.sowatch.tracker.control.RepeatingTask;
import com.sowatch.tracker.control.WriteGuard;
import com.sowatch.tracker.map.MapClient.ChangeOptions;
import com.sowatch.tracker.map.MapClient.Document;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Collectors;

/** Map services with real HTTP and disks, and a control table in memory. */
final class TestCluster implements AutoCloseable {
  static final String FOUNDING_ID_KEY = "founding-id";

  static final String CREDENTIAL = "secret";
  static final String NETWORK =
      "{'network-map':{'a:1':{'ipv4':['192.0.2.0/25']},'a:2':{'ipv4':['192.0.2.128/25']},'b':{}}}";

  final Map<String, String> table = new ConcurrentHashMap<>();
  final List<Node> nodes = new ArrayList<>();
  volatile int leaderIndex;
  private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
  volatile boolean hasRunningMajority = true;
  volatile boolean isCredentialValid = true;

  /** Runs once, after the next write of the head is applied. */
  volatile Callable<?> afterCommit;

  TestCluster(Path directory, int nodeCount) throws IOException {
    this(directory, nodeCount, Map.of());
  }

  TestCluster(Path directory, int nodeCount, Map<String, String> initialTable) throws IOException {
    table.putAll(initialTable);
    for (int index = 0; index < nodeCount; index++) {
      nodes.add(new Node(index, directory.resolve("node" + index)));
    }
    for (Node node : nodes) {
      node.startNode();
    }
  }

  static String formatCosts(int cost) {
    return "{'meta':{'cost-type':{'cost-mode':'numerical','cost-metric':'routingcost'}},"
        + "'cost-map':{'a:1':{'a:1':1,'a:2':%d,'b':50},'a:2':{'a:1':9}}}".formatted(cost);
  }

  static Document createDocument(String json, boolean isPatch) {
    return new Document(BodyPublishers.ofString(json.replace('\'', '"')), isPatch);
  }

  static void waitUntil(Callable<Boolean> condition) {
    await()
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(10))
        .atMost(Duration.ofSeconds(60))
        .until(condition);
  }

  /** Waits until every running node has {@code version}, and checks its first cost. */
  void assertConverges(long version, float cost) throws Exception {
    Set<Object> codes = new HashSet<>();
    for (Node node : nodes) {
      if (node.service != null) {
        waitUntil(() -> node.service.getTopology().getVersion() >= version);
        assertThat(node.service.getTopology().getVersion()).isEqualTo(version);
        assertThat(node.service.getTopology().getCost(0, 1)).isEqualTo(cost);
        codes.add(node.getTopology().getLocalityCodes());
      }
    }
    assertThat(codes).hasSize(1);
  }

  @Override
  public void close() {
    nodes.forEach(Node::stopNode);
    for (Node node : nodes) {
      assertThat(node.topologies).extracting(Topology::getVersion).isSorted();
    }
  }

  final class Node implements MapCluster {
    final int index;
    final Path directory;
    final List<Topology> topologies = new CopyOnWriteArrayList<>();
    volatile URI url;
    volatile boolean isControlUnreachable;
    volatile boolean hasDiskFailure;
    volatile boolean copiesHistory = true;
    volatile long termId;
    volatile boolean isMember = true;
    volatile String problem = "";

    /** While set, this node takes itself for the leader, and its reads wait for the latch. */
    volatile CountDownLatch pauseLatch;

    volatile boolean isReadPaused;

    /** If set, this node's copy of the table, which no longer follows the commits. */
    volatile Map<String, String> staleTable;

    volatile Runnable beforeTransaction = () -> {};
    MapService service;
    AdminClient admin;
    MapClient client;
    private HttpService http;
    RepeatingTask historyRepair;

    Node(int index, Path directory) {
      this.index = index;
      this.directory = directory;
    }

    void startNode() throws IOException {
      http =
          new HttpService(
              new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
              null,
              credential ->
                  credential.equals(CREDENTIAL) && isCredentialValid ? Role.OPERATOR : null);
      url = URI.create("http://127.0.0.1:" + http.getLocalAddress().getPort());
      admin = new AdminClient(new AdminSettings(List.of(url), null), () -> CREDENTIAL);
      client = new MapClient(admin);
      http.start();
      service = new MapService(directory, this, admin, topologies::add);
      service.start(http);
      MapService started = service;
      historyRepair =
          new RepeatingTask(
              "history",
              Duration.ofMillis(200),
              () -> {
                if (copiesHistory && !isControlUnreachable) {
                  started.copyHistory(Set.of());
                }
              });
      historyRepair.start();
      http.addRoute("GET", WriteGuard.BASE_PATH, Access.OPERATOR, call -> call.sendJson(0));
    }

    void stopNode() {
      http.close();
      if (service != null) {
        historyRepair.close();
        service.close();
        service = null;
      }
      admin.close();
    }

    long pushFullMaps(int cost) throws IOException {
      Document costs = createDocument(formatCosts(cost), false);
      return client
          .pushMaps(createDocument(NETWORK, false), costs, null, ChangeOptions.NONE)
          .version();
    }

    long pushCostPatch(int cost) throws IOException {
      Document patch = createDocument("{'cost-map':{'a:1':{'a:2':" + cost + "}}}", true);
      return client.pushMaps(null, patch, null, ChangeOptions.NONE).version();
    }

    MapTopology getTopology() {
      return (MapTopology) service.getTopology();
    }

    @Override
    public List<URI> getPeerUrls() {
      return nodes.stream()
          .filter(node -> node != this && node.isMember)
          .map(node -> node.url)
          .filter(Objects::nonNull)
          .toList();
    }

    @Override
    public URI getOwnUrl() {
      return url;
    }

    @Override
    public void reportProblem(String problem) {
      this.problem = problem;
    }

    @Override
    public boolean hasRunningMajority() {
      return hasRunningMajority;
    }

    @Override
    public boolean isFollowingLeader() {
      return false;
    }

    @Override
    public String findFoundingId() {
      return readLocalValues(FOUNDING_ID_KEY).get(FOUNDING_ID_KEY);
    }

    @Override
    public long getTermId() {
      return termId;
    }

    @Override
    public boolean hasTerm(long otherId) {
      return otherId == termId;
    }

    @Override
    public void addListener(Runnable listener) {
      listeners.add(listener);
    }

    @Override
    public boolean isControlLeader() {
      return index == leaderIndex || pauseLatch != null;
    }

    @Override
    public Map<String, String> readLocalValues(String prefix) {
      synchronized (table) {
        return (staleTable == null ? table : staleTable)
            .entrySet().stream()
                .filter(entry -> !isControlUnreachable && entry.getKey().startsWith(prefix))
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
      }
    }

    @Override
    public String readLatestValue(String key) throws IOException {
      if (pauseLatch != null) {
        isReadPaused = true;
        Uninterruptibles.awaitUninterruptibly(pauseLatch);
      }
      if (isControlUnreachable) {
        throw new IOException("the control group is unreachable");
      }
      return table.get(key);
    }

    @Override
    public void confirmLocalValues() throws IOException {
      readLatestValue(MapPublisher.HEAD_KEY);
    }

    @Override
    public boolean hasConfirmedLocalValues() {
      return !isControlUnreachable;
    }

    @Override
    public void checkDisk() throws HttpError {
      if (hasDiskFailure) {
        throw new HttpError(503, "the disk has failed");
      }
    }

    /** Tests of guards need real trackers. */
    @Override
    public WriteGuard createGuard(HttpCall call) {
      return WriteGuard.fromBase(AdminClient.createRequestId(), 0);
    }

    private final class Draft implements MapCluster.Table {
      final Map<String, String> writes = new HashMap<>();

      @Override
      public String getValue(String key) {
        return table.get(key);
      }

      @Override
      public void putValue(String key, String value) {
        writes.put(key, value);
      }

      @Override
      public boolean claimSource(WriteGuard guard, String sourceName) {
        return true;
      }

      @Override
      public void claimAllSources(WriteGuard guard) {}

      @Override
      public List<URI> getPeerUrls() {
        return Node.this.getPeerUrls();
      }
    }

    @Override
    public <T> T runTransaction(TransactionBody<T> body) throws IOException {
      confirmLocalValues();
      beforeTransaction.run();
      var draft = new Draft();
      T result;
      synchronized (table) {
        result = body.runAttempt(draft);
        draft.writes.forEach((key, value) -> table.compute(key, (_, _) -> value));
      }
      listeners.forEach(Runnable::run);
      Callable<?> action = afterCommit;
      if (action != null && draft.writes.containsKey(MapPublisher.HEAD_KEY)) {
        afterCommit = null;
        try {
          action.call();
        } catch (Exception e) {
          throw new IOException(e);
        }
      }
      return result;
    }
  }
}
