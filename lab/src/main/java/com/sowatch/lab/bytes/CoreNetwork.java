package com.sowatch.lab.bytes;

import com.sowatch.lab.cluster.JobGroup;
import com.sowatch.lab.workload.Geography;
import com.sowatch.launcher.NetworkNamespace;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/**
 * The network namespace that connects the ISPs. A packet arrives on {@code ispN}, passes the
 * inter-ISP links and the delay of {@code delayN}, and leaves through its host's downlink on {@code
 * ispM}. Packets for 127.0.0.1 are delivered here.
 */
final class CoreNetwork {
  /** The rate of the classes that exist only to carry a delay. */
  private static final double UNLIMITED_MBIT = 100_000;

  /** Bounds the packets that one delay holds. */
  static final int MAX_DELAYED_PACKET_COUNT = 30_000;

  /** A write runs the receiver's network stack too, so one thread saturates at about 70 viewers. */
  private static final int HOSTS_PER_DELAY_THREAD = 30;

  private final Topology topology;
  private final boolean hasNetem;

  CoreNetwork(Topology topology) throws IOException, InterruptedException {
    this.topology = topology;
    NetworkNamespace.enableForwarding();
    hasNetem = probeNetem();
  }

  boolean hasNetem() {
    return hasNetem;
  }

  /**
   * Connects the namespace of {@code processId}. A user-space delay runs as one of {@code jobs}.
   */
  void connectIsp(int isp, long processId, JobGroup jobs) throws IOException, InterruptedException {
    String device = "isp" + isp;
    String delayDevice = "delay" + isp;
    var commands = new Commands();
    commands.addIpCommand(
        "link add name %s type veth peer name %s netns %d", device, IspNetwork.DEVICE, processId);
    commands.addIpCommand("link set dev %s %s", device, NetworkNamespace.LINK_OPTIONS);
    if (hasNetem) {
      commands.addIpCommand("link add name %s type veth peer name return%d", delayDevice, isp);
      commands.addIpCommand("link set dev %s %s", delayDevice, NetworkNamespace.LINK_OPTIONS);
      commands.addIpCommand("link set dev return%d %s", isp, NetworkNamespace.LINK_OPTIONS);
    } else {
      int threadCount = Math.ceilDiv(topology.listLinks(isp).size() + 1, HOSTS_PER_DELAY_THREAD);
      for (int i = 0; i < threadCount; i++) {
        jobs.startDaemon(
            delayDevice, new DelayLine(new TunQueue(delayDevice), topology)::forwardPackets);
      }
      commands.addIpCommand(
          "link set dev %s txqueuelen %d up", delayDevice, MAX_DELAYED_PACKET_COUNT);
    }
    commands.addIpCommand(
        "route add default %s dev %s table %d", NetworkNamespace.NEXT_HOP, delayDevice, 100 + isp);
    commands.addIpCommand("rule add pref 10 iif %s lookup %d", device, 100 + isp);
    for (int group : topology.listGroups(isp)) {
      commands.addIpCommand(
          "route add %s %s dev %s",
          topology.formatPrefix(group), NetworkNamespace.NEXT_HOP, device);
    }
    commands.addShaper(device);
    for (Topology.AccessLink link : topology.listLinks(isp)) {
      commands.addLink(device, link.getClassId(), link.downlinkMbit());
      commands.addFilter(
          device, link.getClassId(), "match ip dst " + topology.formatAddress(link.peerId()));
    }
    addPaths(commands, delayDevice, isp);
    commands.runBatches();
  }

  /** Adds a class for each other ISP, and for each proximity within this one. */
  private void addPaths(Commands commands, String device, int isp) {
    record Route(Geography.Proximity proximity, int destinationIsp) {}
    Map<Route, Integer> classIds = new HashMap<>();
    commands.addShaper(device);
    for (int source : topology.listGroups(isp)) {
      for (int destination : topology.listGroups()) {
        var route =
            new Route(
                topology.geography.getProximity(source, destination),
                topology.geography.getIsp(destination));
        int classId =
            classIds.computeIfAbsent(
                route, _ -> addPath(commands, device, classIds.size() + 2, route.proximity()));
        commands.addFilter(
            device,
            classId,
            "match ip src %s match ip dst %s"
                .formatted(topology.formatPrefix(source), topology.formatPrefix(destination)));
      }
    }
  }

  private int addPath(
      Commands commands, String device, int classId, Geography.Proximity proximity) {
    double mbitPerSecond =
        proximity == Geography.Proximity.OTHER_ISP
            ? topology.world.scenario().network().interIspMbit()
            : UNLIMITED_MBIT;
    if (hasNetem) {
      commands.setRate(device, classId, mbitPerSecond);
      commands.addTcCommand(
          "qdisc add dev %s parent 1:%x netem limit %d delay %dus",
          device,
          classId,
          MAX_DELAYED_PACKET_COUNT,
          topology.geography.getRoundTripMs(proximity) * 500);
    } else {
      commands.addLink(device, classId, mbitPerSecond);
    }
    return classId;
  }

  private static boolean probeNetem() throws InterruptedException {
    try {
      NetworkNamespace.runCommand(
          "unshare", "--net", "tc", "qdisc", "add", "dev", "lo", "root", "netem");
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
