package com.sowatch.client.logic;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides which server a viewer's searches ask next, and when. All of the viewer's pieces share one
 * schedule, so their number does not multiply the requests. See journal/server-search.md.
 */
final class SearchSchedule {
  /** A request without a connection ends after this time. */
  static final int TIMEOUT_MS = 2_800;

  private static final int MAX_CONNECTED_TIMEOUT_MS = 8 * TIMEOUT_MS;

  /** The interval between checks, and between the first requests while one is unanswered. */
  private static final int CHECK_SPACING_MS = 250;

  /** One pass over a descriptor takes at most this long, whatever its length. */
  static final int PASS_MS = 7_000;

  /**
   * Overloaded servers take part in each pass only among this many first ones, which bounds the
   * load of a crowd. Trackers move a server that stops refusing to the front of the descriptor.
   */
  private static final int MAX_OVERLOADED_INDEX = 64;

  /** The later overloaded servers share what the first ones leave of 11 requests a second. */
  private static final int TRAILING_SPACING_MS = 600;

  private static final int BACKOFF_STEP_MS = 25;
  private static final int MAX_BACKOFF_MS = 1_000;

  // Values of Candidate.requestedMs that precede every request.
  private static final long ANSWERED = Long.MIN_VALUE;
  private static final long NOT_REQUESTED = ANSWERED + 1;

  private static final class Candidate {
    long requestedMs = NOT_REQUESTED;
    boolean isOpen;
    boolean isAdmitted;
    boolean isOverloaded;
  }

  private final Map<Object, Candidate> candidatesByKey = new HashMap<>();
  private List<DirectSource> servers = List.of();

  /** One for each of {@code servers}. */
  private final List<Candidate> candidates = new ArrayList<>();

  private int openCount;
  private int requestCount;
  private long lastRequestMs;

  /** The latest request to an overloaded server. */
  private long lastBackoffRequestMs;

  /** The latest request to an overloaded server from {@link #MAX_OVERLOADED_INDEX} on. */
  private long lastTrailingRequestMs;

  private long nextPollMs;

  /** It doubles, so that any working path gets the time for its handshake and its first byte. */
  private int connectedTimeoutMs = 2 * TIMEOUT_MS;

  /** Until then, requests that have connected overlap only {@link #TIMEOUT_MS} apart. */
  private final long congestionEndMs;

  // The latest such request while it is open, and until when it has the downlink to itself.
  private @Nullable Transfer exclusiveRequest;
  private long exclusiveEndMs;

  /** The one request that may take twice the time to connect, in case the path is that long. */
  private @Nullable Transfer extendedRequest;

  SearchSchedule(long firstRequestMs, long congestionEndMs) {
    this.congestionEndMs = congestionEndMs;
    lastRequestMs = firstRequestMs;
    lastBackoffRequestMs = firstRequestMs;
    lastTrailingRequestMs = firstRequestMs;
  }

  /** Keeps what is known about earlier servers, since a later descriptor may name them again. */
  void setServers(List<DirectSource> newServers) {
    servers = newServers;
    candidates.clear();
    newServers.forEach(server -> candidates.add(getCandidate(server)));
  }

  boolean hasRequested() {
    return requestCount > 0;
  }

  /** Returns when to call {@link #takeServer} again. */
  long getNextPollMs() {
    return nextPollMs;
  }

  /**
   * Returns the least recently requested server that is due, and counts its request as open; or
   * null.
   *
   * @param firstIndex where to begin among the servers that have not been requested
   * @param hasOtherTransfer whether a transfer outside the search may still deliver the piece
   * @param corruptKeys servers that are asked only while no other request is open, since their
   *     first byte would cancel it
   */
  @Nullable DirectSource takeServer(
      int firstIndex, boolean hasOtherTransfer, List<Object> corruptKeys, long nowMs) {
    boolean isOverlap = openCount > 0 || hasOtherTransfer;
    int minSpacingMs =
        Math.max(1, Math.min(RequestPace.MIN_SPACING_MS, PASS_MS / Math.max(1, servers.size())));
    // The direct attempt counts as the first request.
    int overlapSpacingMs =
        Math.min(CHECK_SPACING_MS, RequestPace.MAX_SPACING_MS / (requestCount + 1));
    nextPollMs = lastRequestMs + Math.max(minSpacingMs, isOverlap ? overlapSpacingMs : 0);
    nextPollMs = exclusiveRequest == null ? nextPollMs : Math.max(nextPollMs, exclusiveEndMs);
    if (nowMs < nextPollMs) {
      nextPollMs = Math.min(nextPollMs, nowMs + CHECK_SPACING_MS);
      return null;
    }
    nextPollMs = nowMs + CHECK_SPACING_MS;
    int index = findDueIndex(firstIndex, isOverlap ? corruptKeys : List.of(), nowMs);
    if (index < 0) {
      return null;
    }
    Candidate candidate = candidates.get(index);
    if (candidate.isOverloaded) {
      lastBackoffRequestMs = nowMs;
      lastTrailingRequestMs = index < MAX_OVERLOADED_INDEX ? lastTrailingRequestMs : nowMs;
    }
    candidate.isOpen = true;
    candidate.requestedMs = nowMs;
    openCount++;
    requestCount++;
    lastRequestMs = nowMs;
    nextPollMs = nowMs + minSpacingMs;
    return servers.get(index);
  }

