package com.sowatch.tracker.shard;

import static com.sowatch.tracker.shard.DataPlaneCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sowatch.core.ShardPolicy;
import com.sowatch.core.ShardStatistics;
import com.sowatch.core.retention.WakeRequest;
import com.sowatch.core.routing.RoutingTable;
import com.sowatch.core.routing.TitleSplit;
import com.sowatch.core.runtime.NodeContext;
import com.sowatch.core.shard.Shard;
import com.sowatch.protocol.Acknowledgement;
import com.sowatch.protocol.Assignment;
import com.sowatch.protocol.CacheAdvice;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Holding;
import com.sowatch.protocol.HoldingsUpdate;
import com.sowatch.protocol.Offer;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.RangeSet;
import com.sowatch.protocol.RefusalReason;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.TitleState;
import com.sowatch.protocol.TitleStateLog;
import com.sowatch.protocol.TrackerDirectory;
import com.sowatch.protocol.ViewerIds;
import com.sowatch.protocol.auth.ContentTag;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.auth.RejectionCause;
import com.sowatch.protocol.auth.TicketSubjects;
import com.sowatch.protocol.auth.TicketText;
import com.sowatch.protocol.auth.TicketVerifier;
import com.sowatch.source.net.RejectionLog;
import com.sowatch.source.runtime.MonotonicClock;
import com.sowatch.tracker.shard.DataPlaneCluster.Node;
import com.sowatch.tracker.shard.DataPlaneMetrics.DropCause;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataPlaneTest {
  private final List<AutoCloseable> resources = new ArrayList<>();
  private DataPlaneCluster cluster;
  @TempDir private Path directory;

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources.reversed()) {
      resource.close();
    }
  }

  @Test
  void holdingsAndLeasesSurviveFailoverAndRestartOfEveryNode() throws Exception {
    startCluster(10_000);
    TestClient peer = startClient(1);
    peer.callLeader(cluster, Purpose.HEARTBEAT, TestClient.OFFER);

    Assignment assignment =
        startClient(2).callLeader(cluster, Purpose.JOIN, null).list().assignments().getFirst();

    assertThat(assignment.endpoint()).hasToString("127.0.0.1:8080");
    var verifier = new TicketVerifier(peer.credential.sessionKey());
    assertThat(verifier.verifyTicket(TicketText.formatTicket(assignment.ticket())).subject())
        .isEqualTo(2);
    for (Node follower : cluster.getFollowers()) {
      Reply reply =
          peer.callTracker(follower.getEndpoint(), peer.createExchange(Purpose.AUDIT, null));
      assertThat(reply.refusal().reason()).isEqualTo(RefusalReason.NOT_LEADER);
      assertThat(reply.route().replicas())
          .hasSize(3)
          .startsWith(cluster.waitForLeader().getEndpoint());
    }

    cluster.stopNode(cluster.waitForLeader());
    assertStateIsIntact(peer);
    cluster.close();
    cluster.startNodes();
    assertStateIsIntact(peer);
  }

  @Test
  void serverTicketNamesItsViewerWhileThePolicyIsUnconfirmed() throws Exception {
    startCluster(10_000);
    long viewerId = ViewerIds.createSubjectKey(12_345);
    var tag = new ContentTag(7L << 20);
    try (var server = new TestClient(cluster.issueCredential(Role.SERVER, 1));
        var viewer = new TestClient(cluster.issueCredential(Role.VIEWER, viewerId))) {
      var titles = new Holding(0, RangeSet.of(TestClient.TITLE_ID, TestClient.TITLE_ID + 1));
      var update = new HoldingsUpdate(0, 1, true, List.of(titles));
      server.callLeader(cluster, Purpose.HEARTBEAT, new Offer(8_080, 4, 4, 0, 0, update));
      long expirySecond = Instant.now().getEpochSecond() + 600;
      viewer.setAccessPass(
          cluster
              .keyRing
              .deriveAccessKeys()
              .createSigner()
              .signPass(viewerId, TestClient.TITLE_ID, tag, expirySecond));
      for (long ageMs : List.of(0L, 10_000L, 0L)) {
        cluster.waitForLeader().dataPlane().setPolicy(ShardPolicy.DEFAULT, ageMs);

        Reply reply = viewer.callLeader(cluster, Purpose.JOIN, null);

        long subject = reply.list().assignments().getFirst().ticket().subject();
        assertThat(TicketSubjects.findViewerId(subject)).isEqualTo(ageMs > 0 ? viewerId : 0);
        assertThat(TicketSubjects.opensContent(subject, tag)).isTrue();
      }
    }
  }

  @Test
  void repliesAreFlaggedWhileThePolicyIsUnconfirmed() throws Exception {
    startCluster(10_000);
    TestClient peer = startClient(1);
    for (long ageMs : List.of(Long.MAX_VALUE, 0L, 10_000L)) {
      cluster.waitForLeader().dataPlane().setPolicy(ShardPolicy.DEFAULT, ageMs);

      Reply reply = peer.callLeader(cluster, Purpose.HEARTBEAT, TestClient.OFFER);

      assertThat(reply.isCatalogueStale()).isEqualTo(ageMs > 0);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void startingTrackerWaitsBrieflyForAConfirmedPolicy(boolean isConfirmed) throws Exception {
    startCluster(10_000);
    var settings = new DataPlaneSettings(DataPlaneCluster.ANY_LOOPBACK_PORT, 1, null, 10);
    DataPlane starting = DataPlane.start(4, settings, cluster.keyRing, _ -> cluster);
    resources.add(starting);
    TestClient viewer = startClient(1);
    viewer.send(starting.getLocalEndpoints().getFirst(), viewer.createExchange(Purpose.JOIN, null));
    starting.setPolicy(ShardPolicy.DEFAULT, Long.MAX_VALUE);
    starting.setRouting(new RoutingTable(cluster.getDirectory(), Map.of()));
    Thread.sleep(300);

    ShardPolicy current = ShardPolicy.DEFAULT.withWithdrawnTitleIds(Set.of(TestClient.TITLE_ID));
    waitUntil(
        "a reply",
        () -> {
          starting.setPolicy(current, isConfirmed ? 0 : Long.MAX_VALUE);
          return !viewer.getUnreadReplies().isEmpty();
        });

    assertThat(viewer.getUnreadReplies().getFirst().refusal().reason())
        .isEqualTo(RefusalReason.TITLE_WITHDRAWN);
  }

  @Test
  void withdrawalFromAnUnconfirmedPolicyIsFlagged() throws Exception {
    startCluster(10_000);
    TestClient viewer = startClient(1);
    var follower = cluster.getFollowers().getFirst();
    ShardPolicy policy = ShardPolicy.DEFAULT.withWithdrawnTitleIds(Set.of(TestClient.TITLE_ID));
    for (long ageMs : List.of(0L, 10_000L)) {
      follower.dataPlane().setPolicy(policy, ageMs);

      Reply reply =
          viewer.callTracker(follower.getEndpoint(), viewer.createExchange(Purpose.JOIN, null));

      assertThat(reply.refusal().reason()).isEqualTo(RefusalReason.TITLE_WITHDRAWN);
      assertThat(reply.isCatalogueStale()).isEqualTo(ageMs > 0);
    }
  }

  @Test
  void ageOfAWithdrawalCountsFromItsArrival() throws Exception {
    startCluster(10_000);
    TestClient viewer = startClient(1);
    var follower = cluster.getFollowers().getFirst();
    ShardPolicy policy = ShardPolicy.DEFAULT.withWithdrawnTitleIds(Set.of(TestClient.TITLE_ID));
    long startMs = MonotonicClock.readMs();
    follower.dataPlane().setPolicy(policy, 0);
    var state = new TitleState(TestClient.TITLE_ID, 77, false);
    follower
        .dataPlane()
        .setTitleStates(new TitleStateLog(List.of(new TitleStateLog.Entry(1, state))));
    Thread.sleep(100);
    follower.dataPlane().setPolicy(policy, 10_000);

    Reply reply =
        viewer.callTracker(follower.getEndpoint(), viewer.createExchange(Purpose.JOIN, null));

    assertThat(reply.refusal().stamp().cookie()).isEqualTo(state.version());
    assertThat(reply.refusal().stamp().timeMs()).isBetween(99L, MonotonicClock.readMs() - startMs);
  }

  @Test
  void periodicTaskRunsAgainAfterAnException() throws Exception {
    var runs = new CountDownLatch(2);
    try (var executor = Executors.newSingleThreadScheduledExecutor()) {
      DataPlane.repeatTask(
          executor,
          () -> {
            runs.countDown();
            throw new IllegalStateException("expected by the test");
          },
          50);

      assertThat(runs.await(30, TimeUnit.SECONDS)).isTrue();
    }
  }

  @Test
  void wakeRequestReachesTheWakeShard() throws Exception {
    startCluster(10_000);
    TestClient peer = startClient(1);
    peer.callLeader(cluster, Purpose.HEARTBEAT, TestClient.OFFER);

    // The only shard stands in for another one, on a node that does not lead it.
    NodeContext context = cluster.getFollowers().getFirst().dataPlane().getContext();
    CacheAdvice advice =
        DataPlaneCluster.waitForValue(
            "advice",
            () -> {
              context.addWakeRequests(List.of(new WakeRequest(1, 0, 9)));
              return peer.callLeader(cluster, Purpose.HEARTBEAT, TestClient.OFFER).cacheAdvice();
            });

    assertThat(advice.wakeShardId()).isEqualTo(9);
  }

  @Test
  void newLeaderAcceptsStampOfItsPredecessor() throws Exception {
    startCluster(10_000);
    TestClient peer = startClient(1);
    long term =
        peer.callLeader(cluster, Purpose.HEARTBEAT, TestClient.OFFER)
            .acknowledgement()
            .stamp()
            .term();
    waitUntil(
        "a reading on every node",
        () ->
            cluster.getNodes().stream()
                .allMatch(node -> node.dataPlane().hasClockReading(0, term)));
    Exchange heartbeat = peer.createExchange(Purpose.HEARTBEAT, TestClient.OFFER);

    cluster.stopNode(cluster.waitForLeader());

    Acknowledgement acknowledgement =
        DataPlaneCluster.waitForValue(
            "an acknowledgement",
            () ->
                peer.callTracker(cluster.waitForLeader().getEndpoint(), heartbeat)
                    .acknowledgement());
    assertThat(acknowledgement.stamp().term()).isGreaterThan(term);
    assertThat(acknowledgement.isEchoFresh()).isTrue();
  }

  @Test
  void leaderWithoutQuorumAcknowledgesNothing() throws Exception {
    startCluster(10_000);
    TestClient peer = startClient(1);
    peer.callLeader(cluster, Purpose.HEARTBEAT, null);
    Node leader = cluster.waitForLeader();
    cluster.getFollowers().parallelStream().forEach(cluster::stopNode);

    Exchange exchange = peer.createExchange(Purpose.HEARTBEAT, TestClient.OFFER);
    Reply reply = peer.callTracker(leader.getEndpoint(), exchange);

    assertThat(reply.acknowledgement()).isNull();
    assertThat(reply.refusal().reason()).isEqualTo(RefusalReason.NOT_LEADER);
    waitUntil("the end of leadership", () -> leader.dataPlane().getLedShardIds().isEmpty());
    assertThatThrownBy(() -> leader.dataPlane().callShard(0, Shard::takeLoad).join())
        .hasCauseInstanceOf(ShardUnavailableException.class);
  }

  @Test
  void badDatagramsAreCountedAndChangeNothing() throws Exception {
    startCluster(10_000);
    Node leader = cluster.waitForLeader();
    Instant future = Instant.now().plusSeconds(3_600);
    KeyRing rotated = cluster.keyRing.addKey().activateKey(2);
    TestClient expired =
        startClient(cluster.keyRing.issueCredential(Role.VIEWER, 1, Instant.EPOCH, null));
    TestClient renewed = startClient(rotated.issueCredential(Role.VIEWER, 2, future, null));
    List<TestClient> clients =
        List.of(
            expired,
            renewed,
            startClient(KeyRing.generate().issueCredential(Role.VIEWER, 3, future, null)),
            startClient(cluster.issueCredential(Role.OPERATOR, 4)));

    for (TestClient client : clients) {
      client.send(leader.getEndpoint(), client.createExchange(Purpose.JOIN, TestClient.OFFER));
    }
    try (var socket = new DatagramSocket(DataPlaneCluster.ANY_LOOPBACK_PORT)) {
      for (int length : new int[] {100, 1, 9_000}) {
        socket.send(
            new DatagramPacket(new byte[length], length, leader.getEndpoint().toSocketAddress()));
      }
    }

    RejectionLog rejections = leader.dataPlane().getMetrics().getRejections();
    for (RejectionCause cause : RejectionCause.values()) {
      int expectedCount = cause == RejectionCause.MALFORMED ? 2 : 1;
      waitUntil(cause + " rejections", () -> rejections.getCount(cause) == expectedCount);
    }
    waitUntil("the expiry notice", () -> expired.credentialRejectionCount.get() == 1);
    assertThat(getStatistics().memberCount()).isZero();
    assertThat(clients).allSatisfy(client -> assertThat(client.getUnreadReplies()).isEmpty());

    cluster.getNodes().forEach(node -> node.dataPlane().setKeyRing(rotated));
    renewed.callLeader(cluster, Purpose.HEARTBEAT, null);
    assertThat(getStatistics().memberCount()).isOne();
  }

  @Test
  void overloadRefusesJoinsExplicitlyAndAdmitsHeartbeats() throws Exception {
    startCluster(10);
    // One join each, because a viewer that is watching already is not refused.
    List<TestClient> viewers = new ArrayList<>();
    for (int viewerId = 1; viewerId <= 50; viewerId++) {
      viewers.add(startClient(viewerId));
    }
    TestClient viewer = viewers.getFirst();
    Node leader = cluster.waitForLeader();

    for (TestClient client : viewers) {
      client.send(leader.getEndpoint(), client.createExchange(Purpose.JOIN, null));
    }
    Reply heartbeatReply =
        viewer.callTracker(leader.getEndpoint(), viewer.createExchange(Purpose.HEARTBEAT, null));

    assertThat(heartbeatReply.acknowledgement()).isNotNull();
    waitUntil(
        "a reply to every join",
        () -> viewers.stream().allMatch(client -> client.getUnreadReplies().size() == 1));
    DataPlaneMetrics metrics = leader.dataPlane().getMetrics();
    assertThat(viewers.stream().flatMap(client -> client.getUnreadReplies().stream()))
        .filteredOn(reply -> reply.refusal().reason() == RefusalReason.OVERLOADED)
        .hasSize((int) metrics.getRefusalCount(RefusalReason.OVERLOADED))
        .hasSizeGreaterThan(25)
        .allMatch(reply -> reply.refusal().retryAfterMs() > 0);
    assertThat(metrics.getExchangeCount(Purpose.JOIN)).isEqualTo(50);
    assertThat(metrics.getDropCount(DropCause.RECEIVE_BUFFER_FULL)).isZero();
  }

  @Test
  void joinsForAnotherShardAreRedirectedBeyondTheAdmissionLimit() throws Exception {
    startCluster(10);
    TestClient viewer = startClient(1);
    Node leader = cluster.waitForLeader();
    List<Endpoint> replicas = cluster.getDirectory().shardReplicas().getFirst();
    var split = new TitleSplit(List.of(new TitleSplit.Partition(0, 1)));
    leader
        .dataPlane()
        .setRouting(
            new RoutingTable(
                new TrackerDirectory(2, List.of(replicas, replicas)),
                Map.of(TestClient.TITLE_ID, split)));
    Supplier<Reply> join =
        () -> viewer.callTracker(leader.getEndpoint(), viewer.createExchange(Purpose.JOIN, null));
    waitUntil("the first redirect", () -> isRedirect(join.get()));

    assertThat(Stream.generate(join).limit(30)).allMatch(DataPlaneTest::isRedirect);
  }

  @Test
  void failingShardIsRebuiltFromCommittedRecords() throws Exception {
    startCluster(10_000);
    TestClient peer = startClient(1);
    long firstTerm =
        peer.callLeader(cluster, Purpose.HEARTBEAT, TestClient.OFFER)
            .acknowledgement()
            .stamp()
            .term();
    cluster.failNextUsageReport();

    peer.send(cluster.waitForLeader().getEndpoint(), peer.createExchange(Purpose.HEARTBEAT, null));
    waitUntil("the refusal", () -> !peer.getUnreadReplies().isEmpty());
    Acknowledgement audit = peer.callLeader(cluster, Purpose.AUDIT, null).acknowledgement();

    assertThat(audit.stamp().term()).isGreaterThan(firstTerm);
    assertThat(audit.storedHoldings()).containsExactly(TestClient.HOLDING);
  }

  private static boolean isRedirect(Reply reply) {
    return reply.refusal() != null && reply.refusal().reason() == RefusalReason.WRONG_SHARD;
  }

  private void assertStateIsIntact(TestClient peer) {
    Acknowledgement audit = peer.callLeader(cluster, Purpose.AUDIT, null).acknowledgement();
    assertThat(audit.storedHoldings()).containsExactly(TestClient.HOLDING);
    assertThat(audit.leaseCount()).isOne();
  }

  private ShardStatistics getStatistics() {
    return cluster
        .waitForLeader()
        .dataPlane()
        .callShard(0, (shard, _) -> shard.getStatistics())
        .join();
  }

  private void startCluster(int maxExchangesPerSecond) throws IOException {
    cluster = new DataPlaneCluster(directory, maxExchangesPerSecond);
    resources.add(cluster);
  }

  private TestClient startClient(long viewerId) throws IOException {
    return startClient(cluster.issueCredential(Role.VIEWER, viewerId));
  }

  private TestClient startClient(Credential credential) throws IOException {
    TestClient client = new TestClient(credential);
    client.setAccessPass(cluster.issuePass(credential.token().peerId(), TestClient.TITLE_ID));
    resources.add(client);
    return client;
  }
}
