package com.sowatch.tracker.admin;

import com.sowatch.admin.FleetStatus;
import com.sowatch.admin.TitleRecord;
import com.sowatch.alto.Topology;
import com.sowatch.core.ShardPolicy;
import com.sowatch.core.ranking.ServerInspector;
import com.sowatch.core.ranking.ServerState;
import com.sowatch.core.runtime.ShardFunction;
import com.sowatch.replication.Replica;
import com.sowatch.tracker.control.Catalogue;
import com.sowatch.tracker.control.ControlPlane;
import com.sowatch.tracker.control.NodeRpc;
import com.sowatch.tracker.control.RepeatingTask;
import com.sowatch.tracker.map.PolicyNames;
import com.sowatch.tracker.shard.DataPlane;
import java.time.Duration;
import java.time.Instant;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Collects what the shards' leaders know about sources. It needs no quorum of the control group.
 */
public final class FleetMonitor implements AutoCloseable {
  private static final NodeRpc.Method<Boolean, Sample> SAMPLE =
      new NodeRpc.Method<>("node.servers", Boolean.class, Sample.class, Duration.ofSeconds(1));
  private static final NodeRpc.Method<Long, Boolean> HAS_MEMBER =
      new NodeRpc.Method<>("node.hasMember", Long.class, Boolean.class, Duration.ofSeconds(1));

  /** A sample visits every server on the serving threads, so callers share one. */
  private static final Duration SAMPLE_LIFETIME = Duration.ofSeconds(2);

  /** Metrics describe a large fleet less often: 3,000 servers every 6 s. */
  private static final Duration STATUS_LIFETIME_PER_SERVER = Duration.ofMillis(2);

  private static final Duration MAX_STATUS_LIFETIME = Duration.ofSeconds(15);

  /** Every shard knows every server, so a few trackers' samples show which are live. */
  private static final int RECORDED_SAMPLE_COUNT = 3;

  private static final Duration RECORD_INTERVAL = Duration.ofSeconds(5);
  private static final int MAX_NAME_COUNT = 10;

  static final Comparator<FleetStatus.Server> SERVER_ORDER =
      Comparator.comparing(FleetStatus.Server::state).thenComparingLong(FleetStatus.Server::id);

  private final ControlPlane control;
  private final DataPlane dataPlane;
  private final Supplier<Topology> topologies;
  private final ServerRegistry registry;
  private final ServedTitles servedTitles;
  private final Catalogue catalogue;
  private final Object statusLock = new Object();
  private final LedShardCache<Sample> localSample;
  private final RepeatingTask recorder =
      new RepeatingTask("server-registry", RECORD_INTERVAL, this::recordServers);

  // Guarded by statusLock.
  private @Nullable FleetStatus localStatus;
  private long localStatusExpiryNs;

  /** The servers of {@code shardCount} shards, with their budgets and leases added up. */
  @SuppressWarnings("ArrayRecordComponent") // Samples are never compared.
  private record Sample(int shardCount, List<ServerState> servers, byte[] servedTitleBitmap) {
    static Sample mergeSamples(Collection<Sample> samples) {
      Map<Long, ServerState> serversById = new HashMap<>();
      var titleIds = new BitSet();
      for (Sample sample : samples) {
        sample.servers.forEach(
            server -> serversById.merge(server.id(), server, ServerState::addShard));
        titleIds.or(BitSet.valueOf(sample.servedTitleBitmap));
      }
      return new Sample(
          samples.stream().mapToInt(Sample::shardCount).sum(),
          List.copyOf(serversById.values()),
          titleIds.toByteArray());
    }
  }

  public FleetMonitor(ControlPlane control, DataPlane dataPlane, Supplier<Topology> topologies) {
    this.topologies = topologies;
    this.control = control;
    this.dataPlane = dataPlane;
    registry = new ServerRegistry(control.getStore());
    servedTitles = new ServedTitles(control.getStore());
    catalogue = new Catalogue(control.getStore());
    localSample =
        new LedShardCache<>(
            dataPlane::getLedShardIds, this::takeSample, SAMPLE_LIFETIME, System::nanoTime);
    control.getRpc().registerHandler(SAMPLE, _ -> localSample.getValue());
    control
        .getRpc()
        .registerHandler(
            HAS_MEMBER,
            id ->
                callShards(dataPlane.getLedShardIds(), (shard, _) -> shard.hasMember(id))
                    .contains(true));
    recorder.start();
  }

  FleetStatus collectStatus() throws InterruptedException {
    Sample sample = collectSample(listNodeIds());
    return sample.shardCount == 0 ? FleetStatus.UNKNOWN : describeFleet(sample);
  }

  /** Returns the fleet as the shards that this tracker leads see it, or null if it leads none. */
  @Nullable FleetStatus findLocalStatus() {
    synchronized (statusLock) {
      long nowNs = System.nanoTime();
      if (localStatus == null || nowNs - localStatusExpiryNs >= 0) {
        Sample sample = localSample.getValue();
        localStatus = sample.shardCount == 0 ? null : describeFleet(sample);
        localStatusExpiryNs =
            nowNs
                + Math.min(
                    STATUS_LIFETIME_PER_SERVER.toNanos() * sample.servers.size(),
                    MAX_STATUS_LIFETIME.toNanos());
      }
      return localStatus;
    }
  }

  List<String> describeMissingPolicyNames() {
    return PolicyNames.describeMissingNames(control.getPolicy().getValue(), topologies.get());
  }

