package com.sowatch.tracker.control;

import com.sowatch.core.routing.RoutingTable;
import com.sowatch.core.routing.TitleSplit;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.TrackerDirectory;
import com.sowatch.replication.Replica;
import com.sowatch.tracker.shard.DataPlane;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The members of the cluster, and where its groups and split titles are.
 *
 * @param groups the shards in order, then the control group
 * @param splitPinsMs by title id, the epoch time until which its split is not merged
 * @param successorIds by shard id, the replica that is to lead if the leader fails
 * @param addition null unless shards are being added
 * @param addedShardCount the shards that were added since the founding
 */
public record Layout(
    SortedMap<Integer, TrackerNode> nodes,
    List<Placement> groups,
    Map<Integer, TitleSplit> splits,
    Map<Integer, Long> splitPinsMs,
    List<Integer> successorIds,
    @Nullable ShardAddition addition,
    int addedShardCount) {
  public static final String CONTROL_GROUP_ID = "control";

  public Layout {
    successorIds = Objects.requireNonNullElse(successorIds, List.of()); // Absent in release 0.1.
  }

  /** Spreads {@code shardCount} shards evenly over {@code founders} and their zones. */
  static Layout foundCluster(List<TrackerNode> founders, int shardCount) {
    SortedMap<Integer, TrackerNode> nodes = new TreeMap<>();
    founders.forEach(node -> nodes.put(node.id(), node));
    List<Integer> nodeIds = List.copyOf(nodes.keySet());
    int replicaCount = Math.min(Placement.REPLICA_COUNT, nodeIds.size());
    var control = Placement.foundGroup(CONTROL_GROUP_ID, chooseControlFounders(nodeIds));
    var layout = new Layout(nodes, List.of(control), Map.of(), Map.of(), List.of(), null, 0);
    return layout.withNewShards(shardCount, nodeIds, replicaCount);
  }

  /**
   * Orders the nodes that could join {@code memberIds} in {@code group}: by the members in their
   * zone, by replica count, by the shards on the group's serving thread, then by the shards that
   * they share with those members, so that many nodes share the load of a failover.
   */
  Comparator<Integer> createHostComparator(Placement group, List<Integer> memberIds) {
    return Comparator.<Integer>comparingLong(id -> countZoneMembers(id, memberIds))
        .thenComparingLong(this::countShards)
        .thenComparingLong(id -> countShardsOnThread(getNode(id), getShards().indexOf(group)))
        .thenComparingLong(id ->
            memberIds.stream().mapToLong(memberId -> countShardsOn(List.of(id, memberId))).sum());
  }

  /** Returns how many of {@code memberIds}, other than {@code nodeId}, are in that node's zone. */
  long countZoneMembers(int nodeId, List<Integer> memberIds) {
    String zone = getNode(nodeId).zone();
    return memberIds.stream()
        .filter(id -> id != nodeId && zone != null && zone.equals(getNode(id).zone()))
        .count();
  }

  /** Returns the number of shards of which {@code nodeId} is an intended member. */
  long countShards(int nodeId) {
    return countShardsOn(List.of(nodeId));
  }

  /** Returns a member's mean number of shards, rounded up. A member's failure does not raise it. */
  int computeMeanShardCount() {
    int replicaCount = getShards().stream().mapToInt(shard -> shard.replicaIds().size()).sum();
    return Math.ceilDiv(replicaCount, getMembers().size());
  }

  /** {@code shardId} is -1 for the control group, which has no serving thread. */
  private long countShardsOnThread(TrackerNode node, int shardId) {
    return IntStream.range(0, getShards().size())
        .filter(id -> node.getThreadIndex(id) == node.getThreadIndex(shardId))
        .filter(id -> groups.get(id).replicaIds().contains(node.id()))
        .count();
  }

  private long countShardsOn(List<Integer> nodeIds) {
    return getShards().stream().filter(shard -> shard.replicaIds().containsAll(nodeIds)).count();
  }

  static List<Integer> chooseControlFounders(Collection<Integer> seedIds) {
    return seedIds.stream().sorted().limit(Placement.REPLICA_COUNT).toList();
  }

  public List<Placement> getShards() {
    return groups.subList(0, groups.size() - 1);
  }

  /** Returns false for a cluster that was founded with one tracker, whose groups never move. */
  public boolean canGrow() {
    return getGroup(CONTROL_GROUP_ID).founderIds().size() > 1;
  }

  /**
   * Returns the groups that a forced recovery has left with fewer replicas than at the founding.
   */
  public List<String> listUnderReplicatedGroupIds() {
    int expectedCount = getGroup(CONTROL_GROUP_ID).founderIds().size();
    return groups.stream()
        .filter(group -> group.replicaIds().size() < expectedCount)
        .map(Placement::groupId)
        .toList();
  }

  /** Returns whether a release before dc6fd203 has added {@code group} with one replica. */
  boolean hasLoneFounder(Placement group) {
    return canGrow() && group.founderIds().size() == 1;
  }

  /** Returns whether a configured shard count is one that the cluster has, or has grown from. */
  public boolean acceptsShardCount(int shardCount) {
    return shardCount <= getShards().size() && shardCount >= getShards().size() - addedShardCount;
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

  /** Returns the successor of a group's leader, or {@link Replica#NO_LEADER}. */
  public int getSuccessorId(int groupIndex) {
    return groupIndex < successorIds.size() ? successorIds.get(groupIndex) : Replica.NO_LEADER;
  }

  /** Returns the zone of each node that has one. */
  Map<Integer, String> getZones() {
    return nodes.values().stream()
        .filter(node -> node.zone() != null)
        .collect(Collectors.toMap(TrackerNode::id, TrackerNode::zone));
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

  /** Returns the routing table, with each shard's leader, if known, and its successor first. */
  RoutingTable createRouting(long routingVersion, IntUnaryOperator leaderIds) {
    List<List<Endpoint>> shardReplicas = new ArrayList<>();
    for (Placement shard : getShards()) {
      int shardId = shardReplicas.size();
      int leaderId = leaderIds.applyAsInt(shardId);
      int successorId = getSuccessorId(shardId);
      shardReplicas.add(
          shard.getHostIds().stream()
              .sorted(
                  Comparator.<Integer, Boolean>comparing(id -> id != leaderId)
                      .thenComparing(id -> id != successorId))
              .limit(Limits.MAX_REPLICA_COUNT)
              .map(id -> DataPlane.selectEndpoint(getNode(id).datagramAddresses(), shardId))
              .toList());
    }
    var dualStackEndpoints =
        getMembers().stream().flatMap(TrackerNode::streamDualStackEndpoints).toList();
    var directory = new TrackerDirectory(routingVersion, shardReplicas, dualStackEndpoints);
    if (addition == null) {
      return new RoutingTable(directory, splits);
    }
    var previous =
        new TrackerDirectory(
            routingVersion, shardReplicas.subList(0, addition.previousCount()), dualStackEndpoints);
    var migration = new RoutingTable.Migration(previous, addition.movedPercent());
    return addition.isAnnounced()
        ? new RoutingTable(directory, splits, migration, directory.getShardCount())
        : new RoutingTable(previous, splits, null, directory.getShardCount());
  }

  Layout withNode(TrackerNode node) {
    SortedMap<Integer, TrackerNode> newNodes = new TreeMap<>(nodes);
    newNodes.put(node.id(), node);
    return new Layout(
        newNodes, groups, splits, splitPinsMs, successorIds, addition, addedShardCount);
  }

  Layout withGroup(Placement placement) {
    List<Placement> newGroups = new ArrayList<>(groups);
    newGroups.set(groups.indexOf(getGroup(placement.groupId())), placement);
    return new Layout(
        nodes, newGroups, splits, splitPinsMs, successorIds, addition, addedShardCount);
  }

  Layout withSplits(Map<Integer, TitleSplit> newSplits, Map<Integer, Long> newPinsMs) {
    return new Layout(nodes, groups, newSplits, newPinsMs, successorIds, addition, addedShardCount);
  }

  Layout withSuccessors(List<Integer> newIds) {
    return new Layout(nodes, groups, splits, splitPinsMs, newIds, addition, addedShardCount);
  }

  Layout withAddition(@Nullable ShardAddition newAddition) {
    return new Layout(
        nodes, groups, splits, splitPinsMs, successorIds, newAddition, addedShardCount);
  }

  /** Starts an addition of shards, each on the best {@code replicaCount} of {@code hostIds}. */
  Layout withShardCount(int shardCount, List<Integer> hostIds, int replicaCount) {
    int previousCount = getShards().size();
    var layout =
        new Layout(
            nodes,
            groups,
            splits,
            splitPinsMs,
            successorIds,
            ShardAddition.start(previousCount),
            addedShardCount + shardCount - previousCount);
    return layout.withNewShards(shardCount, hostIds, replicaCount);
  }

  /**
   * Consecutive choices prefer disjoint hosts, so the shards of one serving thread are placed in a
   * row. No election can then give one thread two shards, if there are enough nodes.
   */
  private Layout withNewShards(int shardCount, List<Integer> hostIds, int replicaCount) {
    List<Integer> newIds = IntStream.range(getShards().size(), shardCount).boxed().toList();
    List<Placement> newGroups = new ArrayList<>(groups);
    newIds.forEach(
        id -> newGroups.add(id, Placement.foundGroup(DataPlane.getGroupId(id), List.of())));
    var layout =
        new Layout(nodes, newGroups, splits, splitPinsMs, successorIds, addition, addedShardCount);
    Comparator<Integer> threadOrder =
        Comparator.comparingInt(getNode(hostIds.getFirst())::getThreadIndex);
    for (int shardId : newIds.stream().sorted(threadOrder).toList()) {
      layout = layout.withFounders(newGroups.get(shardId), hostIds, replicaCount);
    }
    return layout;
  }

  private Layout withFounders(Placement shard, List<Integer> hostIds, int replicaCount) {
    List<Integer> replicaIds = new ArrayList<>();
    while (replicaIds.size() < replicaCount) {
      replicaIds.add(
          hostIds.stream()
              .filter(id -> !replicaIds.contains(id))
              .min(createHostComparator(shard, replicaIds))
              .orElseThrow());
    }
    return withGroup(Placement.foundGroup(shard.groupId(), replicaIds));
  }
}
