package com.sowatch.lab.sim;

import com.sowatch.core.routing.RoutingTable;
import com.sowatch.lab.network.DatagramModel;
import com.sowatch.lab.network.HostGroup;
import com.sowatch.lab.network.HostIdentity;
import com.sowatch.lab.network.TimerWheel;
import com.sowatch.lab.network.ViewerLogic;
import com.sowatch.lab.scenario.Scenario;
import com.sowatch.lab.scenario.TimelineEvent;
import com.sowatch.lab.scenario.TrackerEvent;
import com.sowatch.lab.workload.World;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Refusal;
import com.sowatch.protocol.TrackerDirectory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The product's trackers: one task for each shard, and faults and control between windows. */
final class TrackerCluster implements TrackerService {
  private static final int REPLICA_COUNT = 3;
  private static final int BUSIEST_PERIOD_MS = 5_000;

  private final Scenario scenario;
  private final List<TrackerNode> nodes;
  private final List<SimulatedShard> shards = new ArrayList<>();
  private final List<DatagramModel> groupDatagrams;
  private final Mailbox<Datagram.Inbound> exchanges;
  private final Mailbox<Datagram.Outbound> replies;
  private final TimerWheel wheel = new TimerWheel();
  private final ControlPlane control;
  private final LoadHistory history;
  private List<Integer> previousTargets = List.of();
  private boolean isAdmissionLimited;

  /** Creates the trackers. {@code faultListener} gets the time of each tracker event. */
  TrackerCluster(World world, int groupCount, LongConsumer faultListener) {
    scenario = world.scenario();
    int shardCount = scenario.trackers().shards();
    List<List<Integer>> placement =
        IntStream.range(0, shardCount).mapToObj(this::placeReplicas).toList();
    var endpoints =
        placement.stream()
            .map(members -> members.stream().map(TrackerNode::getEndpoint).toList())
            .toList();
    var routing = new RoutingTable(new TrackerDirectory(1, endpoints), Map.of());
    nodes =
        IntStream.range(0, scenario.trackers().count())
            .mapToObj(index -> new TrackerNode(world, index, routing))
            .toList();
    exchanges = new Mailbox<>(groupCount, shardCount);
    replies = new Mailbox<>(shardCount, groupCount);
    for (List<Integer> members : placement) {
      List<TrackerNode> memberNodes = members.stream().map(nodes::get).toList();
      shards.add(new SimulatedShard(world, shards.size(), nodes, memberNodes, replies, groupCount));
    }
    groupDatagrams =
        IntStream.range(0, groupCount)
            .mapToObj(index ->
                new DatagramModel(scenario, world.seeds().createRandom("datagrams", index)))
            .toList();
    control = new ControlPlane(world, nodes, shards, routing, wheel);
    history = new LoadHistory(scenario, shards);
    wheel.schedule(scenario.getWarmUpMs(), this::limitAdmission);
    for (TimelineEvent event : scenario.timeline()) {
      if (event instanceof TrackerEvent trackerEvent) {
        wheel.schedule(
            scenario.getStartMs(event),
            nowMs -> {
              applyEvent(trackerEvent, nowMs);
              faultListener.accept(nowMs);
            });
      }
    }
  }

  @Override
  public ViewerLogic.Factory createLogicFactory(int groupIndex) {
    return ViewerLogic.Factory.SOWATCH;
  }

  @Override
  public int getTaskCount() {
    return shards.size();
  }

  @Override
  public void beginWindow(long nowMs) {
    exchanges.swapQueues();
    replies.swapQueues();
    if (nowMs % 1_000 == 0) {
      control.runRound(nowMs);
      history.recordSecond(control.getRouting(), nowMs);
    }
    wheel.runUntil(nowMs + 1);
    if (isAdmissionLimited) {
      // A tracker's shards share its controller, so it runs here. The order rotates for fairness.
      int firstShardId = (int) (nowMs / Simulation.WINDOW_MS % shards.size());
      for (int i = 0; i < shards.size(); i++) {
        int shardId = (firstShardId + i) % shards.size();
        SimulatedShard shard = shards.get(shardId);
        exchanges.receive(
            shardId,
            datagram -> shard.receiveExchange(datagram, admitExchange(shard, datagram, nowMs)));
      }
    }
  }

  @Override
  public void runTask(int shardId, long startMs, long endMs) {
    SimulatedShard shard = shards.get(shardId);
    exchanges.receive(shardId, datagram -> shard.receiveExchange(datagram, null));
    shard.runWindow(startMs, endMs);
  }

  @Override
  public void deliverReplies(int groupIndex, HostGroup group) {
    replies.receive(
        groupIndex,
        datagram -> {
          if (datagram.arrivalMs() - datagram.sentMs() > HostGroup.OVERDUE_DELAY_MS) {
            group.deliverOverdueReply(
                datagram.peerId(), datagram.reply(), datagram.sentMs(), datagram.arrivalMs());
          } else {
            group.deliverReply(datagram.peerId(), datagram.reply(), datagram.arrivalMs());
          }
        });
  }

  @Override
  public TrackerDirectory getDirectory() {
    return control.getRouting().directory();
  }

  @Override
  public void sendExchange(
      int groupIndex, HostIdentity sender, Endpoint tracker, Exchange exchange, long nowMs) {
    DatagramModel datagrams = groupDatagrams.get(groupIndex);
    for (int copy = 0; copy < 2; copy++) {
      int delayMs =
          copy == 0 ? datagrams.sampleDelayMs(nowMs) : datagrams.sampleDuplicateDelayMs(nowMs);
      if (delayMs != DatagramModel.LOST) {
        exchanges.send(
            groupIndex,
            exchange.shardId(),
            new Datagram.Inbound(
                sender, TrackerNode.findIndex(tracker), exchange, nowMs + delayMs));
      }
    }
  }

  @Override
  public Map<String, Object> describeLoad() {
    return history.describeLoad();
  }

  /** Leaders go round the trackers, and each round has its followers at other distances. */
  private List<Integer> placeReplicas(int shardId) {
    int trackerCount = scenario.trackers().count();
    int round = shardId / trackerCount;
    return IntStream.range(0, Math.min(REPLICA_COUNT, trackerCount))
        .map(rank -> rank == 0 ? 0 : 1 + (rank - 1 + 2 * round) % (trackerCount - 1))
        .mapToObj(distance -> (shardId + distance) % trackerCount)
        .toList();
  }

  private void limitAdmission(long nowMs) {
    Double limit = scenario.trackers().admissionLimit();
    double steadyRate =
        nodes.stream()
            .mapToDouble(
                node -> history.getTrackerRate(node.index, scenario.getSteadyLoadPeriodMs()))
            .average()
            .orElseThrow();
    if (limit != null) {
      isAdmissionLimited = true;
      nodes.forEach(node -> node.limitAdmission(Math.max(1, limit * steadyRate), nowMs));
    }
  }

  private @Nullable Refusal admitExchange(
      SimulatedShard shard, Datagram.Inbound datagram, long nowMs) {
    TrackerNode node = nodes.get(datagram.nodeIndex());
    return node.admission == null
            || !node.isActive(nowMs)
            || shard.replicas.findLeadership(node) == null
        ? null
        : node.admission.admitExchange(datagram.exchange().purpose(), nowMs);
  }

  private void applyEvent(TrackerEvent event, long nowMs) {
    previousTargets =
        event
            .tracker()
            .findTrackers(
                nodes.size(),
                index -> history.getTrackerRate(index, BUSIEST_PERIOD_MS),
                previousTargets);
    previousTargets.forEach(index -> nodes.get(index).applyEvent(event, nowMs));
  }
}
