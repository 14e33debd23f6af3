package com.sowatch.tracker.control;

import com.sowatch.core.ServerContact;
import com.sowatch.core.ShardContact;
import com.sowatch.core.runtime.ThreadLoad;
import com.sowatch.core.shard.Shard;
import com.sowatch.protocol.io.ProductVersion;
import com.sowatch.replication.Replica;
import com.sowatch.replication.ReplicaStatus;
import com.sowatch.replication.ReplicationHost;
import com.sowatch.source.runtime.MonotonicClock;
import com.sowatch.tracker.control.IsolationDetector.ClientContact;
import com.sowatch.tracker.jit.WarmUpPhase;
import com.sowatch.tracker.linux.SpeedProbe;
import com.sowatch.tracker.shard.DataPlane;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Produces this node's {@link NodeReport}, and collects those of the others. */
final class NodeReporter {
  private static final NodeRpc.Method<Request, NodeReport> REPORT =
      new NodeRpc.Method<>("node.report", Request.class, NodeReport.class, Duration.ofSeconds(1));
  private static final NodeRpc.Method<Boolean, Boolean> HEARS_SERVER =
      new NodeRpc.Method<>(
          "node.hears-server", Boolean.class, Boolean.class, Duration.ofMillis(500));

  private final TrackerNode self;
  private final ReplicationHost host;
  private final DataPlane dataPlane;
  private final ControlStore store;
  private final Setting<Layout> layout;
  private final NodeRpc rpc;
  private final DiskProbe diskProbe;
  private final LinkProbe linkProbe;
  final ClockProbe clockProbe;
  private final SpeedProbe speedProbe = new SpeedProbe(Path.of("/proc"));
  private final LoadHistory loadHistory = new LoadHistory(speedProbe::measureSpeed);
  private final IsolationDetector isolationDetector = new IsolationDetector();
  private final StaleCopyDetector staleCopyDetector = new StaleCopyDetector();
  private final LateShardDetector lateShardDetector = new LateShardDetector();
  private final UnreachableShardDetector unreachableShardDetector = new UnreachableShardDetector();
  private volatile List<Integer> unreachableShardIds = List.of();
  private volatile List<Integer> lateShardIds = List.of();
  private volatile ClientContact clientContact = ClientContact.UNKNOWN;
  private volatile boolean hearsServer;
  private volatile NodeLoad load = NodeLoad.IDLE;
  private volatile List<NodeReport.LedShard> ledShards = List.of();
  private volatile List<Integer> leaderHints = List.of();
  volatile long mapVersion;
  volatile String nodeIdProblem = "";
  volatile String mapProblem = "";
  volatile String certificateProblem = "";
  volatile String termProblem = "";
  volatile List<Integer> keyIds = List.of();
  volatile boolean isStopping;
  volatile String copyProblem = ControlPlane.UNCHECKED_COPIES_PROBLEM;
  volatile CopyPlan copyPlan = CopyPlan.NONE;
  volatile CopyPlan completedCopyPlan = CopyPlan.NONE;

  /** Only the control leader sends the leader of each shard, and a plan. */
  private record Request(List<Integer> leaderHints, @Nullable CopyPlan copyPlan) {}

  NodeReporter(
      TrackerNode self,
      ReplicationHost host,
      DataPlane dataPlane,
      ControlStore store,
      Setting<Layout> layout,
      NodeRpc rpc,
      DiskProbe diskProbe,
      LinkProbe linkProbe) {
    this.linkProbe = linkProbe;
    this.diskProbe = diskProbe;
    this.self = self;
    this.host = host;
    this.dataPlane = dataPlane;
    this.store = store;
    this.layout = layout;
    this.rpc = rpc;
    clockProbe = new ClockProbe(rpc);
    rpc.registerHandler(HEARS_SERVER, _ -> hearsServer);
    rpc.registerHandler(
        REPORT,
        request -> {
          if (!request.leaderHints.isEmpty()) {
            leaderHints = request.leaderHints;
            staleCopyDetector.recordPoll(MonotonicClock.readMs());
          }
          if (request.copyPlan != null) {
            copyPlan = request.copyPlan;
          }
          return createReport();
        });
  }

  /** Returns the reports of the nodes that answer within a second. */
  SortedMap<Integer, NodeReport> collectReports(Collection<Integer> nodeIds, List<Integer> hints)
      throws InterruptedException {
    return rpc.callNodes(nodeIds, REPORT, new Request(hints, null));
  }

  /** Like {@link #collectReports}, for the control leader. */
  SortedMap<Integer, NodeReport> pollNodes(
      Collection<Integer> nodeIds, List<Integer> hints, CopyPlan plan) throws InterruptedException {
    return rpc.callNodes(nodeIds, REPORT, new Request(hints, plan));
  }

  /**
   * Returns the leader of a shard as the control leader last told, or {@link Replica#NO_LEADER}.
   */
  int getLeaderHint(int shardId) {
    List<Integer> hints = leaderHints;
    return shardId < hints.size() ? hints.get(shardId) : Replica.NO_LEADER;
  }

  @Nullable String findClockDisagreement() {
    return clockProbe.findDisagreement();
  }

  void compareClocks() throws InterruptedException {
    if (layout.hasValue()) {
      clockProbe.probeNodes(layout.getValue().getMemberIds());
    }
  }

