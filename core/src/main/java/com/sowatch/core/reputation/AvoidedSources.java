package com.sowatch.core.reputation;

import com.sowatch.core.index.ServerIndex;
import com.sowatch.core.member.Member;
import com.sowatch.core.reachability.FailedPairs;
import com.sowatch.protocol.FailureKind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The sources that recently failed one viewer, and that ranking keeps away from that viewer. */
public final class AvoidedSources {
  private static final int CAPACITY = 6;
  private static final int MAX_DISPLACED_SERVER_COUNT = 512;
  private static final int DURATION_MS = 120_000;

  /** A slow peer is usually just busy for a moment, and may be the only one nearby. */
  private static final int SLOW_PEER_DURATION_MS = 30_000;

  /** An idle path that a change of mapping has ended is noticed within this time. */
  private static final int IDLE_PATH_FAILURE_MS = 15_000;

  /** A change of either end's mapping from {@code excusedFromMs} on explains the failure. */
  private record Failure(
      long sourceId, @Nullable Member server, long untilMs, long excusedFromMs) {}

  private final ArrayDeque<Failure> failures = new ArrayDeque<>(CAPACITY);

  /** A viewer may have to try many servers in a row, so these outlast their {@link #failures}. */
  private final List<Member> displacedServers = new ArrayList<>();

  private long displacedUntilMs = Member.NEVER;

  void addSource(Member source, FailureKind kind, long nowMs) {
    if (failures.size() == CAPACITY) {
      retainServer(failures.removeFirst(), nowMs);
    }
    int durationMs =
        (kind == FailureKind.SLOW && !source.isServer) || kind == FailureKind.SUSPECTED
            ? SLOW_PEER_DURATION_MS
            : DURATION_MS;
    long excusedFromMs =
        switch (kind) {
          case CORRUPT, REFUSED -> Long.MAX_VALUE;
          case NO_PATH -> nowMs - FailedPairs.MAX_ATTEMPT_MS;
          case UNREACHABLE, SLOW, SUSPECTED ->
              source.isServer ? Long.MAX_VALUE : nowMs - IDLE_PATH_FAILURE_MS;
        };
    failures.add(
        new Failure(
            source.peerId, source.isServer ? source : null, nowMs + durationMs, excusedFromMs));
  }

  public boolean containsSource(Member source, long pathResetMs, long nowMs) {
    for (Failure failure : failures) {
      if (failure.sourceId() == source.peerId
          && pathResetMs < failure.excusedFromMs()
          && nowMs < failure.untilMs()) {
        return true;
      }
    }
    return source.isServer && nowMs < displacedUntilMs && displacedServers.contains(source);
  }

  /** A server's failure counts against its site, which may be unreachable from this viewer. */
  public boolean containsSite(ServerIndex.Site site, long nowMs) {
    for (Failure failure : failures) {
      if (failure.server() != null
          && failure.server().index.site == site
          && nowMs < failure.untilMs()) {
        return true;
      }
    }
    return nowMs < displacedUntilMs
        && displacedServers.stream().anyMatch(server -> server.index.site == site);
  }

  private void retainServer(Failure failure, long nowMs) {
    if (nowMs >= displacedUntilMs) {
      displacedServers.clear();
    }
    Member server = failure.server();
    if (server != null
        && nowMs < failure.untilMs()
        && displacedServers.size() < MAX_DISPLACED_SERVER_COUNT
        && !displacedServers.contains(server)) {
      displacedServers.add(server);
      displacedUntilMs = Math.max(displacedUntilMs, failure.untilMs());
    }
  }
}
