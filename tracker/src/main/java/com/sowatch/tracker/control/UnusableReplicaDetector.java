package com.sowatch.tracker.control;

import com.sowatch.replication.ReplicaStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds replicas that do not work although their tracker reports: the target of a move that does
 * not end, which would block other moves, and a replica that keeps failing, as on a nearly full
 * disk.
 */
final class UnusableReplicaDetector {
  /**
   * Counts from the last progress of the target. Longer than one attempt at a change of members.
   */
  static final int MOVE_TIMEOUT_MS = 90_000;

  /** For a target that has not even learned the group's term. */
  static final int CONTACT_TIMEOUT_MS = 20_000;

  /** Long enough to try two other targets. */
  static final int RETRY_DELAY_MS = 2 * MOVE_TIMEOUT_MS;

  /** A quarantined replica restarts every 3 s, and may run for a while before it fails again. */
  private static final int MAX_FAILURE_INTERVAL_MS = 30_000;

  private record Target(String groupId, int nodeId) {}

  private record Failures(long firstMs, long lastMs) {}

  /** The best values so far: a download that restarts, or a lag that grows, is no progress. */
  private record Progress(long maxDownloadOffset, long minLagEntries, long timeMs) {}

  private final long replacementTimeoutMs;
  private final Map<Target, Progress> progressByTarget = new HashMap<>();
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
    progressByTarget
        .keySet()
        .removeIf(target ->
            groups.stream()
                .noneMatch(group ->
                    group.groupId().equals(target.groupId)
                        && group.replicaIds().contains(target.nodeId)));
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
        var target = new Target(group.groupId(), nodeId);
        long idleMs = Math.min(durationMs, recordProgress(target, leader, replica, nowMs));
        boolean hasContact = replica != null && replica.term() > 0;
        if (!leader.memberIds().contains(nodeId)
            && idleMs >= (hasContact ? MOVE_TIMEOUT_MS : CONTACT_TIMEOUT_MS)) {
          retryMsByTarget.put(target, nowMs + RETRY_DELAY_MS);
        }
      }
    }
  }

  /** Returns the time since the last progress of {@code target}, or since its first report. */
  private long recordProgress(
      Target target, ReplicaStatus leader, @Nullable ReplicaStatus replica, long nowMs) {
    Progress best = progressByTarget.get(target);
    if (replica != null) {
      long offset = replica.downloadOffset();
      long lagEntries = leader.lastLogIndex() - replica.lastLogIndex();
      if (best == null) {
        best = new Progress(offset, lagEntries, nowMs);
      } else if (offset > best.maxDownloadOffset || lagEntries < best.minLagEntries) {
        best =
            new Progress(
                Math.max(offset, best.maxDownloadOffset),
                Math.min(lagEntries, best.minLagEntries),
                nowMs);
      }
      progressByTarget.put(target, best);
    }
    return best == null ? Long.MAX_VALUE : nowMs - best.timeMs;
  }

  boolean isUnusable(Placement group, int nodeId) {
    return retryMsByTarget.containsKey(new Target(group.groupId(), nodeId));
  }
}