  /** Takes the load of the shards that this node leads. Call once a second. */
  void sampleShards() throws InterruptedException {
    long sampleMs = MonotonicClock.readMs();
    List<ThreadLoad> threads = dataPlane.getLoads();
    boolean hasSpareProcessors = Runtime.getRuntime().availableProcessors() >= threads.size();
    load =
        loadHistory.addSamples(
            threads, hasSpareProcessors, speedProbe.measureStealShare(), sampleMs);
    // Read first, so that a shard that leaves meanwhile does not count as led and timely.
    List<Integer> lateIds = dataPlane.getLateShardIds();
    List<Integer> ledIds = List.copyOf(dataPlane.getLedShardIds());
    lateShardIds =
        lateShardDetector.addSample(
            ledIds,
            Stream.concat(lateIds.stream(), unreachableShardIds.stream()).distinct().toList(),
            sampleMs);
    List<CompletableFuture<Optional<NodeReport.LedShard>>> samples =
        ledIds.stream()
            .map(shardId ->
                dataPlane
                    .callShard(
                        shardId,
                        (shard, nowMs) ->
                            new NodeReport.LedShard(
                                shard.takeLoad(nowMs),
                                shard.getStatistics(),
                                shard.countViewers(nowMs)))
                    .handle((sample, _) -> Optional.ofNullable(sample)))
            .toList();
    List<CompletableFuture<ShardContact>> contactSamples =
        ledIds.stream()
            .map(shardId ->
                dataPlane
                    .callShard(shardId, Shard::getContact)
                    .exceptionally(_ -> ShardContact.UNKNOWN))
            .toList();
    ledShards = samples.stream().flatMap(sample -> sample.join().stream()).toList();
    List<ShardContact> contacts = contactSamples.stream().map(CompletableFuture::join).toList();
    int senderCount = contacts.stream().mapToInt(ShardContact::senderCount).sum();
    List<ServerContact> servers = contacts.stream().map(ShardContact::servers).toList();
    hearsServer = servers.contains(ServerContact.ACTIVE);
    List<Integer> silentIds =
        IntStream.range(0, ledIds.size())
            .filter(index -> servers.get(index) == ServerContact.SILENT)
            .mapToObj(ledIds::get)
            .toList();
    boolean isServerHeard =
        !silentIds.isEmpty()
            && rpc.callNodes(layout.getValue().getMemberIds(), HEARS_SERVER, true)
                .containsValue(true);
    unreachableShardIds =
        unreachableShardDetector.addSample(silentIds, hearsServer || isServerHeard, load);
    clientContact =
        isolationDetector.addSample(
            dataPlane.getDatagramRate(), senderCount, servers, isServerHeard, sampleMs);
  }

  NodeReport createReport() {
    List<ReplicaStatus> replicas = host.getStatuses();
    return new NodeReport(
        self,
        findProblem(replicas),
        isStopping,
        store.getCopy().getRevision(),
        mapVersion,
        !mapProblem.isEmpty(),
        keyIds,
        replicas,
        ledShards,
        load,
        clientContact,
        !diskProbe.findProblem().isEmpty(),
        isCopyStale(),
        diskProbe.isSlow(),
        linkProbe.getLinks(),
        lateShardIds,
        host.listOtherFoundingNodeIds(),
        unreachableShardIds,
        !clockProbe.getProblem().isEmpty(),
        WarmUpPhase.PROCESS.isRunning(),
        ProductVersion.CURRENT,
        completedCopyPlan);
  }

  private boolean isCopyStale() {
    return staleCopyDetector.isStale(store.getConfirmationAgeMs(), MonotonicClock.readMs());
  }

  private String findProblem(List<ReplicaStatus> replicas) {
    if (isStopping) {
      return "stopping";
    }
    for (String problem :
        List.of(
            nodeIdProblem,
            diskProbe.findProblem(),
            clockProbe.getProblem(),
            certificateProblem,
            mapProblem)) {
      if (!problem.isEmpty()) {
        return problem;
      }
    }
    if (!layout.hasValue()) {
      return ControlPlane.UNINITIALIZED_PROBLEM;
    }
    List<Integer> otherIds = host.listOtherFoundingNodeIds();
    if (!otherIds.isEmpty() && !store.isFollowingLeader()) {
      return OtherFounding.describeContact(otherIds);
    }
    Layout current = layout.getValue();
    if (!current.getMemberIds().contains(self.id())) {
      return "not a member";
    }
    if (!termProblem.isEmpty() && store.getServer().isElected() && !store.isLeader()) {
      return termProblem;
    }
    if (isCopyStale()) {
      return "cannot fetch from the control leader";
    }
    if (replicas.size() < current.countReplicas(self.id())) {
      return "a replica has not started";
    }
    return replicas.stream()
        .filter(replica -> !ClusterView.isVoting(replica))
        // A replica that has left its group only waits to be deleted.
        .filter(replica -> current.getGroup(replica.groupId()).replicaIds().contains(self.id()))
        .map(replica ->
            replica.groupId()
                + (replica.detail().isEmpty() ? " has no leader" : ": " + replica.detail()))
        .findFirst()
        .orElse(WarmUpPhase.PROCESS.isRunning() ? "warming up" : copyProblem);
  }
}
