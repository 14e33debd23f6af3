package com.sowatch.alto;

import com.google.common.primitives.ImmutableIntArray;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The {@link Topology} of a {@link MapPair}. Groups are the indexes of the PIDs, and the last group
 * holds the unmapped addresses. Construction reads every cost, so do it off the serving threads.
 */
public final class MapTopology implements Topology {
  /** The PID and ISP name of the group of unmapped addresses. No PID can have this name. */
  public static final String UNMAPPED_NAME = "(unmapped)";

  /** Version 0: no PIDs, and every address is in group 0. */
  public static final MapTopology EMPTY = new MapTopology(0, MapPair.EMPTY);

  private final long version;
  private final MapPair maps;
  private final CostMatrix costs;
  private final int unmappedGroup;
  private final CostDefaults defaults;
  private final int[] localityCodes;
  private final ScoreBounds bounds;
  private final String[] ispNames;
  private final CostScale costScale;

  /** Derives the locality codes from the costs alone. */
  public MapTopology(long version, MapPair maps) {
    this(version, maps, ImmutableIntArray.copyOf(LocalityCodes.computeCodes(maps)));
  }

  /** Takes the codes from {@link #getLocalityCodes} of a topology of the same maps. */
  public MapTopology(long version, MapPair maps, ImmutableIntArray localityCodes) {
    this.version = version;
    this.maps = maps;
    this.costs = maps.costs();
    this.unmappedGroup = maps.network().getPidCount();
    this.defaults = new CostDefaults(costs);
    this.localityCodes = localityCodes.toArray();
    // Interned, because every reported delivery compares and hashes two of them.
    this.ispNames =
        maps.network().getPids().stream()
            .map(pid -> pid.getIspName().intern())
            .toArray(String[]::new);
    this.costScale = CostScale.measureCosts(costs, ispNames, defaults.getMissingCost());
    this.bounds = new ScoreBounds(costs, defaults, costScale, this.localityCodes);
  }

  /** Replaces the codes of {@code other} without measuring the costs again. */
  private MapTopology(MapTopology other, int[] localityCodes) {
    this.version = other.version;
    this.maps = other.maps;
    this.costs = other.costs;
    this.unmappedGroup = other.unmappedGroup;
    this.defaults = other.defaults;
    this.localityCodes = localityCodes;
    this.ispNames = other.ispNames;
    this.costScale = other.costScale;
    this.bounds = new ScoreBounds(costs, defaults, costScale, localityCodes);
  }

  /** Returns a builder without PIDs. */
  public static TopologyBuilder createBuilder() {
    return EMPTY.toBuilder();
  }

  /** Returns a builder for a later version, which shares the data that it leaves unchanged. */
  public TopologyBuilder toBuilder() {
    return new TopologyBuilder(this);
  }

  /**
   * Returns a later version. Its PIDs keep these locality codes while they still fit its costs,
   * because new codes move viewers between the partitions of every split title.
   */
  public MapTopology deriveVersion(long nextVersion, MapPair nextMaps) {
    int[] oldGroups = nextMaps.network().findGroupsIn(maps.network());
    // Prefixes have no part in the clustering.
    if (Arrays.equals(oldGroups, IntStream.range(0, unmappedGroup).toArray())
        && nextMaps.costType().equals(maps.costType())
        && nextMaps.costs().equals(costs)) {
      return new MapTopology(nextVersion, nextMaps, getLocalityCodes());
    }
    MapTopology next = new MapTopology(nextVersion, nextMaps);
    int[] codes = LocalityCodes.inheritCodes(localityCodes, oldGroups, nextMaps);
    return codes != null
            && !Arrays.equals(codes, next.localityCodes)
            && LocalityCodes.areCodesAdequate(codes, next)
        ? new MapTopology(next, codes)
        : next;
  }

  public ImmutableIntArray getLocalityCodes() {
    return ImmutableIntArray.copyOf(localityCodes);
  }

  public MapPair getMaps() {
    return maps;
  }

  @Override
  public long getVersion() {
    return version;
  }

  @Override
  public int getGroupCount() {
    return unmappedGroup + 1;
  }

  @Override
  public int findGroup(long addressHigh, long addressLow) {
    return maps.network().findGroup(addressHigh, addressLow);
  }

  @Override
  public float getCost(int sourceGroup, int viewerGroup) {
    if (sourceGroup == unmappedGroup || viewerGroup == unmappedGroup) {
      return defaults.getMissingCost();
    }
    float cost = costs.getCost(sourceGroup, viewerGroup);
    if (!Float.isNaN(cost)) {
      return cost;
    }
    return sourceGroup == viewerGroup
        ? defaults.getDiagonalCost(viewerGroup)
        : defaults.getMissingCost();
  }

  @Override
  public int touchCosts(int[] sourceGroups, int count, int viewerGroup) {
    return viewerGroup == unmappedGroup ? 0 : costs.touchCosts(sourceGroups, count, viewerGroup);
  }

  @Override
  public int findMinSharedBitCount(int viewerGroup, float scoreLimit) {
    return bounds.findMinSharedBitCount(viewerGroup, scoreLimit);
  }

  @Override
  public CostScale getCostScale() {
    return costScale;
  }

  @Override
  public int getLocalityCode(int group) {
    return localityCodes[group];
  }

  @Override
  public boolean hasSameLocations(Topology other) {
    return other instanceof MapTopology topology
        && Arrays.equals(localityCodes, topology.localityCodes)
        && maps.network().hasSameGroups(topology.maps.network());
  }

  @Override
  public String getGroupName(int group) {
    return group == unmappedGroup ? UNMAPPED_NAME : maps.network().getPidName(group);
  }

  @Override
  public String getIspName(int group) {
    return group == unmappedGroup ? UNMAPPED_NAME : ispNames[group];
  }
}
