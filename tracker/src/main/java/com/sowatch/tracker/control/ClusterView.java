package com.sowatch.tracker.control;

import com.sowatch.replication.Replica;
import com.sowatch.replication.ReplicaStatus;
import com.sowatch.tracker.control.IsolationDetector.ClientContact;
import com.sowatch.tracker.shard.DataPlane;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A layout with the reports of the nodes that answered. */
public record ClusterView(Layout layout, SortedMap<Integer, NodeReport> reports) {
  /** Shards with fewer exchanges a second count as equal. */
  private static final int MIN_EXCHANGE_RATE = 250;

  /** Returns the status of a node's replica, or null if the node or the replica is down. */
  public @Nullable ReplicaStatus findReplica(int nodeId, Placement group) {
    NodeReport report = reports.get(nodeId);
    return report == null ? null : report.findReplica(group);
  }

  /** Returns the status of the leader with the highest term, or null. */
  public @Nullable ReplicaStatus findLeader(Placement group) {
    return group.getHostIds().stream()
        .map(nodeId -> findReplica(nodeId, group))
        .filter(replica -> replica != null && replica.role() == ReplicaStatus.Role.LEADER)
        .max(Comparator.comparingLong(ReplicaStatus::term))
        .orElse(null);
  }

  public int findLeaderId(Placement group) {
    ReplicaStatus leader = findLeader(group);
    return leader == null ? Replica.NO_LEADER : leader.leaderId();
  }

  /** Returns the leader of each shard, or {@link Replica#NO_LEADER}. */
  public List<Integer> findShardLeaderIds() {
    return layout.getShards().stream().map(this::findLeaderId).toList();
  }

  /** Returns the latest sample of each shard whose leader has one. */
  public SortedMap<Integer, NodeReport.LedShard> findLedShards() {
    List<Integer> leaderIds = findShardLeaderIds();
    SortedMap<Integer, NodeReport.LedShard> shards = new TreeMap<>();
    reports.forEach((nodeId, report) ->
        report.shards().stream()
            .filter(shard -> shard.load().shardId() < leaderIds.size()) // Its layout may be newer.
            .filter(shard -> leaderIds.get(shard.load().shardId()).equals(nodeId))
            .forEach(shard -> shards.put(shard.load().shardId(), shard)));
    return shards;
  }

  /** Returns whether the group has a leader and every intended replica follows it. */
  public boolean isHealthy(Placement group) {
    ReplicaStatus leader = findLeader(group);
    return leader != null
        && (group.isChanging() || leader.memberIds().containsAll(group.replicaIds()))
        && group.replicaIds().stream().allMatch(nodeId -> isVoting(nodeId, group));
  }

  /** Returns whether every group is healthy, and no node that answered reports a problem. */
  public boolean isReady() {
    return layout.groups().stream().allMatch(this::isHealthy)
        && reports.values().stream()
            .allMatch(
                report -> report.problem().isEmpty() && report.unreachableShardIds().isEmpty());
  }

  /**
   * Returns whether no replica or leadership is moving or due to move, and no node is settling
   * under load.
   */
  public boolean isBalanced() {
    return layout.addition() == null
        && layout.groups().stream().noneMatch(Placement::isChanging)
        && new ReplicaPlanner(this, Set.of()).planLayout().equals(layout)
        && !(hasLoad(NodeLoad::isSettling) && hasLoad(NodeLoad::isBusy))
        && LeaderPlanner.planMoves(this).isEmpty();
  }

  /**
   * Returns the nodes that may form a shard's quorum without {@code revision} of the control table.
   * A quorum that includes another node fetches the revision from that one.
   */
  public List<Integer> findStaleQuorumIds(long revision) {
    return layout.getShards().stream()
        .flatMap(shard -> {
          List<Integer> staleIds =
              shard.getHostIds().stream()
                  .filter(id ->
                      !reports.containsKey(id) || reports.get(id).controlRevision() < revision)
                  .toList();
          // Fencing can reduce the voters to two.
          return staleIds.size() < Math.min(2, shard.replicaIds().size())
              ? Stream.empty()
              : staleIds.stream();
        })
        .distinct()
        .sorted()
        .toList();
  }

  private boolean hasLoad(Predicate<NodeLoad> condition) {
    return reports.values().stream().map(NodeReport::load).anyMatch(condition);
  }

  boolean isVoting(int nodeId, Placement group) {
    ReplicaStatus replica = findReplica(nodeId, group);
    return replica != null && isVoting(replica);
  }

  static boolean isVoting(ReplicaStatus replica) {
    return replica.leaderId() != Replica.NO_LEADER
        && (replica.role() == ReplicaStatus.Role.LEADER
            || replica.role() == ReplicaStatus.Role.FOLLOWER);
  }

  /** Returns whether a node may be given a replica or a leadership now. */
  boolean isAvailable(int nodeId) {
    NodeReport report = reports.get(nodeId);
    return report != null
        && !report.isStopping()
        && !hasDiskFailure(nodeId)
        && layout.getNode(nodeId).state() == TrackerNode.State.ACTIVE;
  }

