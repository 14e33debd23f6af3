package com.sowatch.tracker.control;

import com.sowatch.core.ShardPolicy;
import com.sowatch.core.routing.RoutingTable;
import com.sowatch.http.HttpError;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.RefusalReason;
import com.sowatch.replication.Replica;
import com.sowatch.replication.ReplicationHost;
import com.sowatch.tracker.shard.DataPlane;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One tracker's part in the control plane. It keeps the data plane in line with the layout. */
public final class ControlPlane implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ControlPlane.class);
  public static final String LAYOUT_KEY = "layout";
  public static final String SERVER_KEY_PREFIX = "servers/";
  public static final String UNINITIALIZED_PROBLEM =
      "this tracker is empty and has found no cluster to join; run `sowatch cluster init` for a new"
          + " cluster, or `sowatch cluster init --from BACKUP` if every tracker was lost";

  public static final String UNCHECKED_COPIES_PROBLEM =
      "has not checked its manifests and map versions";

  public static final String POLICY_KEY = "policy";

  private static final Duration STEP_INTERVAL = Duration.ofMillis(100);
  private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(3);

  /** Long enough for the control leader to spread the new leaders' addresses. */
  private static final Duration REDIRECT_STEP = Duration.ofSeconds(1);

  /** Covers the interval of a viewer that polls. Others ask the successor after any loss. */
  private static final int MAX_REDIRECT_STEP_COUNT = 5;

  private static final int MIN_REDIRECTS_PER_STEP = 20;

  private final ControlSettings settings;
  private final ReplicationHost host;
  private final DataPlane dataPlane;
  private final NodeRpc rpc;
  private final ControlStore store;
  private final Setting<Layout> layout;
  private final Setting<ShardPolicy> policy;
  private final RelayedPolicy relayedPolicy = new RelayedPolicy();
  private final LocalReplicas replicas;
  private final DiskProbe diskProbe;
  private final LinkProbe linkProbe;
  private final NodeReporter reporter;
  private final Controller controller;
  private final NodeAnnouncer announcer;
  private final DuplicateIdDetector duplicates;
  private final RetiredNodes retiredNodes;
  private final ClusterFounder founder;
  private final List<RepeatingTask> tasks;
  private final StartCheck startCheck;
  private final AtomicBoolean hasDiscardedReplicas = new AtomicBoolean();
  private long appliedRevision = -1;
  private @Nullable RoutingInput routingInput;
  private volatile @Nullable RoutingTable routing;

  /** All that a routing table depends on. */
  private record RoutingInput(long layoutRevision, long version, List<Integer> leaderIds) {}

  /** Loads the stored copy of the control table. Nothing runs until {@link #start}. */
  public ControlPlane(ControlSettings settings, ReplicationHost host, DataPlane dataPlane)
      throws IOException {
    this.settings = settings;
    this.host = host;
    this.dataPlane = dataPlane;
    rpc = new NodeRpc(host.getMessenger());
    store = new ControlStore(settings.copyFile(), rpc, this::listContactIds);
    store.getServer().guardHost(host);
    layout = new Setting<>(store, LAYOUT_KEY, Layout.class, null);
    policy = new Setting<>(store, POLICY_KEY, ShardPolicy.class, ShardPolicy.DEFAULT);
    replicas = new LocalReplicas(getNodeId(), host, dataPlane, store.getServer(), layout, rpc);
    diskProbe =
        new DiskProbe(
            settings.copyFile().resolveSibling("disk-probe"),
            settings.electionTimeout(),
            System::nanoTime);
    linkProbe = new LinkProbe(host.getMessenger(), settings.electionTimeout(), System::nanoTime);
    reporter =
        new NodeReporter(
            settings.self(), host, dataPlane, store, layout, rpc, diskProbe, linkProbe);
    var termOpener = new TermOpener(settings, store.getServer(), layout, reporter, rpc);
    controller = new Controller(settings, store, layout, reporter, rpc);
    duplicates = new DuplicateIdDetector(settings.self(), layout, store::isFollowingLeader, rpc);
    host.setNodeIdOwnership(() -> !layout.hasValue() || duplicates.ownsNodeId());
    announcer = new NodeAnnouncer(settings.self(), layout, rpc);
    host.setRemovedNodes(announcer::isRemovedNode);
    store.setRemovedNodes(announcer::isRemovedNode);
    retiredNodes = new RetiredNodes(rpc);
    var seeds = new Seeds(settings, store, rpc, this::findData);
    founder = new ClusterFounder(store, seeds);
    startCheck = new StartCheck(store, rpc);
    store.getDivergedCopies().setDiscarder(this::discardReplicas);
    var reconciler = new RepeatingTask("reconciler", STEP_INTERVAL, this::applyState);
    store.addListener(reconciler::wakeUp);
    tasks =
        List.of(
            reconciler,
            new RepeatingTask("term-opener", STEP_INTERVAL, termOpener::runStep),
            new RepeatingTask("controller", STEP_INTERVAL, controller::runStep),
            new RepeatingTask("registration", Duration.ofMillis(500), this::registerNode),
            new RepeatingTask("reservations", Duration.ofSeconds(5), seeds::releaseReservations),
            new RepeatingTask("node-id-check", DuplicateIdDetector.INTERVAL, this::checkNodeId),
            new RepeatingTask("announcer", NodeAnnouncer.INTERVAL, this::announceNode),
            new RepeatingTask("relocations", NodeAnnouncer.INTERVAL, announcer::fetchRelocations),
            new RepeatingTask("lone-founders", Duration.ofMillis(500), this::confirmLoneFounders),
            new RepeatingTask("disk-probe", DiskProbe.INTERVAL, diskProbe::writeFile),
            new RepeatingTask("link-probe", LinkProbe.INTERVAL, this::probeLinks),
            new RepeatingTask("clock-probe", ClockProbe.INTERVAL, reporter::compareClocks),
            new RepeatingTask("load-sampler", Duration.ofSeconds(1), reporter::sampleShards));
  }

  public void start() {
    if (!layout.hasValue()) {
      LOG.warn(UNINITIALIZED_PROBLEM);
    }
    resumeControlGroup();
    store.start();
    tasks.forEach(RepeatingTask::start);
  }

  public int getNodeId() {
    return settings.self().id();
  }

  public URI getAdminUrl() {
    return settings.self().adminUrl();
  }

  public ControlStore getStore() {
    return store;
  }

  public ClusterFounder getFounder() {
    return founder;
  }

  /** Returns null while this tracker is empty. */
  public @Nullable String findFoundingId() {
    return store.getServer().findFoundingId();
  }

  public NodeRpc getRpc() {
    return rpc;
  }

  /** Returns the part of the heap that this tracker's replicas share. */
  long getShardHeapBytes() {
    return dataPlane.getShardHeap().getHeapBytes();
  }

  public Setting<Layout> getLayout() {
    return layout;
  }

  public Setting<ShardPolicy> getPolicy() {
    return policy;
  }

  public RelayedPolicy getRelayedPolicy() {
    return relayedPolicy;
  }

  public long getRoutingVersion() {
    return RoutingVersion.fromLayoutRevision(store.getCopy(), layout.getRevision().number());
  }

  /** Returns the routing table, with the best known leader of each shard first. */
  public RoutingTable getRouting() {
    RoutingTable current = routing;
    return current == null ? createRouting(layout.getRevision()) : current;
  }

  /** Returns the replication address of a node, from the layout or the node itself, or null. */
  public @Nullable Endpoint findAddress(int nodeId) {
    return announcer.findAddress(nodeId);
  }

  /** Returns the best known leader of a shard, or {@link Replica#NO_LEADER}. */
  public int findLeaderId(int shardId) {
    int leaderId = replicas.getLeaderId(layout.getValue().groups().get(shardId));
    return leaderId == Replica.NO_LEADER ? reporter.getLeaderHint(shardId) : leaderId;
  }

  public NodeReport createReport() {
    return reporter.createReport();
  }

  /** Polls every member. It does not need the control group. */
  public ClusterView collectView() throws InterruptedException {
    Layout current = layout.getValue();
    return new ClusterView(current, reporter.collectReports(current.getMemberIds(), List.of()));
  }

  /**
   * Adopts the most recent copy on any running tracker that this one knows of, and polls the
   * members of that layout. It does not need the control group.
   */
  ClusterView collectLatestView() throws InterruptedException {
    var _ = announcer.awaitMember();
    while (true) {
      Layout polled = layout.getValue();
      SortedMap<Integer, NodeReport> reports = reporter.collectReports(listContactIds(), List.of());
      store.fetchChanges(ControlRecovery.findMostRecent(reports).node().id(), false);
      if (layout.getValue().equals(polled)) {
        reports.keySet().retainAll(polled.getMemberIds());
        return new ClusterView(polled, reports);
      }
    }
  }

  /** Names the trackers that run under a removed node id. */
  public List<String> describeRetiredNodes() {
    return retiredNodes.listWarnings();
  }

  /** See {@link ClockProbe#recordWitness}. */
  public void recordWitnessClock(InetAddress address, long timeMs) {
    reporter.clockProbe.recordWitness(address, timeMs);
  }

  /** See {@link ClockProbe#describeDisagreement}. */
  public Optional<String> findClockDisagreement() {
    return Optional.ofNullable(reporter.findClockDisagreement());
  }

  /** Returns why this node's disk counts as failed, or an empty string. */
  public String findDiskProblem() {
    return diskProbe.findProblem();
  }

  /** Throws status 503 while the disk counts as failed, so that the client asks another tracker. */
  public void checkDisk() throws HttpError {
    String problem = findDiskProblem();
    if (!problem.isEmpty()) {
      throw new HttpError(503, "tracker " + getNodeId() + ": " + problem);
    }
  }

  /** Returns the revision of the local copy of the control table. */
  public long getControlRevision() {
    return store.getCopy().getRevision();
  }

  /** Returns a random number that identifies the latest leader's term in the local table. */
  public long getTermId() {
    return TermHistory.fromTable(store.getCopy()).terms().getFirst().firstPosition();
  }

  /** Returns whether one of the local table's recent terms has {@code termId}. */
  public boolean hasTerm(long termId) {
    return TermHistory.fromTable(store.getCopy()).findRevision(termId) != null;
  }

  /** Returns the plan that the control leader last sent. */
  public CopyPlan getCopyPlan() {
    return reporter.copyPlan;
  }

  /** With a non-empty {@code problem}, this node is not ready. */
  public void reportCopies(String problem, CopyPlan completedPlan) {
    reporter.copyProblem = problem;
    reporter.completedCopyPlan = completedPlan;
  }

  public void reportMapVersion(long mapVersion) {
    reporter.mapVersion = mapVersion;
  }

  /** With a non-empty {@code problem}, this node is not ready and its leaderships move. */
  public void reportMapProblem(String problem) {
    reporter.mapProblem = problem;
  }

  /** With a non-empty {@code problem}, this node is not ready. */
  public void reportCertificateProblem(String problem) {
    reporter.certificateProblem = problem;
  }

  public void reportKeyIds(List<Integer> keyIds) {
    reporter.keyIds = keyIds;
  }

  /** Before a stop, passes this node's leaderships to others, so that no election is needed. */
  public void handOverLeadership() throws InterruptedException {
    reporter.isStopping = true;
    if (!layout.hasValue()) {
      return;
    }
    ClusterView view = collectView();
    List<Callable<Boolean>> transfers = new ArrayList<>();
    HandoverPlanner.planTransfers(view, getNodeId())
        .forEach((group, targetId) -> {
          var command =
              LocalReplicas.GroupCommand.create(view, getNodeId(), group, List.of(targetId));
          transfers.add(
              () -> rpc.callNode(getNodeId(), LocalReplicas.TRANSFER_LEADERSHIP, command));
        });
    if (!transfers.isEmpty()) {
      LOG.info("handing over {} leaderships", transfers.size());
      try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
        executor.invokeAll(transfers, HANDOVER_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
      }
      redirectClients();
    }
  }

  /** Waits until few clients still come here. To the others, the stop would look like a crash. */
  private void redirectClients() throws InterruptedException {
    for (int step = 0; step < MAX_REDIRECT_STEP_COUNT; step++) {
      long startCount = dataPlane.getMetrics().getRefusalCount(RefusalReason.NOT_LEADER);
      Thread.sleep(REDIRECT_STEP);
      long count = dataPlane.getMetrics().getRefusalCount(RefusalReason.NOT_LEADER) - startCount;
      if (count < MIN_REDIRECTS_PER_STEP) {
        return;
      }
    }
  }

  @Override
  public void close() throws IOException {
    tasks.forEach(RepeatingTask::close);
    controller.close();
    store.close();
    rpc.close();
  }

  private List<Integer> listContactIds() {
    Set<Integer> nodeIds = new LinkedHashSet<>();
    if (layout.hasValue()) {
      // A member outside the control group may know a newer layout, in which the group has moved.
      nodeIds.addAll(layout.getValue().getGroup(Layout.CONTROL_GROUP_ID).getHostIds());
      nodeIds.addAll(layout.getValue().getMemberIds());
    }
    nodeIds.addAll(announcer.getAnnouncedIds());
    nodeIds.addAll(settings.seedIds());
    return List.copyOf(nodeIds);
  }

  /** The copy may be lost or damaged while the control group's log has the table. */
  private void resumeControlGroup() {
    if (!layout.hasValue() && host.listStoredGroupIds().contains(Layout.CONTROL_GROUP_ID)) {
      List<Integer> founderIds = Layout.chooseControlFounders(settings.seedIds());
      replicas.startControlGroup(founderIds.contains(getNodeId()) ? founderIds : List.of());
    }
  }

  /** See {@link Seeds.DataDetector}. */
  private @Nullable String findData() throws InterruptedException {
    boolean hasMember =
        !layout.hasValue() && settings.seedIds().size() > 1 && announcer.awaitMember();
    if (layout.hasValue()) {
      return "belongs to a cluster of nodes " + layout.getValue().getMemberIds();
    }
    if (hasMember) {
      return "has been called by nodes " + announcer.getAnnouncedIds() + " of a running cluster";
    }
    boolean isEmpty =
        !Files.exists(settings.copyFile())
            && host.listStoredGroupIds().isEmpty()
            && reporter.mapVersion == 0;
    return isEmpty ? null : "has data in " + settings.copyFile().getParent();
  }

  private void applyState() throws IOException {
    // Their restart needs a saved copy. Until then, they stay to report their failure.
    if ((!store.hasSaveFailed() && replicas.stopQuarantinedReplicas())
        || hasDiscardedReplicas.getAndSet(false)) {
      appliedRevision = -1;
    }
    if (!layout.hasValue()) {
      resumeControlGroup();
      return;
    }
    Setting.Revision<Layout> current = layout.getRevision();
    // Read first, so that the policy is at least as new as this age says.
    long ageMs = store.getConfirmationAgeMs();
    store.getRevocations().applyTo(dataPlane);
    dataPlane.setContentTags(store.getCatalogueIndex().getContentTags());
    dataPlane.setTitleStates(store.getCatalogueIndex().getStateLog());
    dataPlane.setPolicy(
        addTitleIds(relayedPolicy.selectPolicy(getControlRevision(), ageMs, policy.getValue())),
        ageMs);
    // After the policy, because the first routing table lets the data plane answer.
    applyRouting(current);
    if (current.number() != appliedRevision
        && startCheck.tryComplete(current.value().getMemberIds())
        && duplicates.mayStartReplicas(current.value())) {
      dataPlane.setNodeEndpoints(
          current.value().getMembers().stream()
              .collect(Collectors.toMap(TrackerNode::id, TrackerNode::datagramAddresses)));
      dataPlane.getShardHeap().setNominalReplicaCount(current.value().computeMeanShardCount());
      // A restart must start every replica that has data, even while no other node answers.
      store.saveCopy();
      replicas.applyLayout(current.value());
      appliedRevision = current.number();
    }
  }

  private void applyRouting(Setting.Revision<Layout> current) {
    var input =
        new RoutingInput(
            current.number(),
            RoutingVersion.fromLayoutRevision(store.getCopy(), current.number()),
            IntStream.range(0, current.value().getShards().size())
                .mapToObj(this::findLeaderId)
                .toList());
    if (!input.equals(routingInput)) {
      RoutingTable newRouting = current.value().createRouting(input.version, input.leaderIds::get);
      routing = newRouting;
      dataPlane.setRouting(newRouting);
      routingInput = input;
    }
  }

  /** The leader's own log is the cluster's history, whatever its copy has. */
  private void discardReplicas(int leaderId) throws IOException {
    if (leaderId != getNodeId()) {
      try {
        replicas.discardReplicas(layout.getValue());
      } finally {
        hasDiscardedReplicas.set(true);
      }
    }
  }

  /** Shards know titles only by id. */
  private ShardPolicy addTitleIds(ShardPolicy stored) {
    CatalogueIndex index = store.getCatalogueIndex();
    Set<Integer> serverOnlyIds =
        stored.peers().serverOnlyTitles().stream()
            .flatMap(name -> index.listRecords(name).stream())
            .map(record -> record.entry().title().id())
            .collect(Collectors.toSet());
    return stored
        .withWithdrawnTitleIds(index.getUnavailableIds())
        .withPeers(stored.peers().withServerOnlyTitleIds(serverOnlyIds));
  }

  private RoutingTable createRouting(Setting.Revision<Layout> current) {
    return current
        .value()
        .createRouting(
            RoutingVersion.fromLayoutRevision(store.getCopy(), current.number()),
            this::findLeaderId);
  }

  private void confirmLoneFounders() throws InterruptedException {
    if (layout.hasValue()) {
      replicas.confirmLoneFounders(store);
    }
  }

  private void probeLinks() throws InterruptedException {
    if (layout.hasValue()) {
      linkProbe.probeMembers(layout.getValue(), getNodeId());
    }
  }

  private void checkNodeId() throws IOException, InterruptedException {
    duplicates.checkNodeId();
    if (!duplicates.findProblem().isEmpty()) {
      throw new IOException(duplicates.findProblem());
    }
  }

  private void announceNode() {
    if (layout.hasValue() && duplicates.findProblem().isEmpty()) {
      // One caller suffices to tell a removed tracker, and without a leader it may be this node.
      var _ =
          announcer.announceNode(
              duplicates.ownsNodeId(), store.isLeader() || !store.isFollowingLeader());
    }
  }

  /** Adds this node to the layout, or updates its addresses there. */
  private void registerNode() throws IOException, InterruptedException {
    if (!layout.hasValue()) {
      return;
    }
    Layout current = layout.getValue();
    if (!current.canGrow() && !current.nodes().containsKey(getNodeId())) {
      // Its founder leads from its own disk alone, so an old copy would fork the members' history.
      String problem =
          "the cluster was founded with one tracker and cannot grow; restore its backup to a new"
              + " cluster of three";
      reporter.nodeIdProblem = problem;
      throw new IOException(problem);
    }
    if (current.nodes().containsKey(getNodeId()) && !current.getMemberIds().contains(getNodeId())) {
      reporter.nodeIdProblem = RetiredNodes.describeProblem(getNodeId());
      retiredNodes.notifyMembers(settings.self(), current.getMemberIds());
      throw new IOException(reporter.nodeIdProblem);
    }
    reporter.nodeIdProblem = duplicates.findProblem();
    if (!addSelf(current).equals(current) && duplicates.ownsNodeId()) {
      layout.updateValue(latest -> duplicates.ownsNodeId() ? addSelf(latest) : latest);
    }
  }

  private Layout addSelf(Layout current) {
    TrackerNode known = current.nodes().getOrDefault(getNodeId(), settings.self());
    return current.withNode(settings.self().withState(known.state()));
  }
}
