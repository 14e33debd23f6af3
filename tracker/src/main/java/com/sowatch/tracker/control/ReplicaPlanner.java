package com.sowatch.tracker.control;

import com.sowatch.replication.ReplicaStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/** Chooses the next replica moves: repairs first, then toward distinct zones and equal counts. */
final class ReplicaPlanner {
  /** A move copies a shard's state, so few run at once. */
  private static final int MAX_CHANGE_COUNT = 2;

  private final ClusterView view;
  private final Set<Integer> failedIds;
  private final BiPredicate<Placement, Integer> isUnusable;
  private Layout layout;

  /**
   * {@code failedIds} are the nodes that have been unreachable or unable to write for long enough
   * to be replaced.
   */
  ReplicaPlanner(ClusterView view, Set<Integer> failedIds) {
    this(view, failedIds, (_, _) -> false);
  }

  ReplicaPlanner(
      ClusterView view, Set<Integer> failedIds, BiPredicate<Placement, Integer> isUnusable) {
    this.isUnusable = isUnusable;
    this.view = view;
    this.failedIds = failedIds;
    layout = view.layout();
  }

  /** Returns the next layout, which equals the current one if nothing is to be started. */
  Layout planLayout() {
    return planLayout(0);
  }

  /**
   * Like {@link #planLayout()}, for a cluster whose committed map version is {@code mapVersion}.
   */
  Layout planLayout(long mapVersion) {
    return planLayout(mapVersion, true);
  }

  /** No node is retired unless the others have their copies; see {@link CopyPlan#isComplete}. */
  Layout planLayout(long mapVersion, boolean areCopiesComplete) {
    for (TrackerNode node : layout.getMembers()) {
      if (view.isRemoving(node.id())
          && layout.countReplicas(node.id()) == 0
          && areCopiesComplete
          && isMapRetained(mapVersion)) {
        layout = layout.withNode(node.withState(TrackerNode.State.REMOVED));
      }
    }
    layout.groups().forEach(this::abandonStalledChange);
    listMovableGroups().forEach(this::repairGroup);
    listMovableGroups().stream().filter(view::isHealthy).forEach(this::balanceGroup);
    return layout;
  }

  /** Maps are outside Raft: a majority of the remaining members must have the committed version. */
  private boolean isMapRetained(long mapVersion) {
    List<Integer> memberIds = view.layout().getMemberIds();
    List<Integer> remainingIds = memberIds.stream().filter(id -> !view.isRemoving(id)).toList();
    Predicate<Integer> hasMap = id -> view.getMapVersion(id) >= mapVersion;
    boolean isLost =
        memberIds.stream().noneMatch(hasMap)
            && memberIds.stream()
                .allMatch(
                    id -> view.isMapStale(id) || (view.isRemoving(id) && failedIds.contains(id)));
    return isLost || 2 * remainingIds.stream().filter(hasMap).count() > remainingIds.size();
  }

  /** A leader that removes itself causes an election, so it first hands over if it can. */
  static boolean awaitsHandover(ClusterView view, Placement group) {
    return !group.replicaIds().contains(view.findLeaderId(group))
        && !view.findFollowerIds(group).isEmpty();
  }

  /**
   * Returns whether a group's leader should now be told its intended members. A voter whose replica
   * does not start counts as a dead one, since only a group that is not changing can replace it.
   */
  static boolean isChangeDue(ClusterView view, Placement group) {
    ReplicaStatus leader = view.findLeader(group);
    return group.isChanging()
        && leader != null
        && !awaitsHandover(view, group)
        && view.reachesJoiningNodes(view.findLeaderId(group), group)
        && group.replicaIds().stream()
            .filter(id -> !leader.memberIds().contains(id))
            .allMatch(id -> view.findReplica(id, group) != null || !view.isAvailable(id));
  }

  /** Returns the groups with a leader and no change in progress. */
  private List<Placement> listMovableGroups() {
    return layout.groups().stream()
        .filter(group -> !group.isChanging() && layout.canGrow())
        .filter(group -> view.findLeader(group) != null)
        .toList();
  }

  private void abandonStalledChange(Placement group) {
    ReplicaStatus leader = view.findLeader(group);
    if (group.isChanging()
        && leader != null
        && group.replicaIds().stream()
            .anyMatch(id -> !leader.memberIds().contains(id) && !canJoin(group, id))) {
      layout = layout.withGroup(group.startChange(leader.memberIds()));
    }
  }

  private boolean canJoin(Placement group, int nodeId) {
    return view.isAvailable(nodeId) && !isUnusable.test(group, nodeId);
  }

  private void repairGroup(Placement group) {
    List<Integer> keptIds = new ArrayList<>(group.replicaIds());
    // The unreachable replica goes first, since only the others make a quorum. The leader is last.
    keptIds.stream()
        .filter(id ->
            failedIds.contains(id)
                || isUnusable.test(group, id)
                || layout.getNode(id).state() != TrackerNode.State.ACTIVE)
        .min(
            Comparator.<Integer, Boolean>comparing(id ->
                    view.reports().containsKey(id)
                        && !view.hasDiskFailure(id)
                        && !isUnusable.test(group, id))
                .thenComparing(id -> id == view.findLeaderId(group)))
        .filter(_ -> keptIds.size() >= Placement.REPLICA_COUNT)
        .ifPresent(keptIds::remove);
    if (keptIds.size() < Placement.REPLICA_COUNT) {
      findTarget(group, keptIds).ifPresent(targetId -> startChange(group, keptIds, targetId));
    }
  }

  private void balanceGroup(Placement group) {
    // Among equals a follower moves, which viewers do not notice.
    Comparator<Integer> sourceOrder =
        Comparator.<Integer>comparingLong(id -> layout.countZoneMembers(id, group.replicaIds()))
            .thenComparingLong(layout::countShards)
            .thenComparing(id -> id != view.findLeaderId(group));
    for (int sourceId : group.replicaIds().stream().sorted(sourceOrder.reversed()).toList()) {
      List<Integer> keptIds = group.replicaIds().stream().filter(id -> id != sourceId).toList();
      Optional<Integer> targetId =
          findTarget(group, keptIds).filter(id -> isBetterHost(group, keptIds, id, sourceId));
      if (targetId.isPresent()) {
        startChange(group, keptIds, targetId.get());
        return;
      }
    }
  }

  private boolean isBetterHost(Placement group, List<Integer> keptIds, int targetId, int sourceId) {
    long zoneGain =
        layout.countZoneMembers(sourceId, keptIds) - layout.countZoneMembers(targetId, keptIds);
    return zoneGain > 0
        || (zoneGain == 0
            && !group.isControlGroup()
            && layout.countShards(targetId) <= layout.countShards(sourceId) - 2);
  }

  private Optional<Integer> findTarget(Placement group, List<Integer> keptIds) {
    return layout.getMemberIds().stream()
        .filter(id -> canJoin(group, id) && !group.replicaIds().contains(id))
        // A node that still runs an earlier replica of the group must delete it first.
        .filter(id -> view.findReplica(id, group) == null)
        .min(layout.createHostComparator(group, keptIds));
  }

  private void startChange(Placement group, List<Integer> keptIds, int targetId) {
    // A change without a leader copies nothing, and may never end.
    long runningCount =
        layout.groups().stream()
            .filter(other -> other.isChanging() && view.findLeader(other) != null)
            .count();
    if (runningCount < MAX_CHANGE_COUNT) {
      List<Integer> newIds = new ArrayList<>(keptIds);
      newIds.add(targetId);
      layout = layout.withGroup(group.startChange(newIds));
    }
  }
}
