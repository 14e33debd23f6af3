package com.sowatch.lab.network;

import com.sowatch.lab.workload.PeerIds;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A group's running hosts. Their serials are dense, so a lookup reads one array element. */
final class HostTable {
  private final int groupCount;
  private @Nullable Host[] hosts = new Host[0];

  HostTable(int groupCount) {
    this.groupCount = groupCount;
  }

  void addHost(Host host) {
    int index = getIndex(host.peerId);
    if (index >= hosts.length) {
      hosts = Arrays.copyOf(hosts, 2 * index + 1);
    }
    hosts[index] = host;
  }

  void removeHost(Host host) {
    hosts[getIndex(host.peerId)] = null;
  }

  @Nullable Host findHost(long peerId) {
    Host host = findBySerial(peerId);
    return host != null && host.peerId == peerId ? host : null;
  }

  /** Returns the only host that can have {@code peerId}, without reading it. */
  @Nullable Host findBySerial(long peerId) {
    int index = getIndex(peerId);
    return index >= 0 && index < hosts.length ? hosts[index] : null;
  }

  private int getIndex(long peerId) {
    return PeerIds.getSerial(peerId) / groupCount;
  }
}
