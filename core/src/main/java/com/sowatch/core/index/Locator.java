package com.sowatch.core.index;

import com.sowatch.alto.Topology;
import com.sowatch.core.flat.IntColumn;
import com.sowatch.core.flat.Rows;
import com.sowatch.core.member.MemberLayout;
import com.sowatch.core.member.Members;
import com.sowatch.core.routing.LocalityKey;
import com.sowatch.protocol.Endpoint;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/** The active map, and members' locations on it, which are recomputed when next needed. */
public final class Locator {
  /** A column of this many bits can hold any locations version, and 0, which is none. */
  static final int VERSION_BITS = 16;

  static final int GROUP_BITS = 16;

  private static final IntColumn VERSION = MemberLayout.LOCATOR.addInt(VERSION_BITS);
  private static final IntColumn GROUP = MemberLayout.LOCATOR.addInt(GROUP_BITS);

  private final Rows rows;
  private final Members members;
  private final Map<String, Integer> ispIdsByName = new HashMap<>();
  private Topology topology;
  private int[] ispIdsByGroup;
  private int locationsVersion = 1;

  public Locator(Rows rows, Members members, Topology topology) {
    this.rows = rows;
    this.members = members;
    this.topology = topology;
    ispIdsByGroup = numberIsps(topology);
  }

  public Topology getTopology() {
    return topology;
  }

  /** Returns whether locations changed. A change of costs alone touches no member. */
  public boolean setTopology(Topology next) {
    boolean haveLocationsChanged = !next.hasSameLocations(topology);
    if (haveLocationsChanged) {
      locationsVersion = locationsVersion % ((1 << VERSION_BITS) - 1) + 1;
    }
    topology = next;
    ispIdsByGroup = numberIsps(next);
    return haveLocationsChanged;
  }

  /** Returns the member's group on the active map. */
  public int locateMember(int member) {
    if (rows.get(member, VERSION) != locationsVersion) {
      Endpoint address = members.getEndpoint(member, 0);
      rows.set(member, GROUP, topology.findGroup(address.addressHigh(), address.addressLow()));
      rows.set(member, VERSION, locationsVersion);
    }
    return rows.get(member, GROUP);
  }

  /** Call when the member's address has changed. */
  public void forgetLocation(int member) {
    rows.set(member, VERSION, 0);
  }

  public long findLocalityKey(int member) {
    return LocalityKey.computeKey(topology, locateMember(member), members.getPeerId(member));
  }

  /** Returns a number from 0 that stands for the name of the member's ISP throughout the term. */
  public int findIspId(int member) {
    return getIspId(locateMember(member));
  }

  public int getIspId(int group) {
    return ispIdsByGroup[group];
  }

  /** Brings the cost between two members into the cache. An outdated group may be off the map. */
  public int touchCost(int source, int viewer) {
    return rows.get(source, VERSION) == locationsVersion
            && rows.get(viewer, VERSION) == locationsVersion
        ? (int) topology.getCost(rows.get(source, GROUP), rows.get(viewer, GROUP))
        : 0;
  }

  /** Returns a number that changes whenever the group or key of any address may have changed. */
  int getLocationsVersion() {
    return locationsVersion;
  }

  private int[] numberIsps(Topology map) {
    return IntStream.range(0, map.getGroupCount())
        .map(group -> ispIdsByName.computeIfAbsent(map.getIspName(group), _ -> ispIdsByName.size()))
        .toArray();
  }
}
