package com.sowatch.tracker.control;

import com.sowatch.core.routing.RoutingTable;
import com.sowatch.core.routing.ShardLoad;
import com.sowatch.core.routing.ShardUsage;
import com.sowatch.core.routing.SplitPlanner;
import com.sowatch.core.routing.TitleSplit;
import com.sowatch.replication.Replica;
import com.sowatch.tracker.map.ControlMapCluster;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The control leader's loop. Each step polls every node, then splits titles and moves replicas and
 * leaders. All decisions are compare-and-set writes or idempotent commands, so a new leader simply
 * starts over.
 */
final class Controller implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Controller.class);
  private static final int POLL_INTERVAL_MS = 500;

  /** A new successor must load its shard, so a change of load alone replaces one rarely. */
  private static final int SUCCESSOR_INTERVAL_MS = 15_000;

  private static final int REACHABILITY_INTERVAL_MS = 10_000;

  private final ControlSettings settings;
  private final ControlStore store;
  private final ControlServer server;
  private final Setting<Layout> layout;
  private final NodeReporter reporter;
  private final NodeRpc rpc;
  private final LeaderReachability reachability;
  private final ExecutorService commands = Executors.newVirtualThreadPerTaskExecutor();
  private final Set<String> transferringGroupIds = ConcurrentHashMap.newKeySet();
  private final Set<String> changingGroupIds = ConcurrentHashMap.newKeySet();
  private final Map<String, String> lastFailureByGroupId = new ConcurrentHashMap<>();
  private final Map<Integer, Long> lastSeenMs = new HashMap<>();
  private final TransferPacer transferPacer = new TransferPacer();
  private SplitPlanner splitPlanner = new SplitPlanner();
  private UnusableReplicaDetector unusableReplicas;
  private VoterPlanner voterPlanner;
  private List<Integer> leaderHints = List.of();
  private CopyPlan copyPlan = CopyPlan.NONE;
  private long term;
  private long nextPollMs = Long.MIN_VALUE;
  private long nextSuccessorPlanMs = Long.MIN_VALUE;
  private long nextReachabilityCheckMs;
  private long nextSplitMs = Long.MIN_VALUE;
  private @Nullable ShardAddition observedAddition;
  private long nextAdditionStepMs;

  Controller(
      ControlSettings settings,
      ControlStore store,
      Setting<Layout> layout,
      NodeReporter reporter,
      NodeRpc rpc) {
    this.settings = settings;
    this.store = store;
    server = store.getServer();
    this.layout = layout;
    this.reporter = reporter;
    this.rpc = rpc;
    reachability =
        new LeaderReachability(rpc, ids -> reporter.collectReports(ids, List.of()).keySet());
    unusableReplicas = new UnusableReplicaDetector(settings.replacementTimeout());
    voterPlanner = new VoterPlanner(settings.replacementTimeout());
  }

  void runStep() throws IOException, InterruptedException {
    long nowMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    long openTerm = server.getOpenTerm();
    if (openTerm == 0 || nowMs < nextPollMs || !layout.hasValue()) {
      return;
    }
    if (openTerm != term) {
      beginTerm(openTerm, nowMs);
    }
    SortedMap<Integer, NodeReport> reports =
        reporter.pollNodes(layout.getValue().getMemberIds(), leaderHints, copyPlan);
    var view = new ClusterView(layout.getValue(), reports);
    leaderHints = view.findShardLeaderIds();
    nextPollMs = nowMs + POLL_INTERVAL_MS;
    OtherFounding.recordContacts(store, view);
    WriteBases.enableTags(store, view);
    advanceAddition(view, nowMs);
    // Until servers have registered, added shards must get no partition.
    ShardAddition addition = view.layout().addition();
    if (nowMs >= nextSplitMs && (addition == null || addition.movedPercent() > 0)) {
      nextSplitMs = nowMs + 1_000;
      updateSplits(view, nowMs);
    }
    unusableReplicas.recordView(view, nowMs);
    String mapHead = store.getValue(ControlMapCluster.HEAD_KEY);
    Set<Integer> failedIds = findFailedIds(view, nowMs);
    copyPlan = copyPlan.updateMembers(view, failedIds, store.getCopy().getRevision());
    Layout planned =
        new ReplicaPlanner(view, failedIds, unusableReplicas::isUnusable)
            .planLayout(ControlMapCluster.parseHeadVersion(mapHead), copyPlan.isComplete(view))
            .withSuccessors(chooseSuccessors(view, nowMs));
    if (!planned.equals(view.layout())) {
      boolean keepsMembers = planned.nodes().equals(view.layout().nodes());
      store.runTransaction(draft ->
          layout.applyChange(
              draft,
              current ->
                  current.equals(view.layout())
                          && (keepsMembers
                              || Objects.equals(
                                  mapHead, draft.getValue(ControlMapCluster.HEAD_KEY)))
                      ? planned
                      : current));
    }
    transferLeaders(view, nowMs);
    voterPlanner
        .planVoters(view, nowMs)
        .forEach((group, voterIds) -> changeVoters(view, group, voterIds));
    voterPlanner
        .planForcedStarts(view, nowMs)
        .forEach((group, ids) -> forceStart(view, group, ids, "one of its founders is down"));
    voterPlanner
        .planEmptyStarts(view, nowMs)
        .forEach((group, ids) -> forceStart(view, group, ids, "no tracker has any of its data"));
    view.layout().groups().stream()
        .filter(group -> ReplicaPlanner.isChangeDue(view, group))
        .forEach(group -> changeMembers(view, group));
    checkReachability(view, nowMs);
  }

  @Override
  public void close() {
    commands.shutdownNow();
  }

  private void beginTerm(long openTerm, long nowMs) {
    term = openTerm;
    nextReachabilityCheckMs = nowMs + REACHABILITY_INTERVAL_MS;
    lastSeenMs.clear();
    copyPlan = CopyPlan.NONE;
    observedAddition = null;
    splitPlanner = new SplitPlanner();
    unusableReplicas = new UnusableReplicaDetector(settings.replacementTimeout());
    voterPlanner = new VoterPlanner(settings.replacementTimeout());
  }

  private List<Integer> chooseSuccessors(ClusterView view, long nowMs) {
    if (nowMs < nextSuccessorPlanMs && !view.needsSuccessor()) {
      return view.layout().successorIds();
    }
    nextSuccessorPlanMs = nowMs + SUCCESSOR_INTERVAL_MS;
    return view.planSuccessors();
  }

  private Set<Integer> findFailedIds(ClusterView view, long nowMs) {
    view.reports().keySet().stream()
        .filter(nodeId -> !view.hasDiskFailure(nodeId))
        .forEach(nodeId -> lastSeenMs.put(nodeId, nowMs));
    return view.layout().getMemberIds().stream()
        .filter(id ->
            nowMs - lastSeenMs.computeIfAbsent(id, _ -> nowMs)
                > settings.replacementTimeout().toMillis())
        .collect(Collectors.toSet());
  }

  /** A step lasts its whole interval under this leader, and while every shard has a leader. */
  private void advanceAddition(ClusterView view, long nowMs) throws InterruptedException {
    ShardAddition addition = view.layout().addition();
    if (addition == null || leaderHints.contains(Replica.NO_LEADER)) {
      observedAddition = null;
      return;
    }
    if (!addition.equals(observedAddition)) {
      observedAddition = addition;
      nextAdditionStepMs = nowMs + ShardAddition.STEP_INTERVAL.toMillis();
    }
    if (addition.isAnnounced() ? nowMs >= nextAdditionStepMs : addition.isCountLogged(view)) {
      ShardAddition next =
          addition.advanceStep(
              view.findLedShards().values().stream().anyMatch(TransferPacer::isLarge));
      LOG.info("adding shards: {}", next == null ? "complete" : next);
      layout.updateValue(
          current -> addition.equals(current.addition()) ? current.withAddition(next) : current);
    }
  }

  private void updateSplits(ClusterView view, long nowMs) throws InterruptedException {
    Layout old = view.layout();
    List<ShardLoad> loads =
        view.findLedShards().values().stream().map(NodeReport.LedShard::load).toList();
    Map<Integer, ShardUsage> usages = new HashMap<>();
    for (ShardLoad load : loads) {
      int shardId = load.shardId();
      usages.put(shardId, view.getLoad(leaderHints.get(shardId)).getUsage(shardId));
    }
    RoutingTable routing = old.createRouting(0, _ -> Replica.NO_LEADER);
    Map<Integer, TitleSplit> splits =
        new HashMap<>(splitPlanner.planSplits(routing, loads, usages, nowMs));
    Map<Integer, Long> pinsMs = new HashMap<>(old.splitPinsMs());
    pinsMs.values().removeIf(untilMs -> untilMs < System.currentTimeMillis());
    pinsMs.keySet().forEach(titleId -> splits.putIfAbsent(titleId, old.splits().get(titleId)));
    Layout planned = old.withSplits(splits, pinsMs);
    if (!planned.equals(old)) {
      LOG.info("the split titles are now {}", splits.keySet());
      layout.updateValue(current -> current.equals(old) ? planned : current);
    }
  }

  private void transferLeaders(ClusterView view, long nowMs) {
    transferPacer.recordView(view, nowMs);
    if (!transferringGroupIds.isEmpty()) {
      return; // The reports do not show the outcome of the running transfers yet.
    }
    for (var transfer : transferPacer.selectTransfers(view, nowMs).entrySet()) {
      Placement group = transfer.getKey();
      LOG.info(
          "moving {} from node {} to node {}: {}",
          group.groupId(),
          view.findLeaderId(group),
          transfer.getValue(),
          describeReason(view, group));
      var command =
          LocalReplicas.GroupCommand.create(
              view, view.findLeaderId(group), group, List.of(transfer.getValue()));
      startCommand(
          group,
          transferringGroupIds,
          () -> rpc.callNode(view.findLeaderId(group), LocalReplicas.TRANSFER_LEADERSHIP, command));
    }
  }

  private static String describeReason(ClusterView view, Placement group) {
    int leaderId = view.findLeaderId(group);
    int shardId = view.layout().groups().indexOf(group);
    NodeLoad load = view.getLoad(leaderId);
    if (!view.findEligibleLeaderIds(group).contains(leaderId)) {
      return view.hasLateCommits(leaderId, group)
          ? "its commits are late"
          : "its node must not lead";
    }
    return load.isOverloaded(shardId)
        ? "it needs %.0f%% of its thread".formatted(100 * load.getThread(shardId).utilization())
        : "balancing";
  }

  /**
   * Hands the control group to a replica that reaches members that this one cannot. If there is
   * none, those members lose their leaderships, since only a leader can move a replica.
   */
  private void checkReachability(ClusterView view, long nowMs) {
    List<Integer> memberIds = view.layout().getMemberIds();
    if (view.reports().keySet().containsAll(memberIds)) {
      nextReachabilityCheckMs = nowMs + REACHABILITY_INTERVAL_MS;
    }
    if (nowMs < nextReachabilityCheckMs) {
      return;
    }
    nextReachabilityCheckMs = nowMs + REACHABILITY_INTERVAL_MS;
    int selfId = settings.self().id();
    Placement group = view.layout().getGroup(Layout.CONTROL_GROUP_ID);
    List<Integer> candidateIds =
        view.findEligibleLeaderIds(group).stream().filter(id -> id != selfId).toList();
    // Not among the transfers, which would hold up those of the shards.
    startCommand(
        group,
        changingGroupIds,
        () -> {
          Optional<Integer> targetId =
              reachability.findBetterLeader(selfId, candidateIds, memberIds);
          if (targetId.isEmpty()) {
            view.layout().getShards().forEach(shard -> relayTransfer(view, shard));
            return false;
          }
          LOG.info("node {} reaches more members, so it takes the control group", targetId.get());
          var command =
              LocalReplicas.GroupCommand.create(view, selfId, group, List.of(targetId.get()));
          return rpc.callNode(selfId, LocalReplicas.TRANSFER_LEADERSHIP, command);
        });
  }

  private void relayTransfer(ClusterView view, Placement group) {
    view.findRelayIds(group).stream()
        .findFirst()
        .ifPresent(nodeId -> {
          var command = LocalReplicas.GroupCommand.create(view, nodeId, group, List.of(nodeId));
          startCommand(
              group,
              changingGroupIds,
              () -> rpc.callNode(nodeId, LocalReplicas.RELAY_TRANSFER, command));
        });
  }

  private void changeVoters(ClusterView view, Placement group, List<Integer> voterIds) {
    var command =
        LocalReplicas.GroupCommand.create(view, view.findLeaderId(group), group, voterIds);
    startCommand(
        group,
        changingGroupIds,
        () -> {
          rpc.callNode(view.findLeaderId(group), LocalReplicas.CHANGE_MEMBERS, command);
          LOG.info(
              "the voters of {} are now {} of {}", group.groupId(), voterIds, group.replicaIds());
          return true;
        });
  }

  private void forceStart(
      ClusterView view, Placement group, List<Integer> voterIds, String reason) {
    var command = LocalReplicas.GroupCommand.create(view, voterIds.getFirst(), group, voterIds);
    startCommand(
        group,
        changingGroupIds,
        () -> {
          rpc.callNode(voterIds.getFirst(), LocalReplicas.FORCE_RECOVERY, command);
          LOG.warn("{} starts empty on nodes {}, because {}", group.groupId(), voterIds, reason);
          return true;
        });
  }

  private void changeMembers(ClusterView view, Placement group) {
    int leaderId = view.findLeaderId(group);
    startCommand(
        group,
        changingGroupIds,
        () -> {
          var command =
              LocalReplicas.GroupCommand.create(view, leaderId, group, group.replicaIds());
          rpc.callNode(leaderId, LocalReplicas.CHANGE_MEMBERS, command);
          LOG.info("{} is now on nodes {}", group.groupId(), group.replicaIds());
          return layout.updateValue(current ->
              current.getGroup(group.groupId()).equals(group)
                  ? current.withGroup(group.finishChange())
                  : current);
        });
  }

  /** Runs at most one command for each group. A failed one is planned again in a later step. */
  private void startCommand(Placement group, Set<String> busyGroupIds, Callable<?> command) {
    if (transferringGroupIds.contains(group.groupId())
        || changingGroupIds.contains(group.groupId())) {
      return;
    }
    busyGroupIds.add(group.groupId());
    commands.execute(() -> {
      try {
        command.call();
        lastFailureByGroupId.remove(group.groupId());
      } catch (Exception e) {
        if (!e.toString().equals(lastFailureByGroupId.put(group.groupId(), e.toString()))) {
          LOG.warn("cannot change {} yet: {}", group.groupId(), e.getMessage());
        }
      } finally {
        busyGroupIds.remove(group.groupId());
      }
    });
  }
}
