package com.sowatch.server.account;

import com.sowatch.admin.CatalogueEntry;
import com.sowatch.protocol.ServerAddress;
import java.util.ArrayList;
import java.util.Comparator;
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

  /** No further server is probed once this many servers have a free slot. */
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
    long nowMs = clockMs.getAsLong();
    if (servers.size() <= GROUP_SIZE
        || hasSufficientFreeServers(servers.subList(0, GROUP_SIZE), entry, nowMs)) {
      return servers;
    }
    List<ServerAddress> sorted = new ArrayList<>(servers.size());
    List<ServerAddress> others = new ArrayList<>();
    int index = 0;
    while (index < servers.size() && sorted.size() < SUFFICIENT_FREE_COUNT) {
      int endIndex = Math.min(servers.size(), index + GROUP_SIZE);
      for (ServerAddress server : servers.subList(index, endIndex)) {
        (checkFreeSlot(server, entry, nowMs) ? sorted : others).add(server);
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

  /** Asks in one order for all descriptors, so that they share a small part of an idle fleet. */
  private boolean hasSufficientFreeServers(
      List<ServerAddress> group, CatalogueEntry entry, long nowMs) {
    List<ServerAddress> ordered = new ArrayList<>(group);
    // A hash, since ids may follow locations.
    ordered.sort(Comparator.comparingLong(server -> server.serverId() * 0x9e3779b97f4a7c15L));
    int freeCount = 0;
    for (ServerAddress server : ordered) {
      if (checkFreeSlot(server, entry, nowMs) && ++freeCount == SUFFICIENT_FREE_COUNT) {
        return true;
      }
    }
    return false;
  }

  /** Returns the latest answer, and starts a probe if one is due. */
  private boolean checkFreeSlot(ServerAddress server, CatalogueEntry entry, long nowMs) {
    Load load = loadsByServer.get(server);
    if (load == null || nowMs >= load.nextProbeMs) {
      startProbe(server, entry, nowMs);
    }
    return load == null || load.hasFreeSlot;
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
