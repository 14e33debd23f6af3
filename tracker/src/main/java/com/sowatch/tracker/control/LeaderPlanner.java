package com.sowatch.tracker.control;

import static java.util.Objects.requireNonNull;

import com.sowatch.replication.Replica;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Chooses leadership transfers: off overloaded threads, off nodes that must not lead, toward equal
 * counts, then toward distinct followers. See journal/placement.md.
 */
final class LeaderPlanner {
  private final ClusterView view;
  private final Map<Placement, Integer> leaderIds = new LinkedHashMap<>();
  private final Map<Placement, List<Integer>> eligibleIds = new HashMap<>();
  private final Map<Integer, Integer> shardCounts = new TreeMap<>();

  private LeaderPlanner(ClusterView view) {
    this.view = view;
  }

  /** Returns the moves that are due. The new leaders of one move take over together. */
  static List<Map<Placement, Integer>> planMoves(ClusterView view) {
    Map<Placement, Integer> loadMove = LoadPlanner.planTransfer(view);
    List<Map<Placement, Integer>> moves = new ArrayList<>(List.of(loadMove));
    planTransfers(view)
        .forEach((group, targetId) -> {
          if (!loadMove.containsKey(group)) {
            moves.add(Map.of(group, targetId));
          }
        });
    if (moves.size() == 1 && loadMove.isEmpty()) {
      moves.add(SwapPlanner.planSwap(view));
    }
    moves.removeIf(Map::isEmpty);
    return moves;
  }

  /** Returns the new leader of each group whose leadership should move. */
  static Map<Placement, Integer> planTransfers(ClusterView view) {
    var planner = new LeaderPlanner(view);
    // The shards that stay are counted first. Balancing moves the first shard that fits, and a
    // target of unknown speed should get a small one.
    view.layout().groups().stream()
        .sorted(Comparator.comparing(planner::mustMove).thenComparingDouble(view::getDemand))
        .forEach(planner::assignLeader);
    boolean isImproved = true;
    while (isImproved) {
      isImproved =
          List.copyOf(planner.shardCounts.keySet()).stream().anyMatch(planner::moveLeadershipFrom);
    }
    planner.leaderIds.entrySet().removeIf(e -> e.getValue() == view.findLeaderId(e.getKey()));
    return planner.leaderIds;
  }

  private void assignLeader(Placement group) {
    int leaderId = view.findLeaderId(group);
    List<Integer> candidateIds = view.findTargetIds(group);
    if (candidateIds.isEmpty()) {
      // The same load would fail the next leader too, after a takeover that adds to it.
      candidateIds =
          view.isFailingFromLoad(group) ? List.of(leaderId) : view.findEligibleLeaderIds(group);
    }
    if (leaderId == Replica.NO_LEADER || candidateIds.isEmpty()) {
      return;
    }
    if (!candidateIds.contains(leaderId)) {
      leaderId =
          Collections.min(
              candidateIds,
              Comparator.comparingInt(this::countShards).thenComparingLong(this::countTakeovers));
    }
    leaderIds.put(group, leaderId);
    // Leading the control group costs next to nothing, so it is not balanced.
    if (!group.isControlGroup()) {
      eligibleIds.put(group, candidateIds);
      shardCounts.merge(leaderId, 1, Integer::sum);
    }
  }

  /**
   * Passes one leadership along a shortest chain of nodes to one that leads at least two fewer. A
   * chain is needed where the two nodes share no shard.
   */
  private boolean moveLeadershipFrom(int sourceId) {
    Map<Integer, Placement> reachedBy = new HashMap<>();
    Deque<Integer> queue = new ArrayDeque<>(List.of(sourceId));
    boolean mayChain = isChainWorthMoves(sourceId);
    while (!queue.isEmpty()) {
      int nodeId = queue.remove();
      if (countShards(nodeId) <= countShards(sourceId) - 2) {
        shardCounts.merge(sourceId, -1, Integer::sum);
        shardCounts.merge(nodeId, 1, Integer::sum);
        while (nodeId != sourceId) {
          nodeId = requireNonNull(leaderIds.put(reachedBy.get(nodeId), nodeId));
        }
        return true;
      }
      for (Map.Entry<Placement, Integer> each : leaderIds.entrySet()) {
        for (int targetId : eligibleIds.getOrDefault(each.getKey(), List.of())) {
          if (each.getValue() == nodeId
              && (mayChain || nodeId == sourceId)
              && targetId != sourceId
              && reachedBy.putIfAbsent(targetId, each.getKey()) == null) {
            queue.add(targetId);
          }
        }
      }
    }
    return false;
  }

  /** Each move of a busy shard is costly, so a chain must relieve a node above the even count. */
  private boolean isChainWorthMoves(int sourceId) {
    long targetCount =
        eligibleIds.entrySet().stream()
            .flatMap(each ->
                each.getValue().stream().filter(id -> id != view.findLeaderId(each.getKey())))
            .distinct()
            .count();
    return countShards(sourceId) > Math.ceilDiv(eligibleIds.size(), Math.max(1, targetCount))
        || eligibleIds.keySet().stream().noneMatch(group -> BusyMoveFilter.isBusy(view, group));
  }

  private boolean mustMove(Placement group) {
    return !view.findTargetIds(group).contains(view.findLeaderId(group));
  }

  /** A new shard costs more than one that a node already leads, above all after its restart. */
  private long countTakeovers(int nodeId) {
    return leaderIds.entrySet().stream()
        .filter(each -> each.getValue() == nodeId && view.findLeaderId(each.getKey()) != nodeId)
        .count();
  }

  private int countShards(int nodeId) {
    return shardCounts.getOrDefault(nodeId, 0);
  }
}
