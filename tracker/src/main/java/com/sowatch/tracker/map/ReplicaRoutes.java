package com.sowatch.tracker.map;

import com.sowatch.alto.AltoException;
import com.sowatch.http.Access;
import com.sowatch.http.HttpCall;
import com.sowatch.http.HttpError;
import com.sowatch.http.HttpService;
import com.sowatch.http.HttpService.Handler;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.nio.file.Files;
import java.util.Map;
import java.util.concurrent.ExecutorService;

/** The routes that {@link ReplicaClient} calls. */
record ReplicaRoutes(
    MapStore store,
    MapReplica replica,
    CandidateReceiver receiver,
    MapCluster cluster,
    ReplicaClient peerClient) {
  private static final int MAX_CALLS_PER_ROUTE = 4;
  private static final int MAX_LISTING_COUNT = 32;

  void addRoutes(HttpService http, ExecutorService executor) {
    addRoute(
        http,
        "PUT",
        ReplicaClient.CANDIDATE_PATH,
        new HandlerPool(executor, MAX_CALLS_PER_ROUTE).wrapHandler(this::receiveCandidate));
    addRoute(
        http,
        "GET",
        ReplicaClient.CANDIDATE_PATH,
        new HandlerPool(executor, MAX_CALLS_PER_ROUTE).wrapHandler(this::relayCandidate));
    addRoute(
        http,
        "GET",
        ReplicaClient.HISTORY_PATH,
        new HandlerPool(executor, MAX_LISTING_COUNT)
            .wrapHandler(call -> call.sendJson(store.listHistory())));
    addRoute(
        http,
        "GET",
        ReplicaClient.HISTORY_PATH + "/{kind}",
        new HandlerPool(executor, MAX_CALLS_PER_ROUTE).wrapHandler(this::sendHistoryFile));
    Handler sendUpdate =
        new HandlerPool(executor, MAX_CALLS_PER_ROUTE).wrapHandler(this::sendUpdate);
    addRoute(
        http,
        "GET",
        ReplicaClient.UPDATE_PATH,
        call -> {
          if (AdminRoutes.getNumber(call, "after") < replica.getActive().getVersion()) {
            sendUpdate.handleCall(call);
          } else {
            call.sendHeaders(204, 0);
          }
        });
  }

  private void addRoute(HttpService http, String method, String path, Handler handler) {
    http.addRoute(
        method,
        path,
        Access.OPERATOR,
        call -> {
          peerClient.checkFounding(call);
          handler.handleCall(call);
        });
  }

  private void receiveCandidate(HttpCall call) throws IOException, InterruptedException {
    String tag = getTag(call);
    String parent = call.getQueryParameter("parent");
    receiver.receiveCandidate(
        tag,
        () ->
            parent == null
                ? call.getRequestBody()
                : peerClient.fetchCandidate(findPeer(parent), tag));
    call.sendJson(Map.of());
  }

  /** This tracker's credential goes only to members of the cluster. */
  private URI findPeer(String url) throws HttpError {
    return cluster.getPeerUrls().stream()
        .filter(peer -> peer.toString().equals(url))
        .findAny()
        .orElseThrow(() -> new HttpError(400, "parent is not the admin URL of another tracker"));
  }

  private void relayCandidate(HttpCall call) throws IOException, InterruptedException {
    receiver.relayCandidate(getTag(call), () -> startFileStream(call));
  }

  private static String getTag(HttpCall call) {
    String tag = call.getQueryParameter("tag");
    if (tag == null) {
      throw AltoException.forMissingField("tag");
    }
    return tag;
  }

  private static OutputStream startFileStream(HttpCall call) throws IOException {
    return call.startStream("application/octet-stream");
  }

  private void sendHistoryFile(HttpCall call) throws IOException {
    long version = AdminRoutes.getNumber(call, "version");
    MapFile file =
        switch (call.getPathParameter("kind")) {
          case "snapshot" -> store.findSnapshot(version);
          case "delta" -> store.findDelta(version);
          default -> throw new HttpError(400, "kind is neither snapshot nor delta");
        };
    if (file == null || !store.verifyFile(file)) {
      throw new HttpError(404, "this tracker lacks that file of map version " + version);
    }
    Files.copy(file.path(), startFileStream(call));
  }

  /**
   * After a rollback, this tracker's table may be of the lost history. Once it has replaced that
   * table, its versions after the head still are.
   */
  private void checkHistory(long termId, long afterVersion) throws HttpError {
    String head = cluster.readLocalValues(MapPublisher.HEAD_KEY).get(MapPublisher.HEAD_KEY);
    if (!cluster.hasTerm(termId) || afterVersion >= VersionInfo.parseVersion(head)) {
      throw new HttpError(409, "the maps of this tracker may be of another history");
    }
  }

  private void sendUpdate(HttpCall call) throws IOException {
    if (call.getQueryParameter("term") != null) {
      checkHistory(AdminRoutes.getNumber(call, "term"), AdminRoutes.getNumber(call, "after"));
    }
    OutputStream output = startFileStream(call);
    replica.writeUpdate(AdminRoutes.getNumber(call, "after"), output);
  }
}
