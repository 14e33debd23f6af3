package com.sowatch.lab.diagnostics;

import java.util.Arrays;
import java.util.List;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.IntArrayQueue;

/**
 * An exact maximum matching of viewers' next pieces to the slots of peers that hold them.
 *
 * <p>With demands sorted by router, title and piece, each range of a source is a few intervals of
 * demands, so the graph's edges are never listed. Matching intervals in order of their end is
 * optimal if every source has one interval. Augmenting paths do the rest.
 */
public final class SlotMatching {
  private final int demandCount;
  private final int[] freeSlotCounts;

  /** Source s has the intervals from {@code firstIntervals[s]} up to the next source's. */
  private final int[] firstIntervals;

  private final int[] intervalStarts;
  private final int[] intervalEnds;
  private final int[] matchedSources;
  private final IndexSet unmatchedDemands;
  private int unmatchedCount;

  /** A set of indexes that only shrinks, as a union-find forest that skips removed ones. */
  private static final class IndexSet {
    private final int[] successors;

    IndexSet(int size) {
      successors = new int[size + 1];
      Arrays.setAll(successors, index -> index);
    }

    /** Returns the first member at or after {@code start}, or else the size. */
    int findNext(int start) {
      int index = start;
      while (successors[index] != index) {
        successors[index] = successors[successors[index]];
        index = successors[index];
      }
      return index;
    }

    void remove(int index) {
      successors[index] = index + 1;
    }
  }

  private SlotMatching(List<SupplySnapshot> snapshots) {
    long[] demandKeys =
        snapshots.stream()
            .flatMapToLong(snapshot -> Arrays.stream(snapshot.demandKeys.toLongArray()))
            .toArray();
    Arrays.sort(demandKeys);
    demandCount = demandKeys.length;
    unmatchedCount = demandCount;
    matchedSources = new int[demandCount];
    Arrays.fill(matchedSources, -1);
    unmatchedDemands = new IndexSet(demandCount);

    int sourceCount =
        snapshots.stream()
            .mapToInt(snapshot -> snapshot.sources.size() / SupplySnapshot.SOURCE_FIELD_COUNT)
            .sum();
    freeSlotCounts = new int[sourceCount];
    firstIntervals = new int[sourceCount + 1];
    long classCount =
        demandCount == 0 ? 0 : 1 + (demandKeys[demandCount - 1] >> SupplySnapshot.CLASS_SHIFT);
    var starts = new IntArrayList();
    var ends = new IntArrayList();
    int source = 0;
    for (SupplySnapshot snapshot : snapshots) {
      int keyIndex = 0;
      for (int i = 0; i < snapshot.sources.size(); i += SupplySnapshot.SOURCE_FIELD_COUNT) {
        for (int range = 0; range < snapshot.sources.getInt(i + 1); range++, keyIndex += 2) {
          for (long kind = 0; kind < Math.min(classCount, snapshot.sources.getInt(i + 2)); kind++) {
            long classKey = kind << SupplySnapshot.CLASS_SHIFT;
            int start = countKeysBelow(demandKeys, classKey | snapshot.rangeKeys.getLong(keyIndex));
            long endKey = classKey | snapshot.rangeKeys.getLong(keyIndex + 1);
            if (start < demandCount && demandKeys[start] < endKey) {
              starts.addInt(start);
              ends.addInt(countKeysBelow(demandKeys, endKey));
            }
          }
        }
        freeSlotCounts[source++] = snapshot.sources.getInt(i);
        firstIntervals[source] = starts.size();
      }
    }
    intervalStarts = starts.toIntArray();
    intervalEnds = ends.toIntArray();
  }

  /** Returns the share of all viewers that a maximum matching leaves; NaN if there are none. */
  public static double computeUnmatchedShare(List<SupplySnapshot> snapshots) {
    var matching = new SlotMatching(snapshots);
    matching.matchGreedily();
    int previousCount;
    do {
      previousCount = matching.unmatchedCount;
      matching.new Phase().run();
    } while (matching.unmatchedCount < previousCount);
    return (double) matching.unmatchedCount
        / snapshots.stream().mapToInt(snapshot -> snapshot.viewerCount).sum();
  }

