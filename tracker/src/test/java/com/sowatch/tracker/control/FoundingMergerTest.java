package com.sowatch.tracker.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sowatch.replication.ClusterIdentity;
import com.sowatch.replication.HostSettings;
import com.sowatch.replication.ReplicationHost;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nodes 0 and 1 each lead a real control group. Only node 0's layout has both. */
class FoundingMergerTest extends ModelCluster {
  @TempDir Path directory;
  private final Map<Integer, Node> nodes = new ConcurrentHashMap<>();
  private Node first;
  private Node second;

  private final class Node {
    final ReplicationHost host;
    final NodeRpc rpc;
    final ControlStore store;
    final Setting<Layout> setting;
    final FoundingMerger merger;
    final CompletableFuture<String> joinedId = new CompletableFuture<>();

    Node(int nodeId) throws Exception {
      host =
          ReplicationHost.start(
              new HostSettings(
                  "test",
                  nodeId,
                  directory.resolve("node-" + nodeId),
                  new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                  ClusterIdentity.deriveFromSecrets(List.of(new byte[32])),
                  id -> nodes.get(id).host.getLocalAddress(),
                  HostSettings.DEFAULT_ELECTION_TIMEOUT,
                  HostSettings.DEFAULT_SNAPSHOT_THRESHOLD_BYTES));
      rpc = new NodeRpc(host.getMessenger());
      store = new ControlStore(directory.resolve(nodeId + ".gz"), rpc, () -> List.of(nodeId));
      setting = new Setting<>(store, ControlPlane.LAYOUT_KEY, Layout.class, null);
      merger = new FoundingMerger(store, setting, new NodeRpc(host.createCrossFoundingMessenger()));
      merger.registerHandlers(rpc, joinedId::complete);
      nodes.put(nodeId, this);
      ControlServer server = store.getServer();
      server.guardHost(host);
      server.startReplica(host, Set.of(nodeId));
      await().until(server::isElected);
      server.openLeadership(new ControlTable(), false, null);
      store.start();
    }

    long getRoutingVersion() {
      return RoutingVersion.fromLayoutRevision(store.getCopy(), setting.getRevision().number());
    }
  }

  @BeforeEach
  void startNodes() throws Exception {
    first = new Node(0);
    second = new Node(1);
    foundCluster(2, 1);
    first.setting.createValue(layout);
    foundCluster(1, 1);
  }

  @AfterEach
  void stopNodes() throws IOException {
    for (Node node : nodes.values()) {
      node.store.close();
      node.rpc.close();
      node.host.close();
    }
  }

  @Test
  void memberThatCallsFromSecondFoundingIsMerged() {
    await()
        .until(() ->
            second
                    .rpc
                    .callNodes(
                        List.of(0), ControlServer.FETCH, new ControlServer.FetchRequest(0, false))
                    .isEmpty()
                && first.host.findConflictingNodeId() != null);
    assertThat(first.store.getServer().findFoundingConflict()).isEmpty();

    mergeUntil(second.joinedId::isDone);

    assertThat(second.joinedId).isCompletedWithValue(first.store.getServer().findFoundingId());
  }

  @Test
  void mergeRaisesRoutingVersionAboveSecondFoundings() throws Exception {
    second.setting.createValue(layout);
    second.setting.updateValue(current -> current.withSuccessors(List.of(0)));

    mergeUntil(second.joinedId::isDone);

    assertThat(first.getRoutingVersion()).isGreaterThan(second.getRoutingVersion());
  }

  @Test
  void quorumBesideRestoredClusterRefusesWrites() throws Exception {
    second.setting.createValue(layout);
    second.store.runTransaction(draft -> {
      draft.startEpoch(1);
      return true;
    });

    mergeUntil(() -> !first.store.getServer().findFoundingConflict().isEmpty());

    assertThatThrownBy(
            () -> first.rpc.callNode(0, ControlServer.COMMIT, new Transaction(Map.of(), Map.of())))
        .hasMessageContaining("restored or recovered");
    assertThat(second.joinedId).isNotDone();
  }

  private void mergeUntil(BooleanSupplier condition) {
    await()
        .atMost(Duration.ofSeconds(30))
        .until(() -> {
          first.merger.mergeFoundings(List.of(1));
          return condition.getAsBoolean();
        });
  }
}
