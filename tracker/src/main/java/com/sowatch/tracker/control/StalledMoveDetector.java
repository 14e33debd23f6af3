package com.sowatch.tracker.control;

import com.sowatch.replication.ReplicaStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the targets of moves that do not end although the target reports, for example because the
 * group's leader cannot reach it. Such a move would block the others, since few run at once.
 */
final class StalledMoveDetector {
  /** Longer than one attempt at a change of members. */
  static final int MOVE_TIMEOUT_MS = 90_000;

  /** Long enough to try two other targets. */
  static final int RETRY_DELAY_MS = 2 * MOVE_TIMEOUT_MS;

  private record Target(String groupId, int nodeId) {}

  private final Map<Placement, Long> startMsByGroup = new HashMap<>();
  private final Map<Target, Long> retryMsByTarget = new HashMap<>();

  /** Call with every view. */
  void recordView(ClusterView view, long nowMs) {
    List<Placement> groups = view.layout().groups().stream().filter(Placement::isChanging).toList();
    startMsByGroup.keySet().retainAll(groups);
    retryMsByTarget.values().removeIf(retryMs -> retryMs <= nowMs);
    for (Placement group : groups) {
      ReplicaStatus leader = view.findLeader(group);
      if (leader == null) {
        continue;
      }
      if (ReplicaPlanner.awaitsHandover(view, group)) {
        startMsByGroup.remove(group);
      } else if (nowMs - startMsByGroup.computeIfAbsent(group, _ -> nowMs) >= MOVE_TIMEOUT_MS) {
        group.replicaIds().stream()
            .filter(id -> !leader.memberIds().contains(id))
            .forEach(
                id -> retryMsByTarget.put(new Target(group.groupId(), id), nowMs + RETRY_DELAY_MS));
      }
    }
  }

  boolean hasStalled(Placement group, int nodeId) {
    return retryMsByTarget.containsKey(new Target(group.groupId(), nodeId));
  }
}
