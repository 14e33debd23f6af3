package com.sowatch.lab.sim;

import com.sowatch.core.routing.RoutingTable;
import com.sowatch.core.routing.ShardLoad;
import com.sowatch.core.routing.ShardUsage;
import com.sowatch.core.routing.SplitPlanner;
import com.sowatch.core.routing.TitleSplit;
import com.sowatch.lab.network.TimerWheel;
import com.sowatch.lab.scenario.Trackers;
import com.sowatch.lab.workload.MapUpdate;
import com.sowatch.lab.workload.World;
import com.sowatch.protocol.TrackerDirectory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * The control group, on the first three trackers. While it has a quorum, it runs the production
 * {@link SplitPlanner}, and sends routing tables and maps to each tracker, with a delay.
 */
final class ControlPlane {
  private static final int MEMBER_COUNT = 3;

  private final World world;
  private final Trackers settings;
  private final List<TrackerNode> nodes;
  private final List<ReplicaGroup> shards;
  private final TimerWheel wheel;
  private final RandomGenerator random;
  private final SplitPlanner planner = new SplitPlanner();
  private final LeaderPlacement placement;
  private RoutingTable routing;

  ControlPlane(
      World world,
      List<TrackerNode> nodes,
      List<ReplicaGroup> shards,
      RoutingTable routing,
      TimerWheel wheel) {
    this.world = world;
    this.nodes = nodes;
    this.shards = shards;
    this.routing = routing;
    this.wheel = wheel;
    settings = world.scenario().trackers();
    placement = new LeaderPlacement(settings, nodes, shards);
    random = world.seeds().createRandom("control", 0);
    for (MapUpdate update : world.mapUpdates()) {
      wheel.schedule(update.timeMs(), this::distributeMap);
    }
  }

  RoutingTable getRouting() {
    return routing;
  }

  /** Call once a second. */
  void runRound(long nowMs) {
    List<ShardLoad> loads = new ArrayList<>();
    Map<Integer, ShardUsage> usages = new HashMap<>();
    for (ReplicaGroup shard : shards) {
      Leadership leader = shard.findCommittingLeader(nowMs);
      if (leader != null) {
        loads.add(leader.takeLoad());
        usages.put(loads.getLast().shardId(), leader.getUsage());
      }
    }
    if (!hasQuorum(nowMs)) {
      return;
    }
    placement.runRound(nowMs);
    Map<Integer, TitleSplit> splits =
        settings.splitHotTitles() ? planner.planSplits(routing, loads, usages, nowMs) : Map.of();
    long version = routing.directory().routingVersion() + (splits.equals(routing.splits()) ? 0 : 1);
    var endpoints = shards.stream().map(shard -> shard.listEndpoints(nowMs)).toList();
    var next = new RoutingTable(new TrackerDirectory(version, endpoints), splits);
    if (!next.equals(routing)) {
      routing = next;
    }
    RoutingTable published = routing;
    for (TrackerNode node : nodes) {
      if (node.getRouting().directory().routingVersion() < version) {
        sendUpdate(
            node,
            settings.timing().routingDelay(),
            nowMs,
            target -> {
              if (target.getRouting().directory().routingVersion() < version) {
                target.context.routing = published;
              }
            });
      }
    }
    distributeMap(nowMs);
  }

  /** Repeated every round, so that a tracker that missed a version gets it when it returns. */
  private void distributeMap(long nowMs) {
    var map = world.getMap(nowMs);
    for (TrackerNode node : nodes) {
      if (hasQuorum(nowMs) && node.context.topology.getVersion() < map.getVersion()) {
        sendUpdate(
            node,
            settings.timing().mapDelay(),
            nowMs,
            target -> {
              if (target.context.topology.getVersion() < map.getVersion()) {
                target.context.topology = map;
              }
            });
      }
    }
  }

  private void sendUpdate(
      TrackerNode node, Duration maxDelay, long nowMs, Consumer<TrackerNode> update) {
    long maxDelayMs = maxDelay.toMillis();
    wheel.schedule(
        nowMs + random.nextLong(maxDelayMs / 2, maxDelayMs + 1),
        arrivalMs -> {
          if (node.isConnected(arrivalMs)) {
            update.accept(node);
          }
        });
  }

  private boolean hasQuorum(long nowMs) {
    List<TrackerNode> members = nodes.subList(0, Math.min(MEMBER_COUNT, nodes.size()));
    return 2 * members.stream().filter(node -> node.isConnected(nowMs)).count() > members.size();
  }
}
