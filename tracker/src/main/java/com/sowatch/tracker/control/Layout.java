package com.sowatch.tracker.control;

import com.sowatch.core.routing.RoutingTable;
import com.sowatch.core.routing.TitleSplit;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.TrackerDirectory;
import com.sowatch.tracker.shard.DataPlane;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;

/**
 * The members of the cluster, and where its groups and split titles are.
 *
 * @param groups the shards in order, then the control group
 * @param splitPinsMs by title id, the epoch time until which its split is not merged
 */
public record Layout(
    SortedMap<Integer, TrackerNode> nodes,
    List<Placement> groups,
    Map<Integer, TitleSplit> splits,
    Map<Integer, Long> splitPinsMs) {
  public static final String CONTROL_GROUP_ID = "control";

  /** Spreads {@code shardCount} shards evenly over {@code founders}. */
  static Layout foundCluster(List<TrackerNode> founders, int shardCount) {
    SortedMap<Integer, TrackerNode> nodes = new TreeMap<>();
    founders.forEach(node -> nodes.put(node.id(), node));
    List<Integer> nodeIds = List.copyOf(nodes.keySet());
    int replicaCount = Math.min(Placement.REPLICA_COUNT, nodeIds.size());
    List<Placement> groups = new ArrayList<>();
    for (int shardId = 0; shardId < shardCount; shardId++) {
      List<Integer> replicaIds = new ArrayList<>();
      while (replicaIds.size() < replicaCount) {
        replicaIds.add(
            nodeIds.stream()
                .filter(id -> !replicaIds.contains(id))
                .min(createHostComparator(groups, replicaIds))
                .orElseThrow());
      }
      groups.add(Placement.foundGroup(DataPlane.getGroupId(shardId), replicaIds));
    }
    groups.add(Placement.foundGroup(CONTROL_GROUP_ID, chooseControlFounders(nodeIds)));
    return new Layout(nodes, groups, Map.of(), Map.of());
  }

  /**
   * Orders the nodes that could join {@code memberIds} in a shard: by replica count, then by the
   * shards that they share with those members, so that many nodes share the load of a failover.
   */
  static Comparator<Integer> createHostComparator(List<Placement> shards, List<Integer> memberIds) {
    return Comparator.<Integer>comparingLong(id -> countSharedShards(shards, id, id))
        .thenComparingLong(id ->
            memberIds.stream()
                .mapToLong(memberId -> countSharedShards(shards, id, memberId))
                .sum());
  }

  private static long countSharedShards(List<Placement> shards, int firstId, int secondId) {
    return shards.stream()
        .filter(
            shard -> shard.replicaIds().contains(firstId) && shard.replicaIds().contains(secondId))
        .count();
  }

  static List<Integer> chooseControlFounders(Collection<Integer> seedIds) {
    return seedIds.stream().sorted().limit(Placement.REPLICA_COUNT).toList();
  }

  public List<Placement> getShards() {
    return groups.subList(0, groups.size() - 1);
  }

  /** Returns the nodes that are not removed, by id. */
  public List<TrackerNode> getMembers() {
    return nodes.values().stream()
        .filter(node -> node.state() != TrackerNode.State.REMOVED)
        .toList();
  }

  public List<Integer> getMemberIds() {
    return getMembers().stream().map(TrackerNode::id).toList();
  }

  /** Returns a node; throws {@link IllegalArgumentException} if there is none. */
  public TrackerNode getNode(int nodeId) {
    TrackerNode node = nodes.get(nodeId);
    if (node == null) {
      throw new IllegalArgumentException(
          "node " + nodeId + " is unknown; the members are " + getMemberIds());
    }
    return node;
  }

  Placement getGroup(String groupId) {
    return groups.stream()
        .filter(group -> group.groupId().equals(groupId))
        .findAny()
        .orElseThrow(() -> new IllegalArgumentException("group " + groupId + " is unknown"));
  }

  /** Returns the number of groups of which {@code nodeId} runs a replica. */
  public int countReplicas(int nodeId) {
    return (int) groups.stream().filter(group -> group.getHostIds().contains(nodeId)).count();
  }

  /** Returns the routing table, with each shard's leader first if {@code leaderIds} knows it. */
  RoutingTable createRouting(long routingVersion, IntUnaryOperator leaderIds) {
    List<List<Endpoint>> shardReplicas = new ArrayList<>();
    for (Placement shard : getShards()) {
      int shardId = shardReplicas.size();
      int leaderId = leaderIds.applyAsInt(shardId);
      shardReplicas.add(
          shard.getHostIds().stream()
              .sorted(Comparator.comparing(id -> id != leaderId))
              .limit(Limits.MAX_REPLICA_COUNT)
              .map(id -> DataPlane.selectEndpoint(getNode(id).datagramAddresses(), shardId))
              .toList());
    }
    return new RoutingTable(new TrackerDirectory(routingVersion, shardReplicas), splits);
  }

  Layout withNode(TrackerNode node) {
    SortedMap<Integer, TrackerNode> newNodes = new TreeMap<>(nodes);
    newNodes.put(node.id(), node);
    return new Layout(newNodes, groups, splits, splitPinsMs);
  }

  Layout withGroup(Placement placement) {
    List<Placement> newGroups = new ArrayList<>(groups);
    newGroups.set(groups.indexOf(getGroup(placement.groupId())), placement);
    return new Layout(nodes, newGroups, splits, splitPinsMs);
  }

  Layout withSplits(Map<Integer, TitleSplit> newSplits, Map<Integer, Long> newPinsMs) {
    return new Layout(nodes, groups, newSplits, newPinsMs);
  }
}
