package com.sowatch.replication.benchmark;

import java.util.Set;

/** Six nodes in three zones. Every group has a replica in each zone, and leaders are even. */
final class Placement {
  static final int NODE_COUNT = 6;

  private Placement() {}

  static int getLeaderId(int groupIndex) {
    return groupIndex % NODE_COUNT;
  }

  /** The first two groups of a leader share no follower, which is the worst case for coalescing. */
  static Set<Integer> getMemberIds(int groupIndex) {
    int successorId = getSuccessorId(groupIndex);
    return Set.of(getLeaderId(groupIndex), successorId, (successorId + 1) % NODE_COUNT);
  }

  static int getSuccessorId(int groupIndex) {
    return (groupIndex + (groupIndex / NODE_COUNT % 2 == 0 ? 1 : 4)) % NODE_COUNT;
  }
}