  /**
   * Returns the replicas that may lead now. One that is still loading the map would refuse lists,
   * and so does a leader that cannot obtain it.
   */
  List<Integer> findEligibleLeaderIds(Placement group) {
    List<Integer> voterIds = findAvailableVoterIds(group);
    int leaderId = findLeaderId(group);
    long minMapVersion =
        isMapStale(leaderId)
            ? voterIds.stream().mapToLong(this::getMapVersion).max().orElse(0)
            : getMapVersion(leaderId);
    List<Integer> currentIds =
        voterIds.stream().filter(nodeId -> getMapVersion(nodeId) >= minMapVersion).toList();
    // One that cannot store the next version still has the same as the others.
    List<Integer> healthyIds = selectPreferredIds(currentIds, nodeId -> !isMapStale(nodeId));
    List<Integer> fastIds =
        selectPreferredIds(healthyIds, nodeId -> nodeId == leaderId || !isSlow(nodeId, group));
    List<Integer> timelyIds = selectPreferredIds(fastIds, nodeId -> !hasLateCommits(nodeId, group));
    return selectPreferredIds(timelyIds, nodeId -> reachesJoiningNodes(nodeId, group));
  }

  boolean hasLateCommits(int nodeId, Placement group) {
    return getLateShardIds(nodeId).stream()
        .anyMatch(shardId -> DataPlane.getGroupId(shardId).equals(group.groupId()));
  }

  private List<Integer> getLateShardIds(int nodeId) {
    NodeReport report = reports.get(nodeId);
    return report == null ? List.of() : report.lateShardIds();
  }

  /** Returns all of {@code nodeIds} if none is preferred. */
  private static List<Integer> selectPreferredIds(
      List<Integer> nodeIds, Predicate<Integer> isPreferred) {
    List<Integer> preferredIds = nodeIds.stream().filter(isPreferred).toList();
    return preferredIds.isEmpty() ? nodeIds : preferredIds;
  }

  /** Returns whether a transfer to a follower would fail, or lead to late commits. */
  private boolean isSlow(int followerId, Placement group) {
    int leaderId = findLeaderId(group);
    NodeReport.Links links = getLinks(leaderId);
    // If no follower is fast, the delay is the leader's, which then accepts any target.
    return isDiskSlow(followerId)
        || isWarmingUp(followerId)
        || isCatchingUp(followerId)
        || !getLateShardIds(followerId).isEmpty()
        || (links.slowIds().contains(followerId)
            && group.getHostIds().stream()
                .filter(id -> id != leaderId && !links.unreachableIds().contains(id))
                .anyMatch(id -> !links.slowIds().contains(id)));
  }

  /** Returns whether a node, as the leader, could copy the group to its running new members. */
  boolean reachesJoiningNodes(int nodeId, Placement group) {
    ReplicaStatus leader = group.isChanging() ? findLeader(group) : null;
    return leader == null
        || group.replicaIds().stream()
            .filter(id -> reports.containsKey(id) && !leader.memberIds().contains(id))
            .noneMatch(getLinks(nodeId).unreachableIds()::contains);
  }

  private NodeReport.Links getLinks(int nodeId) {
    NodeReport report = reports.get(nodeId);
    return report == null ? NodeReport.Links.HEALTHY : report.links();
  }

  /** Returns the successor that each shard's leader should have. */
  List<Integer> planSuccessors() {
    List<SuccessorPlanner.Shard> shards = new ArrayList<>();
    for (Placement group : layout.getShards()) {
      int leaderId = findLeaderId(group);
      shards.add(
          new SuccessorPlanner.Shard(
              leaderId,
              selectPreferredIds(
                  findFollowerIds(group),
                  id ->
                      LoadPlanner.hasCapacity(this, group, id, LoadHistory.OVERLOAD_UTILIZATION)
                          && !isSlow(id, group)),
              layout.getSuccessorId(shards.size()),
              getWeight(group)));
    }
    return SuccessorPlanner.planSuccessors(
        shards, layout.getZones(), LoadPlanner.computeSlowdowns(this));
  }

  /** Returns whether a shard's successor cannot lead, or is missing although one could. */
  boolean needsSuccessor() {
    return IntStream.range(0, layout.getShards().size())
        .filter(shardId -> findLeader(layout.groups().get(shardId)) != null)
        .anyMatch(shardId -> {
          List<Integer> followerIds = findFollowerIds(layout.groups().get(shardId));
          int successorId = layout.getSuccessorId(shardId);
          return followerIds.isEmpty()
              ? successorId != Replica.NO_LEADER
              : !followerIds.contains(successorId);
        });
  }

  /** Returns the intended members that could take over from the leader. */
  List<Integer> findFollowerIds(Placement group) {
    int leaderId = findLeaderId(group);
    return findAvailableVoterIds(group).stream()
        .filter(id -> id != leaderId && !isMapStale(id))
        .toList();
  }

