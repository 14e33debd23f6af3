package com.sowatch.client.logic;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.ServerAddress;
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
  }

  private static final int DESCRIPTOR_REQUEST_SPACING_MS = 5_000;

  /** A descriptor may name hundreds of servers, and each silent one costs a connect timeout. */
  private static final int MAX_UNREACHABLE_COUNT = 2;

  private List<ServerAddress> servers = List.of();
  private int index;
  private int unreachableCount;

  /** Where the search continues if the first server of a new descriptor fails too. */
  private int resumeIndex;

  private long nextRequestMs = Long.MIN_VALUE;

  /** An empty list is ignored: failures of the old servers are what prompts the next descriptor. */
  void setServers(List<ServerAddress> newServers) {
    if (!newServers.isEmpty() && !newServers.equals(servers)) {
      servers = newServers;
      // The account service does not know which servers only this viewer cannot reach.
      resumeIndex = unreachableCount == 0 ? 0 : Math.max(resumeIndex, index);
      index = 0;
    }
  }

  @Nullable Source selectServer() {
    return servers.isEmpty() ? null : new DirectSource(servers.get(index));
  }

  /** Moves to the next server. Returns whether it is time to ask for a new descriptor. */
  boolean recordFailure(Source server, @Nullable FailureKind failure, long nowMs) {
    if (servers.isEmpty() || servers.get(index).serverId() != server.getSourceId()) {
      return false;
    }
    index = Math.max(index + 1, resumeIndex) % servers.size();
    resumeIndex = 0;
    unreachableCount += failure == FailureKind.UNREACHABLE ? 1 : 0;
    return (index == 0 || unreachableCount >= MAX_UNREACHABLE_COUNT) && tryRequestDescriptor(nowMs);
  }

  /** A piece has arrived, from any source. */
  void recordSuccess() {
    unreachableCount = 0;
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
