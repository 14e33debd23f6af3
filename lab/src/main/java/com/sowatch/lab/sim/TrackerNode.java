package com.sowatch.lab.sim;

import com.sowatch.alto.MapTopology;
import com.sowatch.alto.Topology;
import com.sowatch.core.PeerPolicy;
import com.sowatch.core.Sender;
import com.sowatch.core.ShardPolicy;
import com.sowatch.core.admission.SendThrottle;
import com.sowatch.core.routing.RoutingTable;
import com.sowatch.core.runtime.NodeContext;
import com.sowatch.lab.network.DatagramModel;
import com.sowatch.lab.network.HostClock;
import com.sowatch.lab.network.HostIdentity;
import com.sowatch.lab.network.TimerWheel;
import com.sowatch.lab.scenario.TrackerEvent;
import com.sowatch.lab.scenario.TrackerEvent.Traffic;
import com.sowatch.lab.workload.PeerIds;
import com.sowatch.lab.workload.World;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.TrackerMessage;
import com.sowatch.tracker.control.IsolationDetector;
import com.sowatch.tracker.shard.DataPlaneSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A simulated tracker, which is one task of each window. Its faults and its roles change only
 * between windows, so other trackers may read them.
 */
final class TrackerNode {
  static final int THREAD_COUNT = DataPlaneSettings.DEFAULT_THREAD_COUNT;

  /** In 198.18.0.0/15, which is reserved for benchmarks. */
  private static final int ADDRESS = 0xc612_0001;

  private static final int FIRST_PORT = 7_000;

  final int index;
  final TimerWheel wheel = new TimerWheel();
  final CapacityLimits limits;
  final ProcessCpu cpu;
  final ShardDigest digest = new ShardDigest();

  /** Gets the calls of the first term of shard 0. */
  @Nullable ShardRecorder recorder;

  /** By shard, the exchanges that have reached the socket. */
  final long[] exchangeCounts;

  /** The exchanges that the packet limit or a full receive buffer has dropped. */
  long dropCount;

  boolean isRunning = true;

  /** Counts restarts. */
  int generation;

  /** Counts restarts with an empty or an old disk. */
  int diskGeneration;

  NodeContext context;
  IsolationDetector isolationDetector = new IsolationDetector();

  /** Whether the control plane has found that clients reach other trackers, but not this one. */
  boolean isIsolated;

  private final World world;
  private final RandomGenerator random;
  private final DatagramModel datagrams;
  private final NodeContext.LeaderHints hints;
  private final Consumer<Datagram.Outbound> network;
  private final Consumer<Datagram.OutboundMessage> messageNetwork;
  private final List<SimulatedThread> threads = new ArrayList<>();
  private PeerPolicy peerPolicy = PeerPolicy.DEFAULT;
  private @Nullable Double admissionLimit;
  private long pauseEndMs;
  private long trackerPartitionEndMs;
  private long exchangePartitionEndMs;
  private long replyPartitionEndMs;
  private long slowDiskEndMs;
  private long slowCommitDelayMs;

  TrackerNode(
      World world,
      int index,
      RoutingTable routing,
      NodeContext.LeaderHints hints,
      Consumer<Datagram.Outbound> network,
      Consumer<Datagram.OutboundMessage> messageNetwork) {
    this.world = world;
    this.index = index;
    this.hints = hints;
    this.network = network;
    this.messageNetwork = messageNetwork;
    random = world.seeds().createRandom("tracker", index);
    datagrams = new DatagramModel(world.scenario(), random);
    limits = new CapacityLimits(world.scenario());
    cpu = new ProcessCpu(world.scenario());
    exchangeCounts = new long[world.scenario().trackers().shards()];
    context = startProcess(routing, world.getMap(0));
    if (world.scenario().trackers().sendLimit() != null) {
      wheel.schedule(SendThrottle.PERIOD_MS, this::sampleSendLoss);
    }
  }

  static Endpoint getEndpoint(int index) {
    return Endpoint.fromIpv4(ADDRESS, FIRST_PORT + index);
  }

