package com.sowatch.tracker.control;

import com.sowatch.protocol.Endpoint;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells the other members this node's address. A member with an empty disk knows only its seeds,
 * which may all have left the cluster, and fetches the layout from an announcer. So does a tracker
 * that was removed while it was down.
 */
final class NodeAnnouncer {
  /** Just below the time after which an idle connection would send keepalives instead. */
  static final Duration INTERVAL = Duration.ofMillis(900);

  private static final NodeRpc.Method<TrackerNode, Boolean> ANNOUNCE =
      new NodeRpc.Method<>(
          "node.announce", TrackerNode.class, Boolean.class, Duration.ofSeconds(1));

  /** An announcement that only a node without any address for the sender accepts. */
  private static final NodeRpc.Method<TrackerNode, Boolean> INTRODUCE =
      new NodeRpc.Method<>(
          "node.introduce", TrackerNode.class, Boolean.class, Duration.ofSeconds(1));

  private static final NodeRpc.Method<Boolean, Relocation[]> LIST_RELOCATIONS =
      new NodeRpc.Method<>(
          "node.relocations", Boolean.class, Relocation[].class, Duration.ofSeconds(1));

  /** The interval between announcements, plus the time to open a connection. */
  private static final Duration FOUNDING_DELAY = Duration.ofMillis(1_500);

  /** An operator may stop a leftover tracker in order to found a new cluster. */
  private static final Duration ANNOUNCEMENT_RETENTION = Duration.ofSeconds(10);

  private final long startNs = System.nanoTime();
  private final TrackerNode self;
  private final Setting<Layout> layout;
  private final NodeRpc rpc;
  private final Map<Integer, Relocation> relocations = new ConcurrentHashMap<>();
  private volatile long announcementExpiryNs = startNs;
  private int nextIndex;

  /** An announced address. It applies for as long as the layout has {@code layoutAddress}. */
  private record Relocation(int nodeId, Endpoint address, @Nullable Endpoint layoutAddress) {}

  NodeAnnouncer(TrackerNode self, Setting<Layout> layout, NodeRpc rpc) {
    this.self = self;
    this.layout = layout;
    this.rpc = rpc;
    nextIndex = self.id(); // Nodes that start together then call different members.
    rpc.registerHandler(ANNOUNCE, this::recordAnnouncement);
    rpc.registerHandler(
        INTRODUCE, node -> findLayoutAddress(node.id()) == null && recordAnnouncement(node));
    rpc.registerHandler(
        LIST_RELOCATIONS,
        _ -> relocations.values().stream().filter(this::isEffective).toArray(Relocation[]::new));
  }

  /** Gives running members time to announce themselves, and returns whether one has. */
  boolean awaitMember() throws InterruptedException {
    TimeUnit.NANOSECONDS.sleep(startNs + FOUNDING_DELAY.toNanos() - System.nanoTime());
    return System.nanoTime() - announcementExpiryNs < 0;
  }

  /**
   * If this node is a member, calls all others. The result completes when each call has ended.
   *
   * @param ownsNodeId whether the address may replace the one that the others have
   * @param includesRemoved whether to call the removed nodes too
   */
  CompletableFuture<Void> announceNode(boolean ownsNodeId, boolean includesRemoved) {
    return CompletableFuture.allOf(
        Stream.concat(
                listOtherIds().stream(),
                includesRemoved ? listRemovedIds().stream() : Stream.empty())
            .map(nodeId -> rpc.notifyNode(nodeId, ownsNodeId ? ANNOUNCE : INTRODUCE, self))
            .toArray(CompletableFuture[]::new));
  }

  /**
   * Asks the next member for addresses: two nodes that have both moved find each other only through
   * a third. A relayed address never replaces an announced one, or an outdated address could
   * circulate forever.
   */
  void fetchRelocations() throws InterruptedException {
    List<Integer> nodeIds = listOtherIds();
    if (!nodeIds.isEmpty()) {
      int nodeId = nodeIds.get(Math.floorMod(nextIndex++, nodeIds.size()));
      rpc.callNodes(List.of(nodeId), LIST_RELOCATIONS, true).values().stream()
          .flatMap(Arrays::stream)
          .filter(this::isEffective)
          .forEach(each ->
              relocations.merge(
                  each.nodeId, each, (own, other) -> matchesLayout(own) ? own : other));
    }
  }

  Set<Integer> getAnnouncedIds() {
    return relocations.keySet();
  }

  boolean isRemovedNode(int nodeId) {
    TrackerNode node = findLayoutNode(nodeId);
    return node != null && node.state() == TrackerNode.State.REMOVED;
  }

  /** An announcement overrides the layout, whose update may need the vote of the moved node. */
  @Nullable Endpoint findAddress(int nodeId) {
    Relocation relocation = relocations.get(nodeId);
    return relocation != null && isEffective(relocation)
        ? relocation.address
        : findLayoutAddress(nodeId);
  }

  private boolean recordAnnouncement(TrackerNode node) {
    relocations.put(
        node.id(),
        new Relocation(node.id(), node.replicationAddress(), findLayoutAddress(node.id())));
    announcementExpiryNs = System.nanoTime() + ANNOUNCEMENT_RETENTION.toNanos();
    return true;
  }

  /** Omits those whose address a member has now. Returns none unless this node is a member. */
  private List<Integer> listRemovedIds() {
    Layout current = layout.getValue();
    List<Endpoint> memberAddresses =
        current.getMembers().stream().map(TrackerNode::replicationAddress).toList();
    return current.getMemberIds().contains(self.id())
        ? current.nodes().values().stream()
            .filter(node -> !memberAddresses.contains(node.replicationAddress()))
            .map(TrackerNode::id)
            .toList()
        : List.of();
  }

  /** Returns none unless this node is a member. */
  private List<Integer> listOtherIds() {
    List<Integer> memberIds = layout.hasValue() ? layout.getValue().getMemberIds() : List.of();
    return memberIds.contains(self.id())
        ? memberIds.stream().filter(nodeId -> nodeId != self.id()).toList()
        : List.of();
  }

  private boolean isEffective(Relocation relocation) {
    return matchesLayout(relocation) && !relocation.address.equals(relocation.layoutAddress);
  }

  private boolean matchesLayout(Relocation relocation) {
    return Objects.equals(findLayoutAddress(relocation.nodeId), relocation.layoutAddress);
  }

  private @Nullable Endpoint findLayoutAddress(int nodeId) {
    TrackerNode node = findLayoutNode(nodeId);
    return node == null ? null : node.replicationAddress();
  }

  private @Nullable TrackerNode findLayoutNode(int nodeId) {
    return layout.hasValue() ? layout.getValue().nodes().get(nodeId) : null;
  }
}
