package com.sowatch.tracker.control;

import com.sowatch.protocol.Endpoint;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Tells the other members this node's address, one after another. A member with an empty disk knows
 * only its seeds, which may all have left the cluster, and fetches the layout from an announcer.
 */
final class NodeAnnouncer {
  private static final NodeRpc.Method<TrackerNode, Boolean> ANNOUNCE =
      new NodeRpc.Method<>(
          "node.announce", TrackerNode.class, Boolean.class, Duration.ofSeconds(1));

  private final TrackerNode self;
  private final Setting<Layout> layout;
  private final NodeRpc rpc;
  private final Map<Integer, Endpoint> announcedAddresses = new ConcurrentHashMap<>();
  private int nextIndex;

  NodeAnnouncer(TrackerNode self, Setting<Layout> layout, NodeRpc rpc) {
    this.self = self;
    this.layout = layout;
    this.rpc = rpc;
    nextIndex = self.id(); // Nodes that start together then call different members.
    rpc.registerHandler(
        ANNOUNCE,
        node -> {
          announcedAddresses.put(node.id(), node.replicationAddress());
          return true;
        });
  }

  /** Calls the next member, if this node is one. */
  void announceNode() throws InterruptedException {
    List<Integer> memberIds = layout.hasValue() ? layout.getValue().getMemberIds() : List.of();
    if (memberIds.contains(self.id())) {
      int nodeId = memberIds.get(Math.floorMod(nextIndex++, memberIds.size()));
      rpc.callNodes(List.of(nodeId), ANNOUNCE, self);
    }
  }

  Set<Integer> getAnnouncedIds() {
    return announcedAddresses.keySet();
  }

  @Nullable Endpoint findAddress(int nodeId) {
    return announcedAddresses.get(nodeId);
  }
}
