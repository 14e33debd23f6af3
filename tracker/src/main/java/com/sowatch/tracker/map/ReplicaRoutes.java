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
import java.util.Map;
import java.util.concurrent.ExecutorService;

/** The routes that {@link ReplicaClient} calls. */
record ReplicaRoutes(
    MapReplica replica, CandidateReceiver receiver, MapCluster cluster, ReplicaClient peerClient) {
  private static final int MAX_CALLS_PER_ROUTE = 4;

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

  private void sendUpdate(HttpCall call) throws IOException {
    if (call.getQueryParameter("version") != null) {
      replica.useVersion(
          AdminRoutes.getNumber(call, "version"),
          (info, content) -> MapFile.writeVersion(info, null, content, startFileStream(call)));
      return;
    }
    OutputStream output = startFileStream(call);
    replica.writeUpdate(AdminRoutes.getNumber(call, "after"), output);
  }
}
