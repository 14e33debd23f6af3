package com.sowatch.tracker.admin;

import static com.sowatch.tracker.admin.Routes.addJsonRoute;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.FleetStatus;
import com.sowatch.admin.SplitRequest;
import com.sowatch.admin.TitleLocation;
import com.sowatch.admin.TitleNames;
import com.sowatch.admin.TitleRecord;
import com.sowatch.alto.Topology;
import com.sowatch.core.ranking.Explanation;
import com.sowatch.core.ranking.ServerState;
import com.sowatch.core.ranking.ViewerState;
import com.sowatch.core.routing.LocalityKey;
import com.sowatch.core.routing.TitleSplit;
import com.sowatch.http.Access;
import com.sowatch.http.HttpCall;
import com.sowatch.http.HttpError;
import com.sowatch.http.HttpService;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.Reachability;
import com.sowatch.protocol.ServerAddress;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.TrackerDirectory;
import com.sowatch.protocol.content.TitleOrigins;
import com.sowatch.replication.Replica;
import com.sowatch.replication.ReplicationException;
import com.sowatch.tracker.control.Catalogue;
import com.sowatch.tracker.control.ControlPlane;
import com.sowatch.tracker.control.NodeRpc;
import com.sowatch.tracker.control.Operations;
import com.sowatch.tracker.control.WriteGuard;
import com.sowatch.tracker.shard.DataPlane;
import java.io.IOException;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the shards know about a title. */
public final class TitleRoutes {
  private static final NodeRpc.Method<Query, ServerAddress[]> FIND_SERVERS =
      new NodeRpc.Method<>(
          "shard.findServers", Query.class, ServerAddress[].class, Duration.ofMillis(500));
  private static final NodeRpc.Method<Query, ServerAddress[]> FORWARD_FIND_SERVERS =
      new NodeRpc.Method<>(
          "node.findServers", Query.class, ServerAddress[].class, Duration.ofMillis(500));
  private static final NodeRpc.Method<Query, Explanation> EXPLAIN =
      new NodeRpc.Method<>("shard.explain", Query.class, Explanation.class, Duration.ofSeconds(2));

  private static final NodeRpc.Method<Query, ServerState[]> LIST_HOLDERS =
      new NodeRpc.Method<>(
          "shard.listHolders", Query.class, ServerState[].class, Duration.ofSeconds(2));

  /** Every server registers with every shard, so a title's fallback shards can answer too. */
  private static final int MAX_SHARD_ATTEMPTS = 3;

  /** After a withdrawal is undone, a listed server may refuse the title until its next poll. */
  private static final Duration UNDO_HOLD = Duration.ofSeconds(7);

  private final ControlPlane control;
  private final Catalogue catalogue;
  private final ReplacedTitles replacedTitles;
  private final ViewerFinder viewers;
  private final Supplier<Topology> topology;

  private record Query(
      int shardId,
      Endpoint address,
      int titleId,
      int piece,
      @Nullable Reachability reachability,
      @JsonSetter(nulls = Nulls.AS_EMPTY) boolean includesDrained) {}

  /**
   * The ranking of one shard for one viewer, and the title's servers, those that are not live
   * first.
   */
  public record ShardExplanation(
      int shardId,
      int leaderId,
      Explanation ranking,
      List<FleetStatus.Server> servers,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable ViewerState viewer) {
    /** The ranking is for an address, so it includes the viewer that is at that address. */
    ShardExplanation withoutSource(long peerId) {
      var filteredRanking =
          new Explanation(
              ranking.mapVersion(),
              ranking.viewerGroup(),
              ranking.freeRangeCount(),
              ranking.candidates().stream().filter(source -> source.sourceId() != peerId).toList());
      return new ShardExplanation(shardId, leaderId, filteredRanking, servers, viewer);
    }
  }

