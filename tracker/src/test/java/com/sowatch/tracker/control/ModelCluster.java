package com.sowatch.tracker.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.core.ShardStatistics;
import com.sowatch.core.routing.ShardLoad;
import com.sowatch.core.runtime.ThreadLoad;
import com.sowatch.protocol.Endpoint;
import com.sowatch.replication.ReplicaStatus;
import java.net.URI;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;

/** A cluster for the planners' tests, in which every command succeeds at once. */
abstract class ModelCluster {
  final Map<String, Integer> leaderIds = new HashMap<>();
  final Set<Integer> deadIds = new HashSet<>();
  final Map<Integer, Long> mapVersions = new HashMap<>();
  final Map<Integer, CopyPlan> completedCopyPlans = new HashMap<>();
  final Map<String, Long> terms = new HashMap<>();
  final Map<Integer, Long> lastLogIndexes = new HashMap<>();
  long downloadOffset;
  final TransferPacer pacer = new TransferPacer();
  final Map<Integer, String> zones = new HashMap<>();
  final Map<Integer, Integer> loggedShardCounts = new HashMap<>();
  final Map<Integer, Double> exchangeRates = new HashMap<>();
  final Map<String, List<Integer>> voterIds = new HashMap<>();
  final Set<Integer> failedDiskIds = new HashSet<>();
  final Set<Integer> slowDiskIds = new HashSet<>();
  final Set<Integer> staleCopyIds = new HashSet<>();
  final Set<Integer> quarantinedIds = new HashSet<>();
  final Set<Integer> staleMapIds = new HashSet<>();
  final Map<Integer, NodeLoad> loads = new HashMap<>();
  final Map<Integer, IsolationDetector.ClientContact> clientContacts = new HashMap<>();
  final Map<Integer, NodeReport.Links> links = new HashMap<>();
  final Map<Integer, List<Integer>> lateShardIds = new HashMap<>();
  final Map<Integer, List<Integer>> unreachableShardIds = new HashMap<>();
  final Set<Integer> wrongClockIds = new HashSet<>();
  final Set<Integer> warmingUpIds = new HashSet<>();
  final Map<Integer, String> recoveringGroupIds = new HashMap<>();
  final Map<Integer, Double> joinRatesByShardId = new HashMap<>();
  double joinsPerSecond;
  boolean hasSamples = true;
  int portCount = 1;
  Layout layout;

  /** Performs and returns the transfers that start at {@code nowMs}. */
  Map<Placement, Integer> runPacer(long nowMs) {
    ClusterView view = createView();
    pacer.recordView(view, nowMs);
    Map<Placement, Integer> transfers = pacer.selectTransfers(view, nowMs);
    transfers.forEach((group, targetId) -> {
      leaderIds.put(group.groupId(), targetId);
      terms.put(group.groupId(), terms.getOrDefault(group.groupId(), 1L) + 1);
    });
    return transfers;
  }

  void foundCluster(int nodeCount, int shardCount) {
    leaderIds.clear();
    deadIds.clear();
    layout =
        Layout.foundCluster(
            IntStream.range(0, nodeCount).mapToObj(this::createNode).toList(), shardCount);
  }

  void runUntilBalanced(Set<Integer> failedIds) {
    for (int step = 0; step < 200; step++) {
      ClusterView view = createView();
      Map<Placement, Integer> transfers = new HashMap<>();
      LeaderPlanner.planMoves(view).forEach(transfers::putAll);
      transfers.forEach((group, targetId) -> leaderIds.put(group.groupId(), targetId));
      layout =
          new ReplicaPlanner(view, failedIds).planLayout().withSuccessors(view.planSuccessors());
      if (transfers.isEmpty() && layout.equals(view.layout())) {
        return;
      }
      for (Placement group : layout.groups()) {
        assertThat(group.leavingIds()).hasSizeLessThan(2);
        layout = layout.withGroup(group.finishChange());
      }
    }
    throw new AssertionError("the planners did not converge: " + layout);
  }

  void assertSpreadIsAtMostOne(ToIntFunction<Integer> count) {
    var counts = layout.getMemberIds().stream().mapToInt(count).summaryStatistics();
    assertThat(counts.getMax() - counts.getMin()).isLessThanOrEqualTo(1);
  }

