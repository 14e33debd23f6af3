package com.sowatch.server.web;

import com.sowatch.admin.AdminClient;
import com.sowatch.http.HttpError;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.TrackerDirectory;
import com.sowatch.source.net.LogThrottle;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The only endpoints to which a gateway sends. It keeps them while no tracker answers. */
final class TrackerTable implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(TrackerTable.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  private final AdminClient admin;
  private final LogThrottle throttle = new LogThrottle();
  private final Thread thread = Thread.ofVirtual().unstarted(this::pollUntilInterrupted);
  private volatile Map<Endpoint, InetSocketAddress> addressesByEndpoint = Map.of();

  TrackerTable(AdminClient admin) {
    this.admin = admin;
    thread.start();
  }

  /** Returns true before the first directory, and while the trackers refuse the credential. */
  boolean isEmpty() {
    return addressesByEndpoint.isEmpty();
  }

  List<InetSocketAddress> listAddresses() {
    return List.copyOf(addressesByEndpoint.values());
  }

  @Nullable InetSocketAddress findAddress(Endpoint tracker) {
    return addressesByEndpoint.get(tracker);
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void pollUntilInterrupted() {
    try {
      while (true) {
        try {
          addressesByEndpoint = indexDirectory(admin.getDirectory());
        } catch (IOException e) {
          if (HttpError.findStatus(e) == 401) {
            addressesByEndpoint = Map.of();
          }
          if (!thread.isInterrupted() && throttle.tryAcquire()) {
            LOGGER.warn("Cannot read the trackers' directory: {}", e.getMessage());
          }
        }
        Thread.sleep(POLL_INTERVAL);
      }
    } catch (InterruptedException _) {
      LOGGER.debug("The polling of the directory has ended");
    }
  }

  /** A browser names trackers in its own address family, which the gateway may not have. */
  private static Map<Endpoint, InetSocketAddress> indexDirectory(TrackerDirectory directory) {
    Map<Endpoint, InetSocketAddress> addresses = new HashMap<>();
    for (List<Endpoint> replicas : directory.shardReplicas()) {
      replicas.forEach(replica -> addresses.put(replica, replica.toSocketAddress()));
    }
    for (TrackerDirectory.DualStackEndpoint endpoint : directory.dualStackEndpoints()) {
      addresses.put(endpoint.primary(), endpoint.primary().toSocketAddress());
      addresses.put(endpoint.alternate(), endpoint.primary().toSocketAddress());
    }
    return addresses;
  }
}
