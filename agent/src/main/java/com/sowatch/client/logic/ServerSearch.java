package com.sowatch.client.logic;

import com.sowatch.protocol.FailureKind;
import org.jspecify.annotations.Nullable;

/**
 * Finds a server for one piece after a direct attempt has failed. Requests overlap, as in Happy
 * Eyeballs (RFC 8305), so that a silent server does not delay the next by a connect timeout. The
 * first request that receives a byte wins.
 */
final class ServerSearch extends Hedge {
  private final PieceJob job;
  private final DirectServers servers;
  private final SearchSchedule schedule;

  /**
   * {@code schedule} is from {@link DirectServers#beginSearch}. The first request follows a poll.
   */
  ServerSearch(
      PieceJob job,
      DirectServers servers,
      SearchSchedule schedule,
      TransferEnvironment environment) {
    super(environment);
    this.job = job;
    this.servers = servers;
    this.schedule = schedule;
  }

  @Nullable Transfer findWinner() {
    return listOpenRequests().stream()
        .filter(request -> environment.getProgressBytes(request) > 0)
        .findFirst()
        .orElse(null);
  }

  @Override
  long poll(long nowMs) {
    for (Transfer request : listOpenRequests()) {
      boolean isConnected = environment.isConnected(request);
      if (nowMs >= request.startedMs + SearchSchedule.TIMEOUT_MS
          && schedule.checkTimeout(request, isConnected, nowMs)) {
        cancelRequest(request, FailureKind.UNREACHABLE, nowMs);
      } else if (isConnected && !schedule.admitConnection(request, nowMs)) {
        cancelRequest(request, null, nowMs);
      }
    }
    if (schedule.hasRequested() && servers.tryRequestDescriptor(nowMs)) {
      environment.requestDescriptor();
    }
    DirectSource server =
        schedule.takeServer(
            servers.getIndex(),
            job.getAttempt() != null,
            job.listCorruptKeys(nowMs - SearchSchedule.PASS_MS),
            nowMs);
    if (server != null) {
      startRequest(job.createTransfer(server, nowMs));
    }
    return schedule.getNextPollMs();
  }

  /** Also takes the direct attempt whose failure began the search. */
  @Override
  void onRequestLost(Transfer request, @Nullable FailureKind failure, long nowMs) {
    // A server limits the retries that it invites, so that no number of viewers can flood it.
    schedule.recordFailure(
        request, failure == FailureKind.REFUSED && !environment.isRetryInvited(request));
    if (failure == FailureKind.CORRUPT) {
      job.recordCorruptSource(request.getSource(), nowMs);
    }
    if (failure != null) {
      servers.recordFailure(request.getSource(), failure, nowMs);
    }
  }

  @Override
  void onEnded(@Nullable Transfer winner, long nowMs) {
    if (winner != null) {
      schedule.recordAnswer(winner);
    }
    servers.endSearch();
  }
}
