package com.sowatch.tracker.control;

import static java.util.Objects.requireNonNull;

import com.sowatch.replication.ReplicaStatus;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Decides when the transfers of {@link LeaderPlanner} start. A new leader loads its shard and needs
 * an echo from every source, so large shards move one at a time, and not during a failover.
 */
final class TransferPacer {
  static final int TRANSFER_INTERVAL_MS = 5_000;

  /** Balancing waits this long after an election, or after a node has stopped or resumed. */
  static final int STABLE_PERIOD_MS = 20_000;

  /** An overloaded thread waits only until the failover's own burst of work is over. */
  static final int OVERLOAD_STABLE_PERIOD_MS = 8_000;

  /**
   * Most of a crowd that has saturated a node waits unseen, and takes any capacity that is left.
   */
  static final int CROWD_MEMORY_MS = 60_000;

  /** Joins above this share of the exchanges are a crowd. */
  private static final double MAX_JOIN_SHARE = 0.08;

  /** A swap only prepares for a later failure, so it waits this long after any node's overload. */
  static final int SWAP_DELAY_MS = 120_000;

  private static final int MIN_LARGE_MEMBER_COUNT = 100;

  /** By group id, the term of the last leader that was seen or that a transfer will produce. */
  private final Map<String, Long> expectedTerms = new HashMap<>();

  private final BusyMoveFilter busyMoves = new BusyMoveFilter();
  private final Map<Integer, Long> crowdEndMsByNodeId = new HashMap<>();
  private Set<Integer> reportingIds = Set.of();
  private long lastChangeMs = Long.MIN_VALUE;
  private long nextTransferMs = Long.MIN_VALUE;
  private long nextSwapMs = Long.MIN_VALUE;

  static boolean isLarge(NodeReport.LedShard shard) {
    return shard.statistics().memberCount() >= MIN_LARGE_MEMBER_COUNT;
  }

  /** Call with every view, in order. */
  void recordView(ClusterView view, long nowMs) {
    boolean isChanged = !view.reports().keySet().equals(reportingIds);
    reportingIds = Set.copyOf(view.reports().keySet());
    for (Placement group : view.layout().groups()) {
      ReplicaStatus leader = view.findLeader(group);
      if (leader != null && leader.term() > expectedTerms.getOrDefault(group.groupId(), 0L)) {
        expectedTerms.put(group.groupId(), leader.term());
        isChanged = true;
      }
    }
    if (isChanged) {
      lastChangeMs = nowMs;
    }
    if (view.hasImpairedNode()) {
      nextSwapMs = nowMs + SWAP_DELAY_MS;
    }
    busyMoves.recordView(view, nowMs);
    List<Integer> leaderIds = view.findShardLeaderIds();
    view.findLedShards()
        .forEach((shardId, shard) -> {
          int leaderId = leaderIds.get(shardId);
          double rate = view.getLoad(leaderId).getRate(shardId);
          if (view.getLoad(leaderId).isSaturated()
              && rate > 0
              && shard.load().joinsPerSecond() > MAX_JOIN_SHARE * rate) {
            crowdEndMsByNodeId.put(leaderId, nowMs + CROWD_MEMORY_MS);
          }
        });
  }

  /** Returns the new leader of each group whose transfer the caller must start now. */
  Map<Placement, Integer> selectTransfers(ClusterView view, long nowMs) {
    Map<Integer, NodeReport.LedShard> shards = view.findLedShards();
    Map<Placement, Integer> transfers = new LinkedHashMap<>();
    Map<Placement, Integer> loadMove = LoadPlanner.planTransfer(view);
    List<Map<Placement, Integer>> moves = LeaderPlanner.planMoves(view);
    for (Map<Placement, Integer> move : moves) {
      boolean isFutile =
          move.equals(loadMove)
              && move.values().stream()
                  .anyMatch(targetId -> nowMs < crowdEndMsByNodeId.getOrDefault(targetId, nowMs));
      if (!isFutile
          && busyMoves.isAllowed(view, move, moves, nowMs)
          && tryStartMove(view, move.keySet(), shards, nowMs)) {
        busyMoves.recordMove(view, move, nowMs);
        transfers.putAll(move);
      }
    }
    for (Placement group : transfers.keySet()) {
      expectedTerms.put(group.groupId(), requireNonNull(view.findLeader(group)).term() + 1);
    }
    return transfers;
  }

  private boolean tryStartMove(
      ClusterView view,
      Set<Placement> groups,
      Map<Integer, NodeReport.LedShard> shards,
      long nowMs) {
    boolean isLarge = false;
    for (Placement group : groups) {
      int leaderId = view.findLeaderId(group);
      boolean isBalancing = view.findEligibleLeaderIds(group).contains(leaderId);
      NodeReport.LedShard shard = shards.get(view.layout().groups().indexOf(group));
      if (!isBalancing
          && (view.isMapStale(leaderId)
              || view.isIsolated(leaderId)
              || view.isClockWrong(leaderId)
              || view.hasLateCommits(leaderId, group))) {
        return true; // The leader gives no lists, so waiting would protect nobody.
      }
      if (shard == null) {
        // A leader has no sample until it has loaded its shard, whose size is therefore unknown.
        return !isBalancing;
      }
      if (isLarge(shard)) {
        int stablePeriodMs =
            view.getLoad(leaderId).isOverloaded(shard.load().shardId())
                ? OVERLOAD_STABLE_PERIOD_MS
                : STABLE_PERIOD_MS;
        boolean isSwap = groups.size() > 1;
        if (nowMs < nextTransferMs
            || (isSwap && nowMs < nextSwapMs)
            || (isBalancing && nowMs < lastChangeMs + stablePeriodMs)) {
          return false;
        }
        isLarge = true;
      }
    }
    if (isLarge) {
      nextTransferMs = nowMs + TRANSFER_INTERVAL_MS;
    }
    return true;
  }
}
