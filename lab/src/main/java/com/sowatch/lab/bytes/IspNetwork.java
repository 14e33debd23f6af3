package com.sowatch.lab.bytes;

import com.sowatch.lab.workload.Geography;
import java.io.IOException;
import java.util.List;

/**
 * The network namespace of one ISP. Every packet of its hosts leaves through their uplinks on one
 * device, also if it is for a host in the same namespace. 127.0.0.1 leads to the core's services.
 */
final class IspNetwork {
  static final String DEVICE = "access";

  private final Topology topology;

  /** The core must have created {@link #DEVICE}. */
  IspNetwork(Topology topology, int isp) throws IOException, InterruptedException {
    this.topology = topology;
    Commands.allowLocalAddresses();
    Commands.setKernelParameter("conf/" + DEVICE + "/rp_filter", 0);
    List<Integer> groups = topology.listGroups(isp);
    var commands = new Commands();
    commands.addIpCommand("link set dev lo up");
    commands.addIpCommand("link set dev %s %s", DEVICE, Topology.LINK_OPTIONS);
    commands.addIpCommand(
        "address add %s/32 dev %s",
        topology.getProbeAddress(groups.getFirst()).getHostAddress(), DEVICE);
    for (int group : groups) {
      commands.addIpCommand("route add local %s dev lo", topology.formatPrefix(group));
    }
    commands.addIpCommand("route add default %s dev %s table 100", Topology.NEXT_HOP, DEVICE);
    commands.addIpCommand("rule add pref 20 iif lo lookup 100");
    commands.addIpCommand("rule add pref 30 lookup local");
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
  }

  void setUplink(long peerId, double mbitPerSecond) throws IOException, InterruptedException {
    var commands = new Commands();
    commands.setRate(DEVICE, Topology.AccessLink.getClassId(peerId), mbitPerSecond);
    commands.runBatches();
  }

  /** Drops what the host sends from its upload port, so that connections to it time out. */
  void blockUploads(long peerId) throws IOException, InterruptedException {
    dropPackets(peerId, "ipproto 6 sport " + Geography.SOURCE_PORT);
  }

  /** Drops everything that the host sends, as if it had lost power. */
  void disconnectHost(long peerId) throws IOException, InterruptedException {
    dropPackets(peerId, "");
  }

  private void dropPackets(long peerId, String selector) throws IOException, InterruptedException {
    var commands = new Commands();
    commands.addIpCommand(
        "rule add pref 10 iif lo from %s %s blackhole", topology.formatAddress(peerId), selector);
    commands.runBatches();
  }
}
