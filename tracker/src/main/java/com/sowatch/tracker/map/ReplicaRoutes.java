package com.sowatch.tracker.map;

import com.sowatch.service.http.Access;
import com.sowatch.service.http.HttpCall;
import com.sowatch.service.http.HttpService;
import com.sowatch.service.http.HttpService.Handler;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;

/** The routes that {@link ReplicaClient} calls. */
record ReplicaRoutes(MapStore store, MapReplica replica) {
  private static final Duration PARENT_TIMEOUT = Duration.ofSeconds(20);

  void addRoutes(HttpService http, HandlerPool candidatePool, HandlerPool updatePool) {
    http.addRoute(
        "PUT",
        ReplicaClient.CANDIDATE_PATH,
        Access.OPERATOR,
        candidatePool.wrapHandler(this::receiveCandidate));
    Handler sendUpdate = updatePool.wrapHandler(this::sendUpdate);
    http.addRoute(
        "GET",
        ReplicaClient.UPDATE_PATH,
        Access.OPERATOR,
        call -> {
          if (AdminRoutes.getNumber(call, "after") < replica.getActive().getVersion()) {
            sendUpdate.handleCall(call);
          } else {
            call.sendHeaders(204, -1);
          }
        });
  }

  private void receiveCandidate(HttpCall call) throws IOException, InterruptedException {
    Path path = store.createTemporaryFile();
    try {
      MapFile file = MapFile.receiveFile(call.getExchange().getRequestBody(), path);
      if (!file.isSnapshot()) {
        replica.awaitVersion(file.info().version() - 1, PARENT_TIMEOUT);
      }
      replica.stageVersion(file);
    } finally {
      Files.deleteIfExists(path);
    }
    call.sendJson(Map.of());
  }

  private void sendUpdate(HttpCall call) throws IOException {
    OutputStream output = call.startStream("application/octet-stream");
    replica.writeUpdate(AdminRoutes.getNumber(call, "after"), output);
  }
}
