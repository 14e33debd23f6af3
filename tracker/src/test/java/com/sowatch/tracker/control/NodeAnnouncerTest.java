package com.sowatch.tracker.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.io.Json;
import com.sowatch.replication.Messenger;
import com.sowatch.replication.ReplicationException;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The layout never changes here, as while the control group needs a node that has moved. */
class NodeAnnouncerTest extends ModelCluster {
  private static final Endpoint NEW_ADDRESS = Endpoint.fromIpv4(100, 1);
  private static final Endpoint OTHER_NEW_ADDRESS = Endpoint.fromIpv4(101, 1);

  private final Map<Integer, Node> nodes = new HashMap<>();
  private MockControlGroup group;
  private Setting<Layout> setting;

  private final class Node implements Messenger {
    private final Map<String, Handler> handlers = new HashMap<>();
    private final Endpoint address;
    private final NodeAnnouncer announcer;
    private final DuplicateIdDetector duplicates;
    private boolean isPartitioned;

    Node(int nodeId, Endpoint address) {
      this.address = address;
      TrackerNode known = layout.getNode(nodeId);
      var self =
          address.equals(known.replicationAddress())
              ? known
              : new TrackerNode(
                  nodeId,
                  TrackerNode.State.ACTIVE,
                  null,
                  address,
                  List.of(address),
                  null,
                  URI.create("x"));
      announcer = new NodeAnnouncer(self, setting, new NodeRpc(this));
      duplicates = new DuplicateIdDetector(self, setting, () -> false, new NodeRpc(this));
    }

    @Override
    public void registerHandler(String name, Handler handler) {
      handlers.put(name, handler);
    }

    @Override
    public CompletableFuture<byte[]> sendRequest(
        int nodeId, String name, byte[] request, Duration timeout) {
      Node target = nodes.get(nodeId);
      return !isPartitioned && target.address.equals(announcer.findAddress(nodeId))
          ? target.handlers.get(name).handleRequest(0, request)
          : CompletableFuture.failedFuture(new ReplicationException("unreachable"));
    }
  }

  @BeforeEach
  void startNodes(@TempDir Path directory) throws Exception {
    foundCluster(6, 1);
    group = new MockControlGroup(directory);
    group.writeValue(ControlPlane.LAYOUT_KEY, Json.toText(layout));
    ControlStore store = group.addNode().store;
    store.confirmCopy();
    setting = new Setting<>(store, ControlPlane.LAYOUT_KEY, Layout.class, null);
    layout.getMembers().forEach(node -> restartNode(node.id(), node.replicationAddress()));
    runAnnouncements();
  }

  @AfterEach
  void closeGroup() throws IOException {
    group.close();
  }

  @Test
  void secondProcessOwnsNodeIdOnlyOnceFirstIsGone() throws InterruptedException {
    var second = new Node(3, NEW_ADDRESS);
    assertThat(second.duplicates.ownsNodeId()).isFalse();
    second.duplicates.checkNodeId();
    assertThat(second.duplicates.ownsNodeId()).isFalse();
    assertThat(second.duplicates.findProblem()).contains("already has node_id 3");

    nodes.put(3, second);
    second.duplicates.checkNodeId();

    assertThat(second.duplicates.ownsNodeId()).isTrue();
  }

  @Test
  void storedLayoutDoesNotGiveAReplacedProcessItsNodeId() throws InterruptedException {
    var replaced = new Node(3, layout.getNode(3).replicationAddress());
    restartNode(3, NEW_ADDRESS);
    runAnnouncements();

    replaced.isPartitioned = true;
    replaced.duplicates.checkNodeId();
    assertThat(replaced.duplicates.ownsNodeId()).isFalse();
    assertThat(replaced.duplicates.mayStartReplicas(layout)).isTrue();

    replaced.isPartitioned = false;
    replaced.announcer.announceNode(false, false).join();
    replaced.duplicates.checkNodeId();

    assertThat(replaced.duplicates.ownsNodeId()).isFalse();
    assertAddressIsKnown(3);
  }

  @Test
  void removedNodeIsToldOfAMember() throws InterruptedException {
    setting.updateValue(
        current -> current.withNode(current.getNode(0).withState(TrackerNode.State.REMOVED)));
    restartNode(0, layout.getNode(0).replicationAddress());

    nodes.get(3).announcer.announceNode(true, true).join();

    assertThat(nodes.get(0).announcer.getAnnouncedIds()).containsExactly(3);
  }

  @Test
  void movedNodesAreFoundByAllAndByEachOther() throws InterruptedException {
    restartNode(1, NEW_ADDRESS);
    restartNode(2, OTHER_NEW_ADDRESS);

    runAnnouncements();

    assertAddressIsKnown(1);
    assertAddressIsKnown(2);
  }

  @Test
  void earlierAddressStopsCirculatingOnceNodeHasMovedBack() throws InterruptedException {
    restartNode(1, NEW_ADDRESS);
    runAnnouncements();

    restartNode(1, layout.getNode(1).replicationAddress());
    runAnnouncements();

    assertAddressIsKnown(1);
  }

  @Test
  void oneAnnouncementKeepsEveryRestartedMemberFromFounding() throws InterruptedException {
    List<Integer> founderIds = List.of(0, 1, 2);
    founderIds.forEach(id -> restartNode(id, layout.getNode(id).replicationAddress()));

    nodes.get(3).announcer.announceNode(true, false).join();

    for (int nodeId : founderIds) {
      assertThat(nodes.get(nodeId).announcer.awaitMember()).isTrue();
      assertThat(nodes.get(nodeId).announcer.getAnnouncedIds()).containsExactly(3);
    }
  }

  private void restartNode(int nodeId, Endpoint address) {
    nodes.put(nodeId, new Node(nodeId, address));
  }

  private void runAnnouncements() throws InterruptedException {
    for (int step = 0; step < 4 * nodes.size(); step++) {
      for (Node node : nodes.values()) {
        node.announcer.announceNode(true, false).join();
        node.announcer.fetchRelocations();
      }
    }
  }

  private void assertAddressIsKnown(int nodeId) {
    assertThat(nodes.values())
        .extracting(node -> node.announcer.findAddress(nodeId))
        .containsOnly(nodes.get(nodeId).address);
  }
}
