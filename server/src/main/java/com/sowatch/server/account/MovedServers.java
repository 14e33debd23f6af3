package com.sowatch.server.account;

import com.sowatch.admin.CatalogueEntry;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.ServerAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.function.LongSupplier;

/**
 * The addresses that servers have taken during a tracker outage, as other servers report them. Any
 * holder of the access keys can make such a report, so it counts only if the server's known key
 * answers there, and not at its previous address. Thread-safe.
 */
final class MovedServers {
  private static final int CHECK_INTERVAL_MS = 5_000;
  private static final int MAX_REPORT_COUNT = 10_000;

  private final BiPredicate<ServerAddress, CatalogueEntry> isAnswering;
  private final LongSupplier clockMs;
  private final Map<Long, Endpoint> reportedEndpointsById = new ConcurrentHashMap<>();
  private final Map<ServerAddress, Long> checkTimesMs = new ConcurrentHashMap<>();
  private final Map<ServerAddress, ServerAddress> newAddressesByOld = new ConcurrentHashMap<>();

  /**
   * {@code isAnswering} blocks for a request on a connection that is pinned to the server's key.
   */
  MovedServers(BiPredicate<ServerAddress, CatalogueEntry> isAnswering, LongSupplier clockMs) {
    this.isAnswering = isAnswering;
    this.clockMs = clockMs;
  }

  void recordReports(Map<Long, Endpoint> endpointsById) {
    if (reportedEndpointsById.size() < MAX_REPORT_COUNT) {
      reportedEndpointsById.putAll(endpointsById);
    }
  }

  /** Applies the verified moves, and starts the due checks without waiting for them. */
  List<ServerAddress> updateAddresses(List<ServerAddress> servers, CatalogueEntry entry) {
    return reportedEndpointsById.isEmpty()
        ? servers
        : servers.stream().map(server -> updateAddress(server, entry)).toList();
  }

  /** Call it while the catalogue is current. */
  void discardResults() {
    if (!reportedEndpointsById.isEmpty()) {
      reportedEndpointsById.clear();
      checkTimesMs.clear();
      newAddressesByOld.clear();
    }
  }

  private ServerAddress updateAddress(ServerAddress server, CatalogueEntry entry) {
    Endpoint reported = reportedEndpointsById.get(server.serverId());
    // A dual-stack server has an entry for each family, and announces one address.
    if (reported == null || reported.getFamily() != server.endpoint().getFamily()) {
      return server;
    }
    ServerAddress current = newAddressesByOld.getOrDefault(server, server);
    if (!reported.equals(current.endpoint())) {
      var candidate = new ServerAddress(server.serverId(), reported, server.keyFingerprint());
      long nowMs = clockMs.getAsLong();
      checkTimesMs.compute(
          server,
          (_, checkMs) -> {
            if (checkMs != null && nowMs < checkMs + CHECK_INTERVAL_MS) {
              return checkMs;
            }
            Thread.startVirtualThread(() -> {
              if (!isAnswering.test(current, entry) && isAnswering.test(candidate, entry)) {
                newAddressesByOld.put(server, candidate);
              }
            });
            return nowMs;
          });
    }
    return current;
  }
}
