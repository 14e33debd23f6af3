package com.sowatch.replication;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sowatch.replication.storage.WatermarkDirectory;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.awaitility.core.ConditionTimeoutException;

/** Hosts of one group in this JVM. The entries that it writes are 0, 1, 2 and so on. */
final class TestCluster implements AutoCloseable {
  static final String GROUP_ID = "shard";
  static final Set<Integer> FOUNDER_IDS = Set.of(1, 2, 3);
  static final ClusterIdentity IDENTITY = ClusterIdentity.deriveFromSecrets(List.of(new byte[32]));
  static final InetSocketAddress ANY_LOOPBACK_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  static final Duration ELECTION_TIMEOUT = Duration.ofMillis(300);
  static final int ENTRY_BYTES = 1000;
  static final Duration WAIT_TIMEOUT = Duration.ofSeconds(30);

  private static final int MAX_ENTRIES_IN_FLIGHT = 50;

  record Node(int id, ReplicationHost host, Replica replica, RecordingStateMachine state) {}

  private final Path directory;
  private final Map<Integer, Node> nodes = new ConcurrentSkipListMap<>();
  private final Map<List<Integer>, TcpProxy> proxies = new ConcurrentHashMap<>();
  private final Map<Integer, InetSocketAddress> addresses = new ConcurrentHashMap<>();
  private final Set<List<Integer>> blockedPairs = ConcurrentHashMap.newKeySet();
  private long snapshotThresholdBytes = HostSettings.DEFAULT_SNAPSHOT_THRESHOLD_BYTES;
  private Duration electionTimeout = ELECTION_TIMEOUT;
  private int committedCount;
  private long lastCommitTerm;

  TestCluster(Path directory) {
    this.directory = directory;
  }

  void useElectionTimeout(Duration timeout) {
    electionTimeout = timeout;
  }

  void useRareSnapshots() {
    snapshotThresholdBytes = HostSettings.DEFAULT_SNAPSHOT_THRESHOLD_BYTES;
  }

  /** Makes nodes started from now on take a snapshot about every 20 entries. */
  void useFrequentSnapshots() {
    snapshotThresholdBytes = 25 * ENTRY_BYTES;
  }

  void startNodes(int... nodeIds) throws IOException {
    for (int nodeId : nodeIds) {
      startNode(nodeId, FOUNDER_IDS, new RecordingStateMachine());
    }
  }

  Node startNode(int nodeId, Set<Integer> initialMemberIds, RecordingStateMachine state)
      throws IOException {
    return startNode(nodeId, initialMemberIds, state, getDataDirectory(nodeId));
  }

  Node startNode(
      int nodeId, Set<Integer> initialMemberIds, RecordingStateMachine state, Path dataDirectory)
      throws IOException {
    var host =
        ReplicationHost.start(
            new HostSettings(
                "test",
                nodeId,
                dataDirectory,
                ANY_LOOPBACK_PORT,
                IDENTITY,
                targetId -> getProxy(nodeId, targetId).getAddress(),
                electionTimeout,
                snapshotThresholdBytes));
    try {
      var node = new Node(nodeId, host, host.startGroup(GROUP_ID, initialMemberIds, state), state);
      nodes.put(nodeId, node);
      addresses.put(nodeId, host.getLocalAddress());
      return node;
    } catch (ReplicationException e) {
      host.close();
      throw e;
    }
  }

  /** Disconnects all the nodes first, so that none hands over its leadership: like a crash. */
  void stopNodes(int... nodeIds) {
    IntStream.of(nodeIds).forEach(addresses::remove);
    proxies.values().forEach(TcpProxy::closeStaleConnections);
    IntStream.of(nodeIds).forEach(nodeId -> nodes.remove(nodeId).host().close());
  }

  /** Makes {@code node} the one that others reach under its id, beside another that still runs. */
  void routeToNode(Node node) {
    addresses.remove(node.id());
    proxies.values().forEach(TcpProxy::closeStaleConnections);
    nodes.put(node.id(), node);
    addresses.put(node.id(), node.host().getLocalAddress());
  }

  void blockTraffic(int firstId, int secondId) {
    blockedPairs.add(List.of(firstId, secondId));
    blockedPairs.add(List.of(secondId, firstId));
    proxies.values().forEach(TcpProxy::closeStaleConnections);
  }

  void delayRequests(int sourceId, int targetId, Duration roundTrip) {
    getProxy(sourceId, targetId).setDelay(roundTrip.dividedBy(2));
  }

  void unblockTraffic() {
    blockedPairs.clear();
  }

  Node getNode(int nodeId) {
    return nodes.get(nodeId);
  }

  ReplicaStatus getStatus(int nodeId) {
    return getNode(nodeId).replica().getStatus();
  }

  Path getDataDirectory(int nodeId) {
    return directory.resolve("node-" + nodeId);
  }

  Path getGroupDirectory(int nodeId) {
    return getDataDirectory(nodeId).resolve("groups").resolve(GROUP_ID);
  }

  void eraseDisk(int nodeId) throws IOException {
    FileUtils.deleteDirectory(getDataDirectory(nodeId).toFile());
  }

  /** Makes the next start of a stopped node like one after a reboot. */
  void clearSharedMemory(int nodeId) throws IOException {
    FileUtils.deleteDirectory(
        WatermarkDirectory.getPath(getDataDirectory(nodeId).toRealPath()).toFile());
  }

  void backUpDisk(int nodeId) throws IOException {
    FileUtils.deleteDirectory(directory.resolve("copy-" + nodeId).toFile());
    FileUtils.copyDirectory(
        getDataDirectory(nodeId).toFile(), directory.resolve("copy-" + nodeId).toFile());
  }

