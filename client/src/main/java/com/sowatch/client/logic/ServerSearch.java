package com.sowatch.client.logic;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.ServerAddress;
import com.sowatch.protocol.Title;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds a server for one piece after a direct attempt has failed. Requests overlap, as in Happy
 * Eyeballs (RFC 8305), so that a silent server does not delay the next by a connect timeout. The
 * first request that receives a byte wins.
 */
final class ServerSearch {
  /** The interval between checks, and between the first requests while one is unanswered. */
  private static final int CHECK_SPACING_MS = 250;

  /** Lets a server with a round trip of over 1 s answer. */
  private static final int TIMEOUT_MS = 2_800;

  private static final int BACKOFF_STEP_MS = 25;
  private static final int MAX_BACKOFF_MS = 1_000;

  private record FailedRequest(long startedMs, boolean needsSharedBackoff) {}

  private final Title title;
  private final PieceJob job;
  private final DirectServers servers;
  private final TransferEnvironment environment;
  private final List<Transfer> openRequests = new ArrayList<>();
  private final Map<Endpoint, FailedRequest> failedRequests = new HashMap<>();
  private int requestCount;
  private long lastRequestMs;

  /** The latest request to a server that was subject to the shared backoff. */
  private long lastBackoffRequestMs;

  /** Begins after the failure of {@code direct}. The first request follows at the next poll. */
  ServerSearch(
      PieceJob job,
      Transfer direct,
      @Nullable FailureKind failure,
      DirectServers servers,
      TransferEnvironment environment) {
    this.job = job;
    this.servers = servers;
    this.environment = environment;
    title = direct.getTitle();
    lastRequestMs = direct.startedMs;
    lastBackoffRequestMs = direct.startedMs;
    recordFailure(direct, failure);
  }

  /** Returns a request that has received a byte, or null. */
  @Nullable Transfer findWinner() {
    return openRequests.stream()
        .filter(request -> environment.getReceivedBytes(request) > 0)
        .findFirst()
        .orElse(null);
  }

  /** Returns whether {@code request} was open in this search. It now belongs to the caller. */
  boolean removeRequest(Transfer request) {
    return openRequests.remove(request);
  }

  /** Ignores a {@code request} that is not open in this search. */
  void onRequestFailed(Transfer request, FailureKind failure, long nowMs) {
    if (openRequests.remove(request)) {
      recordFailure(request, failure);
      servers.recordFailure(request.getSource(), failure, nowMs);
    }
  }

  void cancelRequests() {
    openRequests.forEach(environment::cancelTransfer);
    openRequests.clear();
  }

  /** Times requests out and starts the next one. Returns when to poll next at the latest. */
  long poll(long nowMs) {
    while (!openRequests.isEmpty() && nowMs >= openRequests.get(0).startedMs + TIMEOUT_MS) {
      environment.cancelTransfer(openRequests.get(0));
      onRequestFailed(openRequests.get(0), FailureKind.UNREACHABLE, nowMs);
    }
    if (requestCount > 0 && servers.tryRequestDescriptor(nowMs)) {
      environment.requestDescriptor();
    }
    ServerAddress server = selectServer(nowMs);
    long startMs =
        server == null ? Long.MAX_VALUE : computeStartMs(failedRequests.get(server.endpoint()));
    if (server == null || nowMs < startMs) {
      return Math.min(startMs, nowMs + CHECK_SPACING_MS);
    }
    var source = new DirectServers.DirectSource(server);
    var request = new Transfer(title, job.piece, job.offset, source, job.lastSegment, nowMs);
    openRequests.add(request);
    requestCount++;
    lastRequestMs = nowMs;
    FailedRequest failed = failedRequests.get(server.endpoint());
    if (failed != null && failed.needsSharedBackoff()) {
      lastBackoffRequestMs = nowMs;
    }
    environment.startTransfer(request);
    return nowMs + RequestPace.MIN_SPACING_MS;
  }

  /**
   * Returns the server without an open request that can be asked first, and among equals the least
   * recently asked; or null.
   */
  private @Nullable ServerAddress selectServer(long nowMs) {
    ServerAddress best = null;
    long bestStartMs = Long.MAX_VALUE;
    long bestPreviousMs = Long.MAX_VALUE;
    for (ServerAddress server : servers.listServers()) {
      FailedRequest failed = failedRequests.get(server.endpoint());
      long startMs = Math.max(nowMs, computeStartMs(failed));
      long previousMs = failed == null ? Long.MIN_VALUE : failed.startedMs();
      if ((startMs < bestStartMs || (startMs == bestStartMs && previousMs < bestPreviousMs))
          && !hasOpenRequest(server.endpoint())) {
        best = server;
        bestStartMs = startMs;
        bestPreviousMs = previousMs;
      }
    }
    return best;
  }

  /** Returns when a server may be asked whose latest request was {@code failed}, if any. */
  private long computeStartMs(@Nullable FailedRequest failed) {
    // The direct attempt counts as the first request.
    int spacingMs =
        openRequests.isEmpty() && job.transfer == null
            ? RequestPace.MIN_SPACING_MS
            : Math.min(CHECK_SPACING_MS, RequestPace.computeSpacingMs(requestCount + 1));
    long startMs = lastRequestMs + spacingMs;
    if (failed == null) {
      return startMs;
    }
    int backoffMs = Math.min(BACKOFF_STEP_MS * (requestCount + 1), MAX_BACKOFF_MS);
    return Math.max(
        startMs,
        (failed.needsSharedBackoff() ? lastBackoffRequestMs : failed.startedMs()) + backoffMs);
  }

  private boolean hasOpenRequest(Endpoint endpoint) {
    return openRequests.stream()
        .anyMatch(request -> request.getSource().getEndpoint().equals(endpoint));
  }

  private void recordFailure(Transfer request, @Nullable FailureKind failure) {
    // A server limits the retries that it invites, so that no number of viewers can flood it.
    boolean needsSharedBackoff =
        failure == FailureKind.REFUSED && !environment.isRetryInvited(request);
    failedRequests.put(
        request.getSource().getEndpoint(),
        new FailedRequest(request.startedMs, needsSharedBackoff));
  }
}
