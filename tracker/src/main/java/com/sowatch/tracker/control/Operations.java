package com.sowatch.tracker.control;

import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.TitleNames;
import com.sowatch.alto.Topology;
import com.sowatch.core.routing.SplitPlanner;
import com.sowatch.core.routing.TitleSplit;
import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.TrackerDirectory;
import com.sowatch.replication.ReplicaStatus;
import com.sowatch.replication.ReplicationException;
import com.sowatch.tracker.heap.HeapBudget;
import com.sowatch.tracker.map.ControlMapCluster;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An operator's changes to the layout. Each is idempotent, and may be called on any tracker. */
public final class Operations {
  private static final Logger LOG = LoggerFactory.getLogger(Operations.class);

  /** Even an idle replica takes threads and CPU time: 256 on each of 3 trackers took 4 cores. */
  private static final int MAX_HOST_REPLICA_COUNT = 64;

  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(4);

  private final ControlPlane control;

  public Operations(ControlPlane control) {
    this.control = control;
  }

  /** Records the decision, which the control leader then carries out. */
  public TrackerNode setNodeState(WriteGuard guard, int nodeId, TrackerNode.State state)
      throws InterruptedException {
    return control
        .getLayout()
        .updateValue(
            guard, "nodes/" + nodeId, layout -> changeState(layout, layout.getNode(nodeId), state))
        .getNode(nodeId);
  }

  /** Raises the number of shards. The control leader then moves titles to the added ones. */
  public int setShardCount(WriteGuard guard, int shardCount) throws InterruptedException {
    ClusterView view = control.collectView();
    return control
        .getLayout()
        .updateValue(
            guard,
            "shard-count",
            layout -> {
              Layout grown = addShards(layout, shardCount, view);
              if (shardCount > layout.getShards().size()) {
                new CatalogueLimit(control.getStore(), HeapBudget.PROCESS)
                    .checkShards(grown, control.getShardHeapBytes());
              }
              return grown;
            })
        .getShards()
        .size();
  }

  /** Divides a title's viewers among {@code partitionCount} shards, for {@code duration}. */
  public TitleSplit splitTitle(
      WriteGuard guard,
      CatalogueEntry entry,
      int partitionCount,
      Duration duration,
      Topology topology)
      throws InterruptedException {
    int titleId = entry.title().id();
    TrackerDirectory directory = control.getRouting().directory();
    Arguments.checkRange("partition_count", partitionCount, 2, directory.getShardCount());
    TitleSplit split = planSplit(directory, titleId, partitionCount, topology);
    long untilMs = Instant.now().plus(duration).toEpochMilli();
    control
        .getStore()
        .runTransaction(draft -> {
          // A repeated request may find another id under the name. Earlier releases claim only the
          // id.
          boolean isNew =
              draft.claimSubject(guard, "split-names/" + TitleNames.normalizeName(entry.name()))
                  && draft.claimSubject(guard, "splits/" + titleId);
          if (isNew) {
            control
                .getLayout()
                .applyChange(
                    draft,
                    layout -> {
                      Map<Integer, TitleSplit> splits = new HashMap<>(layout.splits());
                      Map<Integer, Long> pinsMs = new HashMap<>(layout.splitPinsMs());
                      splits.put(titleId, split);
                      pinsMs.put(titleId, untilMs);
                      return layout.withSplits(splits, pinsMs);
                    });
          }
          return isNew;
        });
    return split;
  }

  static TitleSplit planSplit(
      TrackerDirectory directory, int titleId, int partitionCount, Topology topology) {
    return SplitPlanner.splitEvenly(
        topology,
        IntStream.range(0, partitionCount)
            .mapToObj(rank -> directory.findShard(titleId, rank))
            .toList());
  }

