package com.sowatch.server.account;

import com.sowatch.admin.CatalogueEntry;
import com.sowatch.protocol.ServerAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.ToLongBiFunction;

/**
 * Moves servers with a free slot to the front of a long descriptor while no tracker does. A viewer
 * rarely repeats its request to an overloaded server after the first {@link #GROUP_SIZE}. Each
 * server is asked at most once in {@link #INTERVAL_MS}, for all titles. Thread-safe.
 */
final class ServerLoadProbe {
  static final int GROUP_SIZE = 64;
  static final int INTERVAL_MS = 1_500;
  private static final int SILENT_INTERVAL_MS = 10_000;

  /** No further group is probed once this many servers have a free slot. */
  private static final int SUFFICIENT_FREE_COUNT = 8;

  private record Load(boolean hasFreeSlot, long nextProbeMs) {}

  private final ToLongBiFunction<ServerAddress, CatalogueEntry> loadFetcher;
  private final LongSupplier clockMs;
  private final Map<ServerAddress, Load> loadsByServer = new ConcurrentHashMap<>();

  /** {@code loadFetcher} blocks for a server's load in percent, and throws after a timeout. */
  ServerLoadProbe(
      ToLongBiFunction<ServerAddress, CatalogueEntry> loadFetcher, LongSupplier clockMs) {
    this.loadFetcher = loadFetcher;
    this.clockMs = clockMs;
  }

  /** Sorts stably by the latest answers, and starts the due probes without waiting for them. */
  List<ServerAddress> sortServers(List<ServerAddress> servers, CatalogueEntry entry) {
    if (servers.size() <= GROUP_SIZE) {
      return servers;
    }
    long nowMs = clockMs.getAsLong();
    List<ServerAddress> sorted = new ArrayList<>(servers.size());
    List<ServerAddress> others = new ArrayList<>();
    int index = 0;
    while (index < servers.size() && sorted.size() < SUFFICIENT_FREE_COUNT) {
      int endIndex = Math.min(servers.size(), index + GROUP_SIZE);
      for (ServerAddress server : servers.subList(index, endIndex)) {
        Load load = loadsByServer.get(server);
        (load == null || load.hasFreeSlot ? sorted : others).add(server);
        if (load == null || nowMs >= load.nextProbeMs) {
          startProbe(server, entry, nowMs);
        }
      }
      index = endIndex;
    }
    sorted.addAll(others);
    sorted.addAll(servers.subList(index, servers.size()));
    return sorted;
  }

  /** Call it while the catalogue is current. */
  void discardResults() {
    if (!loadsByServer.isEmpty()) {
      loadsByServer.clear();
    }
  }

  private void startProbe(ServerAddress server, CatalogueEntry entry, long nowMs) {
    loadsByServer.compute(
        server,
        (_, old) -> {
          if (old != null && nowMs < old.nextProbeMs) {
            return old;
          }
          Thread.startVirtualThread(
              () -> loadsByServer.put(server, fetchLoad(server, entry, nowMs)));
          // A server counts as free until its first answer, so that no further group is probed.
          return new Load(old == null || old.hasFreeSlot, Long.MAX_VALUE);
        });
  }

  private Load fetchLoad(ServerAddress server, CatalogueEntry entry, long startMs) {
    try {
      return new Load(loadFetcher.applyAsLong(server, entry) < 100, startMs + INTERVAL_MS);
    } catch (RuntimeException _) {
      return new Load(false, startMs + SILENT_INTERVAL_MS);
    }
  }
}
