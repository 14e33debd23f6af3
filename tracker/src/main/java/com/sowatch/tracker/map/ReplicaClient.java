package com.sowatch.tracker.map;

import com.sowatch.service.admin.AdminClient;
import com.sowatch.service.http.IdleWatchdog;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Calls the replication routes of other trackers. */
record ReplicaClient(AdminClient client) {
  static final String CANDIDATE_PATH = "/v1/maps/replica/candidate";
  static final String UPDATE_PATH = "/v1/maps/replica/update";
  static final Duration STAGE_TIMEOUT = Duration.ofSeconds(60);

  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(5);

  /** Returns once the peer has durably stored the candidate version in {@code file}. */
  void stageVersion(URI peer, Path file) throws IOException {
    BodyPublisher body = BodyPublishers.ofFile(file);
    client
        .sendRequest(peer, CANDIDATE_PATH, request -> request.PUT(body).timeout(STAGE_TIMEOUT))
        .body()
        .close();
  }

  /** Returns a committed delta or snapshot that follows {@code version}, or null if none does. */
  @Nullable InputStream fetchUpdate(URI peer, long version) throws IOException {
    // The timeout applies to each wait, since a snapshot may take long on a slow link.
    HttpResponse<InputStream> response =
        IdleWatchdog.runWithTimeout(
            FETCH_TIMEOUT,
            () -> client.sendRequest(peer, UPDATE_PATH + "?after=" + version, _ -> {}));
    if (response.statusCode() == 204) {
      response.body().close();
      return null;
    }
    return IdleWatchdog.guardInput(response.body(), FETCH_TIMEOUT);
  }
}
