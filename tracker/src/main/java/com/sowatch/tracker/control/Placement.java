package com.sowatch.tracker.control;

import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/**
 * The nodes of one Raft group.
 *
 * @param founderIds the members with which the group was created
 * @param replicaIds the intended members
 * @param leavingIds nodes that keep their replica until the group has confirmed {@code replicaIds}
 * @param isChanging whether that confirmation is outstanding
 */
public record Placement(
    String groupId,
    List<Integer> founderIds,
    List<Integer> replicaIds,
    List<Integer> leavingIds,
    boolean isChanging) {
  static final int REPLICA_COUNT = 3;

  static Placement foundGroup(String groupId, List<Integer> founderIds) {
    return new Placement(groupId, founderIds, founderIds, List.of(), false);
  }

  /** Returns the nodes that run a replica. */
  public List<Integer> getHostIds() {
    return Stream.concat(replicaIds.stream(), leavingIds.stream()).toList();
  }

  boolean isControlGroup() {
    return groupId.equals(Layout.CONTROL_GROUP_ID);
  }

  Placement startChange(Collection<Integer> newIds) {
    List<Integer> newLeavingIds = getHostIds().stream().filter(id -> !newIds.contains(id)).toList();
    return new Placement(groupId, founderIds, List.copyOf(newIds), newLeavingIds, true);
  }

  Placement finishChange() {
    return new Placement(groupId, founderIds, replicaIds, List.of(), false);
  }
}
