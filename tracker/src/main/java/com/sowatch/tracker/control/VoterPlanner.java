package com.sowatch.tracker.control;

import com.sowatch.protocol.Timing;
import com.sowatch.replication.ReplicaStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Fences a dead replica: takes it out of its group's voters while a quorum remains, and adds it
 * again once it runs. A restarted replica waits for every voter, so without this a restart beside a
 * dead tracker would stop the group. The layout keeps naming the replica. See journal/fencing.md.
 */
final class VoterPlanner {
  /** Longer than a tracker's restart, which should need no change of members. */
  static final Duration FENCING_TIMEOUT = Duration.ofSeconds(15);

  /** An entry must be on two disks to survive the loss of one. */
  private static final int MIN_VOTER_COUNT = 2;

  /** The lost leases have expired by then, so an empty shard assigns no slot twice. */
  private static final long EMPTY_START_DELAY_MS = Timing.LEASE_MS + Timing.DRIFT_MARGIN_MS;

  private record ReplicaKey(String groupId, int nodeId) {}

  private final long timeoutMs;
  private Map<ReplicaKey, Long> downSinceMs = Map.of();
  private final Map<Placement, Long> emptySinceMs = new HashMap<>();

  VoterPlanner(Duration replacementTimeout) {
    timeoutMs = Math.min(FENCING_TIMEOUT.toMillis(), replacementTimeout.toMillis());
  }

  /** Returns the new voters of each group whose voters should change. Call with every view. */
  Map<Placement, List<Integer>> planVoters(ClusterView view, long nowMs) {
    recordView(view, nowMs);
    Map<Placement, List<Integer>> changes = new LinkedHashMap<>();
    for (Placement group : view.layout().groups()) {
      ReplicaStatus leader = view.findLeader(group);
      if (leader == null || group.isChanging()) {
        continue;
      }
      List<Integer> voterIds =
          group.replicaIds().stream()
              .filter(id -> {
                Long sinceMs = downSinceMs.get(new ReplicaKey(group.groupId(), id));
                return sinceMs == null
                    || (leader.memberIds().contains(id) && nowMs - sinceMs < timeoutMs);
              })
              .toList();
      if (voterIds.size() >= MIN_VOTER_COUNT
          && voterIds.contains(leader.leaderId())
          && !Set.copyOf(voterIds).equals(Set.copyOf(leader.memberIds()))) {
        changes.put(group, voterIds);
      }
    }
    return changes;
  }

  /**
   * Returns the running founders of each added shard that waits for a dead one. No client knows
   * such a shard yet, so it has acknowledged nothing that a forced start could lose. Call after
   * {@link #planVoters}.
   */
  Map<Placement, List<Integer>> planForcedStarts(ClusterView view, long nowMs) {
    ShardAddition addition = view.layout().addition();
    if (addition == null || addition.isAnnounced()) {
      return Map.of();
    }
    Map<Placement, List<Integer>> starts = new LinkedHashMap<>();
    List<Placement> shards = view.layout().getShards();
    for (Placement group : shards.subList(addition.previousCount(), shards.size())) {
      List<Integer> voterIds =
          group.getHostIds().stream()
              .filter(id ->
                  nowMs - downSinceMs.getOrDefault(new ReplicaKey(group.groupId(), id), nowMs)
                      < timeoutMs)
              .toList();
      if (view.findLeader(group) == null
          && voterIds.size() >= MIN_VOTER_COUNT
          && voterIds.size() == group.getHostIds().size() - 1) {
        starts.put(group, voterIds);
      }
    }
    return starts;
  }

  /**
   * Returns the hosts of each shard of which no tracker has any data, as after all three returned
   * from a lost history. Such a group is not created again by itself, and a forced start loses
   * nothing. Call with every view.
   */
  Map<Placement, List<Integer>> planEmptyStarts(ClusterView view, long nowMs) {
    List<Placement> groups =
        view.layout().getShards().stream().filter(group -> isEmptied(view, group)).toList();
    emptySinceMs.keySet().retainAll(groups);
    Map<Placement, List<Integer>> starts = new LinkedHashMap<>();
    for (Placement group : groups) {
      if (nowMs - emptySinceMs.computeIfAbsent(group, _ -> nowMs) >= EMPTY_START_DELAY_MS) {
        starts.put(group, group.getHostIds());
      }
    }
    return starts;
  }

  /** A silent member may run a replica that a rolled-back layout does not name. */
  private static boolean isEmptied(ClusterView view, Placement group) {
    List<Integer> hostIds = group.getHostIds();
    return hostIds.size() >= MIN_VOTER_COUNT
        && view.layout().getMemberIds().containsAll(hostIds)
        && view.reports().keySet().containsAll(view.layout().getMemberIds())
        && view.reports().keySet().stream()
            .allMatch(nodeId -> {
              ReplicaStatus replica = view.findReplica(nodeId, group);
              return replica == null
                  ? !hostIds.contains(nodeId)
                  : replica.role() == ReplicaStatus.Role.RECOVERING && replica.lastLogIndex() == 0;
            });
  }

  private void recordView(ClusterView view, long nowMs) {
    Map<ReplicaKey, Long> newDownSinceMs = new HashMap<>();
    for (Placement group : view.layout().groups()) {
      for (int nodeId : group.replicaIds()) {
        ReplicaStatus replica = view.findReplica(nodeId, group);
        if (replica == null
            || replica.role() == ReplicaStatus.Role.QUARANTINED
            || view.hasDiskFailure(nodeId)) {
          var key = new ReplicaKey(group.groupId(), nodeId);
          newDownSinceMs.put(key, downSinceMs.getOrDefault(key, nowMs));
        }
      }
    }
    downSinceMs = newDownSinceMs;
  }
}