  static int findIndex(Endpoint endpoint) {
    return (endpoint.port() - FIRST_PORT) % Reflector.PORT_STRIDE;
  }

  SimulatedThread getThread(int shardId) {
    return threads.get(shardId % THREAD_COUNT);
  }

  double getDatagramRate() {
    return isRunning
        ? threads.stream().mapToDouble(each -> each.runtime.getDatagramRate()).sum()
        : 0;
  }

  RoutingTable getRouting() {
    return Objects.requireNonNull(context.routing);
  }

  /** Returns whether the process is executing. */
  boolean isActive(long nowMs) {
    return isRunning && nowMs >= pauseEndMs;
  }

  /** Returns whether the process takes part in replication. */
  boolean isConnected(long nowMs) {
    return isActive(nowMs) && nowMs >= trackerPartitionEndMs && !cpu.missesHeartbeats();
  }

  long getPauseEndMs() {
    return pauseEndMs;
  }

  long getCommitDelayMs(long nowMs) {
    return nowMs < slowDiskEndMs
        ? slowCommitDelayMs
        : world.scenario().trackers().timing().commitDelay().toMillis()
            + limits.getRetransmissionDelayMs();
  }

  void limitAdmission(double exchangesPerSecond) {
    admissionLimit = exchangesPerSecond;
    context.limitAdmission(exchangesPerSecond);
  }

  /** Schedules the arrival of {@code datagram}. */
  void receiveExchange(Datagram.Inbound datagram) {
    wheel.schedule(datagram.arrivalMs(), nowMs -> onArrival(datagram, nowMs));
  }

  void sendReply(long peerId, Reply reply, long nowMs) {
    digest.addReply(reply);
    if (limits.trySendPacket(nowMs) && nowMs >= replyPartitionEndMs) {
      sendCopy(peerId, reply, datagrams.sampleDelayMs(nowMs), nowMs);
      sendCopy(peerId, reply, datagrams.sampleDuplicateDelayMs(nowMs), nowMs);
    }
  }

  /** Schedules the arrival of {@code datagram}. */
  void receiveProbe(Datagram.InboundProbe datagram) {
    wheel.schedule(datagram.arrivalMs(), nowMs -> answerProbe(datagram, nowMs));
  }

  /** Sends a datagram from {@code origin} to where the recipient's latest one came from. */
  void sendMessage(Sender recipient, TrackerMessage message, Endpoint origin, long nowMs) {
    digest.addMessage(message);
    Endpoint target = recipient.getOrigin();
    int delayMs = datagrams.sampleDelayMs(nowMs);
    if (target != null
        && limits.trySendPacket(nowMs)
        && delayMs != DatagramModel.LOST
        && nowMs >= replyPartitionEndMs) {
      messageNetwork.accept(
          new Datagram.OutboundMessage(
              recipient.getPeerId(), message, origin, target, nowMs + delayMs));
    }
  }

  void setPeerPolicy(PeerPolicy policy) {
    peerPolicy = policy;
    context.policy = context.policy.withPeers(policy);
  }

  void applyEvent(TrackerEvent event, long nowMs) {
    switch (event) {
      case TrackerEvent.KillTracker _, TrackerEvent.FillTrackerDisk _ -> isRunning = false;
      case TrackerEvent.RestartTracker restart -> {
        boolean isIntact = restart.disk() == TrackerEvent.Disk.INTACT;
        isRunning = true;
        pauseEndMs = 0;
        generation++;
        limits.recordRestart(nowMs);
        isolationDetector = new IsolationDetector();
        diskGeneration += isIntact ? 0 : 1;
        context = startProcess(getRouting(), isIntact ? context.topology : MapTopology.EMPTY);
        if (admissionLimit != null) {
          limitAdmission(admissionLimit);
        }
      }
      case TrackerEvent.PauseTracker pause ->
          pauseEndMs = Math.max(pauseEndMs, nowMs + pause.duration().toMillis());
      case TrackerEvent.PartitionTracker partition ->
          startPartition(partition.traffic(), nowMs + partition.duration().toMillis());
      case TrackerEvent.SlowTrackerDisk disk -> {
        slowDiskEndMs = nowMs + disk.duration().toMillis();
        slowCommitDelayMs = disk.commitDelay().toMillis();
      }
      case TrackerEvent.ThrottleTracker throttle ->
          limits.throttleCapacity(throttle.share(), nowMs + throttle.duration().toMillis());
    }
  }

