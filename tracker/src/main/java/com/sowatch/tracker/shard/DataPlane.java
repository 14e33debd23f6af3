package com.sowatch.tracker.shard;

import com.sowatch.alto.Topology;
import com.sowatch.core.ShardObserver;
import com.sowatch.core.ShardPolicy;
import com.sowatch.core.admission.SendThrottle;
import com.sowatch.core.member.ClockReadings;
import com.sowatch.core.routing.RoutingTable;
import com.sowatch.core.runtime.HeapDivider;
import com.sowatch.core.runtime.NodeContext;
import com.sowatch.core.runtime.ShardFunction;
import com.sowatch.core.runtime.ThreadLoad;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Timing;
import com.sowatch.protocol.TitleStateLog;
import com.sowatch.protocol.auth.ContentTag;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.auth.RevokedSubjects;
import com.sowatch.protocol.wire.AuthorizedExchange;
import com.sowatch.replication.Messenger;
import com.sowatch.replication.Replica;
import com.sowatch.replication.ReplicationHost;
import com.sowatch.source.runtime.MonotonicClock;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves viewers and servers from this node's shard replicas. Methods may be called from any
 * thread. Close the {@link ReplicationHost} first.
 */
public final class DataPlane implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DataPlane.class);

  /** A starting tracker waits this long for the control group, and then serves without it. */
  private static final int CONFIRMATION_TIMEOUT_MS = 3_000;

  private final NodeState node;
  private final IntFunction<ShardObserver> observers;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("node-requests").daemon().factory());
  private final List<PortThreads> ports = new ArrayList<>();
  private final AtomicBoolean isClosed = new AtomicBoolean();
  private final int nodeId;
  private boolean areNodeRequestsStarted;
  private boolean isReceiving;
  private long confirmationDeadlineMs;

  private DataPlane(
      int nodeId,
      DataPlaneSettings settings,
      KeyRing keyRing,
      IntFunction<ShardObserver> observers,
      ThreadPolicy threadPolicy) {
    this.nodeId = nodeId;
    this.observers = observers;
    node = new NodeState(settings, keyRing, threadPolicy);
    node.refusedReportObserver = observers.apply(0);
  }

  /**
   * Binds the UDP ports. They are read from the first {@link #setRouting}, because a refusal
   * without a route would only slow the start. An unconfirmed policy delays that briefly.
   *
   * @param observers returns the observer of a shard id, which is called on one thread
   */
  public static DataPlane start(
      int nodeId, DataPlaneSettings settings, KeyRing keyRing, IntFunction<ShardObserver> observers)
      throws IOException {
    return start(nodeId, settings, keyRing, observers, ThreadPolicy.DEFAULT);
  }

  static DataPlane start(
      int nodeId,
      DataPlaneSettings settings,
      KeyRing keyRing,
      IntFunction<ShardObserver> observers,
      ThreadPolicy threadPolicy)
      throws IOException {
    DataPlane dataPlane = new DataPlane(nodeId, settings, keyRing, observers, threadPolicy);
    try {
      InetSocketAddress base = settings.bindAddress();
      for (int i = 0; i < settings.threadCount(); i++) {
        int port = base.getPort() == 0 ? 0 : base.getPort() + i;
        var address = new InetSocketAddress(base.getAddress(), port);
        dataPlane.ports.add(PortThreads.start(dataPlane.node, i, address));
      }
    } catch (IOException | RuntimeException e) {
      dataPlane.close();
      throw e;
    }
    return dataPlane;
  }

  /** Returns the endpoint at which the node with {@code nodeEndpoints} serves a shard. */
  public static Endpoint selectEndpoint(List<Endpoint> nodeEndpoints, int shardId) {
    return nodeEndpoints.get(shardId % nodeEndpoints.size());
  }

  /** Returns the id of a shard's Raft group. */
  public static String getGroupId(int shardId) {
    return "shard-" + shardId;
  }

  /** Returns the bound endpoint of each port. */
  public List<Endpoint> getLocalEndpoints() {
    return ports.stream().map(PortThreads::getEndpoint).toList();
  }

  /**
   * Starts this node's replica of a shard, after the first {@link #setRouting}. The arguments are
   * those of {@link ReplicationHost#startGroup}.
   */
  public Replica startShard(ReplicationHost host, int shardId, Set<Integer> initialMemberIds) {
    if (node.context.routing == null) {
      throw new IllegalStateException("shard " + shardId + " was started before setRouting");
    }
    ServingThread thread = getPort(shardId).assignThread(shardId);
    var shard = new ShardReplica(shardId, nodeId, thread, observers.apply(shardId));
    Replica replica = host.startGroup(getGroupId(shardId), initialMemberIds, shard);
    shard.setReplica(replica);
    node.replicas.put(shardId, shard);
    updateLocalShards();
    startNodeRequests(host.getMessenger());
    return replica;
  }

  /** Stops a replica and deletes its data. Remove this node from the members first. */
  public void removeShard(ReplicationHost host, int shardId) throws IOException {
    node.replicas.remove(shardId);
    updateLocalShards();
    host.removeGroup(getGroupId(shardId));
    getThread(shardId).stopLeadership(shardId);
    getPort(shardId).releaseThread(shardId);
  }

  public synchronized void setRouting(RoutingTable routing) {
    if (node.context.routing == null) {
      confirmationDeadlineMs = MonotonicClock.readMs() + CONFIRMATION_TIMEOUT_MS;
    }
    node.context.heap.recordRouting(routing, MonotonicClock.readMs());
    node.context.routing = routing;
    startReceivingIfReady();
  }

  /** Sets the advertised endpoints of every node, this one included, for leader hints. */
  public void setNodeEndpoints(Map<Integer, List<Endpoint>> endpointsByNodeId) {
    node.endpointsByNodeId = Map.copyOf(endpointsByNodeId);
  }

  /** Returns the part of the heap that this node's replicas share. */
  public HeapDivider getShardHeap() {
    return node.context.heap;
  }

  /** Shards switch within 100 ms, and only to a higher version. */
  public void setTopology(Topology topology) {
    node.context.topology = topology;
  }

  public void setPolicy(ShardPolicy policy) {
    node.setPolicy(policy);
  }

  /**
   * Sets a policy that was current {@code ageMs} ago. Replies have {@link Reply#isCatalogueStale}
   * while the latest such policy is too old.
   */
  public void setPolicy(ShardPolicy policy, long ageMs) {
    setPolicy(policy);
    node.policyExpiryMs =
        MonotonicClock.readMs() + Math.max(0, NodeState.MAX_POLICY_AGE_MS - ageMs);
    startReceivingIfReady();
  }

  /** Call before the {@link #setPolicy} whose age applies to {@code log} too. */
  public void setTitleStates(TitleStateLog log) {
    node.setTitleStates(log);
  }

  /** Sets the tag of each registered title, by id. Passes for other content are refused. */
  public void setContentTags(Map<Integer, ContentTag> tagsByTitleId) {
    node.contentTags = tagsByTitleId;
  }

  /** Returns the highest title id of an authentic pass that the catalogue lacked, or -1. */
  public int getMaxUnknownTitleId() {
    return node.maxUnknownTitleId.get();
  }

  /** Every exchange of these subjects' viewers is refused. Servers can query {@code states}. */
  public void setRevokedSubjects(RevokedSubjects subjects, TitleStateLog states, long version) {
    node.revocationVersion = version;
    node.subjectStates = states;
    node.revokedSubjects = subjects;
  }

  public void setKeyRing(KeyRing keyRing) {
    node.keyRing = keyRing;
  }

  /** Returns the shards that this node leads, in ascending order. */
  public List<Integer> getLedShardIds() {
    return node.threads.stream()
        .flatMap(thread -> thread.runtime.getLedShardIds().stream())
        .sorted()
        .toList();
  }

  public List<Integer> getLateShardIds() {
    return node.threads.stream()
        .flatMap(thread -> thread.runtime.getLateShardIds().stream())
        .toList();
  }

  /** Returns, by shard, the joins a second that the shards that this node leads accept. */
  public Map<Integer, Double> getJoinRates() {
    return getLedShardIds().stream()
        .map(shardId ->
            Map.entry(
                shardId,
                getThread(shardId)
                    .runtime
                    .getAdmissionController()
                    .getAdmission()
                    .joinsPerSecond()))
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  /** Returns the load of each port, with the utilization of its busiest serving thread. */
  public List<ThreadLoad> getLoads() {
    return ports.stream().map(PortThreads::getLoad).toList();
  }

  /** Returns the exchanges a second that the led shards receive as datagrams. */
  public double getDatagramRate() {
    return node.threads.stream().mapToDouble(thread -> thread.runtime.getDatagramRate()).sum();
  }

  /**
   * Runs {@code function}, such as {@code Shard::takeLoad}, on a shard that this node leads. It may
   * see uncommitted state. The future completes on the serving thread, so dependent stages must not
   * block; it fails with {@link ShardUnavailableException}.
   */
  public <T> CompletableFuture<T> callShard(int shardId, ShardFunction<T> function) {
    return getThread(shardId).callShard(shardId, function);
  }

  /**
   * Handles an exchange that did not arrive as a datagram. The future completes on the serving
   * thread. Where a datagram would get no reply, it fails with a {@link TimeoutException}.
   */
  public CompletableFuture<Reply> submitExchange(AuthorizedExchange request, Endpoint origin) {
    CompletableFuture<Reply> future = new CompletableFuture<>();
    getThread(request.getExchange().shardId()).submitExchange(request, origin, future);
    return future.orTimeout(Timing.REPLY_TIMEOUT_MS, TimeUnit.MILLISECONDS);
  }

  /**
   * Answers the exchanges that other nodes forward, and returns the handler of posted ones. Call
   * once.
   */
  public ExchangeHandler createExchangeHandler(Messenger messenger) {
    return new ExchangeHandler(node, new ExchangeForwarder(this, node, messenger));
  }

  public SendThrottle getSendThrottle() {
    return node.context.capacity.sendThrottle;
  }

  public DataPlaneMetrics getMetrics() {
    return node.metrics;
  }

  @Override
  public void close() {
    if (!isClosed.getAndSet(true)) {
      timer.shutdownNow();
      ports.forEach(PortThreads::close);
    }
  }

  /** The policy on a starting tracker's disk may lack withdrawals of any age. */
  private synchronized void startReceivingIfReady() {
    long nowMs = MonotonicClock.readMs();
    if (!isReceiving
        && node.context.routing != null
        && (nowMs < node.policyExpiryMs || nowMs >= confirmationDeadlineMs)) {
      isReceiving = true;
      ports.forEach(PortThreads::startReceiving);
    }
  }

  NodeContext getContext() {
    return node.context;
  }

  boolean hasClockReading(int shardId, long term) {
    ShardReplica replica = node.replicas.get(shardId);
    return replica != null
        && replica.readings.getReadings().stream().anyMatch(reading -> reading.term() == term);
  }

  private synchronized void startNodeRequests(Messenger messenger) {
    if (!areNodeRequestsStarted) {
      areNodeRequestsStarted = true;
      var reader = new LeaderClockReader(node.replicas, messenger);
      repeatTask(timer, reader::requestReadings, ClockReadings.INTERVAL_MS);
      var relay = new WakeRelay(this, node, messenger);
      repeatTask(timer, relay::sendRequests, WakeRelay.INTERVAL_MS);
    }
  }

  /** An executor would cancel {@code task} at its first exception. */
  static void repeatTask(ScheduledExecutorService executor, Runnable task, int intervalMs) {
    Runnable guardedTask =
        () -> {
          try {
            task.run();
          } catch (RuntimeException e) {
            LOG.warn("A periodic task failed; it runs again in {} ms", intervalMs, e);
          }
        };
    var _ = executor.scheduleWithFixedDelay(guardedTask, 0, intervalMs, TimeUnit.MILLISECONDS);
  }

  private synchronized void updateLocalShards() {
    node.context.heap.setLocalShards(node.replicas.keySet());
  }

  private ServingThread getThread(int shardId) {
    return getPort(shardId).getThread(shardId);
  }

  private PortThreads getPort(int shardId) {
    return ports.get(shardId % ports.size());
  }
}