  /** Returns whether a viewer, peer or server with that id is known to any tracker that answers. */
  boolean isKnownSource(long id) throws InterruptedException {
    return !registry.readEntries(serverId -> serverId == id).isEmpty()
        || control.getRpc().callNodes(listNodeIds(), HAS_MEMBER, id).containsValue(true);
  }

  @Override
  public void close() {
    recorder.close();
  }

  private void recordServers() throws InterruptedException {
    if (control.getStore().isLeader() && control.getLayout().hasValue()) {
      Sample sample =
          collectSample(
              IntStream.range(0, control.getLayout().getValue().getShards().size())
                  .mapToObj(control::findLeaderId)
                  .filter(nodeId -> nodeId != Replica.NO_LEADER)
                  .distinct()
                  .limit(RECORDED_SAMPLE_COUNT)
                  .toList());
      if (sample.shardCount > 0) {
        BitSet servedIds = catalogue.findAvailableIds();
        servedIds.and(BitSet.valueOf(sample.servedTitleBitmap));
        servedTitles.recordIds(servedIds);
        registry.recordServers(sample.servers, Instant.now());
      }
    }
  }

  private Sample collectSample(List<Integer> nodeIds) throws InterruptedException {
    return Sample.mergeSamples(control.getRpc().callNodes(nodeIds, SAMPLE, true).values());
  }

  private List<Integer> listNodeIds() {
    return control.getLayout().getValue().getMemberIds();
  }

  private Sample takeSample(List<Integer> shardIds) {
    return Sample.mergeSamples(
        callShards(
            shardIds,
            (shard, nowMs) -> {
              ServerInspector inspector = shard.getServerInspector();
              return new Sample(
                  1,
                  inspector.listServers(null, nowMs),
                  inspector.findServedTitleIds(nowMs).toByteArray());
            }));
  }

  private <T> List<T> callShards(List<Integer> shardIds, ShardFunction<T> function) {
    return shardIds.stream()
        .flatMap(shardId ->
            dataPlane
                .callShard(shardId, function)
                .handle((result, _) -> Stream.ofNullable(result))
                .join())
        .toList();
  }

  private FleetStatus describeFleet(Sample sample) {
    ShardPolicy policy = control.getPolicy().getValue();
    Map<Long, FleetStatus.Server> serversById = new HashMap<>();
    sample.servers.forEach(server -> serversById.put(server.id(), describeServer(server)));
    registry
        .readEntries(id -> !serversById.containsKey(id))
        .forEach((id, entry) -> {
          String group = findGroupName(entry);
          boolean isDrained =
              policy.excludedSourceIds().contains(id) || policy.drainedGroupNames().contains(group);
          serversById.put(
              id,
              describeServer(
                  new ServerState(id, entry.address(), group, false, isDrained, 0, 0, 0, 0, 0)));
        });
    List<FleetStatus.Server> servers = serversById.values().stream().sorted(SERVER_ORDER).toList();
    Map<FleetStatus.State, List<FleetStatus.Server>> serversByState =
        servers.stream().collect(Collectors.groupingBy(FleetStatus.Server::state));
    List<FleetStatus.Server> liveServers =
        serversByState.getOrDefault(FleetStatus.State.LIVE, List.of());
    BitSet unservedIds = catalogue.findAvailableIds();
    unservedIds.andNot(BitSet.valueOf(sample.servedTitleBitmap));
    catalogue.listOriginDigests().keySet().forEach(unservedIds::clear);
    return new FleetStatus(
        liveServers.size(),
        serversByState.getOrDefault(FleetStatus.State.DOWN, List.of()).size(),
        serversByState.getOrDefault(FleetStatus.State.DRAINED, List.of()).size(),
        liveServers.stream().mapToLong(FleetStatus.Server::slotCount).sum(),
        liveServers.stream().mapToLong(FleetStatus.Server::leaseCount).sum(),
        unservedIds.cardinality(),
        unservedIds.stream()
            .limit(MAX_NAME_COUNT)
            .mapToObj(id -> String.valueOf(catalogue.findName(id)))
            .toList(),
        servers,
        false,
        Math.max(0, control.getLayout().getValue().getShards().size() - sample.shardCount),
        hasLostTitle(unservedIds));
  }

  /**
   * A replaced title counts only until its replacement has a source, since viewers then get that.
   */
  private boolean hasLostTitle(BitSet unservedIds) {
    if (unservedIds.isEmpty()) {
      return false;
    }
    BitSet lostIds = servedTitles.readIds();
    lostIds.and(unservedIds);
    for (TitleRecord replaced : catalogue.listAllReplacedRecords()) {
      if (lostIds.get(replaced.getId())
          && catalogue.listRecords(replaced.entry().name()).stream()
              .anyMatch(record -> record.isCurrent() && !unservedIds.get(record.getId()))) {
        lostIds.clear(replaced.getId());
      }
    }
    return !lostIds.isEmpty();
  }

  /** The map may have changed since the server was last live. */
  private String findGroupName(ServerRegistry.Entry entry) {
    Topology topology = topologies.get();
    return topology.getVersion() == 0
        ? entry.group()
        : topology.getGroupName(
            topology.findGroup(entry.address().addressHigh(), entry.address().addressLow()));
  }

  static FleetStatus.Server describeServer(ServerState server) {
    FleetStatus.State liveness = server.isLive() ? FleetStatus.State.LIVE : FleetStatus.State.DOWN;
    return new FleetStatus.Server(
        server.id(),
        server.address(),
        server.group(),
        server.isDrained() ? FleetStatus.State.DRAINED : liveness,
        server.isLive() ? server.slotCount() : 0,
        server.leaseCount(),
        server.titleCount());
  }
}
