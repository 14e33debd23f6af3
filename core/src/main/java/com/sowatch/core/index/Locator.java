package com.sowatch.core.index;

import com.sowatch.alto.Topology;
import com.sowatch.core.member.Member;
import com.sowatch.core.routing.LocalityKey;
import com.sowatch.protocol.Endpoint;

/** The active map, and members' locations on it, which are recomputed when next needed. */
public final class Locator {
  private Topology topology;
  private int locationsVersion = 1;

  public Locator(Topology topology) {
    this.topology = topology;
  }

  public Topology getTopology() {
    return topology;
  }

  /** Returns a number that changes whenever the group or key of any address may have changed. */
  public int getLocationsVersion() {
    return locationsVersion;
  }

  /** Returns whether locations changed. A change of costs alone touches no member. */
  public boolean setTopology(Topology next) {
    boolean haveLocationsChanged = !next.hasSameLocations(topology);
    if (haveLocationsChanged) {
      locationsVersion++;
    }
    topology = next;
    return haveLocationsChanged;
  }

  /** Brings the member's group and locality key up to date, and returns the group. */
  public int locateMember(Member member) {
    if (member.location.locationsVersion != locationsVersion) {
      Endpoint address = member.getAddress();
      member.location.group = topology.findGroup(address.addressHigh(), address.addressLow());
      member.location.localityKey =
          LocalityKey.computeKey(topology, member.location.group, member.peerId);
      member.location.locationsVersion = locationsVersion;
      member.index.isIndexKeyOutdated = true;
    }
    return member.location.group;
  }

  /** Returns the member's group with the low bits of the version that the group is valid for. */
  static int packLocation(Member member) {
    return (member.location.locationsVersion << Character.SIZE) | member.location.group;
  }

  /** Returns the group of {@code entry}, reading it only if {@code packedLocation} is outdated. */
  public int getGroup(int packedLocation, HolderIndex.Entry entry) {
    return packedLocation >>> Character.SIZE == (char) locationsVersion
        ? (char) packedLocation
        : locateMember(entry.holder);
  }

  public String findIspName(Member member) {
    return topology.getIspName(locateMember(member));
  }
}
