package com.sowatch.tracker.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sowatch.core.ShardObserver;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.io.Json;
import com.sowatch.replication.ClusterIdentity;
import com.sowatch.replication.HostSettings;
import com.sowatch.replication.ReplicaStatus;
import com.sowatch.replication.ReplicaStatus.Role;
import com.sowatch.replication.ReplicationException;
import com.sowatch.replication.ReplicationHost;
import com.sowatch.tracker.shard.DataPlane;
import com.sowatch.tracker.shard.DataPlaneSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A shard that an earlier release added with one replica, while a recovery had left one tracker.
 */
class LoneFounderTest extends ModelCluster {
  private static final InetSocketAddress ANY_LOOPBACK_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(60);
  private static final Placement SHARD = Placement.foundGroup(DataPlane.getGroupId(0), List.of(3));

  private record Node(
      ReplicationHost host,
      DataPlane dataPlane,
      NodeRpc rpc,
      MockControlGroup.Node control,
      LocalReplicas replicas) {
    ReplicaStatus getStatus() {
      return host.getStatuses().getFirst();
    }
  }

  @TempDir Path directory;
  private final KeyRing keyRing = KeyRing.generate();
  private final Map<Integer, Node> nodes = new ConcurrentHashMap<>();
  private MockControlGroup controlGroup;

  @BeforeEach
  void createLayout() throws IOException {
    foundCluster(5, 1);
    controlGroup = new MockControlGroup(directory);
    commitPlacement(SHARD);
  }

  @AfterEach
  void stopNodes() throws IOException {
    Set.copyOf(nodes.keySet()).forEach(this::stopNode);
    controlGroup.close();
  }

  @Test
  void plannerGivesTheShardThreeReplicas() {
    runUntilBalanced(Set.of());

    assertThat(layout.getShards().getFirst().replicaIds()).hasSize(3).contains(3);
  }

  @Test
  void plannerMovesNothingInAClusterFoundedWithOneTracker() {
    foundCluster(1, 1);
    layout = layout.withNode(createNode(1)).withNode(createNode(2));

    runUntilBalanced(Set.of());

    assertThat(layout.countReplicas(1) + layout.countReplicas(2)).isZero();
  }

  @Test
  void shardRestartsWithoutOperatorAndGainsAMemberAndItsOldDiskNeverLeads() throws Exception {
    Node released = startNode(3, "disk-3");
    released.dataPlane.startShard(released.host, 0, Set.of(3));
    await().atMost(WAIT_TIMEOUT).until(() -> released.getStatus().appliedIndex() > 0);
    stopNode(3);
    FileUtils.copyDirectory(
        directory.resolve("disk-3").toFile(), directory.resolve("old").toFile());
    Layout oldLayout = layout;

    Node founder = startNode(3, "disk-3");
    founder.replicas.applyLayout(layout);
    founder.replicas.confirmLoneFounders(founder.control.store);
    await().atMost(WAIT_TIMEOUT).until(() -> founder.getStatus().role() == Role.LEADER);
    Placement grown = SHARD.startChange(List.of(3, 4));
    commitPlacement(grown);
    startNode(4, "disk-4").replicas.applyLayout(layout);
    founder.control.store.confirmCopy();
    founder.rpc.callNode(
        3,
        LocalReplicas.CHANGE_MEMBERS,
        new LocalReplicas.GroupCommand(
            grown.groupId(), grown.replicaIds(), grown, founder.getStatus().term()));
    assertThat(founder.getStatus().memberIds()).containsExactly(3, 4);
    stopNode(3);
    stopNode(4);

    Node restored = startNode(3, "old");
    restored.replicas.applyLayout(oldLayout);
    restored.control.isPartitioned = true;
    assertThatThrownBy(() -> restored.replicas.confirmLoneFounders(restored.control.store))
        .isInstanceOf(ReplicationException.class);
    assertThat(restored.getStatus().role()).isEqualTo(Role.RECOVERING);
    restored.control.isPartitioned = false;
    restored.replicas.confirmLoneFounders(restored.control.store);
    await()
        .atMost(WAIT_TIMEOUT)
        .until(() -> restored.getStatus().detail().contains("waiting for members [4]"));
  }

  private void commitPlacement(Placement shard) {
    layout = layout.withGroup(shard);
    controlGroup.writeValue(ControlPlane.LAYOUT_KEY, Json.toText(layout));
  }

  private Node startNode(int nodeId, String diskName) throws IOException, InterruptedException {
    var host =
        ReplicationHost.start(
            new HostSettings(
                "test",
                nodeId,
                directory.resolve(diskName),
                ANY_LOOPBACK_PORT,
                ClusterIdentity.deriveFromSecrets(keyRing.deriveSecrets("cluster")),
                id ->
                    Optional.ofNullable(nodes.get(id))
                        .map(node -> node.host.getLocalAddress())
                        .orElse(null),
                HostSettings.DEFAULT_ELECTION_TIMEOUT,
                HostSettings.DEFAULT_SNAPSHOT_THRESHOLD_BYTES));
    var dataPlane =
        DataPlane.start(
            nodeId,
            new DataPlaneSettings(ANY_LOOPBACK_PORT, 1, 10_000, 10),
            keyRing,
            _ -> ShardObserver.NONE);
    dataPlane.setRouting(layout.createRouting(1, _ -> 3));
    MockControlGroup.Node control = controlGroup.addNode();
    var setting = new Setting<>(control.store, ControlPlane.LAYOUT_KEY, Layout.class, null);
    control.store.confirmCopy();
    var rpc = new NodeRpc(host.getMessenger());
    var replicas =
        new LocalReplicas(nodeId, host, dataPlane, control.store.getServer(), setting, rpc);
    nodes.put(nodeId, new Node(host, dataPlane, rpc, control, replicas));
    return nodes.get(nodeId);
  }

  private void stopNode(int nodeId) {
    Node node = nodes.remove(nodeId);
    node.host.close();
    node.dataPlane.close();
    node.rpc.close();
  }
}