  /**
   * A group whose leader is gone elects its successor, or else its live replica with the lowest id.
   */
  ClusterView createView() {
    for (Placement group : layout.groups()) {
      List<Integer> liveIds =
          group.replicaIds().stream().filter(id -> !deadIds.contains(id)).toList();
      if (!liveIds.contains(leaderIds.getOrDefault(group.groupId(), -1))) {
        int successorId = layout.getSuccessorId(layout.groups().indexOf(group));
        leaderIds.put(
            group.groupId(),
            liveIds.contains(successorId) ? successorId : Collections.min(liveIds));
      }
    }
    SortedMap<Integer, NodeReport> reports = new TreeMap<>();
    for (TrackerNode node : layout.getMembers()) {
      List<ReplicaStatus> replicas =
          layout.groups().stream()
              .filter(group -> group.getHostIds().contains(node.id()))
              .map(group -> createStatus(group, node.id()))
              .toList();
      reports.put(
          node.id(),
          new NodeReport(
              node,
              "",
              false,
              0,
              mapVersions.getOrDefault(node.id(), 1L),
              staleMapIds.contains(node.id()),
              List.of(),
              replicas,
              hasSamples ? createSamples() : List.of(),
              loads.getOrDefault(
                  node.id(),
                  new NodeLoad(
                      List.of(new ThreadLoad(0, exchangeRates)),
                      List.of(),
                      0,
                      0,
                      false,
                      false,
                      0.0)),
              clientContacts.getOrDefault(node.id(), IsolationDetector.ClientContact.UNKNOWN),
              failedDiskIds.contains(node.id()),
              staleCopyIds.contains(node.id()),
              slowDiskIds.contains(node.id()),
              links.getOrDefault(node.id(), new NodeReport.Links(List.of(), List.of())),
              lateShardIds.getOrDefault(node.id(), List.of()),
              List.of(),
              unreachableShardIds.getOrDefault(node.id(), List.of()),
              wrongClockIds.contains(node.id()),
              warmingUpIds.contains(node.id()),
              null,
              completedCopyPlans.get(node.id())));
    }
    reports.keySet().removeAll(deadIds);
    return new ClusterView(layout, reports);
  }

  private ReplicaStatus createStatus(Placement group, int nodeId) {
    int leaderId = leaderIds.get(group.groupId());
    var role = leaderId == nodeId ? ReplicaStatus.Role.LEADER : ReplicaStatus.Role.FOLLOWER;
    if (group.groupId().equals(recoveringGroupIds.get(nodeId))) {
      role = ReplicaStatus.Role.RECOVERING;
    }
    List<Integer> memberIds =
        group.isChanging()
            ? group.founderIds()
            : voterIds.getOrDefault(group.groupId(), group.replicaIds());
    return new ReplicaStatus(
        group.groupId(),
        quarantinedIds.contains(nodeId) ? ReplicaStatus.Role.QUARANTINED : role,
        terms.getOrDefault(group.groupId(), 1L),
        leaderId,
        memberIds,
        lastLogIndexes.getOrDefault(nodeId, 0L),
        0,
        downloadOffset,
        "");
  }

  /** Large shards whose new leaders have not yet measured any viewer. */
  private List<NodeReport.LedShard> createSamples() {
    return IntStream.range(0, layout.getShards().size())
        .mapToObj(shardId ->
            new NodeReport.LedShard(
                new ShardLoad(
                    shardId,
                    0,
                    joinRatesByShardId.getOrDefault(shardId, joinsPerSecond),
                    List.of()),
                new ShardStatistics(
                    10_000, 0, 0, 1, loggedShardCounts.getOrDefault(shardId, 0), Map.of())))
        .toList();
  }

  TrackerNode createNode(int id) {
    Endpoint address = Endpoint.fromIpv4(id, 1);
    return new TrackerNode(
        id,
        TrackerNode.State.ACTIVE,
        zones.get(id),
        address,
        IntStream.rangeClosed(1, portCount).mapToObj(port -> Endpoint.fromIpv4(id, port)).toList(),
        null,
        URI.create("x"));
  }
}
