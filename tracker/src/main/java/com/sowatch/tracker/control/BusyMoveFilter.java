package com.sowatch.tracker.control;

import com.sowatch.core.runtime.ThreadLoad;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Defers the optional moves of busy shards that could saturate their target's network. The planners
 * predict only the load of threads, and a network's limit is unknown until it has been exceeded.
 * See journal/busy-moves.md.
 */
final class BusyMoveFilter {
  /** Exchanges a second. A few such shards are a considerable part of any network's packet rate. */
  static final int MIN_BUSY_RATE = 5_000;

  /** A former leader redirects each client once, and the new one needs samples of its load. */
  static final int SETTLING_MS = 20_000;

  /**
   * A hypervisor's steal often ends sooner, and a move costs every client an exchange. So an
   * overload must last this long, unless it makes the thread refuse joins.
   */
  static final int MIN_OVERLOAD_MS = 20_000;

  private static final double URGENT_UTILIZATION = 0.9;

  /** Trackers are sized for the loss of one zone in three. */
  private static final double MAX_SHARD_COUNT_OVER_MEAN = 1.5;

  private record Move(String groupId, long timeMs) {}

  private final Map<Integer, Move> latestMovesByNodeId = new HashMap<>();
  private final Map<Integer, Long> overloadStartMsByNodeId = new HashMap<>();

  /** Call with every view, in order. */
  void recordView(ClusterView view, long nowMs) {
    view.reports().keySet().forEach(nodeId -> overloadStartMsByNodeId.putIfAbsent(nodeId, nowMs));
    overloadStartMsByNodeId.keySet().removeIf(id -> view.getLoad(id).overloadedIndexes().isEmpty());
  }

  /** Call for each move that starts, optional or not. */
  void recordMove(ClusterView view, Map<Placement, Integer> move, long nowMs) {
    move.forEach((group, targetId) -> {
      if (isBusy(view, group)) {
        latestMovesByNodeId.put(view.findLeaderId(group), new Move(group.groupId(), nowMs));
        latestMovesByNodeId.put(targetId, new Move(group.groupId(), nowMs));
      }
    });
  }

  /** Returns whether {@code move}, which is one of {@code plannedMoves}, may start now. */
  boolean isAllowed(
      ClusterView view,
      Map<Placement, Integer> move,
      List<Map<Placement, Integer>> plannedMoves,
      long nowMs) {
    boolean isSwap = move.size() > 1;
    for (Map.Entry<Placement, Integer> transfer : move.entrySet()) {
      Placement group = transfer.getKey();
      int targetId = transfer.getValue();
      boolean isOptional = view.findEligibleLeaderIds(group).contains(view.findLeaderId(group));
      if (isOptional
          && isBusy(view, group)
          && (isSettling(view, group, targetId, nowMs)
              || (!isSwap && !hasRoom(view, group, targetId, plannedMoves, nowMs)))) {
        return false;
      }
    }
    return true;
  }

  /**
   * An overloaded shard need not wait for its former leader, whose redirects it ends, or for a node
   * with fewer shards than the mean, whose network has room.
   */
  private boolean isSettling(ClusterView view, Placement group, int targetId, long nowMs) {
    Move latest = latestMovesByNodeId.get(targetId);
    if (latest == null || nowMs >= latest.timeMs + SETTLING_MS) {
      return false;
    }
    List<Integer> leaderIds = view.findShardLeaderIds();
    boolean isBelowMean =
        Collections.frequency(leaderIds, targetId) + 1 <= leaderIds.size() / view.reports().size();
    return !isOverloaded(view, group) || !(latest.groupId.equals(group.groupId()) || isBelowMean);
  }

  private boolean hasRoom(
      ClusterView view,
      Placement group,
      int targetId,
      List<Map<Placement, Integer>> plannedMoves,
      long nowMs) {
    int sourceId = view.findLeaderId(group);
    List<Integer> leaderIds = view.findShardLeaderIds();
    int targetCount = Collections.frequency(leaderIds, targetId);
    int sourceCount = Collections.frequency(leaderIds, sourceId);
    if (!isOverloaded(view, group)) {
      // Of a chain of moves, the last goes first, so that no node holds an extra shard meanwhile.
      return targetCount < sourceCount - 1
          || plannedMoves.stream()
              .flatMap(other -> other.keySet().stream())
              .noneMatch(other -> view.findLeaderId(other) == targetId && isBusy(view, other));
    }
    double maxCount =
        MAX_SHARD_COUNT_OVER_MEAN * leaderIds.size() / view.layout().getMemberIds().size();
    boolean hasLasted =
        nowMs - overloadStartMsByNodeId.getOrDefault(sourceId, nowMs) >= MIN_OVERLOAD_MS;
    // A move's redirects can make a healthy node infer a packet limit, and cause the next move.
    NodeLoad source = view.getLoad(sourceId);
    if (!hasLasted
        && source.hasSpareProcessors()
        && source.getSharedUtilization() >= LoadHistory.OVERLOAD_UTILIZATION
        && sourceCount <= maxCount
        && !LoadPlanner.isStarved(view, sourceId)) {
      return false;
    }
    if (targetCount < sourceCount) {
      return true;
    }
    ThreadLoad thread = source.getThread(getShardId(view, group));
    // Two shards on one thread overload it for as long as they stay.
    boolean isUrgent =
        thread.utilization() >= URGENT_UTILIZATION
            || thread.exchangesPerSecondByShardId().size() > 1
            || hasLasted;
    return isUrgent && targetCount < maxCount;
  }

  static boolean isBusy(ClusterView view, Placement group) {
    return !group.isControlGroup()
        && view.getLoad(view.findLeaderId(group)).getDemand(getShardId(view, group))
            >= MIN_BUSY_RATE;
  }

  private static boolean isOverloaded(ClusterView view, Placement group) {
    return view.getLoad(view.findLeaderId(group)).isOverloaded(getShardId(view, group));
  }

  private static int getShardId(ClusterView view, Placement group) {
    return view.layout().groups().indexOf(group);
  }
}