  /**
   * Restarts every group without a quorum from its surviving replicas, even empty ones, and removes
   * the permanently lost nodes. What only those held is lost.
   *
   * @param requestCheck throws if the request has been abandoned
   * @return the ids of the groups that were forced
   */
  public List<String> recoverQuorum(Set<Integer> lostIds, Runnable requestCheck)
      throws InterruptedException {
    ClusterView view = control.collectLatestView();
    if (!view.layout().getMemberIds().contains(control.getNodeId())) {
      throw new ReplicationException(
          "tracker " + control.getNodeId() + " is not a member; use another");
    }
    for (int nodeId : lostIds) {
      if (view.reports().containsKey(view.layout().getNode(nodeId).id())) {
        throw new IllegalArgumentException("node " + nodeId + " is running, so it is not lost");
      }
    }
    Map<String, List<Integer>> survivorsByGroupId = new LinkedHashMap<>();
    for (Placement group : view.layout().groups()) {
      if (needsRecovery(view, group, lostIds)) {
        survivorsByGroupId.put(group.groupId(), findSurvivors(view, group, lostIds));
      }
    }
    requestCheck.run();
    List<Integer> controlSurvivorIds = survivorsByGroupId.get(Layout.CONTROL_GROUP_ID);
    // Emptied replicas elect a leader, which then waits for every member's copy.
    boolean isControlWaiting =
        controlSurvivorIds == null
            && !control.getStore().getBarrier().awaitConfirmation(CONFIRMATION_TIMEOUT);
    if (controlSurvivorIds != null) {
      prepareControlRecovery(view, lostIds, controlSurvivorIds);
    } else if (isControlWaiting) {
      requestCheck.run();
      Placement group = view.layout().getGroup(Layout.CONTROL_GROUP_ID);
      prepareControlRecovery(view, lostIds, findSurvivors(view, group, lostIds));
    } else if (lostIds.isEmpty()) {
      // The data directories may be backups, from which the group has formed without help.
      control.getLayout().updateInNewEpoch(layout -> layout);
    } else {
      requestCheck.run();
    }
    if (!control.getLayout().getValue().groups().equals(view.layout().groups())) {
      throw new ReplicationException("the placement of the groups has changed; try again");
    }
    for (Map.Entry<String, List<Integer>> each : survivorsByGroupId.entrySet()) {
      List<Integer> survivorIds = each.getValue();
      LOG.warn("forcing the recovery of {} from nodes {}", each.getKey(), survivorIds);
      var command =
          LocalReplicas.GroupCommand.create(
              view, survivorIds.getFirst(), view.layout().getGroup(each.getKey()), survivorIds);
      control.getRpc().callNode(survivorIds.getFirst(), LocalReplicas.FORCE_RECOVERY, command);
    }
    control
        .getStore()
        .runTransaction(draft -> {
          // A survivor's disk may be an old copy, even if no node is lost.
          if (controlSurvivorIds != null
              || isControlWaiting
              || mayLoseMapVersion(view.layout(), lostIds)) {
            draft.putValue(ControlMapCluster.RENUMBERING_KEY, "");
          }
          return control
              .getLayout()
              .applyChange(
                  draft, layout -> dropNodes(layout, view.layout(), lostIds, survivorsByGroupId));
        });
    List<String> groupIds = new ArrayList<>(survivorsByGroupId.keySet());
    if (isControlWaiting) {
      groupIds.add(Layout.CONTROL_GROUP_ID);
    }
    return groupIds;
  }

  /** A version is named in the control group, and stored on a majority of all members. */
  static boolean mayLoseMapVersion(Layout layout, Set<Integer> lostIds) {
    List<Integer> memberIds = layout.getMemberIds();
    return !Collections.disjoint(layout.getGroup(Layout.CONTROL_GROUP_ID).getHostIds(), lostIds)
        || 2 * memberIds.stream().filter(lostIds::contains).count() > memberIds.size();
  }

  /** A leader notices the loss of its quorum only after seconds, and an election needs no help. */
  static boolean needsRecovery(ClusterView view, Placement group, Set<Integer> lostIds) {
    ReplicaStatus leader = view.findLeader(group);
    if (leader != null) {
      return !hasRecoveredMajority(view, group, leader.memberIds());
    }
    return !Collections.disjoint(group.getHostIds(), lostIds)
        || !hasRecoveredMajority(view, group, group.getHostIds());
  }

  private static boolean hasRecoveredMajority(
      ClusterView view, Placement group, List<Integer> nodeIds) {
    long count =
        nodeIds.stream()
            .map(id -> view.findReplica(id, group))
            .filter(replica ->
                replica != null
                    && replica.role() != ReplicaStatus.Role.RECOVERING
                    && replica.role() != ReplicaStatus.Role.QUARANTINED)
            .count();
    return 2 * count > nodeIds.size();
  }

  /** Any member's copy may be the only one with an acknowledged write, so all must answer. */
  private void prepareControlRecovery(
      ClusterView view, Set<Integer> lostIds, List<Integer> survivorIds)
      throws InterruptedException {
    for (int nodeId : view.layout().getMemberIds()) {
      if (!lostIds.contains(nodeId) && !view.reports().containsKey(nodeId)) {
        throw new ReplicationException(
            "node %d may have the latest catalogue but does not answer; start it, or name it as lost"
                .formatted(nodeId));
      }
    }
    int sourceId = ControlRecovery.chooseSource(view, control.getRpc());
    var preparation = new ControlRecovery.Preparation(UUID.randomUUID().toString(), sourceId);
    for (int nodeId : survivorIds) {
      control.getRpc().callNode(nodeId, ControlRecovery.PREPARE, preparation);
    }
  }

