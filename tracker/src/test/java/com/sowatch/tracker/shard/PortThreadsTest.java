package com.sowatch.tracker.shard;

import static com.sowatch.tracker.shard.DataPlaneCluster.ANY_LOOPBACK_PORT;
import static com.sowatch.tracker.shard.DataPlaneCluster.waitForValue;
import static com.sowatch.tracker.shard.DataPlaneCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.core.ShardObserver;
import com.sowatch.core.routing.RoutingTable;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Probe;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.RefusalReason;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.Stamp;
import com.sowatch.protocol.TrackerDirectory;
import com.sowatch.protocol.Usage;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.wire.ClientCodec;
import com.sowatch.replication.ClusterIdentity;
import com.sowatch.replication.HostSettings;
import com.sowatch.replication.ReplicationHost;
import java.io.IOException;
import java.nio.channels.DatagramChannel;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One tracker with one port, which leads each shard that it starts. */
class PortThreadsTest {
  private static final int SHARD_COUNT = 4;
  private static final ThreadPolicy NEVER_OFFLOADING = new ThreadPolicy(() -> 8, 100, 100);

  private final KeyRing keyRing = KeyRing.generate();
  private final CompletableFuture<Boolean> unblocked = new CompletableFuture<>();
  private DataPlane dataPlane;
  private ReplicationHost host;
  private TestClient client;
  private Endpoint endpoint;
  private long sequence;
  @TempDir private Path directory;

  @AfterEach
  void stopTracker() {
    unblocked.complete(true);
    client.close();
    host.close();
    dataPlane.close();
  }

  @Test
  void blockedShardDoesNotDelayTheOtherShardsOfItsPort() throws IOException {
    startTracker(NEVER_OFFLOADING);
    List.of(0, 1, 2).forEach(this::startShard);

    blockThread(0);
    blockThread(2);

    assertThat(callShard(1).acknowledgement()).isNotNull();
  }

  @Test
  void onlyLeaderReceivesForItselfAndRedirectsForShardsWithoutReplica() throws IOException {
    startTracker(NEVER_OFFLOADING);
    startShard(0);
    startShard(1);

    dataPlane.removeShard(host, 0);

    assertThat(callShard(1).acknowledgement()).isNotNull();
    assertThat(callShard(0).refusal().reason()).isEqualTo(RefusalReason.NOT_LEADER);
    assertThat(callShard(3).refusal().reason()).isEqualTo(RefusalReason.NOT_LEADER);
  }

  @Test
  void newReplicaReusesTheThreadOfARemovedOne() throws IOException {
    startTracker(NEVER_OFFLOADING);
    startShard(0);
    startShard(1);
    Thread freeThread = findThread(1);
    dataPlane.removeShard(host, 1);

    startShard(2);

    assertThat(findThread(2)).isEqualTo(freeThread).isNotEqualTo(findThread(0));
    assertThat(callShard(2).acknowledgement()).isNotNull();
  }

  @Test
  void shardsShareOneThreadWithoutSpareProcessors() throws IOException {
    startTracker(new ThreadPolicy(() -> 4, 0, 0));
    startShard(0);
    startShard(1);

    assertThat(findThread(1)).isEqualTo(findThread(0));
    assertThat(callShard(0).acknowledgement()).isNotNull();
    assertThat(callShard(1).acknowledgement()).isNotNull();
  }

  @Test
  void anotherThreadOpensTheDatagramsOfAnOffloadingThread() throws IOException {
    startTracker(DataPlaneCluster.ALWAYS_OFFLOADING);
    startShard(0);
    assertThat(callShard(0).acknowledgement()).isNotNull();
    blockThread(0);

    try (DatagramChannel channel = DatagramChannel.open()) {
      channel.send(
          new ClientCodec().sealProbe(client.credential, new Probe(1, false)),
          endpoint.toSocketAddress());
    }

    waitUntil("a reflection", () -> dataPlane.getMetrics().getProbeCount() == 1);
  }

  /** Each call needs a reply, whichever threads happen to receive and to send it. */
  @Test
  void servesWhileOffloadingStartsAndStops() throws IOException {
    var checkCount = new AtomicInteger();
    startTracker(new ThreadPolicy(() -> checkCount.incrementAndGet() % 4 < 2 ? 8 : 1, 0, 0));
    startShard(0);

    while (checkCount.get() < 12) {
      assertThat(callShard(0).acknowledgement()).isNotNull();
    }
  }

  private void startTracker(ThreadPolicy threadPolicy) throws IOException {
    var settings = new DataPlaneSettings(ANY_LOOPBACK_PORT, 1, null, 10);
    dataPlane = DataPlane.start(1, settings, keyRing, _ -> ShardObserver.NONE, threadPolicy);
    host =
        ReplicationHost.start(
            new HostSettings(
                "test",
                1,
                directory,
                ANY_LOOPBACK_PORT,
                ClusterIdentity.deriveFromSecrets(keyRing.deriveSecrets("cluster")),
                _ -> null,
                HostSettings.DEFAULT_ELECTION_TIMEOUT,
                HostSettings.DEFAULT_SNAPSHOT_THRESHOLD_BYTES));
    endpoint = dataPlane.getLocalEndpoints().getFirst();
    var routes = new TrackerDirectory(1, Collections.nCopies(SHARD_COUNT, List.of(endpoint)));
    dataPlane.setRouting(new RoutingTable(routes, Map.of()));
    client =
        new TestClient(
            keyRing.issueCredential(Role.VIEWER, 1, Instant.now().plusSeconds(3_600), null));
  }

  private void startShard(int shardId) {
    dataPlane.startShard(host, shardId, Set.of(1));
    findThread(shardId);
  }

  /** Waits until the shard is served. */
  private Thread findThread(int shardId) {
    return waitForValue(
        "a leader",
        () ->
            dataPlane
                .callShard(shardId, (_, _) -> Thread.currentThread())
                .exceptionally(_ -> null)
                .join());
  }

  private void blockThread(int shardId) {
    var blocked = new CompletableFuture<Boolean>();
    var _ = dataPlane.callShard(shardId, (_, _) -> blocked.complete(true) && unblocked.join());
    waitUntil("a blocked thread", blocked::isDone);
  }

  private Reply callShard(int shardId) {
    return client.callTracker(
        endpoint,
        new Exchange(
            shardId,
            1,
            ++sequence,
            Purpose.HEARTBEAT,
            Stamp.NONE,
            1,
            TestClient.OFFER,
            null,
            Usage.NONE,
            0));
  }
}