  private NodeContext startProcess(RoutingTable routing, Topology topology) {
    HostClock clock = HostClock.createRandom(world.scenario().network().clockDrift(), random);
    var newContext =
        new NodeContext(
            DataPlaneSettings.DEFAULT_BATCH_INTERVAL_MS,
            hints,
            clock.toLocalTime(wheel.getNowMs()));
    newContext.capacity.setSchedulingDelay(cpu::getMeasuredDelayMs);
    newContext.routing = routing;
    newContext.topology = topology;
    newContext.policy =
        createPolicy(world.scenario().trackers().serverPrice())
            .withPeers(peerPolicy)
            .withTraversal(world.scenario().trackers().traversal())
            .withCopyBudgetPercent(world.scenario().trackers().copyBudgetPercent());
    threads.clear();
    while (threads.size() < THREAD_COUNT) {
      threads.add(new SimulatedThread(this, newContext, clock, random));
    }
    return newContext;
  }

  private static ShardPolicy createPolicy(@Nullable Double serverPrice) {
    ShardPolicy defaults = ShardPolicy.DEFAULT;
    return serverPrice == null
        ? defaults
        : new ShardPolicy(
            serverPrice,
            defaults.excludedSourceIds(),
            defaults.withdrawnTitleIds(),
            defaults.serverOnlyIsps(),
            defaults.drainedGroupNames());
  }

  private void sampleSendLoss(long nowMs) {
    limits.reportSendLoss(context.capacity.sendThrottle);
    wheel.schedule(nowMs + SendThrottle.PERIOD_MS, this::sampleSendLoss);
  }

  private void onArrival(Datagram.Inbound datagram, long nowMs) {
    if (isRunning && nowMs >= exchangePartitionEndMs) {
      long delayMs = limits.enqueuePacket(nowMs);
      if (delayMs == CapacityLimits.DROPPED) {
        dropCount++;
      } else if (delayMs == 0) {
        deliverDatagram(datagram);
      } else {
        wheel.schedule(nowMs + delayMs, _ -> deliverDatagram(datagram));
      }
    }
  }

  private void deliverDatagram(Datagram.Inbound datagram) {
    int shardId = datagram.exchange().shardId();
    if (isRunning && getThread(shardId).receiveDatagram(datagram)) {
      exchangeCounts[shardId]++;
    } else {
      dropCount++;
    }
  }

  private void answerProbe(Datagram.InboundProbe datagram, long nowMs) {
    if (!isActive(nowMs)
        || nowMs < exchangePartitionEndMs
        || limits.enqueuePacket(nowMs) == CapacityLimits.DROPPED) {
      return;
    }
    HostIdentity sender = datagram.sender();
    getThread(PeerIds.getSerial(sender.peerId()))
        .chargeProbe(datagram.probe().isFilterTest() ? 2 : 1);
    Reflector.answerProbe(
        datagram, (reflection, origin) -> sendMessage(sender, reflection, origin, nowMs));
  }

  private void sendCopy(long peerId, Reply reply, int delayMs, long nowMs) {
    if (delayMs != DatagramModel.LOST) {
      network.accept(new Datagram.Outbound(peerId, reply, nowMs, nowMs + delayMs));
    }
  }

  private void startPartition(Traffic traffic, long endMs) {
    if (traffic == Traffic.ALL || traffic == Traffic.TRACKERS) {
      trackerPartitionEndMs = Math.max(trackerPartitionEndMs, endMs);
    }
    if (traffic == Traffic.ALL || traffic == Traffic.CLIENTS) {
      exchangePartitionEndMs = Math.max(exchangePartitionEndMs, endMs);
    }
    if (traffic != Traffic.TRACKERS) {
      replyPartitionEndMs = Math.max(replyPartitionEndMs, endMs);
    }
  }
}
