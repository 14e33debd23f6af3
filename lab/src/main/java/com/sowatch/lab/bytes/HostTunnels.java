package com.sowatch.lab.bytes;

import com.sowatch.lab.cluster.HostSettings;
import com.sowatch.launcher.NetworkNamespace;
import com.sowatch.protocol.Endpoint;
import java.io.IOException;

/**
 * Joins this machine's core namespace to those of the other machines, with a VXLAN device for each.
 * A packet enters a tunnel after its inter-ISP link and its delay. 127.0.0.1 leads to host 0.
 */
final class HostTunnels {
  private final Job job;
  private final HostSettings.Sharing sharing;

  HostTunnels(Job job, HostSettings.Sharing sharing) {
    this.job = job;
    this.sharing = sharing;
  }

  void connectHosts(Topology topology) throws IOException, InterruptedException {
    var commands = new Commands();
    commands.addIpCommand("address add %s/32 dev lo", formatCoreAddress(sharing.hostIndex()));
    for (int host = 0; host < sharing.addresses().size(); host++) {
      if (host != sharing.hostIndex()) {
        String device = createDevice(host);
        commands.addIpCommand(
            "link set dev %s address %s up", device, formatMacAddress(sharing.hostIndex()));
        commands.addIpCommand(
            "neighbor add %s lladdr %s dev %s",
            NetworkNamespace.GATEWAY, formatMacAddress(host), device);
        commands.addIpCommand(
            "route add %s %s dev %s", formatCoreAddress(host), NetworkNamespace.NEXT_HOP, device);
      }
    }
    for (int group : topology.listGroups()) {
      int host = job.findHost(topology.geography.getIsp(group));
      if (host != sharing.hostIndex()) {
        commands.addIpCommand(
            "route add %s %s dev %s",
            topology.formatPrefix(group), NetworkNamespace.NEXT_HOP, getDeviceName(host));
      }
    }
    if (sharing.hostIndex() != 0) {
      commands.addIpCommand("address del 127.0.0.1/8 dev lo");
      commands.addIpCommand(
          "route add 127.0.0.1 %s dev %s src %s",
          NetworkNamespace.NEXT_HOP, getDeviceName(0), formatCoreAddress(sharing.hostIndex()));
      commands.addIpCommand("rule add pref 5 to 127.0.0.1 lookup main");
    }
    commands.runBatches();
  }

  /** The device is in this namespace, but its UDP socket is in the launcher's. */
  private String createDevice(int host) throws IOException, InterruptedException {
    String device = getDeviceName(host);
    Endpoint remote = sharing.addresses().get(host);
    int pairId = Math.min(host, sharing.hostIndex()) << 8 | Math.max(host, sharing.hostIndex());
    // The kernel may take minutes to remove the devices of an earlier run, which hold their ids.
    int networkId = (job.runId().hashCode() ^ pairId) & 0xff_ffff;
    NetworkNamespace.runCommand(
        ("nsenter --target %d --net ip link add name %s netns %d type vxlan id %d remote %s"
                + " dstport %d nolearning")
            .formatted(
                job.launcherProcessId(),
                device,
                ProcessHandle.current().pid(),
                networkId,
                remote.toSocketAddress().getAddress().getHostAddress(),
                remote.port())
            .split(" "));
    return device;
  }

  private static String getDeviceName(int host) {
    return "host" + host;
  }

  private static String formatCoreAddress(int host) {
    return "198.18.1." + (host + 1);
  }

  /** VXLAN drops a frame that has the receiving device's address as its source. */
  private static String formatMacAddress(int host) {
    return "02:00:00:00:01:%02x".formatted(host);
  }
}
