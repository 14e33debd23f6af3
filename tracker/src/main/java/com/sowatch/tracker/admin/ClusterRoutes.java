package com.sowatch.tracker.admin;

import static com.sowatch.tracker.admin.Routes.addJsonRoute;

import com.sowatch.admin.CatalogueStatus;
import com.sowatch.admin.ClusterStatus;
import com.sowatch.admin.FleetStatus;
import com.sowatch.admin.FoundingClient;
import com.sowatch.admin.TrackerDiscovery;
import com.sowatch.core.routing.ShardLoad;
import com.sowatch.core.routing.TitleSplit;
import com.sowatch.http.Access;
import com.sowatch.http.HttpCall;
import com.sowatch.http.HttpService;
import com.sowatch.replication.ReplicaStatus;
import com.sowatch.tracker.control.Catalogue;
import com.sowatch.tracker.control.ClusterView;
import com.sowatch.tracker.control.ControlPlane;
import com.sowatch.tracker.control.Layout;
import com.sowatch.tracker.control.NodeReport;
import com.sowatch.tracker.control.NodeRpc;
import com.sowatch.tracker.control.Operations;
import com.sowatch.tracker.control.OtherFounding;
import com.sowatch.tracker.control.Placement;
import com.sowatch.tracker.control.RecoveryGuard;
import com.sowatch.tracker.control.TrackerNode;
import com.sowatch.tracker.control.WriteGuard;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The cluster's status, and changes of its membership. */
public final class ClusterRoutes {
  /** With the second that a poll of the nodes may take, below the 5 s that clients wait. */
  private static final Duration COMMIT_TIMEOUT = Duration.ofSeconds(3);

  private static final int MAX_HOT_TITLE_COUNT = 10;

  private static final int MAX_SERVER_COUNT = 20;

  private final String clusterId;
  private final FleetMonitor fleet;
  private final FollowerRoutes followers;
  private final NodeWarnings warnings;
  private final OriginHealth origins;
  private final ControlPlane control;

  /** The body that sets a node's state. */
  public record StateRequest(TrackerNode.State state) {
    public StateRequest {
      if (state == null) {
        throw new IllegalArgumentException("state is required");
      }
    }
  }

  /** The body that raises the number of shards, and its response. */
  public record ShardCount(int shardCount) {}

  /** The body that forces a recovery. */
  public record RecoveryRequest(Set<Integer> lostNodeIds) {
    public RecoveryRequest {
      if (lostNodeIds == null || lostNodeIds.stream().anyMatch(Objects::isNull)) {

        throw new IllegalArgumentException("lost_node_ids must be a list of node ids");
      }
    }
  }

  public ClusterRoutes(
      String clusterId,
      ControlPlane control,
      FleetMonitor fleet,
      FollowerRoutes followers,
      NodeWarnings warnings,
      OriginHealth origins) {
    this.origins = origins;
    this.fleet = fleet;
    this.followers = followers;
    this.warnings = warnings;
    this.clusterId = clusterId;
    this.control = control;
  }

  public void addRoutes(HttpService http) {
    var operations = new Operations(control);
    addJsonRoute(http, "GET", "/v1/status", Access.OPERATOR, _ -> collectStatus());
    addJsonRoute(http, "GET", "/v1/servers", Access.OPERATOR, _ -> fleet.collectStatus());
    addJsonRoute(http, "GET", "/v1/trackers", Access.SERVICE, this::listMemberUrls);
    addJsonRoute(
        http,
        "PUT",
        "/v1/nodes/{id}/state",
        Access.OPERATOR,
        call ->
            operations.setNodeState(
                WriteGuard.fromMembershipCall(call, control.getStore()),
                (int) Routes.parseNumber("id", call.getPathParameter("id"), 0, Integer.MAX_VALUE),
                call.readJson(StateRequest.class).state));
    Routes.addWriteRoute(
        http,
        "PUT",
        "/v1/shard-count",
        control.getStore(),
        (call, guard) ->
            new ShardCount(
                operations.setShardCount(guard, call.readJson(ShardCount.class).shardCount)));
    addJsonRoute(
        http,
        "POST",
        "/v1/recovery",
        Access.OPERATOR,
        call ->
            operations.recoverQuorum(
                call.readJson(RecoveryRequest.class).lostNodeIds,
                RecoveryGuard.createCheck(call, control.getStore())));
    addJsonRoute(
        http,
        "GET",
        RecoveryGuard.BASE_PATH,
        Access.OPERATOR,
        _ -> RecoveryGuard.readBase(control));
  }

