package com.sowatch.lab.bytes;

import com.sowatch.alto.Address;
import com.sowatch.alto.SyntheticNetwork;
import com.sowatch.lab.network.Arrivals;
import com.sowatch.lab.workload.Cluster;
import com.sowatch.lab.workload.Geography;
import com.sowatch.lab.workload.PeerIds;
import com.sowatch.lab.workload.ViewerProfile;
import com.sowatch.lab.workload.World;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.ServerAddress;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The ISPs, addresses and access links of a run. */
final class Topology {
  /**
   * A host's link to its ISP. An uplink of 0 is not limited, since it carries only requests and
   * ACKs.
   */
  record AccessLink(long peerId, double uplinkMbit, double downlinkMbit) {
    int getClassId() {
      return getClassId(peerId);
    }

    static int getClassId(long peerId) {
      return PeerIds.getSerial(peerId) + 1;
    }
  }

  final World world;
  final Geography geography;
  private final SyntheticNetwork network;
  private final List<Arrivals.Arrival> arrivals;
  private final Map<Integer, Integer> groupsByPrefix = new HashMap<>();
  private final int hostBitCount;

  Topology(World world) {
    this.world = world;
    geography = world.geography();
    network = geography.getNetwork();
    arrivals = Arrivals.listArrivals(world);
    // A prefix's length counts the bits of its IPv4-mapped form.
    hostBitCount = 128 - network.getIpv4Prefix(0).length();
    for (int group : listGroups()) {
      groupsByPrefix.put((int) network.getIpv4Prefix(group).low() >>> hostBitCount, group);
    }
  }

  /** Includes the hosting ISP if it has servers. */
  List<Integer> listIsps() {
    return listGroups().stream().map(geography::getIsp).distinct().toList();
  }

  List<Integer> listGroups() {
    return IntStream.range(0, network.getGroupCount()).boxed().toList();
  }

  List<Integer> listGroups(int isp) {
    return listGroups().stream().filter(group -> geography.getIsp(group) == isp).toList();
  }

  List<Arrivals.Arrival> listArrivals() {
    return arrivals;
  }

  List<Arrivals.Arrival> listArrivals(int isp) {
    return arrivals.stream().filter(arrival -> getIsp(arrival.plan().peerId()) == isp).toList();
  }

  List<Cluster> listClusters(int isp) {
    return world.servers().getClusters().stream()
        .filter(cluster -> geography.getIsp(cluster.location()) == isp)
        .toList();
  }

  List<AccessLink> listLinks(int isp) {
    List<AccessLink> links = new ArrayList<>();
    for (Cluster cluster : listClusters(isp)) {
      for (ServerAddress server : cluster.machines()) {
        links.add(new AccessLink(server.serverId(), cluster.uplinkMbit(), cluster.uplinkMbit()));
      }
    }
    for (Arrivals.Arrival arrival : listArrivals(isp)) {
      ViewerProfile profile = arrival.plan().profile();
      links.add(
          new AccessLink(arrival.plan().peerId(), profile.uplinkMbit(), profile.downlinkMbit()));
    }
    return links;
  }

  int getIsp(long peerId) {
    return geography.getIsp(PeerIds.getLocation(peerId));
  }

  InetAddress getAddress(long peerId) {
    Address address = network.getAddress(PeerIds.getLocation(peerId), PeerIds.getSerial(peerId));
    return new Endpoint(address.high(), address.low(), 0).toSocketAddress().getAddress();
  }

  String formatAddress(long peerId) {
    return getAddress(peerId).getHostAddress();
  }

  /** Returns an address in {@code group} that belongs to no host, and so has no access link. */
  InetAddress getProbeAddress(int group) {
    return getAddress(PeerIds.createId(0, false, group));
  }

  String formatPrefix(int group) {
    return network.getIpv4Prefix(group).toString();
  }

  /** Returns null if either IPv4 address is in no group. */
  Geography.@Nullable Proximity findProximity(int firstAddress, int secondAddress) {
    Integer first = groupsByPrefix.get(firstAddress >>> hostBitCount);
    Integer second = groupsByPrefix.get(secondAddress >>> hostBitCount);
    return first == null || second == null ? null : geography.getProximity(first, second);
  }
}