  void restoreDisk(int nodeId) throws IOException {
    eraseDisk(nodeId);
    FileUtils.copyDirectory(
        directory.resolve("copy-" + nodeId).toFile(), getDataDirectory(nodeId).toFile());
  }

  List<Node> findLeaders() {
    return nodes.values().stream()
        .filter(node -> node.state().getLeaderTerm() != RecordingStateMachine.NOT_LEADING)
        .toList();
  }

  Node waitForLeader() {
    List<Node> leaders = new ArrayList<>();
    waitUntil("a leader exists", () -> leaders.addAll(findLeaders()));
    return leaders.getFirst();
  }

  /** Commits the next {@code count} values. Fails if a leader lacks an acknowledged one. */
  void commitEntries(int count) {
    int targetCount = committedCount + count;
    waitUntil(targetCount + " entries are committed", () -> proposeEntries(targetCount));
  }

  /** Leaves up to {@code count} values in flight, which may or may not commit. */
  void proposeWithoutWaiting(int count) {
    Node leader = waitForLeader();
    long term = leader.state().getLeaderTerm();
    if (term == lastCommitTerm) {
      IntStream.range(committedCount, committedCount + count)
          .forEach(value -> proposeValue(leader, term, value));
    }
  }

  /** Commits values until each node has deleted every log segment that it has now. */
  void commitUntilCompacted(int... nodeIds) {
    commitEntries(1);
    waitForConvergence(nodeIds);
    List<File> segments =
        IntStream.of(nodeIds).boxed().flatMap(nodeId -> Stream.of(listSegments(nodeId))).toList();
    waitUntil(
        "the logs are compacted",
        () -> {
          commitEntries(10);
          return segments.stream().noneMatch(File::exists);
        });
  }

  File[] listSegments(int nodeId) {
    return getGroupDirectory(nodeId).resolve("log").toFile().listFiles();
  }

  /** Waits until the nodes have recovered and hold exactly the committed values. */
  void waitForConvergence(int... nodeIds) {
    List<Integer> expected = IntStream.range(0, committedCount).boxed().toList();
    for (int nodeId : nodeIds) {
      waitUntil(
          "node " + nodeId + " has recovered " + committedCount + " values",
          () ->
              getNode(nodeId).state().getValues().equals(expected)
                  && getStatus(nodeId).detail().isEmpty());
    }
  }

  /** Runs a leader-only operation, again if the leader changes meanwhile. */
  void runOnLeader(Function<Replica, CompletableFuture<Void>> operation) {
    waitUntil(
        "the operation succeeds",
        () -> operation.apply(waitForLeader().replica()).handle((_, e) -> e == null).join());
  }

  void moveLeadership(int nodeId) {
    runOnLeader(replica -> replica.transferLeadership(nodeId));
    waitUntil("node " + nodeId + " leads", () -> findLeaders().equals(List.of(getNode(nodeId))));
  }

  /** Watches for 7.2 election timeouts. */
  void assertNoLeaderIsElected() throws InterruptedException {
    for (int check = 0; check < 72; check++) {
      assertThat(findLeaders()).isEmpty();
      Thread.sleep(ELECTION_TIMEOUT.dividedBy(10));
    }
  }

  void waitUntil(String condition, BooleanSupplier isMet) {
    try {
      await()
          .pollInSameThread()
          .pollDelay(Duration.ZERO)
          .pollInterval(Duration.ofMillis(10))
          .dontCatchUncaughtExceptions()
          .atMost(WAIT_TIMEOUT)
          .until(isMet::getAsBoolean);
    } catch (ConditionTimeoutException e) {
      // Not an AssertionError, which would pass for the failure that a test expects.
      throw new IllegalStateException(
          "timed out waiting until %s: %s"
              .formatted(condition, nodes.keySet().stream().map(this::getStatus).toList()),
          e);
    }
  }

  static CompletableFuture<Boolean> proposeValue(Node node, long term, int value) {
    var result = new CompletableFuture<Boolean>();
    node.replica()
        .propose(RecordingStateMachine.encodeValue(value, ENTRY_BYTES), term, result::complete);
    return result.orTimeout(WAIT_TIMEOUT.toSeconds(), SECONDS);
  }

  @Override
  public void close() {
    stopNodes(nodes.keySet().stream().mapToInt(Integer::intValue).toArray());
    proxies.values().forEach(TcpProxy::close);
  }

  private boolean proposeEntries(int targetCount) {
    Node leader = waitForLeader();
    long term = leader.state().getLeaderTerm();
    // The empty entry confirms that the leader is current and has no other proposal pending.
    var barrier = new CompletableFuture<Boolean>();
    leader.replica().propose(new byte[0], term, barrier::complete);
    if (!barrier.orTimeout(WAIT_TIMEOUT.toSeconds(), SECONDS).join()) {
      return false;
    }
    int appliedCount = leader.state().getValues().size();
    if (appliedCount < committedCount) {
      throw new IllegalStateException(
          "the leader has %d values; expected at least %d".formatted(appliedCount, committedCount));
    }
    committedCount = appliedCount;
    lastCommitTerm = term;
    IntStream.range(appliedCount, Math.min(targetCount, appliedCount + MAX_ENTRIES_IN_FLIGHT))
        .mapToObj(value -> proposeValue(leader, term, value))
        .toList()
        .forEach(result -> committedCount += result.join() ? 1 : 0);
    return committedCount >= targetCount;
  }

  private TcpProxy getProxy(int sourceId, int targetId) {
    return proxies.computeIfAbsent(
        List.of(sourceId, targetId),
        pair ->
            new TcpProxy(() ->
                blockedPairs.contains(pair) || !addresses.containsKey(sourceId)
                    ? null
                    : addresses.get(targetId)));
  }
}
