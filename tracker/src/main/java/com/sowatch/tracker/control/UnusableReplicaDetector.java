package com.sowatch.tracker.control;

import com.sowatch.replication.ReplicaStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds replicas that do not work although their tracker reports: the target of a move that does
 * not end, which would block other moves, and a replica that keeps failing, as on a nearly full
 * disk.
 */
final class UnusableReplicaDetector {
  /** Longer than one attempt at a change of members. */
  static final int MOVE_TIMEOUT_MS = 90_000;

  /** For a target that has not even learned the group's term. */
  static final int CONTACT_TIMEOUT_MS = 20_000;

  /** Long enough to try two other targets. */
  static final int RETRY_DELAY_MS = 2 * MOVE_TIMEOUT_MS;

  /** A quarantined replica restarts every 3 s, and may run for a while before it fails again. */
  private static final int MAX_FAILURE_INTERVAL_MS = 30_000;

  private record Target(String groupId, int nodeId) {}

  private record Failures(long firstMs, long lastMs) {}

  private final long replacementTimeoutMs;
  private final Map<Target, Failures> failuresByTarget = new HashMap<>();
  private final Map<Placement, Long> startMsByGroup = new HashMap<>();
  private final Map<Target, Long> retryMsByTarget = new HashMap<>();

  UnusableReplicaDetector(Duration replacementTimeout) {
    replacementTimeoutMs = replacementTimeout.toMillis();
  }

  /** Call with every view. */
  void recordView(ClusterView view, long nowMs) {
    retryMsByTarget.values().removeIf(retryMs -> retryMs <= nowMs);
    recordMoves(view, nowMs);
    recordFailures(view, nowMs);
  }

  private void recordFailures(ClusterView view, long nowMs) {
    failuresByTarget.values().removeIf(each -> nowMs - each.lastMs > MAX_FAILURE_INTERVAL_MS);
    for (Placement group : view.layout().groups()) {
      for (int nodeId : group.replicaIds()) {
        ReplicaStatus replica = view.findReplica(nodeId, group);
        boolean hasFailed =
            replica == null
                ? view.reports().containsKey(nodeId) && !group.isChanging()
                : replica.role() == ReplicaStatus.Role.QUARANTINED;
        if (hasFailed && view.findLeader(group) != null) {
          var target = new Target(group.groupId(), nodeId);
          long firstMs = failuresByTarget.getOrDefault(target, new Failures(nowMs, nowMs)).firstMs;
          failuresByTarget.put(target, new Failures(firstMs, nowMs));
          if (nowMs - firstMs > replacementTimeoutMs) {
            retryMsByTarget.put(target, nowMs + RETRY_DELAY_MS);
          }
        }
      }
    }
  }

  private void recordMoves(ClusterView view, long nowMs) {
    List<Placement> groups = view.layout().groups().stream().filter(Placement::isChanging).toList();
    startMsByGroup.keySet().retainAll(groups);
    for (Placement group : groups) {
      ReplicaStatus leader = view.findLeader(group);
      if (leader == null) {
        continue;
      }
      if (ReplicaPlanner.awaitsHandover(view, group)) {
        startMsByGroup.remove(group);
        continue;
      }
      long durationMs = nowMs - startMsByGroup.computeIfAbsent(group, _ -> nowMs);
      for (int nodeId : group.replicaIds()) {
        ReplicaStatus replica = view.findReplica(nodeId, group);
        boolean hasContact = replica != null && replica.term() > 0;
        if (!leader.memberIds().contains(nodeId)
            && durationMs >= (hasContact ? MOVE_TIMEOUT_MS : CONTACT_TIMEOUT_MS)) {
          retryMsByTarget.put(new Target(group.groupId(), nodeId), nowMs + RETRY_DELAY_MS);
        }
      }
    }
  }

  boolean isUnusable(Placement group, int nodeId) {
    return retryMsByTarget.containsKey(new Target(group.groupId(), nodeId));
  }
}
