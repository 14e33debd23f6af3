package com.sowatch.tracker.map;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.io.ByteStreams;
import com.google.common.primitives.Longs;
import com.sowatch.alto.AltoException;
import com.sowatch.alto.MapChanges;
import com.sowatch.alto.MapDiff;
import com.sowatch.alto.MapPair;
import com.sowatch.alto.MapSources;
import com.sowatch.alto.MapSummary;
import com.sowatch.alto.NetworkMap;
import com.sowatch.alto.Pid;
import com.sowatch.alto.json.JsonInput;
import com.sowatch.alto.json.MapDraft;
import com.sowatch.alto.json.MapWriter;
import com.sowatch.alto.service.AltoResource;
import com.sowatch.http.Access;
import com.sowatch.http.HttpCall;
import com.sowatch.http.HttpError;
import com.sowatch.http.HttpService;
import com.sowatch.tracker.control.WriteGuard;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The operator's routes under /v1/maps; docs/maps.md lists their parameters. */
record AdminRoutes(
    MapCluster cluster,
    MapStore store,
    MapReplica replica,
    MapPublisher publisher,
    MapUpdater updater,
    Subscriptions subscriptions,
    PinnedVersions pins) {
  static final String PATH = "/v1/maps";

  private static final int MAX_DETAIL_COUNT = 100_000;

  void addRoutes(HttpService http, HandlerPool pool) {
    Access access = Access.OPERATOR;
    http.addRoute("GET", PATH, access, pool.wrapHandler(this::sendStatus));
    http.addRoute("POST", PATH, access, wrapWriter(pool, this::handlePush));
    http.addRoute("GET", PATH + "/version", access, this::sendVersion);
    http.addRoute("GET", PATH + "/history", access, this::sendHistory);
    http.addRoute("GET", PATH + "/diff", access, pool.wrapHandler(this::sendDiff));
    http.addRoute("GET", PATH + "/export/{name}", access, pool.wrapHandler(this::sendExport));
    http.addRoute("POST", PATH + "/revert", access, wrapWriter(pool, this::handleRevert));
    http.addRoute("DELETE", PATH + "/feed", access, wrapWriter(pool, this::handleFeedRemoval));
    http.addRoute("PUT", PATH + "/subscription", access, this::handleFollow);
    http.addRoute("DELETE", PATH + "/subscription", access, this::handleUnfollow);
  }

  private HttpService.Handler wrapWriter(HandlerPool pool, HttpService.Handler handler) {
    return pool.wrapWriter(handler, cluster::checkDisk);
  }

  /** A tracker that is cut off or behind answers 503, so that the client asks the next one. */
  private MapVersion readCurrentVersion() throws IOException, InterruptedException {
    cluster.confirmLocalValues();
    return replica.awaitHead(
        cluster.readLocalValues(MapPublisher.HEAD_KEY).get(MapPublisher.HEAD_KEY));
  }

  private void sendVersion(HttpCall call) throws IOException {
    call.sendJson(replica.getActive().info());
  }

  /** A version that this tracker has reached is immutable, and so needs no control group. */
  private long selectVersion(HttpCall call, String parameterName)
      throws IOException, InterruptedException {
    Long version = findNumber(call, parameterName);
    return version != null && version <= replica.getActive().getVersion()
        ? version
        : Objects.requireNonNullElse(version, readCurrentVersion().getVersion());
  }

  private void sendHistory(HttpCall call) throws IOException, InterruptedException {
    readCurrentVersion();
    call.sendJson(store.listVersions());
  }

  private void sendStatus(HttpCall call) throws IOException, InterruptedException {
    MapVersion version = readCurrentVersion();
    Map<String, MapSummary> feeds = new TreeMap<>();
    version
        .sources()
        .getFeeds()
        .forEach((name, feed) -> feeds.put(name, MapSummary.summarizeFeed(feed.maps())));
    Map<String, MapStatus.Upstream> upstreams = new TreeMap<>();
    for (var entry : subscriptions.listLocalSubscriptions().entrySet()) {
      String status = subscriptions.getLocalStatus(entry.getKey());
      upstreams.put(
          entry.getKey(), new MapStatus.Upstream(entry.getValue().directoryUrl(), status));
    }
    var summary = MapSummary.summarizeMaps(version.topology().getMaps());
    call.sendJson(new MapStatus(version.info(), summary, feeds, upstreams));
  }

  /** Synchronized, because each call may load two full-size versions. */
  private synchronized void sendDiff(HttpCall call) throws IOException, InterruptedException {
    call.checkQueryNames(List.of("from", "to", "limit"));
    long to = selectVersion(call, "to");
    long from =
        Objects.requireNonNullElse(findNumber(call, "from"), publisher.findPreviousVersion(to));
    long limit = Objects.requireNonNullElse(findNumber(call, "limit"), 0L);
    try {
      pins.reserveMatrices(
          (to == replica.getActive().getVersion() ? 1 : 2) * pins.countMatricesPerVersion() + 1);
      MapSources oldSources = from == 0 ? MapSources.EMPTY : replica.loadSources(from);
      MapDiff diff =
          new MapDiff(
              oldSources.computeEffectiveMaps(), replica.loadSources(to).computeEffectiveMaps());
      call.sendJson(MapChanges.listChanges(diff, Math.clamp(limit, 0, MAX_DETAIL_COUNT)));
    } finally {
      pins.unpinVersions();
    }
  }

  private void sendExport(HttpCall call) throws IOException, InterruptedException {
    call.checkQueryNames(List.of("version", "isp"));
    long version = selectVersion(call, "version");
    if (version == replica.getActive().getVersion()) {
      pins.pinVersions(List.of(version));
    } else {
      // Applying a delta needs its base and its result.
      pins.reserveMatrices(2);
    }
    try {
      replica.useVersion(
          version,
          (_, content) -> {
            pins.finishDecoding();
            writeExport(call, version, content.sources());
          });
    } finally {
      pins.unpinVersions();
    }
  }

  private static void writeExport(HttpCall call, long version, MapSources sources)
      throws IOException {
    String name = call.getPathParameter("name");
    String sourceName = getSourceName(call);
    MapPair maps = sources.getSource(sourceName).maps();
    if (maps.network().getPidCount() == 0) {
      throw new HttpError(404, "version " + version + " has no maps of " + sourceName);
    }
    switch (name) {
      case "network-map" ->
          MapWriter.writeNetworkFile(
              maps, call.startStream(AltoResource.NETWORK_MAP.getMediaType()));
      case "cost-map" ->
          MapWriter.writeCostFile(maps, call.startStream(AltoResource.COST_MAP.getMediaType()));
      default -> throw new HttpError(404, "the name is neither network-map nor cost-map");
    }
  }

  private void handlePush(HttpCall call) throws IOException, InterruptedException {
    String length = call.findRequestHeader("Content-Length");
    if (length != null && Long.parseLong(length) > JsonInput.MAX_DOCUMENT_LENGTH) {
      throw new HttpError(
          413, "the body exceeds the limit of " + JsonInput.MAX_DOCUMENT_LENGTH + " bytes");
    }
    InputStream body = call.getRequestBody();
    try {
      checkChangeParameters(
          call,
          "network",
          "costs",
          "network_length",
          "isp",
          "as_version",
          "dry_run",
          "max_dropped_percent");
      String sourceName = getSourceName(call);
      MapUpdater.DraftEditor editor =
          draft -> {
            readDocuments(call, body, draft);
            discardBody(body);
          };
      Long version = findNumber(call, "as_version");
      checkArgument(
          version == null || sourceName.equals(MapSources.OPERATOR), "as_version excludes isp");
      checkArgument(
          version == null
              || Stream.of("network", "costs")
                  .allMatch(name -> "full".equals(findDocumentKind(call, name))),
          "as_version needs a full network map and a full cost map");
      String dryRun = Objects.requireNonNullElse(call.getQueryParameter("dry_run"), "false");
      checkArgument(dryRun.matches("true|false"), "dry_run is neither true nor false");
      if (dryRun.equals("true")) {
        checkArgument(version == null, "as_version excludes dry_run");
        call.sendJson(updater.previewPush(findNumber(call, "if_version"), sourceName, editor));
      } else {
        MapUpdater.Request request = readRequest(call, "push " + sourceName);
        VersionInfo result =
            version == null
                ? updater.pushMaps(request, sourceName, editor)
                : updater.restoreMaps(request, version, editor);
        // A retry gets its result without a read of the body, which is part of its identity.
        discardBody(body);
        request.guard().checkRetry(cluster::readLocalValues, "maps/" + sourceName);
        new RequestResults(cluster).checkBody(request.id(), call.getBodyChecksum());
        call.sendJson(result);
      }
    } catch (IllegalArgumentException | HttpError e) {
      call.sendError(e);
    }
    // Many clients read the response only once they have sent the whole body.
    call.getResponseBody().flush();
    discardBody(body);
  }

  private static void discardBody(InputStream body) throws IOException {
    ByteStreams.exhaust(ByteStreams.limit(body, JsonInput.MAX_DOCUMENT_LENGTH));
  }

  private static void readDocuments(HttpCall call, InputStream body, MapDraft draft)
      throws IOException {
    String networkKind = findDocumentKind(call, "network");
    String costKind = findDocumentKind(call, "costs");
    if (networkKind == null && costKind == null) {
      throw new HttpError(400, "the parameters network and costs are both missing");
    }
    String documentName = "network map";
    try {
      if (networkKind != null) {
        NetworkMap oldNetwork = draft.getNetworkMap();
        draft.readNetworkMap(
            costKind == null ? body : ByteStreams.limit(body, getNumber(call, "network_length")),
            networkKind.equals("patch"));
        checkDroppedPrefixes(call, oldNetwork, draft.getNetworkMap());
      }
      documentName = "cost map";
      if (costKind != null) {
        draft.readCostMap(body, costKind.equals("patch"));
      }
    } catch (AltoException e) {
      throw e.withContext(documentName);
    }
  }

  private static void checkDroppedPrefixes(HttpCall call, NetworkMap oldNetwork, NetworkMap network)
      throws HttpError {
    Long maxPercent = findNumber(call, "max_dropped_percent");
    if (maxPercent == null) {
      return;
    }
    long droppedCount = oldNetwork.countPrefixesAbsentFrom(network);
    if (100.0 * droppedCount > (double) maxPercent * oldNetwork.getPrefixCount()) {
      throw new HttpError(
          MapClient.DROPPED_PREFIXES_STATUS,
          "the push drops %d of the %d published prefixes"
              .formatted(droppedCount, oldNetwork.getPrefixCount()));
    }
  }

  private static @Nullable String findDocumentKind(HttpCall call, String name) {
    String kind = call.getQueryParameter(name);
    if (kind != null && !kind.equals("full") && !kind.equals("patch")) {
      throw AltoException.forFieldValue(name, kind, "is neither full nor patch");
    }
    return kind;
  }

  private void handleRevert(HttpCall call) throws IOException, InterruptedException {
    checkChangeParameters(call, "to");
    long version = getNumber(call, "to");
    call.sendJson(updater.revertMaps(readRequest(call, "revert to " + version), version));
  }

  private void handleFeedRemoval(HttpCall call) throws IOException, InterruptedException {
    checkChangeParameters(call, "isp");
    String ispName = getSourceName(call);
    call.sendJson(updater.removeFeed(readRequest(call, "remove feed " + ispName), ispName));
  }

  private void handleFollow(HttpCall call) throws IOException, InterruptedException {
    call.checkQueryNames(List.of("isp"));
    WriteGuard guard = cluster.createGuard(call);
    String sourceName = getSourceName(call);
    Subscription subscription = call.readJson(Subscription.class);
    if (!sourceName.equals(MapSources.OPERATOR)) {
      publisher.readLatestVersion().sources().checkIspName(sourceName);
    }
    try (UpstreamConnection connection = new UpstreamConnection(subscription)) {
      connection.readDirectory();
    } catch (IOException e) {
      throw new HttpError(502, String.valueOf(e.getMessage()));
    }
    subscriptions.writeSubscription(guard, sourceName, subscription);
    call.sendJson(Map.of());
  }

  private void handleUnfollow(HttpCall call) throws IOException, InterruptedException {
    call.checkQueryNames(List.of("isp"));
    WriteGuard guard = cluster.createGuard(call);
    String sourceName = getSourceName(call);
    boolean wasFollowed = subscriptions.readSubscription(sourceName) != null;
    // Even without a subscription, this orders the request against others for the source.
    subscriptions.writeSubscription(guard, sourceName, null);
    if (!wasFollowed && !sourceName.equals(MapSources.OPERATOR)) {
      publisher.readLatestVersion().sources().checkIspName(sourceName);
    }
    call.sendJson(Map.of());
  }

  private static String getSourceName(HttpCall call) {
    String ispName = call.getQueryParameter("isp");
    if (ispName == null) {
      return MapSources.OPERATOR;
    }
    Pid.checkName("isp", ispName);
    return ispName;
  }

  /** If it were ignored, a misspelled "isp" would replace the operator's maps with a feed. */
  private static void checkChangeParameters(HttpCall call, String... routeNames) throws HttpError {
    call.checkQueryNames(
        Stream.concat(Stream.of(routeNames), Stream.of("if_version", "message", "request_id"))
            .toList());
  }

  private MapUpdater.Request readRequest(HttpCall call, String action) throws IOException {
    WriteGuard guard = cluster.createGuard(call);
    String message = call.getQueryParameter("message");
    return new MapUpdater.Request(
        Objects.requireNonNullElse(findNumber(call, "request_id"), guard.hashRequest()),
        guard,
        findNumber(call, "if_version"),
        message == null ? action : action + ": " + AltoException.sanitizeText(message),
        call::getBodyChecksum);
  }

  static long getNumber(HttpCall call, String name) {
    Long number = findNumber(call, name);
    if (number == null) {
      throw AltoException.forMissingField(name);
    }
    return number;
  }

  private static @Nullable Long findNumber(HttpCall call, String name) {
    String text = call.getQueryParameter(name);
    Long number = text == null ? null : Longs.tryParse(text);
    if (text != null && (number == null || number < 0)) {
      throw AltoException.forFieldValue(name, text, "is not a non-negative integer");
    }
    return number;
  }
}
