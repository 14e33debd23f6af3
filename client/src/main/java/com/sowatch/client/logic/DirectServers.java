package com.sowatch.client.logic;

import com.sowatch.protocol.Endpoint;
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

  private List<ServerAddress> servers = List.of();
  private int index;
  private long nextRequestMs = Long.MIN_VALUE;

  /** An empty list is ignored: failures of the old servers are what prompts the next descriptor. */
  void setServers(List<ServerAddress> newServers) {
    if (!newServers.isEmpty() && !newServers.equals(servers)) {
      servers = newServers;
      index = 0;
    }
  }

  @Nullable Source selectServer() {
    return servers.isEmpty() ? null : new DirectSource(servers.get(index));
  }

  /** Moves to the next server. Returns whether it is time to ask for a new descriptor. */
  boolean recordFailure(Source server, long nowMs) {
    if (servers.isEmpty() || servers.get(index).serverId() != server.getSourceId()) {
      return false;
    }
    index = (index + 1) % servers.size();
    return index == 0 && tryRequestDescriptor(nowMs);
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