  public TitleRoutes(ControlPlane control, DataPlane dataPlane, Supplier<Topology> topology) {
    this.control = control;
    this.topology = topology;
    viewers = new ViewerFinder(control, dataPlane);
    catalogue = new Catalogue(control.getStore());
    replacedTitles =
        new ReplacedTitles(
            control, catalogue, (record, address) -> locateRecord(record, address, false));
    control
        .getRpc()
        .registerHandler(
            FIND_SERVERS,
            query ->
                NodeRpc.awaitResult(
                        dataPlane.callShard(
                            query.shardId,
                            (shard, nowMs) ->
                                shard.findServers(
                                    query.address, query.titleId, query.includesDrained, nowMs)))
                    .toArray(ServerAddress[]::new));
    control.getRpc().registerHandler(FORWARD_FIND_SERVERS, this::queryLeader);
    control
        .getRpc()
        .registerHandler(
            EXPLAIN,
            query ->
                NodeRpc.awaitResult(
                    dataPlane.callShard(
                        query.shardId,
                        (shard, nowMs) ->
                            shard.explain(
                                query.address,
                                Objects.requireNonNullElse(
                                    query.reachability, Reachability.UNKNOWN),
                                query.titleId,
                                query.piece,
                                nowMs))));
    control
        .getRpc()
        .registerHandler(
            LIST_HOLDERS,
            query ->
                NodeRpc.awaitResult(
                        dataPlane.callShard(
                            query.shardId,
                            (shard, nowMs) ->
                                shard.getServerInspector().listServers(query.titleId, nowMs)))
                    .toArray(ServerState[]::new));
  }

  public ReplacedTitles getReplacedTitles() {
    return replacedTitles;
  }

  public void addRoutes(HttpService http) {
    addJsonRoute(
        http, "GET", "/v1/directory", Access.SERVICE, _ -> control.getRouting().directory());

    addJsonRoute(http, "GET", "/v1/titles/{name}/location", Access.ACCOUNT, this::locateTitle);
    addJsonRoute(http, "GET", "/v1/titles/{name}/explanation", Access.OPERATOR, this::explainTitle);
    addJsonRoute(
        http,
        "POST",
        "/v1/catalogue/intact-titles",
        Access.SERVER,
        call -> recordIntactTitles(call, _ -> true));
    addJsonRoute(
        http,
        "POST",
        "/v1/catalogue/intact-origins",
        Access.ACCOUNT,
        call -> recordIntactTitles(call, entry -> catalogue.findOrigins(entry) != null));
    Routes.addWriteRoute(
        http, "PUT", "/v1/titles/{name}/split", control.getStore(), this::splitTitle);
  }

  private boolean recordIntactTitles(HttpCall call, Predicate<CatalogueEntry> filter)
      throws IOException {
    for (CatalogueEntry entry : call.readJson(CatalogueEntry[].class)) {
      if (entry == null || entry.name() == null || entry.title() == null) {
        throw new HttpError(400, "the request body has a null; expected catalogue entries");
      }
      if (filter.test(entry)) {
        replacedTitles.recordIntactTitle(entry);
      }
    }
    return true;
  }

  /** Until a server has a name's new title, viewers get the one that it replaced. */
  private TitleLocation locateTitle(HttpCall call) throws IOException, InterruptedException {
    String idText = call.getQueryParameter("id");
    int titleId =
        idText == null
            ? Routes.requireTitle(catalogue, call).title().id()
            : (int) Routes.parseNumber("id", idText, 0, Limits.MAX_TITLE_ID);
    TitleRecord record = catalogue.findRecord(titleId);
    String requestedName = call.getPathParameter("name");
    String name =
        record != null && TitleNames.isEquivalent(requestedName, record.entry().name())
            ? record.entry().name()
            : catalogue.resolveName(requestedName);
    if (record == null || !record.entry().name().equals(name)) {
      // The shards know only ids, so they cannot locate a diverged title whose id is reused.
      boolean isReused = record != null;
      TitleRecord diverged = catalogue.findDivergedRecord(name, titleId);
      record = isReused && diverged != null && diverged.isAvailable() ? null : diverged;
    }
    if (record == null) {
      throw Routes.describeUnknownTitle(name);
    }
    record = catalogue.applyDivergence(record);
    if (!record.isAvailable()) {
      throw new HttpError(410, record.describeState());
    }
    if ("true".equals(call.getQueryParameter("include_drained"))) {
      // No viewer gets these servers, so they do not count as serving a successor.
      return locateRecord(record, parseAddress(call), true);
    }
    TitleLocation location = selectLocation(record, idText == null, parseAddress(call));
    return location
        .withServedId(replacedTitles.findServedId(name))
        .withTree(catalogue.findTree(location.entry()));
  }

