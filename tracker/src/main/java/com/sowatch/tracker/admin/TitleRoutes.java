package com.sowatch.tracker.admin;

import static com.sowatch.tracker.admin.Routes.addJsonRoute;

import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.SplitRequest;
import com.sowatch.admin.TitleLocation;
import com.sowatch.admin.TitleRegistration;
import com.sowatch.alto.Topology;
import com.sowatch.core.ranking.Explanation;
import com.sowatch.core.routing.LocalityKey;
import com.sowatch.core.routing.TitleSplit;
import com.sowatch.http.Access;
import com.sowatch.http.HttpCall;
import com.sowatch.http.HttpError;
import com.sowatch.http.HttpService;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.ServerAddress;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.TrackerDirectory;
import com.sowatch.replication.Replica;
import com.sowatch.replication.ReplicationException;
import com.sowatch.tracker.control.Catalogue;
import com.sowatch.tracker.control.ControlPlane;
import com.sowatch.tracker.control.NodeRpc;
import com.sowatch.tracker.control.Operations;
import com.sowatch.tracker.shard.DataPlane;
import java.io.IOException;
import java.net.InetAddress;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;

/** The catalogue, and what the shards know about a title. */
public final class TitleRoutes {
  private static final NodeRpc.Method<Query, ServerAddress[]> FIND_SERVERS =
      new NodeRpc.Method<>(
          "shard.findServers", Query.class, ServerAddress[].class, Duration.ofMillis(500));
  private static final NodeRpc.Method<Query, Explanation> EXPLAIN =
      new NodeRpc.Method<>("shard.explain", Query.class, Explanation.class, Duration.ofSeconds(2));

  /** Every server registers with every shard, so a title's fallback shards can answer too. */
  private static final int MAX_SHARD_ATTEMPTS = 3;

  private final ControlPlane control;
  private final Catalogue catalogue;
  private final Supplier<Topology> topology;

  private record Query(int shardId, Endpoint address, int titleId, int piece) {}

  /** The ranking of one shard for one viewer. */
  public record ShardExplanation(int shardId, int leaderId, Explanation ranking) {}

  public TitleRoutes(ControlPlane control, DataPlane dataPlane, Supplier<Topology> topology) {
    this.control = control;
    this.topology = topology;
    catalogue = new Catalogue(control.getStore());
    control
        .getRpc()
        .registerHandler(
            FIND_SERVERS,
            query ->
                NodeRpc.awaitResult(
                        dataPlane.callShard(
                            query.shardId,
                            (shard, nowMs) ->
                                shard.findServers(query.address, query.titleId, nowMs)))
                    .toArray(ServerAddress[]::new));
    control
        .getRpc()
        .registerHandler(
            EXPLAIN,
            query ->
                NodeRpc.awaitResult(
                    dataPlane.callShard(
                        query.shardId,
                        (shard, nowMs) ->
                            shard.explain(query.address, query.titleId, query.piece, nowMs))));
  }

  public void addRoutes(HttpService http) {
    addJsonRoute(
        http, "GET", "/v1/directory", Access.SERVER, _ -> control.getRouting().directory());
    addJsonRoute(http, "GET", "/v1/titles", Access.SERVER, _ -> catalogue.listTitles());
    addJsonRoute(http, "POST", "/v1/titles", Access.OPERATOR, this::registerTitle);
    addJsonRoute(
        http,
        "GET",
        "/v1/titles/{name}",
        Access.SERVER,
        call -> Routes.requireTitle(catalogue, call));
    addJsonRoute(http, "GET", "/v1/titles/{name}/location", Access.SERVER, this::locateTitle);
    addJsonRoute(http, "GET", "/v1/titles/{name}/explanation", Access.OPERATOR, this::explainTitle);
    addJsonRoute(http, "PUT", "/v1/titles/{name}/split", Access.OPERATOR, this::splitTitle);
  }

  private CatalogueEntry registerTitle(HttpCall call) throws IOException, InterruptedException {
    TitleRegistration registration = call.readJson(TitleRegistration.class);
    CatalogueEntry entry = catalogue.registerTitle(registration);
    if (!entry.equals(registration.createEntry(entry.title().id()))) {
      throw new HttpError(
          409, "title \"" + entry.name() + "\" is registered with other content; use a new name");
    }
    return entry;
  }

  private TitleLocation locateTitle(HttpCall call) throws IOException, InterruptedException {
    CatalogueEntry entry = Routes.requireTitle(catalogue, call);
    int titleId = entry.title().id();
    if (control.getPolicy().getValue().withdrawnTitleIds().contains(titleId)) {
      throw new HttpError(410, "title \"" + entry.name() + "\" is withdrawn");
    }
    Endpoint address = parseAddress(call);
    TrackerDirectory directory = control.getRouting().directory();
    List<ServerAddress> servers = List.of();
    int attemptCount = Math.min(MAX_SHARD_ATTEMPTS, directory.getShardCount());
    for (int rank = 0; rank < attemptCount && servers.isEmpty(); rank++) {
      servers = findServers(new Query(directory.findShard(titleId, rank), address, titleId, 0));
    }
    return new TitleLocation(entry, directory, servers);
  }

  private List<ServerAddress> findServers(Query query) throws InterruptedException {
    try {
      return List.of(control.getRpc().callNode(requireLeader(query.shardId), FIND_SERVERS, query));
    } catch (ReplicationException _) {
      return List.of();
    }
  }

  private ShardExplanation explainTitle(HttpCall call) throws IOException, InterruptedException {
    Title title = Routes.requireTitle(catalogue, call).title();
    Endpoint address = parseAddress(call);
    String pieceText = Objects.requireNonNullElse(call.getQueryParameter("piece"), "0");
    int piece = (int) Routes.parseNumber("piece", pieceText, 0, title.getPieceCount() - 1);
    Topology map = topology.get();
    long localityKey =
        LocalityKey.computeKey(map, map.findGroup(address.addressHigh(), address.addressLow()), 0);
    int shardId = control.getRouting().findShard(title.id(), localityKey);
    int leaderId = requireLeader(shardId);
    var query = new Query(shardId, address, title.id(), piece);
    return new ShardExplanation(
        shardId, leaderId, control.getRpc().callNode(leaderId, EXPLAIN, query));
  }

  private TitleSplit splitTitle(HttpCall call) throws IOException, InterruptedException {
    SplitRequest request = call.readJson(SplitRequest.class);
    return new Operations(control)
        .splitTitle(
            Routes.requireTitle(catalogue, call).title().id(),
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

  private static Endpoint parseAddress(HttpCall call) {
    String text = Objects.requireNonNullElse(call.getQueryParameter("address"), "");
    try {
      return Endpoint.fromAddress(InetAddress.ofLiteral(text), 0);
    } catch (IllegalArgumentException _) {
      throw new IllegalArgumentException("address is \"" + text + "\"; expected an IP address");
    }
  }
}
