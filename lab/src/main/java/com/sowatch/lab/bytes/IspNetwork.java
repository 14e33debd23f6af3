package com.sowatch.lab.bytes;

import com.sowatch.lab.network.Arrivals;
import com.sowatch.launcher.HomeNetworks;
import com.sowatch.launcher.HomeRouter;
import com.sowatch.launcher.NetworkNamespace;
import com.sowatch.launcher.RouterKind;
import java.io.IOException;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The network namespace of one ISP. Every packet of its hosts leaves through their uplinks on one
 * device, also if it is for a host in the same namespace. 127.0.0.1 leads to the core's services. A
 * viewer's router, if it has one, is between its sockets and its uplink.
 */
final class IspNetwork {
  static final String DEVICE = "access";

  private final Topology topology;
  private final Map<Long, HomeRouter> routersByPeerId = new HashMap<>();

  /** The core must have created {@link #DEVICE}. */
  IspNetwork(Topology topology, int isp) throws IOException, InterruptedException {
    this.topology = topology;
    List<Integer> groups = topology.listGroups(isp);
    var commands = new Commands();
    commands.addIpCommand("link set dev %s %s", DEVICE, NetworkNamespace.LINK_OPTIONS);
    commands.addIpCommand(
        "address add %s/32 dev %s",
        topology.getProbeAddress(groups.getFirst()).getHostAddress(), DEVICE);
    for (int group : groups) {
      commands.addIpCommand("route add local %s dev lo", topology.formatPrefix(group));
    }
    commands.addIpCommand(
        "route add default %s dev %s table 100", NetworkNamespace.NEXT_HOP, DEVICE);
    commands.addIpCommand("rule add pref 20 iif lo lookup 100");
    commands.addIpCommand(
        "rule add pref 22 iif %s lookup %d", DEVICE, HomeNetworks.PUBLIC_ROUTE_TABLE);
    commands.addIpCommand("rule add pref 24 iif %s lookup local", DEVICE);
    commands.addIpCommand("rule add pref 26 to %s lookup local", HomeNetworks.PRIVATE_PREFIX);
    commands.addIpCommand("rule add pref 30 lookup 100");
    commands.addIpCommand("rule del pref 0");
    commands.addShaper(DEVICE);
    for (Topology.AccessLink link : topology.listLinks(isp)) {
      if (link.uplinkMbit() > 0) {
        commands.addLink(DEVICE, link.getClassId(), link.uplinkMbit());
        commands.addFilter(
            DEVICE, link.getClassId(), "match ip src " + topology.formatAddress(link.peerId()));
      }
    }
    commands.runBatches();
    addRouters(isp);
    dropFailedPairs(isp);
  }

  /** Returns the address of a viewer's sockets, which is private if the viewer has a router. */
  InetAddress getLocalAddress(long peerId) {
    HomeRouter router = routersByPeerId.get(peerId);
    return router == null ? topology.getAddress(peerId) : router.getPrivateAddress(0);
  }

  void setUplink(long peerId, double mbitPerSecond) throws IOException, InterruptedException {
    var commands = new Commands();
    commands.setRate(DEVICE, Topology.AccessLink.getClassId(peerId), mbitPerSecond);
    commands.runBatches();
  }

  /** Drops everything that the host sends, as if it had lost power. */
  void disconnectHost(long peerId) throws IOException, InterruptedException {
    var commands = new Commands();
    commands.addIpCommand(
        "rule add pref 10 iif lo from %s blackhole", getLocalAddress(peerId).getHostAddress());
    commands.runBatches();
  }

  private void addRouters(int isp) throws IOException, InterruptedException {
    var homes = new HomeNetworks();
    for (Arrivals.Arrival arrival : topology.listArrivals(isp)) {
      long peerId = arrival.plan().peerId();
      RouterKind kind = topology.geography.getRouters().getKind(peerId);
      if (kind != RouterKind.OPEN && !routersByPeerId.containsKey(peerId)) {
        routersByPeerId.put(peerId, homes.addRouter(kind, topology.getAddress(peerId)));
      }
    }
  }

  /** Drops on arrival, because a local sender would get an error for a drop on departure. */
  private void dropFailedPairs(int isp) throws IOException, InterruptedException {
    List<String> pairs = new ArrayList<>();
    for (Arrivals.Arrival sender : topology.listArrivals()) {
      long senderId = sender.plan().peerId();
      for (Arrivals.Arrival recipient : topology.listArrivals(isp)) {
        long recipientId = recipient.plan().peerId();
        if (topology.geography.getRouters().isFailedPair(senderId, recipientId)) {
          pairs.add(topology.formatAddress(senderId) + " . " + topology.formatAddress(recipientId));
        }
      }
    }
    if (!pairs.isEmpty()) {
      NetworkNamespace.runWithInput(
          """
          table ip failed_pairs {
            chain prerouting {
              type filter hook prerouting priority filter
              iifname "%s" ip saddr . ip daddr { %s } drop
            }
          }
          """
              .formatted(DEVICE, String.join(", ", pairs)),
          "nft",
          "-f",
          "-");
    }
  }
}
