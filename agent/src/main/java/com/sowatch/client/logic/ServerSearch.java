package com.sowatch.client.logic;

import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.ServerAddress;
import com.sowatch.protocol.Title;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds a server for one piece after a direct attempt has failed. Requests overlap, as in Happy
 * Eyeballs (RFC 8305), so that a silent server does not delay the next by a connect timeout. The
 * first request that receives a byte wins.
 */
final class ServerSearch {

  private final Title title;
  private final PieceJob job;
  private final DirectServers servers;
  private final SearchSchedule schedule;
  private final TransferEnvironment environment;
  private final List<Transfer> openRequests = new ArrayList<>();

  /** Begins after the failure of {@code direct}. The first request follows at the next poll. */
  ServerSearch(
      PieceJob job,
      Transfer direct,
      @Nullable FailureKind failure,
      DirectServers servers,
      TransferEnvironment environment,
      long nowMs) {
    this.job = job;
    this.servers = servers;
    this.environment = environment;
    title = direct.getTitle();
    schedule = servers.beginSearch(direct.startedMs, nowMs);
    recordFailure(direct, failure);
  }

  /** Returns a request that has received a byte, or null. */
  @Nullable Transfer findWinner() {
    return openRequests.stream()
        .filter(request -> environment.getProgressBytes(request) > 0)
        .findFirst()
        .orElse(null);
  }

  /** Returns whether {@code request} was open in this search. It now belongs to the caller. */
  boolean removeRequest(Transfer request) {
    boolean wasOpen = openRequests.remove(request);
    if (wasOpen) {
      schedule.recordAnswer(request);
    }
    return wasOpen;
  }

  /** Ignores a {@code request} that is not open in this search. */
  void onRequestFailed(Transfer request, FailureKind failure, long nowMs) {
    if (openRequests.remove(request)) {
      recordFailure(request, failure);
      servers.recordFailure(request.getSource(), failure, nowMs);
    }
  }

  /** Ends the search. Call it once. */
  void cancelRequests() {
    for (Transfer request : openRequests) {
      environment.cancelTransfer(request);
      recordFailure(request, null);
    }
    openRequests.clear();
    servers.endSearch();
  }

  /** Times requests out and starts the next one. Returns when to poll next at the latest. */
  long poll(long nowMs) {
    for (Transfer request : List.copyOf(openRequests)) {
      if (nowMs >= request.startedMs + SearchSchedule.TIMEOUT_MS
          && schedule.checkTimeout(request, environment.isConnected(request), nowMs)) {
        environment.cancelTransfer(request);
        onRequestFailed(request, FailureKind.UNREACHABLE, nowMs);
      } else if (environment.isConnected(request) && !schedule.admitConnection(request, nowMs)) {
        environment.cancelTransfer(request);
        openRequests.remove(request);
        recordFailure(request, null);
      }
    }
    if (schedule.hasRequested() && servers.tryRequestDescriptor(nowMs)) {
      environment.requestDescriptor();
    }
    ServerAddress server = schedule.takeServer(servers.getIndex(), job.transfer != null, nowMs);
    if (server != null) {
      var source = new DirectServers.DirectSource(server);
      var request = new Transfer(title, job.piece, job.offset, source, job.lastSegment, nowMs);
      openRequests.add(request);
      environment.startTransfer(request);
    }
    return schedule.getNextPollMs();
  }

  private void recordFailure(Transfer request, @Nullable FailureKind failure) {
    // A server limits the retries that it invites, so that no number of viewers can flood it.
    schedule.recordFailure(
        request, failure == FailureKind.REFUSED && !environment.isRetryInvited(request));
  }
}
