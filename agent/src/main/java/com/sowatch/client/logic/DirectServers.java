package com.sowatch.client.logic;

import com.sowatch.protocol.FailureKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The servers and origins that a viewer asks without an assignment. It stays with one until that
 * one fails.
 */
final class DirectServers {
  /** Short, because a descriptor is outdated for some seconds after servers have changed. */
  private static final int DESCRIPTOR_REQUEST_SPACING_MS = 2_000;

  private static final int AVOIDANCE_MS = 5_000;

  private record Failure(Object key, long timeMs) {}

  private List<DirectSource> servers = List.of();
  private int index;
  private long nextRequestMs = Long.MIN_VALUE;
  private @Nullable SearchSchedule schedule;
  private int searchCount;

  /** The servers that were recently unreachable, whether listed or direct. */
  private List<Failure> failures = List.of();

  /** The servers that were slow or have lost a comparison, the least recent first. */
  private List<Object> slowKeys = List.of();

  /** An empty list is ignored: failures of the old servers are what prompts the next descriptor. */
  void setServers(List<DirectSource> newServers) {
    if (!newServers.isEmpty() && !newServers.equals(servers)) {
      servers = newServers;
      // A search goes on, since the account service does not know what this viewer cannot reach.
      index = failures.isEmpty() ? 0 : index % servers.size();
      if (schedule != null) {
        schedule.setServers(servers);
      }
    }
  }

  /** Skips the servers that were recently unreachable, unless all were. */
  @Nullable Source selectServer(long nowMs) {
    if (servers.isEmpty()) {
      return null;
    }
    for (int count = 0;
        count < servers.size() && wasUnreachable(servers.get(index).getKey(), nowMs);
        count++) {
      index = (index + 1) % servers.size();
    }
    return servers.get(index);
  }

  /** Returns whether {@code source} was recently unreachable, and some direct server was not. */
  boolean hasBetterServer(Source source, long nowMs) {
    return wasUnreachable(source.getKey(), nowMs)
        && servers.stream().anyMatch(server -> !wasUnreachable(server.getKey(), nowMs));
  }

  /** Returns the server, other than {@code source}, that has not been slow for the longest. */
  @Nullable DirectSource selectAlternative(Source source) {
    return servers.stream()
        .filter(server -> !server.getKey().equals(source.getKey()))
        .min(Comparator.comparingInt(server -> slowKeys.indexOf(server.getKey())))
        .orElse(null);
  }

  void recordSlowServer(Source server) {
    slowKeys = new ArrayList<>(slowKeys);
    slowKeys.remove(server.getKey());
    slowKeys.add(server.getKey());
    if (slowKeys.size() > servers.size()) {
      slowKeys.remove(0);
    }
  }

  /** Returns whether the title has an origin. They follow the servers. */
  boolean hasOrigin() {
    return !servers.isEmpty() && servers.get(servers.size() - 1) instanceof DirectSource.Origin;
  }

  int getServerCount() {
    return servers.size();
  }

  /** Returns the index of the current server in the descriptor. */
  int getIndex() {
    return index;
  }

  /** Returns the schedule of all running searches. Call {@link #endSearch} afterwards. */
  SearchSchedule beginSearch(long firstRequestMs, long congestionEndMs) {
    if (schedule == null) {
      schedule = new SearchSchedule(firstRequestMs, congestionEndMs);
      schedule.setServers(servers);
    }
    searchCount++;
    return schedule;
  }

  void endSearch() {
    if (--searchCount == 0) {
      schedule = null;
    }
  }

  /** Takes the failure of any server, listed or direct. */
  void recordFailure(Source server, @Nullable FailureKind failure, long nowMs) {
    if (failure == FailureKind.UNREACHABLE && !wasUnreachable(server.getKey(), nowMs)) {
      failures = new ArrayList<>(failures);
      failures.add(new Failure(server.getKey(), nowMs));
    }
    if (failure == FailureKind.SLOW) {
      recordSlowServer(server);
    }
    if (server instanceof DirectSource && server.equals(servers.get(index))) {
      index = (index + 1) % servers.size();
    }
  }

  /** Makes {@code server}, which has answered a search, the current one. */
  void recordAnswer(DirectSource server) {
    index = Math.max(0, servers.indexOf(server));
    failures = new ArrayList<>(failures);
    failures.removeIf(failure -> failure.key().equals(server.getKey()));
  }

  private boolean wasUnreachable(Object key, long nowMs) {
    if (failures.isEmpty()) {
      return false;
    }
    failures.removeIf(failure -> nowMs - failure.timeMs() >= AVOIDANCE_MS);
    return failures.stream().anyMatch(failure -> failure.key().equals(key));
  }

  /** Returns whether a descriptor may be requested now, and if so, counts it as requested. */
  boolean tryRequestDescriptor(long nowMs) {
    if (nowMs < nextRequestMs) {
      return false;
    }
    nextRequestMs = nowMs + DESCRIPTOR_REQUEST_SPACING_MS;
    return true;
  }
}
