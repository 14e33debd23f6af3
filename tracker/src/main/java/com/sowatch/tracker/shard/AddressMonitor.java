package com.sowatch.tracker.shard;

import com.sowatch.protocol.Endpoint;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps wildcard ports bound to the host's addresses, such as a floating one that comes and goes.
 */
final class AddressMonitor implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(AddressMonitor.class);
  private static final int SCAN_INTERVAL_MS = 1_000;

  private final List<ServingPort> ports;
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("address-monitor").daemon().factory());
  private Set<InetAddress> advertisedAddresses = Set.of();

  AddressMonitor(List<ServingPort> ports) {
    this.ports = ports.stream().filter(ServingPort::isWildcard).toList();
    if (!this.ports.isEmpty()) {
      scanAddresses();
      var _ =
          executor.scheduleWithFixedDelay(
              this::scanAddresses, SCAN_INTERVAL_MS, SCAN_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }
  }

  /** An advertised address may be local by a route alone, as 127.0.0.2 is. */
  synchronized void setAdvertisedEndpoints(List<Endpoint> endpoints) {
    Set<InetAddress> addresses =
        endpoints.stream()
            .map(endpoint -> endpoint.toSocketAddress().getAddress())
            .collect(Collectors.toSet());
    if (!ports.isEmpty() && !addresses.equals(advertisedAddresses)) {
      advertisedAddresses = addresses;
      scanAddresses();
    }
  }

  @Override
  public void close() {
    executor.close();
  }

  private synchronized void scanAddresses() {
    try {
      Set<InetAddress> addresses = new HashSet<>(advertisedAddresses);
      NetworkInterface.networkInterfaces()
          .flatMap(NetworkInterface::inetAddresses)
          // A route has no room for the scope that such an address needs.
          .filter(address -> !(address instanceof Inet6Address && address.isLinkLocalAddress()))
          .forEach(addresses::add);
      ports.forEach(port -> port.bindAddresses(addresses));
    } catch (SocketException | RuntimeException e) {
      LOGGER.warn("Cannot bind the local addresses: {}", e.toString());
    }
  }
}