  private List<URI> listMemberUrls(HttpCall call) {
    String timeText = call.findRequestHeader(FoundingClient.TIME_HEADER);
    if (timeText != null) {
      control.recordWitnessClock(
          call.getRemoteAddress().getAddress(),
          Routes.parseNumber(FoundingClient.TIME_HEADER, timeText, 0, Long.MAX_VALUE / 2));
    }
    // First, so that the layout is at least as new as the confirmation.
    call.setResponseHeader(
        TrackerDiscovery.CONFIRMED_HEADER,
        Boolean.toString(control.getStore().isFollowingLeader()));
    return control.getLayout().getValue().getMembers().stream().map(TrackerNode::adminUrl).toList();
  }

  private ClusterStatus collectStatus() throws InterruptedException {
    // Together, because each waits a second for a tracker that is down.
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<FleetStatus> servers = executor.submit(fleet::collectStatus);
      Future<List<String>> texts = executor.submit(warnings::collectWarnings);
      ClusterView view = control.collectView();
      Future<OriginHealth.Summary> originSummary =
          executor.submit(() -> origins.collectSummary(view));
      // An elected leader may be unable to commit, so only a commit proves that writes work.
      boolean canCommit =
          view.findLeader(view.layout().groups().getLast()) != null
              && control.getStore().canCommit(COMMIT_TIMEOUT);
      return describeCluster(
          view,
          canCommit,
          NodeRpc.awaitResult(servers),
          NodeRpc.awaitResult(texts),
          NodeRpc.awaitResult(originSummary));
    }
  }

  private ClusterStatus describeCluster(
      ClusterView view,
      boolean canCommit,
      FleetStatus servers,
      List<String> warningTexts,
      OriginHealth.Summary originSummary) {
    Layout layout = view.layout();
    Map<Integer, NodeReport.LedShard> shards = view.findLedShards();
    List<Integer> otherIds = OtherFounding.listNodeIds(view);
    List<String> allWarnings = new ArrayList<>(originSummary.warnings());
    allWarnings.addAll(warningTexts);
    if (!otherIds.isEmpty()) {
      allWarnings.addFirst(OtherFounding.describeContact(otherIds));
    }
    if (!canCommit) {
      allWarnings.add("the control group commits nothing, so admin writes are refused");
    }
    List<String> underReplicatedIds = layout.listUnderReplicatedGroupIds();
    if (!underReplicatedIds.isEmpty()) {
      allWarnings.add(
          "groups that lack replicas: %d, such as %s; add trackers with new node ids"
              .formatted(underReplicatedIds.size(), underReplicatedIds.getLast()));
    }
    allWarnings.addAll(control.describeRetiredNodes());
    allWarnings.addAll(fleet.describeMissingPolicyNames());
    boolean areTrackersReady = canCommit && view.isReady() && !originSummary.isCopying();
    CatalogueStatus catalogue = followers.getStatus();
    return new ClusterStatus(
        clusterId,
        control.getNodeId(),
        control.getRoutingVersion(),
        areTrackersReady
            && !servers.isDegraded()
            && underReplicatedIds.isEmpty()
            && control.findClockDisagreement().isEmpty()
            && otherIds.isEmpty()
            && originSummary.isReady()
            && catalogue.divergedTitleCount() == 0,
        areTrackersReady,
        view.isBalanced(),
        layout.getMembers().stream().map(node -> describeNode(view, node)).toList(),
        IntStream.range(0, layout.groups().size())
            .mapToObj(index -> describeGroup(view, index, shards.get(index)))
            .toList(),
        findHotTitles(layout, shards.values()),
        servers.limitServers(MAX_SERVER_COUNT),
        catalogue,
        allWarnings);
  }

  private static ClusterStatus.Node describeNode(ClusterView view, TrackerNode node) {
    NodeReport report = view.reports().get(node.id());
    String problem = report == null ? "unreachable" : report.problem();
    if (problem.isEmpty() && view.isIsolated(node.id())) {
      problem = "clients did not reach it";
    }
    if (problem.isEmpty() && report != null && !report.unreachableShardIds().isEmpty()) {
      problem = "cannot exchange datagrams with servers for shards " + report.unreachableShardIds();
    }
    return new ClusterStatus.Node(
        node.id(),
        node.zone(),
        Routes.toLowerCase(node.state()),
        problem.isEmpty() ? "ready" : problem,
        node.datagramAddresses().getFirst(),
        node.adminUrl(),
        report == null ? -1 : report.mapVersion(),
        view.layout().countReplicas(node.id()),
        Collections.frequency(view.findShardLeaderIds(), node.id()),
        report == null ? List.of() : report.keyIds(),
        report == null ? null : report.version());
  }

  private static ClusterStatus.Group describeGroup(
      ClusterView view, int index, NodeReport.@Nullable LedShard shard) {
    Placement group = view.layout().groups().get(index);
    Map<Integer, String> roles = new TreeMap<>();
    for (int nodeId : group.getHostIds()) {
      ReplicaStatus replica = view.findReplica(nodeId, group);
      roles.put(nodeId, replica == null ? "unreachable" : Routes.toLowerCase(replica.role()));
    }
    Map<String, Integer> clientCounts = new TreeMap<>();
    if (shard != null) {
      shard
          .statistics()
          .viewerCounts()
          .forEach(
              (reachability, count) -> clientCounts.put(Routes.toLowerCase(reachability), count));
    }
    ReplicaStatus leader = view.findLeader(group);
    return new ClusterStatus.Group(
        group.groupId(),
        view.findLeaderId(group),
        view.layout().getSuccessorId(index),
        leader == null ? 0 : leader.term(),
        roles,
        leader == null ? List.of() : leader.memberIds(),
        shard == null ? 0 : shard.countViewers().totalCount(),
        shard == null ? 0 : shard.statistics().leaseCount(),
        clientCounts);
  }

  private List<ClusterStatus.HotTitle> findHotTitles(
      Layout layout, Collection<NodeReport.LedShard> shards) {
    Map<Integer, List<ShardLoad.TitleLoad>> loadsByTitleId = new TreeMap<>();
    layout.splits().keySet().forEach(titleId -> loadsByTitleId.put(titleId, new ArrayList<>()));
    shards.stream()
        .flatMap(shard -> shard.load().titles().stream())
        .forEach(load ->
            loadsByTitleId.computeIfAbsent(load.titleId(), _ -> new ArrayList<>()).add(load));
    Map<Integer, Integer> viewerCounts = new TreeMap<>();
    for (NodeReport.LedShard shard : shards) {
      shard
          .countViewers()
          .countsByTitleId()
          .forEach((titleId, count) -> {
            viewerCounts.merge(titleId, count, Integer::sum);
            loadsByTitleId.putIfAbsent(titleId, List.of());
          });
    }
    var catalogue = new Catalogue(control.getStore());
    List<ClusterStatus.HotTitle> titles = new ArrayList<>();
    loadsByTitleId.forEach((titleId, loads) -> {
      TitleSplit split = layout.splits().get(titleId);
      titles.add(
          new ClusterStatus.HotTitle(
              titleId,
              catalogue.findName(titleId),
              viewerCounts.getOrDefault(titleId, 0),
              loads.stream().mapToDouble(ShardLoad.TitleLoad::joinsPerSecond).sum(),
              split == null ? 1 : split.partitions().size()));
    });
    // Split titles are always shown, so that an operator sees a split ahead of its premiere.
    titles.sort(Comparator.comparingInt(ClusterStatus.HotTitle::viewerCount).reversed());
    return IntStream.range(0, titles.size())
        .filter(i -> i < MAX_HOT_TITLE_COUNT || titles.get(i).partitionCount() > 1)
        .mapToObj(titles::get)
        .toList();
  }
}