  /** Throws {@link ReplicationException} if a tracker that reaches more nodes could succeed. */
  static Layout addShards(Layout layout, int shardCount, ClusterView view) {
    List<Integer> hostIds =
        view.layout().getMemberIds().stream().filter(view::isAvailable).toList();
    try {
      return addShards(layout, shardCount, hostIds);
    } catch (IllegalArgumentException e) {
      List<Integer> activeIds =
          layout.getMembers().stream()
              .filter(node -> node.state() == TrackerNode.State.ACTIVE)
              .map(TrackerNode::id)
              .toList();
      var _ = addShards(layout, shardCount, activeIds);
      throw new ReplicationException(String.valueOf(e.getMessage()), e);
    }
  }

  static Layout addShards(Layout layout, int shardCount, List<Integer> hostIds) {
    int previousCount = layout.getShards().size();
    Arguments.checkRange("shard_count", shardCount, previousCount, Limits.MAX_SHARD_COUNT);
    if (shardCount == previousCount) {
      return layout;
    }
    if (layout.addition() != null) {
      throw new IllegalArgumentException(
          "the change to " + previousCount + " shards has not finished; see `sowatch status`");
    }
    // A group with one founder can never change its members, and a recovery may leave one member.
    int minReplicaCount = Math.min(2, layout.getGroup(Layout.CONTROL_GROUP_ID).founderIds().size());
    int replicaCount =
        Math.clamp(layout.getMembers().size(), minReplicaCount, Placement.REPLICA_COUNT);
    if (hostIds.size() < replicaCount) {
      throw new IllegalArgumentException(
          "only trackers %s are active and running; expected at least %d"
              .formatted(hostIds, replicaCount));
    }
    int maxShardCount = MAX_HOST_REPLICA_COUNT * hostIds.size() / replicaCount;
    if (shardCount > maxShardCount) {
      throw new IllegalArgumentException(
          "shard_count is %d; expected at most %d for %d active trackers, since shards cannot be removed"
              .formatted(shardCount, maxShardCount, hostIds.size()));
    }
    return layout.withShardCount(shardCount, hostIds, replicaCount);
  }

  private static Layout changeState(Layout layout, TrackerNode node, TrackerNode.State state) {
    if (node.state() == TrackerNode.State.REMOVED) {
      if (state == TrackerNode.State.REMOVING) {
        return layout;
      }
      throw new IllegalArgumentException(
          "node " + node.id() + " was removed; start its machine under a new node_id");
    }
    if (state == TrackerNode.State.REMOVED) {
      throw new IllegalArgumentException("state is removed; expected active, draining or removing");
    }
    Layout changed = layout.withNode(node.withState(state));
    long activeCount =
        changed.getMembers().stream().filter(n -> n.state() == TrackerNode.State.ACTIVE).count();
    if (state == TrackerNode.State.REMOVING
        && activeCount < Placement.REPLICA_COUNT
        && layout.countReplicas(node.id()) > 0) {
      throw new IllegalArgumentException(
          "removing node %d would leave %d active trackers; start its replacement first"
              .formatted(node.id(), activeCount));
    }
    return changed;
  }

  private static List<Integer> findSurvivors(
      ClusterView view, Placement group, Set<Integer> lostIds) {
    List<Integer> survivorIds =
        group.getHostIds().stream().filter(id -> !lostIds.contains(id)).toList();
    if (survivorIds.isEmpty()) {
      throw new IllegalArgumentException(
          "every replica of %s is lost; start one of nodes %s with an empty disk, and omit it"
              .formatted(group.groupId(), group.getHostIds()));
    }
    for (int nodeId : survivorIds) {
      if (view.findReplica(nodeId, group) == null) {
        throw new ReplicationException(
            "node %d has a replica of %s but does not answer; start it, or name it as lost"
                .formatted(nodeId, group.groupId()));
      }
    }
    return survivorIds;
  }

  /** Retires {@code lostIds} at once: as members they would count toward a map's majority. */
  static Layout dropNodes(
      Layout layout,
      Layout plannedLayout,
      Set<Integer> lostIds,
      Map<String, List<Integer>> survivorsByGroupId) {
    Layout result = layout;
    for (Placement group : layout.groups()) {
      List<Integer> survivorIds = survivorsByGroupId.get(group.groupId());
      if (survivorIds != null && plannedLayout.groups().contains(group)) {
        result = result.withGroup(group.startChange(survivorIds).finishChange());
      } else if (!Collections.disjoint(group.getHostIds(), lostIds)) {
        List<Integer> remainingIds =
            group.getHostIds().stream().filter(id -> !lostIds.contains(id)).toList();
        result = result.withGroup(group.startChange(remainingIds));
      }
    }
    for (int nodeId : lostIds) {
      result = result.withNode(layout.getNode(nodeId).withState(TrackerNode.State.REMOVED));
    }
    return result;
  }
}
