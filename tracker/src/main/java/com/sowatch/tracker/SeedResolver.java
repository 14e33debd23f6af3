package com.sowatch.tracker;

import com.google.common.net.HostAndPort;
import com.sowatch.protocol.Endpoint;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The seeds' current addresses. A dead tracker's name may have none, which must not stop others.
 */
final class SeedResolver {
  private static final Logger LOG = LoggerFactory.getLogger(SeedResolver.class);

  private final Map<Integer, String> seeds;
  private final Map<Integer, Endpoint> addresses = new ConcurrentHashMap<>();
  private final Map<Integer, Endpoint> confirmedAddresses = new ConcurrentHashMap<>();
  private final Set<Integer> unresolvedIds = ConcurrentHashMap.newKeySet();

  SeedResolver(Map<Integer, String> seeds) {
    this.seeds = seeds;
  }

  static HostAndPort parseSeed(String seed) {
    try {
      HostAndPort parsed = HostAndPort.fromString(seed);
      if (parsed.getHost().isBlank() || parsed.getPortOrDefault(0) == 0) {
        throw new IllegalArgumentException("no host or no port");
      }
      return parsed;
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("seeds has \"" + seed + "\"; expected HOST:PORT", e);
    }
  }

  static @Nullable Endpoint resolveSeed(String seed) {
    HostAndPort parsed = parseSeed(seed);
    var address = new InetSocketAddress(parsed.getHost(), parsed.getPort());
    return address.isUnresolved() ? null : Endpoint.fromSocketAddress(address);
  }

  /** Blocks on DNS. A name that no longer resolves keeps its last address. */
  void resolveSeeds() {
    seeds.forEach((nodeId, seed) -> {
      Endpoint address = resolveSeed(seed);
      if (address != null) {
        addresses.put(nodeId, address);
        unresolvedIds.remove(nodeId);
      } else if (unresolvedIds.add(nodeId)) {
        LOG.warn("cannot resolve {}, the address of node {} in seeds; trying again", seed, nodeId);
      }
    });
  }

  /**
   * Returns a node's seed address, so that an operator can move every tracker at once. A seed that
   * the cluster has confirmed follows {@code clusterAddress} from then on, because a running
   * tracker does not read corrections to its seeds.
   */
  @Nullable Endpoint selectAddress(int nodeId, @Nullable Endpoint clusterAddress) {
    Endpoint address = addresses.get(nodeId);
    if (address != null && address.equals(clusterAddress)) {
      confirmedAddresses.put(nodeId, address);
    }
    Endpoint confirmedAddress = confirmedAddresses.get(nodeId);
    if (address != null && (clusterAddress == null || confirmedAddress == null)) {
      return address;
    }
    // A name may change before its tracker moves, so connection attempts try both addresses.
    boolean hasNameChanged = address != null && !address.equals(confirmedAddress);
    return hasNameChanged && ThreadLocalRandom.current().nextBoolean() ? address : clusterAddress;
  }
}
