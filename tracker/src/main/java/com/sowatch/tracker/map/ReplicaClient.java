package com.sowatch.tracker.map;

import com.google.common.util.concurrent.RateLimiter;
import com.sowatch.admin.AdminClient;
import com.sowatch.http.HttpCall;
import com.sowatch.http.HttpError;
import com.sowatch.http.IdleWatchdog;
import com.sowatch.protocol.io.Json;
import com.sowatch.replication.transport.FoundingGuard;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Calls the replication routes of other trackers. */
record ReplicaClient(AdminClient client, MapCluster cluster) {
  static final String CANDIDATE_PATH = MapService.REPLICATION_PATH + "candidate";
  static final String UPDATE_PATH = MapService.REPLICATION_PATH + "update";
  static final String HISTORY_PATH = MapService.REPLICATION_PATH + "history";
  static final Duration STAGE_TIMEOUT = Duration.ofSeconds(60);

  private static final String FOUNDING_ID_HEADER = "Sowatch-Founding-Id";
  private static final int OTHER_FOUNDING_STATUS = 421;
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(5);

  /** Shorter, because the publisher then sends the file itself. */
  private static final Duration RELAY_TIMEOUT = Duration.ofSeconds(2);

  /** Two such transfers leave room on a 1 Gbit/s link, and a full-size map takes 3.6 s. */
  private static final int CANDIDATE_BYTES_PER_SECOND = 40_000_000;

  /** Returns once the peer has durably stored the candidate version in {@code file}. */
  void stageCandidate(URI peer, String tag, Path file) throws IOException {
    var body = BodyPublishers.ofInputStream(() -> openRateLimitedFile(file));
    putCandidate(peer, "?tag=" + tag, BodyPublishers.fromPublisher(body, Files.size(file)));
  }

  /** Like {@link #stageCandidate}, but the peer fetches the file from {@code parent}. */
  void stageRelayedCandidate(URI peer, String tag, URI parent) throws IOException {
    String query = "?tag=" + tag + "&parent=" + AdminClient.encodeText(parent.toString());
    putCandidate(peer, query, BodyPublishers.noBody());
  }

  private void putCandidate(URI peer, String query, BodyPublisher body) throws IOException {
    sendRequest(peer, CANDIDATE_PATH + query, request -> request.PUT(body).timeout(STAGE_TIMEOUT))
        .body()
        .close();
  }

  private static InputStream openRateLimitedFile(Path file) {
    RateLimiter limiter = RateLimiter.create(CANDIDATE_BYTES_PER_SECOND);
    try {
      return new FilterInputStream(Files.newInputStream(file)) {
        @Override
        public int read(byte[] bytes, int offset, int maxCount) throws IOException {
          limiter.acquire(Math.max(1, maxCount));
          return in.read(bytes, offset, maxCount);
        }
      };
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the candidate {@code tag} as {@code parent} receives it. */
  InputStream fetchCandidate(URI parent, String tag) throws IOException {
    String path = CANDIDATE_PATH + "?tag=" + AdminClient.encodeText(tag);
    HttpResponse<InputStream> response =
        IdleWatchdog.runWithTimeout(RELAY_TIMEOUT, () -> sendRequest(parent, path, _ -> {}));
    return IdleWatchdog.guardInput(response.body(), RELAY_TIMEOUT);
  }

  /** Returns a committed delta or snapshot that follows {@code version}, or null if none does. */
  @Nullable InputStream fetchUpdate(URI peer, long version) throws IOException {
    return fetchUpdate(peer, "?after=" + version);
  }

  /**
   * Like {@link #fetchUpdate(URI, long)}; status 409 if the peer's maps may be of a lost history.
   */
  @Nullable InputStream fetchUpdateOfOwnHistory(URI peer, long version) throws IOException {
    return fetchUpdate(peer, "?after=" + version + "&term=" + cluster.getTermId());
  }

  private @Nullable InputStream fetchUpdate(URI peer, String query) throws IOException {
    // The timeout applies to each wait, since a snapshot may take long on a slow link.
    HttpResponse<InputStream> response =
        IdleWatchdog.runWithTimeout(
            FETCH_TIMEOUT, () -> sendRequest(peer, UPDATE_PATH + query, _ -> {}));
    if (response.statusCode() == 204) {
      response.body().close();
      return null;
    }
    return IdleWatchdog.guardInput(response.body(), FETCH_TIMEOUT);
  }

  /** Returns whether {@code peer} answers and has a version after {@code version}. */
  boolean offersUpdate(URI peer, long version) {
    try (InputStream update = fetchUpdate(peer, version)) {
      return update != null;
    } catch (IOException e) {
      // Only a peer that has an update refuses for lack of capacity.
      return e instanceof HttpError error && error.getStatus() == 503;
    }
  }

  /** Returns whether {@code peer} answers, if only with an error. */
  boolean isReachable(URI peer) {
    try (var _ = fetchUpdate(peer, Long.MAX_VALUE)) {
      return true;
    } catch (IOException e) {
      return e instanceof HttpError error && error.getStatus() != OTHER_FOUNDING_STATUS;
    }
  }

  /** Returns {@link MapStore#listHistory} of {@code peer}; nothing from an earlier release. */
  List<HistoryEntry> listHistory(URI peer) throws IOException {
    try (InputStream body = fetchBody(peer, HISTORY_PATH, FETCH_TIMEOUT)) {
      return List.of(Json.MAPPER.readValue(body.readAllBytes(), HistoryEntry[].class));
    } catch (HttpError e) {
      if (e.getStatus() != 404 && e.getStatus() != OTHER_FOUNDING_STATUS) {
        throw e;
      }
      return List.of();
    }
  }

  InputStream fetchHistoryFile(URI peer, HistoryEntry entry) throws IOException {
    String kind = entry.isSnapshot() ? "snapshot" : "delta";
    return fetchBody(
        peer, HISTORY_PATH + "/" + kind + "?version=" + entry.info().version(), STAGE_TIMEOUT);
  }

  private InputStream fetchBody(URI peer, String path, Duration timeout) throws IOException {
    return IdleWatchdog.guardInput(
        sendRequest(peer, path, request -> request.timeout(timeout)).body(), FETCH_TIMEOUT);
  }

  /** Refuses a caller of another founding, whose version numbers name other maps. */
  void checkFounding(HttpCall call) throws HttpError {
    String ownId = cluster.findFoundingId();
    String callerId = call.findRequestHeader(FOUNDING_ID_HEADER);
    if (ownId != null && callerId != null && !FoundingGuard.areCompatible(ownId, callerId)) {
      throw new HttpError(
          OTHER_FOUNDING_STATUS, "this tracker belongs to a cluster that was founded separately");
    }
  }

  private HttpResponse<InputStream> sendRequest(
      URI peer, String path, Consumer<HttpRequest.Builder> customizer) throws IOException {
    String foundingId = cluster.findFoundingId();
    return client.sendRequest(
        peer,
        path,
        foundingId == null
            ? customizer
            : customizer.andThen(request -> request.header(FOUNDING_ID_HEADER, foundingId)));
  }
}
