package com.sowatch.lab.sim;

import com.sowatch.lab.scenario.Trackers;
import com.sowatch.replication.Replica;
import com.sowatch.tracker.control.IsolationDetector.ClientContact;
import com.sowatch.tracker.control.SuccessorPlanner;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Runs the production choice of successors and detection of isolated trackers. Moves for load and
 * changes of members are not modelled.
 */
final class LeaderPlacement {
  private final List<TrackerNode> nodes;
  private final List<ReplicaGroup> shards;
  private final Map<Integer, String> zones = new HashMap<>();

  LeaderPlacement(Trackers settings, List<TrackerNode> nodes, List<ReplicaGroup> shards) {
    this.nodes = nodes;
    this.shards = shards;
    if (settings.zones() > 1) {
      nodes.forEach(node -> zones.put(node.index, "zone" + node.index % settings.zones()));
    }
  }

  /** Call once a second, while the control group has a quorum. */
  void runRound(long nowMs) {
    int[] memberCounts = new int[nodes.size()];
    List<SuccessorPlanner.Shard> plans = new ArrayList<>();
    for (ReplicaGroup shard : shards) {
      Leadership leader = shard.findCommittingLeader(nowMs);
      double rate = leader == null ? 0 : leader.getExchangesPerSecond();
      if (leader != null) {
        memberCounts[leader.node.index] += leader.countMembers();
      }
      plans.add(
          new SuccessorPlanner.Shard(
              leader == null ? Replica.NO_LEADER : leader.node.index,
              shard.listEligibleFollowers(nowMs),
              shard.successorIndex,
              Math.max(1, rate)));
    }
    List<ClientContact> contacts =
        nodes.stream()
            .map(node ->
                node.isolationDetector.addSample(
                    node.getDatagramRate(), memberCounts[node.index], nowMs))
            .toList();
    for (TrackerNode node : nodes) {
      node.isIsolated =
          contacts.get(node.index) == ClientContact.ISOLATED
              && contacts.contains(ClientContact.ACTIVE);
    }
    List<Integer> successorIndexes = SuccessorPlanner.planSuccessors(plans, zones, Map.of());
    for (int shardId = 0; shardId < shards.size(); shardId++) {
      shards.get(shardId).successorIndex = successorIndexes.get(shardId);
    }
  }
}