  /** Returns false if the response to the connected {@code request} would add to a congestion. */
  boolean admitConnection(Transfer request, long nowMs) {
    Candidate candidate = getCandidate(request.getSource());
    if (nowMs < congestionEndMs && !candidate.isAdmitted) {
      if (exclusiveRequest != null && nowMs < exclusiveEndMs) {
        return false;
      }
      candidate.isAdmitted = true;
      exclusiveRequest = request;
      exclusiveEndMs = nowMs + TIMEOUT_MS;
    }
    return true;
  }

  /** Returns whether {@code request}, which is older than {@link #TIMEOUT_MS}, must end now. */
  boolean checkTimeout(Transfer request, boolean isConnected, long nowMs) {
    if (isConnected && nowMs - request.startedMs >= connectedTimeoutMs) {
      connectedTimeoutMs = Math.min(2 * connectedTimeoutMs, MAX_CONNECTED_TIMEOUT_MS);
      return true;
    }
    if (!isConnected && extendedRequest == null) {
      extendedRequest = request;
    }
    return !isConnected
        && (request != extendedRequest || nowMs - request.startedMs >= 2 * TIMEOUT_MS);
  }

  /** Records a request that was refused, timed out or was cancelled. */
  void recordFailure(Transfer request, boolean isOverloaded) {
    closeRequest(request, request.startedMs).isOverloaded = isOverloaded;
  }

  /** The server is asked first for the other pieces. */
  void recordAnswer(Transfer request) {
    closeRequest(request, ANSWERED).isOverloaded = false;
  }

  private Candidate closeRequest(Transfer request, long requestedMs) {
    Candidate candidate = getCandidate(request.getSource());
    extendedRequest = request == extendedRequest ? null : extendedRequest;
    exclusiveRequest = request == exclusiveRequest ? null : exclusiveRequest;
    openCount -= candidate.isOpen ? 1 : 0;
    candidate.isOpen = false;
    candidate.isAdmitted = false;
    candidate.requestedMs = requestedMs;
    return candidate;
  }

  /** Returns -1 if no server is due. Lowers {@code nextPollMs} to when another one is. */
  private int findDueIndex(int firstIndex, List<Object> excludedKeys, long nowMs) {
    int backoffMs = Math.min(BACKOFF_STEP_MS * (requestCount + 1), MAX_BACKOFF_MS);
    // A pass over overloaded servers leaves every other request to those that are only full.
    boolean prefersFull = lastBackoffRequestMs == lastRequestMs;
    int bestIndex = -1;
    long bestRank = Long.MAX_VALUE;
    for (int i = 0; i < candidates.size(); i++) {
      int index = (firstIndex + i) % candidates.size();
      Candidate candidate = candidates.get(index);
      if (candidate.isOpen || excludedKeys.contains(servers.get(index).getKey())) {
        continue;
      }
      long dueMs = computeDueMs(candidate, index, backoffMs);
      long rank =
          candidate.requestedMs + (candidate.isOverloaded && prefersFull ? Integer.MAX_VALUE : 0);
      if (nowMs < dueMs) {
        nextPollMs = Math.min(nextPollMs, dueMs);
      } else if (rank < bestRank) {
        bestIndex = index;
        bestRank = rank;
      }
    }
    return bestIndex;
  }

  private long computeDueMs(Candidate candidate, int index, int backoffMs) {
    long earliestMs = candidate.requestedMs + MAX_BACKOFF_MS;
    if (!candidate.isOverloaded) {
      return earliestMs;
    }
    return Math.max(
        earliestMs,
        index < MAX_OVERLOADED_INDEX
            ? Math.min(lastBackoffRequestMs + backoffMs, candidate.requestedMs + PASS_MS)
            : lastTrailingRequestMs + Math.min(backoffMs, TRAILING_SPACING_MS));
  }

  private Candidate getCandidate(Source source) {
    return candidatesByKey.computeIfAbsent(source.getKey(), ignored -> new Candidate());
  }
}
