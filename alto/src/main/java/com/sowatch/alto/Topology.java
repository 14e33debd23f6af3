package com.sowatch.alto;

/**
 * One immutable version of a network map and its cost map, as ranking reads it. All methods are
 * thread-safe, allocate nothing and take constant or logarithmic time.
 *
 * <p>A group is the index of a PID. Indexes are valid only for versions with {@link
 * #hasSameLocations the same locations}.
 */
public interface Topology {
  /** Returns Sowatch's own counter for the pair of maps. Version 0 is the map without PIDs. */
  long getVersion();

  /** Returns the number of groups, including the group of unmapped addresses. At most 65,535. */
  int getGroupCount();

  /**
   * Returns the group of an IPv6 or IPv4-mapped address by longest-prefix match. An address that no
   * prefix covers gets the group of unmapped addresses.
   */
  int findGroup(long addressHigh, long addressLow);

  /**
   * Returns the finite, non-negative cost of sending from {@code sourceGroup} to {@code
   * viewerGroup}, with the documented default where the map defines none. The costs for one {@code
   * viewerGroup} are contiguous in memory.
   */
  float getCost(int sourceGroup, int viewerGroup);

  /**
   * Brings the costs from the first {@code count} of {@code sourceGroups} into the CPU's caches.
   * The caller stores the meaningless result, so that the compiler keeps the reads.
   */
  default int touchCosts(int[] sourceGroups, int count, int viewerGroup) {
    return 0;
  }

  /**
   * Returns how many leading bits a group's {@link #getLocalityCode code} must share with that of
   * {@code viewerGroup} for its {@link #getCostScale scaled} cost to be below {@code scoreLimit}.
   * The result exceeds 32 if no group's is.
   */
  default int findMinSharedBitCount(int viewerGroup, float scoreLimit) {
    return 0;
  }

  /** Returns the conversion that makes prices independent of the unit of the map. */
  CostScale getCostScale();

  /**
   * Returns the path of {@code group} in a binary hierarchy derived from the costs, most
   * significant bit first. Groups that share a longer prefix are closer: the groups of a metro, and
   * those of an ISP, are each exactly the groups under some prefix. Cost changes keep the codes
   * unless they no longer fit the costs.
   */
  int getLocalityCode(int group);

  /**
   * Returns whether every address has the same group and locality code in {@code other}. Takes
   * about 1 ms at most.
   */
  boolean hasSameLocations(Topology other);

  /** Returns the PID name of {@code group}. */
  String getGroupName(int group);

  /** Returns the name of the ISP that {@code group} belongs to. */
  String getIspName(int group);
}
