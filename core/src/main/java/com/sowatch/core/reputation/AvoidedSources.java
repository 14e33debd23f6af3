package com.sowatch.core.reputation;

import static com.sowatch.core.flat.Rows.NEVER;
import static com.sowatch.core.flat.Rows.NONE;

import com.sowatch.core.member.Members;
import com.sowatch.core.reachability.FailedPairs;
import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.Hashing;
import com.sowatch.protocol.Timing;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.agrona.collections.LongArrayList;

/** The sources that recently failed one viewer, and that ranking keeps away from that viewer. */
public final class AvoidedSources {
  /** A filter has a bit for any server, and for each source one that is a hash of its id. */
  static final int FILTER_BITS = 1 + 16;

  static final int SERVER_FILTER_BIT = 1 << (FILTER_BITS - 1);

  private static final int CAPACITY = 6;
  private static final int MAX_DISPLACED_SERVER_COUNT = 512;
  private static final int DURATION_MS = 120_000;

  /** A slow peer is usually just busy for a moment, and may be the only one nearby. */
  private static final int SLOW_PEER_DURATION_MS = 30_000;

  /** An idle path that a change of mapping has ended is noticed within this time. */
  private static final int IDLE_PATH_FAILURE_MS = 15_000;

  /** A change of either end's mapping from {@code excusedFromMs} on explains the failure. */
  private record Failure(
      long sourceId,
      long serverReference,
      long untilMs,
      long excusedFromMs,
      boolean wasAssigned,
      boolean allowsRelay) {}

  private final Members members;
  private final List<Failure> failures = new ArrayList<>(1);

  /** A viewer may have to try many servers in a row, so these outlast their {@link #failures}. */
  private final LongArrayList displacedServers =
      new LongArrayList(0, LongArrayList.DEFAULT_NULL_VALUE);

  private long displacedUntilMs = NEVER;

  AvoidedSources(Members members) {
    this.members = members;
  }

  void addSource(int source, FailureKind kind, long nowMs) {
    if (failures.size() == CAPACITY) {
      retainServer(failures.removeFirst(), nowMs);
    }
    int durationMs =
        (kind == FailureKind.SLOW && !members.isServer(source)) || kind == FailureKind.SUSPECTED
            ? SLOW_PEER_DURATION_MS
            : DURATION_MS;
    long excusedFromMs =
        switch (kind) {
          case CORRUPT, REFUSED -> Long.MAX_VALUE;
          case NO_PATH -> nowMs - FailedPairs.MAX_ATTEMPT_MS;
          case UNREACHABLE, SLOW, SUSPECTED ->
              members.isServer(source) ? Long.MAX_VALUE : nowMs - IDLE_PATH_FAILURE_MS;
        };
    failures.add(
        new Failure(
            members.getPeerId(source),
            members.isServer(source) ? members.getReference(source) : NONE,
            nowMs + durationMs,
            excusedFromMs,
            true,
            kind == FailureKind.NO_PATH));
  }

  /** Adds a peer to which no path has opened under a lease of another shard. */
  void addCarriedPair(int peer, long nowMs) {
    failures.removeIf(failure -> nowMs >= failure.untilMs());
    if (failures.size() < CAPACITY && !containsSource(peer, false, NEVER, nowMs)) {
      failures.add(
          new Failure(
              members.getPeerId(peer), NONE, nowMs + Timing.FAILED_PAIR_MS, nowMs, false, true));
    }
  }

  /** Returns the bits of which {@link #computeFilter} has at least one if it avoids the source. */
  static int getFilterBits(Members members, int source) {
    return hashSourceId(members.getPeerId(source))
        | (members.isServer(source) ? SERVER_FILTER_BIT : 0);
  }

  int computeFilter(long nowMs) {
    int filter = nowMs < displacedUntilMs ? SERVER_FILTER_BIT : 0;
    for (Failure failure : failures) {
      if (nowMs < failure.untilMs()) {
        filter |= hashSourceId(failure.sourceId());
        filter |= failure.serverReference() == NONE ? 0 : SERVER_FILTER_BIT;
      }
    }
    return filter;
  }

  /** Such an entry shows no lease, so it must not make the viewer's reports count. */
  boolean containsCarriedPair(int peer) {
    return failures.stream()
        .anyMatch(
            failure -> !failure.wasAssigned() && failure.sourceId() == members.getPeerId(peer));
  }

  /** With {@code isRelayed}, ignores the failures to open a direct path. */
  boolean containsSource(int source, boolean isRelayed, long pathResetMs, long nowMs) {
    for (int i = 0; i < failures.size(); i++) {
      Failure failure = failures.get(i);
      if (failure.sourceId() == members.getPeerId(source)
          && !(isRelayed && failure.allowsRelay())
          && pathResetMs < failure.excusedFromMs()
          && nowMs < failure.untilMs()) {
        return true;
      }
    }
    return members.isServer(source)
        && nowMs < displacedUntilMs
        && displacedServers.containsLong(members.getReference(source));
  }

  /**
   * A server's failure counts against its site, which may be unreachable from this viewer.
   *
   * @param siteIndexes returns the site of a server
   */
  public boolean containsSite(int siteIndex, IntUnaryOperator siteIndexes, long nowMs) {
    for (int i = 0; i < failures.size(); i++) {
      Failure failure = failures.get(i);
      if (nowMs < failure.untilMs()
          && isInSite(failure.serverReference(), siteIndex, siteIndexes)) {
        return true;
      }
    }
    for (int i = 0; nowMs < displacedUntilMs && i < displacedServers.size(); i++) {
      if (isInSite(displacedServers.getLong(i), siteIndex, siteIndexes)) {
        return true;
      }
    }
    return false;
  }

  private static int hashSourceId(long sourceId) {
    return 1 << Math.floorMod(Hashing.mixBits(sourceId), FILTER_BITS - 1);
  }

  private boolean isInSite(long serverReference, int siteIndex, IntUnaryOperator siteIndexes) {
    int server = members.resolveReference(serverReference);
    return server != NONE && siteIndexes.applyAsInt(server) == siteIndex;
  }

  private void retainServer(Failure failure, long nowMs) {
    if (nowMs >= displacedUntilMs) {
      displacedServers.clear();
    }
    long server = failure.serverReference();
    if (server != NONE
        && nowMs < failure.untilMs()
        && displacedServers.size() < MAX_DISPLACED_SERVER_COUNT
        && !displacedServers.containsLong(server)) {
      displacedServers.addLong(server);
      displacedUntilMs = Math.max(displacedUntilMs, failure.untilMs());
    }
  }
}
