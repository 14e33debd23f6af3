package com.sowatch.alto;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The difference between two pairs of maps. PIDs are matched by name; groups are the new map's. */
public final class MapDiff {
  /** Receives a cost that differs. Either value may be {@link CostMatrix#UNDEFINED}. */
  @FunctionalInterface
  public interface CostChangeConsumer {
    void acceptChange(int sourceGroup, int destinationGroup, float oldCost, float newCost);
  }

  private final MapPair oldMaps;
  private final MapPair newMaps;
  private final int[] oldGroups;
  private final boolean hasSameGroups;
  private final int[] changedColumns;

  public MapDiff(MapPair oldMaps, MapPair newMaps) {
    this.oldMaps = oldMaps;
    this.newMaps = newMaps;
    oldGroups = newMaps.network().findGroupsIn(oldMaps.network());
    hasSameGroups =
        Arrays.equals(oldGroups, IntStream.range(0, oldMaps.costs().getSize()).toArray());
    changedColumns = IntStream.range(0, oldGroups.length).filter(this::isColumnChanged).toArray();
  }

  private boolean isColumnChanged(int destination) {
    if (hasSameGroups) {
      return !newMaps.costs().hasSameColumn(oldMaps.costs(), destination);
    }
    for (int source = 0; source < oldGroups.length; source++) {
      if (!CostMatrix.isSameCost(
          getOldCost(source, destination), newMaps.costs().getCost(source, destination))) {
        return true;
      }
    }
    return false;
  }

  /**
   * Each update stream has its own diff, so a reindexed copy of the matrix would not fit the heap.
   */
  private float getOldCost(int source, int destination) {
    return oldMaps.costs().getCostOrUndefined(oldGroups[source], oldGroups[destination]);
  }

  public MapPair getOldMaps() {
    return oldMaps;
  }

  public MapPair getNewMaps() {
    return newMaps;
  }

  /** Returns the index of {@code group} in the old map, or -1 for an added PID. */
  public int getOldGroup(int group) {
    return oldGroups[group];
  }

  /** Returns the groups, in the old map, of the PIDs that the new map lacks. */
  public int[] findRemovedGroups() {
    int[] newGroups = oldMaps.network().findGroupsIn(newMaps.network());
    return IntStream.range(0, newGroups.length).filter(group -> newGroups[group] < 0).toArray();
  }

  /** Returns the PIDs of the new map that are added or have other prefixes. */
  public List<Pid> findChangedPids() {
    List<Pid> oldPids = oldMaps.network().getPids();
    List<Pid> newPids = newMaps.network().getPids();
    return IntStream.range(0, oldGroups.length)
        .filter(g -> oldGroups[g] < 0 || !oldPids.get(oldGroups[g]).equals(newPids.get(g)))
        .mapToObj(newPids::get)
        .toList();
  }

  /** Visits the changed costs of one row, in order of destination. */
  public void forEachChangeFrom(int sourceGroup, CostChangeConsumer consumer) {
    for (int destination : changedColumns) {
      float oldCost = getOldCost(sourceGroup, destination);
      float newCost = newMaps.costs().getCost(sourceGroup, destination);
      if (!CostMatrix.isSameCost(oldCost, newCost)) {
        consumer.acceptChange(sourceGroup, destination, oldCost, newCost);
      }
    }
  }

  /** Copies the old costs to {@code destination} into {@code column}, indexed by source. */
  void copyOldColumn(int destination, float[] column) {
    for (int source = 0; source < oldGroups.length; source++) {
      column[source] = getOldCost(source, destination);
    }
  }

  int[] getChangedColumns() {
    return changedColumns;
  }
}