  private TitleLocation selectLocation(TitleRecord record, boolean isByName, Endpoint address)
      throws InterruptedException {
    if (record.isCurrent() && catalogue.hasRecentUndo(record.getId(), UNDO_HOLD)) {
      return new TitleLocation(
              record.entry(), control.getRouting().directory(), List.of(), record.version())
          .withOrigins(catalogue.findOrigins(record.entry()));
    }
    return isByName
        ? replacedTitles.locateName(record, address)
        : replacedTitles.locateId(record, address);
  }

  private TitleLocation locateRecord(TitleRecord record, Endpoint address, boolean includesDrained)
      throws InterruptedException {
    int titleId = record.getId();
    TrackerDirectory directory = control.getRouting().directory();
    TitleOrigins origins = catalogue.findOrigins(record.entry());
    // Each attempt waits for a serving thread, which a cluster without servers can save.
    boolean isServerless =
        origins != null
            && control.getStore().isFollowingLeader()
            && new ServerRegistry(control.getStore()).isEmpty();
    int attemptCount = isServerless ? 0 : Math.min(MAX_SHARD_ATTEMPTS, directory.getShardCount());
    List<Query> queries =
        IntStream.range(0, attemptCount)
            .map(rank -> directory.findShard(titleId, rank))
            .mapToObj(shardId -> new Query(shardId, address, titleId, 0, null, includesDrained))
            .toList();
    return new TitleLocation(record.entry(), directory, findServers(queries), record.version())
        .withOrigins(origins);
  }

  /** Returns the first answer with a server, or an empty list. */
  private List<ServerAddress> findServers(List<Query> queries) throws InterruptedException {
    List<Query> failedQueries = new ArrayList<>();
    for (Query query : queries) {
      try {
        ServerAddress[] servers = queryLeader(query);
        if (servers.length > 0) {
          return List.of(servers);
        }
      } catch (ReplicationException _) {
        failedQueries.add(query);
      }
    }
    return !queries.isEmpty() && failedQueries.equals(queries)
        ? forwardQuery(queries.getFirst())
        : List.of();
  }

  private ServerAddress[] queryLeader(Query query) throws InterruptedException {
    return control.getRpc().callNode(requireLeader(query.shardId), FIND_SERVERS, query);
  }

  /**
   * Asks through a random other member, since only this tracker's link to the shard's leader may be
   * down. Followers leave a tracker only if it has lost the control leader.
   */
  private List<ServerAddress> forwardQuery(Query query) throws InterruptedException {
    int leaderId = control.findLeaderId(query.shardId);
    if (leaderId == Replica.NO_LEADER || !control.getStore().isFollowingLeader()) {
      return List.of();
    }
    List<Integer> nodeIds =
        control.getLayout().getValue().getMemberIds().stream()
            .filter(nodeId -> nodeId != leaderId && nodeId != control.getNodeId())
            .toList();
    if (nodeIds.isEmpty()) {
      return List.of();
    }
    int nodeId = nodeIds.get(ThreadLocalRandom.current().nextInt(nodeIds.size()));
    try {
      return List.of(control.getRpc().callNode(nodeId, FORWARD_FIND_SERVERS, query));
    } catch (ReplicationException _) {
      return List.of();
    }
  }

