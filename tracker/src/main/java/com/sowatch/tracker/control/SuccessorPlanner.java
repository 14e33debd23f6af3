package com.sowatch.tracker.control;

import com.sowatch.replication.Replica;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Chooses the replica that takes over each shard if its leader fails, so that the loss of any one
 * node or zone leaves the survivors evenly loaded. Does no I/O.
 *
 * <p>It minimizes the sum, over those failures, of the survivors' squared loads. Shards whose
 * leaders are in different zones never fail together, so each zone is planned by itself.
 */
public final class SuccessorPlanner {
  /** A successor changes only if that narrows a gap by about this share of a mean shard's load. */
  private static final double MIN_GAIN_SHARE = 0.25;

  /** Stands for the failure of the whole zone, beside the ids of its leaders. */
  private static final int WHOLE_ZONE = -1;

  /**
   * One shard.
   *
   * @param leaderId or {@link Replica#NO_LEADER}, which keeps {@code successorId} as it is
   * @param followerIds the replicas that could lead
   * @param successorId the previous choice, or {@link Replica#NO_LEADER}
   * @param load positive, in any unit
   */
  public record Shard(int leaderId, List<Integer> followerIds, int successorId, double load) {}

  private record Takeover(int failedId, int survivorId) {}

  private final List<Shard> shards;
  private final Map<Integer, String> zones;
  private final Map<Integer, Double> slowdowns;
  private final int[] successorIds;
  private final Map<Integer, Double> ledLoads = new HashMap<>();
  private final Map<Takeover, Double> addedLoads = new HashMap<>();
  private final double minGain;
  private double cost;

  private SuccessorPlanner(
      List<Shard> shards, Map<Integer, String> zones, Map<Integer, Double> slowdowns) {
    this.slowdowns = slowdowns;
    this.shards = shards;
    this.zones = zones;
    successorIds = shards.stream().mapToInt(Shard::successorId).toArray();
    shards.forEach(shard -> ledLoads.merge(shard.leaderId, shard.load, Double::sum));
    double meanLoad = shards.stream().mapToDouble(Shard::load).average().orElse(0);
    minGain = 2 * MIN_GAIN_SHARE * meanLoad * meanLoad;
  }

  /**
   * Returns the successor of each shard, or {@link Replica#NO_LEADER} if it has no follower.
   *
   * @param zones by node id; a node without an entry shares a zone with no other
   * @param slowdowns by node id, what a load counts for on that node; 1 without an entry
   */
  public static List<Integer> planSuccessors(
      List<Shard> shards, Map<Integer, String> zones, Map<Integer, Double> slowdowns) {
    var planner = new SuccessorPlanner(shards, zones, slowdowns);
    IntStream.range(0, shards.size())
        .filter(shardId -> shards.get(shardId).leaderId != Replica.NO_LEADER)
        .boxed()
        .collect(Collectors.groupingBy(shardId -> planner.getZone(shards.get(shardId).leaderId)))
        .values()
        .forEach(planner::planZone);
    return IntStream.of(planner.successorIds).boxed().toList();
  }

  private void planZone(List<Integer> shardIds) {
    addedLoads.clear();
    List<Integer> unassignedIds = new ArrayList<>();
    for (int shardId : shardIds) {
      if (listCandidates(shardId).contains(successorIds[shardId])) {
        addLoad(shardId, successorIds[shardId], 1);
      } else {
        successorIds[shardId] = Replica.NO_LEADER;
        unassignedIds.add(shardId);
      }
    }
    for (int shardId : unassignedIds) {
      List<Integer> candidateIds = listCandidates(shardId);
      if (!candidateIds.isEmpty()) {
        assignSuccessor(
            shardId,
            Collections.min(
                candidateIds,
                Comparator.comparingDouble(id -> getLoad(new Takeover(WHOLE_ZONE, id)))));
      }
    }
    boolean isImproved = true;
    while (isImproved) {
      isImproved =
          shardIds.stream().anyMatch(id -> tryChain(id, shardIds, cost - minGain, new HashSet<>()));
    }
  }

  /**
   * Moves a shard to another candidate, and if needed one of that node's shards onward, until the
   * cost is below {@code costLimit}. A chain is needed where two nodes share no shard.
   */
  private boolean tryChain(
      int shardId, List<Integer> shardIds, double costLimit, Set<Integer> visitedIds) {
    int oldId = successorIds[shardId];
    visitedIds.add(oldId);
    for (int nodeId : listCandidates(shardId)) {
      if (visitedIds.add(nodeId)) {
        assignSuccessor(shardId, nodeId);
        if (cost < costLimit
            || shardIds.stream()
                .filter(id -> id != shardId && successorIds[id] == nodeId)
                .anyMatch(id -> tryChain(id, shardIds, costLimit, visitedIds))) {
          return true;
        }
        assignSuccessor(shardId, oldId);
      }
    }
    return false;
  }

  /** Prefers the followers that outlast the leader's zone. */
  private List<Integer> listCandidates(int shardId) {
    Shard shard = shards.get(shardId);
    List<Integer> remoteIds =
        shard.followerIds.stream()
            .filter(id -> !getZone(id).equals(getZone(shard.leaderId)))
            .toList();
    return remoteIds.isEmpty() ? shard.followerIds : remoteIds;
  }

  private void assignSuccessor(int shardId, int nodeId) {
    if (successorIds[shardId] != Replica.NO_LEADER) {
      addLoad(shardId, successorIds[shardId], -1);
    }
    successorIds[shardId] = nodeId;
    addLoad(shardId, nodeId, 1);
  }

  private void addLoad(int shardId, int nodeId, int sign) {
    Shard shard = shards.get(shardId);
    for (int failedId : new int[] {shard.leaderId, WHOLE_ZONE}) {
      var takeover = new Takeover(failedId, nodeId);
      cost -= Math.pow(getLoad(takeover), 2);
      addedLoads.merge(takeover, sign * shard.load, Double::sum);
      cost += Math.pow(getLoad(takeover), 2);
    }
  }

  private double getLoad(Takeover takeover) {
    return slowdowns.getOrDefault(takeover.survivorId, 1.0)
        * (ledLoads.getOrDefault(takeover.survivorId, 0.0)
            + addedLoads.getOrDefault(takeover, 0.0));
  }

  /** A zone's name has no space. */
  private String getZone(int nodeId) {
    return zones.getOrDefault(nodeId, "node " + nodeId);
  }
}