  private void matchGreedily() {
    long[] order = new long[intervalEnds.length];
    int[] owners = new int[intervalEnds.length];
    for (int source = 0; source < freeSlotCounts.length; source++) {
      Arrays.fill(owners, firstIntervals[source], firstIntervals[source + 1], source);
    }
    Arrays.setAll(order, interval -> (long) intervalEnds[interval] << Integer.SIZE | interval);
    Arrays.sort(order);
    for (long key : order) {
      int interval = (int) key;
      int source = owners[interval];
      int demand = unmatchedDemands.findNext(intervalStarts[interval]);
      while (freeSlotCounts[source] > 0 && demand < intervalEnds[interval]) {
        freeSlotCounts[source]--;
        matchDemand(demand, source);
        demand = unmatchedDemands.findNext(demand);
      }
    }
  }

  /**
   * A search for disjoint augmenting paths. If it finds none, the matching is maximum. A tree grows
   * from each source with a free slot, and sources take turns to add one demand: a depth-first or a
   * plain breadth-first search lets one tree take a whole hot title, and then finds few paths.
   */
  private final class Phase {
    private static final int UNVISITED = -2;
    private static final int ROOT = -1;

    private final IndexSet unvisitedDemands = new IndexSet(demandCount);
    private final IntArrayQueue queue = new IntArrayQueue();
    private final int[] nextIntervals = firstIntervals.clone();

    /** By source, the demand that it would give up, and the source that would take it. */
    private final int[] parentDemands = new int[freeSlotCounts.length];

    private final int[] parentSources = new int[freeSlotCounts.length];

    void run() {
      Arrays.fill(parentDemands, UNVISITED);
      for (int source = 0; source < freeSlotCounts.length; source++) {
        if (freeSlotCounts[source] > 0) {
          visitSource(source, ROOT, ROOT);
        }
      }
      while (!queue.isEmpty()) {
        growTree(queue.pollInt());
      }
    }

    private void growTree(int source) {
      for (; nextIntervals[source] < firstIntervals[source + 1]; nextIntervals[source]++) {
        int interval = nextIntervals[source];
        for (int demand = unvisitedDemands.findNext(intervalStarts[interval]);
            demand < intervalEnds[interval];
            demand = unvisitedDemands.findNext(demand)) {
          unvisitedDemands.remove(demand);
          int child = matchedSources[demand];
          if (child >= 0 && parentDemands[child] == UNVISITED) {
            visitSource(child, demand, source);
            queue.addInt(source);
            return;
          }
        }
      }
    }

    private void visitSource(int source, int parentDemand, int parentSource) {
      parentDemands[source] = parentDemand;
      parentSources[source] = parentSource;
      for (int demand = findUnmatchedDemand(source);
          demand >= 0 && isPathIntact(source);
          demand = findUnmatchedDemand(source)) {
        matchDemand(demand, source);
        int node = source;
        for (; parentDemands[node] != ROOT; node = parentSources[node]) {
          matchedSources[parentDemands[node]] = parentSources[node];
        }
        freeSlotCounts[node]--;
      }
      queue.addInt(source);
    }

    private boolean isPathIntact(int source) {
      int node = source;
      for (; parentDemands[node] != ROOT; node = parentSources[node]) {
        if (matchedSources[parentDemands[node]] != node) {
          return false;
        }
      }
      return freeSlotCounts[node] > 0;
    }
  }

  private int findUnmatchedDemand(int source) {
    for (int interval = firstIntervals[source]; interval < firstIntervals[source + 1]; interval++) {
      int demand = unmatchedDemands.findNext(intervalStarts[interval]);
      if (demand < intervalEnds[interval]) {
        return demand;
      }
    }
    return -1;
  }

  private void matchDemand(int demand, int source) {
    matchedSources[demand] = source;
    unmatchedDemands.remove(demand);
    unmatchedCount--;
  }

  private static int countKeysBelow(long[] sortedKeys, long key) {
    int low = 0;
    int high = sortedKeys.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (sortedKeys[middle] < key) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