  private ShardExplanation explainTitle(HttpCall call) throws IOException, InterruptedException {
    call.checkQueryNames(List.of("address", "peer_id", "piece", "reachability"));
    Title title = Routes.requireTitle(catalogue, call).title();
    String pieceText = call.getQueryParameter("piece");
    String peerIdText = call.getQueryParameter("peer_id");
    if (peerIdText != null) {
      long peerId = Routes.parseNumber("peer_id", peerIdText, 0, Long.MAX_VALUE);
      ViewerFinder.Match match = viewers.findViewer(peerId, listEditions(title));
      Title edition = match.title();
      ViewerState viewer = match.state();
      Reachability reachability =
          call.getQueryParameter("reachability") == null
              ? viewer.reachability()
              : parseReachability(call);
      return explainQuery(
              new Query(
                  match.shardId(),
                  viewer.address(),
                  edition.id(),
                  pieceText == null ? viewer.piece() : parsePiece(pieceText, edition),
                  reachability,
                  false),
              viewer)
          .withoutSource(peerId);
    }
    int piece = pieceText == null ? 0 : parsePiece(pieceText, title);
    Endpoint address = parseAddress(call);
    Topology map = topology.get();
    long localityKey =
        LocalityKey.computeKey(map, map.findGroup(address.addressHigh(), address.addressLow()), 0);
    int shardId = control.getRouting().findShard(title.id(), localityKey);
    return explainQuery(
        new Query(shardId, address, title.id(), piece, parseReachability(call), false), null);
  }

  /** Returns {@code title}, and then the replaced titles of its name, which viewers may finish. */
  private List<Title> listEditions(Title title) {
    String name = catalogue.findName(title.id());
    List<TitleRecord> records = name == null ? List.of() : catalogue.listSuccession(name);
    return Stream.concat(
            Stream.of(title),
            records.reversed().stream()
                .filter(record -> record.state() != TitleRecord.State.DELETED)
                .map(record -> record.entry().title()))
        .distinct()
        .toList();
  }

  private static int parsePiece(String text, Title title) {
    return (int) Routes.parseNumber("piece", text, 0, title.getPieceCount() - 1);
  }

  private ShardExplanation explainQuery(Query query, @Nullable ViewerState viewer)
      throws InterruptedException {
    int leaderId = requireLeader(query.shardId);
    return new ShardExplanation(
        query.shardId,
        leaderId,
        control.getRpc().callNode(leaderId, EXPLAIN, query),
        Stream.of(control.getRpc().callNode(leaderId, LIST_HOLDERS, query))
            .map(FleetMonitor::describeServer)
            .sorted(FleetMonitor.SERVER_ORDER)
            .toList(),
        viewer);
  }

  private TitleSplit splitTitle(HttpCall call, WriteGuard guard)
      throws IOException, InterruptedException {
    SplitRequest request = call.readJson(SplitRequest.class);
    control.getStore().confirmCopy(); // The name may have a newer id.
    return new Operations(control)
        .splitTitle(
            guard,
            Routes.requireTitle(catalogue, call),
            request.partitionCount(),
            Duration.ofHours(request.hourCount()),
            topology.get());
  }

  private int requireLeader(int shardId) {
    int leaderId = control.findLeaderId(shardId);
    if (leaderId == Replica.NO_LEADER) {
      throw new ReplicationException("shard " + shardId + " has no leader");
    }
    return leaderId;
  }

  private static Reachability parseReachability(HttpCall call) {
    String text = Objects.requireNonNullElse(call.getQueryParameter("reachability"), "unknown");
    List<String> names = Arrays.stream(Reachability.values()).map(Routes::toLowerCase).toList();
    if (!names.contains(text)) {
      throw new IllegalArgumentException(
          "reachability is \"" + text + "\"; expected one of " + names);
    }
    return Reachability.valueOf(text.toUpperCase(Locale.ROOT));
  }

  private static Endpoint parseAddress(HttpCall call) {
    String text = Objects.requireNonNullElse(call.getQueryParameter("address"), "");
    try {
      InetAddress address = InetAddress.ofLiteral(text);
      // A server that listens on a wildcard does not know its own address.
      return Endpoint.fromAddress(
          address.isAnyLocalAddress() ? call.getRemoteAddress().getAddress() : address, 0);
    } catch (IllegalArgumentException _) {
      throw new IllegalArgumentException("address is \"" + text + "\"; expected an IP address");
    }
  }
}
