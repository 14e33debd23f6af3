package com.sowatch.core;

import com.sowatch.alto.Topology;
import com.sowatch.protocol.Endpoint;

/** The active map, and members' locations on it, which are recomputed when next needed. */
final class Locator {
  private Topology topology;
  private int locationsVersion = 1;

  Locator(Topology topology) {
    this.topology = topology;
  }

  Topology getTopology() {
    return topology;
  }

  /** Returns a number that changes whenever the group or key of any address may have changed. */
  int getLocationsVersion() {
    return locationsVersion;
  }

  /** Returns whether locations changed. A change of costs alone touches no member. */
  boolean setTopology(Topology next) {
    boolean haveLocationsChanged = !next.hasSameLocations(topology);
    if (haveLocationsChanged) {
      locationsVersion++;
    }
    topology = next;
    return haveLocationsChanged;
  }

  /** Brings the member's group and locality key up to date, and returns the group. */
  int locateMember(Member member) {
    if (member.locationsVersion != locationsVersion) {
      Endpoint address = member.getSender().getAddress();
      member.group = topology.findGroup(address.addressHigh(), address.addressLow());
      member.localityKey = LocalityKey.computeKey(topology, member.group, member.peerId);
      member.locationsVersion = locationsVersion;
      member.isIndexKeyOutdated = true;
    }
    return member.group;
  }

  /** Returns the member's group with the low bits of the version that the group is valid for. */
  static int packLocation(Member member) {
    return (member.locationsVersion << Character.SIZE) | member.group;
  }

  /** Returns the group of {@code entry}, reading it only if {@code packedLocation} is outdated. */
  int getGroup(int packedLocation, HolderIndex.Entry entry) {
    return packedLocation >>> Character.SIZE == (char) locationsVersion
        ? (char) packedLocation
        : locateMember(entry.holder);
  }
}
