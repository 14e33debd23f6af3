package com.sowatch.client.logic;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.KeyFingerprint;
import com.sowatch.protocol.ServerAddress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The servers that a viewer asks without an assignment. It stays with one until that one fails. */
final class DirectServers {
  /** A server on the direct path. */
  record DirectSource(ServerAddress address) implements Source {
    @Override
    public long getSourceId() {
      return address.serverId();
    }

    @Override
    public Endpoint getEndpoint() {
      return address.endpoint();
    }

    @Override
    public boolean isServer() {
      return true;
    }

    @Override
    public @Nullable KeyFingerprint getKeyFingerprint() {
      return address.keyFingerprint();
    }
  }

  /** Short, because a descriptor is outdated for some seconds after servers have changed. */
  private static final int DESCRIPTOR_REQUEST_SPACING_MS = 2_000;

  private static final int AVOIDANCE_MS = 5_000;

  private record Failure(Endpoint endpoint, long timeMs) {}

  private List<ServerAddress> servers = List.of();
  private int index;
  private long nextRequestMs = Long.MIN_VALUE;
  private @Nullable SearchSchedule schedule;
  private int searchCount;

  /** The servers that were recently unreachable, whether listed or direct. */
  private List<Failure> failures = List.of();

  /** The servers that were slow or have lost a comparison, the least recent first. */
  private List<Endpoint> slowEndpoints = List.of();

  /** An empty list is ignored: failures of the old servers are what prompts the next descriptor. */
  void setServers(List<ServerAddress> newServers) {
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
        count < servers.size() && wasUnreachable(servers.get(index).endpoint(), nowMs);
        count++) {
      index = (index + 1) % servers.size();
    }
    return new DirectSource(servers.get(index));
  }

  /** Returns whether {@code source} was recently unreachable, and some direct server was not. */
  boolean hasBetterServer(Source source, long nowMs) {
    return wasUnreachable(source.getEndpoint(), nowMs)
        && servers.stream().anyMatch(server -> !wasUnreachable(server.endpoint(), nowMs));
  }

  /** Returns the server, other than {@code source}, that has not been slow for the longest. */
  @Nullable DirectSource selectAlternative(Source source) {
    return servers.stream()
        .filter(server -> !server.endpoint().equals(source.getEndpoint()))
        .min(Comparator.comparingInt(server -> slowEndpoints.indexOf(server.endpoint())))
        .map(DirectSource::new)
        .orElse(null);
  }

  void recordSlowServer(Source server) {
    slowEndpoints = new ArrayList<>(slowEndpoints);
    slowEndpoints.remove(server.getEndpoint());
    slowEndpoints.add(server.getEndpoint());
    if (slowEndpoints.size() > servers.size()) {
      slowEndpoints.remove(0);
    }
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
    if (failure == FailureKind.UNREACHABLE && !wasUnreachable(server.getEndpoint(), nowMs)) {
      failures = new ArrayList<>(failures);
      failures.add(new Failure(server.getEndpoint(), nowMs));
    }
    if (failure == FailureKind.SLOW) {
      recordSlowServer(server);
    }
    if (server instanceof DirectSource direct && direct.address().equals(servers.get(index))) {
      index = (index + 1) % servers.size();
    }
  }

  /** Makes {@code server}, which has answered a search, the current one. */
  void recordAnswer(DirectSource server) {
    index = Math.max(0, servers.indexOf(server.address()));
    failures = new ArrayList<>(failures);
    failures.removeIf(failure -> failure.endpoint().equals(server.getEndpoint()));
  }

  private boolean wasUnreachable(Endpoint endpoint, long nowMs) {
    if (failures.isEmpty()) {
      return false;
    }
    failures.removeIf(failure -> nowMs - failure.timeMs() >= AVOIDANCE_MS);
    return failures.stream().anyMatch(failure -> failure.endpoint().equals(endpoint));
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