  /** Returns the eligible leaders that follow a leader without a report. */
  List<Integer> findRelayIds(Placement group) {
    return findEligibleLeaderIds(group).stream()
        .filter(
            id -> !reports.containsKey(Objects.requireNonNull(findReplica(id, group)).leaderId()))
        .toList();
  }

  /** Returns the eligible leaders that can carry the group's load. */
  List<Integer> findTargetIds(Placement group) {
    int leaderId = findLeaderId(group);
    return findEligibleLeaderIds(group).stream()
        .filter(id -> id == leaderId || !hasLostClients(id))
        .filter(id ->
            id == leaderId
                || group.isControlGroup()
                || (!isAvailable(leaderId) && canShareHandover(id, group))
                || (!getLoad(id).isSaturated()
                    && LoadPlanner.hasCapacity(this, group, id, LoadPlanner.SAFE_UTILIZATION)))
        .toList();
  }

  /**
   * Returns whether a node has an idle thread for the shard, and has not lost all its shards to an
   * overload. To spare it for a brief saturation or a past overload would give all of a leaving
   * leader's shards to one other node.
   */
  private boolean canShareHandover(int nodeId, Placement group) {
    NodeLoad load = getLoad(nodeId);
    return NodeLoad.sumRates(load.getThread(layout.groups().indexOf(group))) == 0
        && load.overloadedIndexes().isEmpty()
        && (load.overloadCost() == 0 || findShardLeaderIds().contains(nodeId));
  }

  /** Returns whether the leader's load explains why its commits are late or its clients silent. */
  boolean isFailingFromLoad(Placement group) {
    int leaderId = findLeaderId(group);
    return isAvailable(leaderId)
        && getLoad(leaderId).isSaturated()
        && (hasLateCommits(leaderId, group) || isIsolated(leaderId));
  }

  /** Returns a shard's exchanges a second, or the minimum below which shards count as equal. */
  double getWeight(Placement shard) {
    return Math.max(
        MIN_EXCHANGE_RATE, getLoad(findLeaderId(shard)).getRate(layout.groups().indexOf(shard)));
  }

  double getDemand(Placement group) {
    return getLoad(findLeaderId(group)).getDemand(layout.groups().indexOf(group));
  }

  NodeLoad getLoad(int nodeId) {
    NodeReport report = reports.get(nodeId);
    return report == null ? NodeLoad.IDLE : report.load();
  }

  /** Returns whether clients reach other nodes, but not this one. */
  public boolean isIsolated(int nodeId) {
    return hasLostClients(nodeId)
        && reports.values().stream().anyMatch(each -> each.clientContact() == ClientContact.ACTIVE);
  }

  private boolean hasLostClients(int nodeId) {
    NodeReport report = reports.get(nodeId);
    return report != null && report.clientContact() == ClientContact.ISOLATED;
  }

  boolean isRemoving(int nodeId) {
    return layout.getNode(nodeId).state() == TrackerNode.State.REMOVING;
  }

  boolean hasDiskFailure(int nodeId) {
    NodeReport report = reports.get(nodeId);
    return report != null && report.hasDiskFailure();
  }

  private boolean isDiskSlow(int nodeId) {
    NodeReport report = reports.get(nodeId);
    return report != null && report.isDiskSlow();
  }

  private boolean isWarmingUp(int nodeId) {
    NodeReport report = reports.get(nodeId);
    return report != null && report.isWarmingUp();
  }

  /** Returns whether a node is still copying a group from its leader. */
  private boolean isCatchingUp(int nodeId) {
    NodeReport report = reports.get(nodeId);
    return report != null
        && report.replicas().stream()
            .anyMatch(replica ->
                replica.role() == ReplicaStatus.Role.RECOVERING
                    && replica.leaderId() != Replica.NO_LEADER);
  }

  /** Returns whether any node is saturated, has late commits or has lost its clients. */
  boolean hasImpairedNode() {
    return reports.keySet().stream()
        .anyMatch(id ->
            getLoad(id).isSaturated() || !getLateShardIds(id).isEmpty() || hasLostClients(id));
  }

  private boolean isCopyStale(int nodeId) {
    NodeReport report = reports.get(nodeId);
    return report != null && report.isCopyStale();
  }

  boolean isClockWrong(int nodeId) {
    NodeReport report = reports.get(nodeId);
    return report != null && report.isClockWrong();
  }

  boolean isMapStale(int nodeId) {
    NodeReport report = reports.get(nodeId);
    return report != null && report.isMapStale();
  }

  private List<Integer> findAvailableVoterIds(Placement group) {
    return group.replicaIds().stream()
        .filter(nodeId -> isAvailable(nodeId) && isVoting(nodeId, group) && !isCopyStale(nodeId))
        .filter(nodeId -> !isClockWrong(nodeId))
        .filter(nodeId -> group.isControlGroup() || !isIsolated(nodeId))
        .toList();
  }

  long getMapVersion(int nodeId) {
    NodeReport report = reports.get(nodeId);
    return report == null ? 0 : report.mapVersion();
  }
}
