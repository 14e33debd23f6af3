package com.sowatch.tracker.admin;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * The bytes between the ISPs of the map versions that have the same {@link IspNames}. Nearly every
 * exchange adds to it, so it is indexed by group: nested maps of names took a chain of cache
 * misses. Thread-safe.
 */
final class IspMatrix {
  /** Bounds the matrix for maps that name very many ISPs. Later ones share the last index. */
  static final int MAX_ISP_COUNT = 128;

  static final String OTHER_ISP = "(other)";

  private static final int SIZE = MAX_ISP_COUNT + 1;

  private final IspNames groupIsps;
  private final List<String> ispNames = new ArrayList<>();
  private final Map<String, Integer> indexesByName = new HashMap<>();

  /** The ISP's index plus 1, or 0 before the first lookup. A stale 0 only repeats the lookup. */
  private final char[] cachedIndexesByGroup;

  private final AtomicLongArray byteCounts = new AtomicLongArray(SIZE * SIZE);

  IspMatrix(IspNames groupIsps) {
    this.groupIsps = groupIsps;
    cachedIndexesByGroup = new char[groupIsps.getGroupCount()];
  }

  void addBytes(int sourceGroup, int viewerGroup, long byteCount) {
    byteCounts.addAndGet(getIspIndex(sourceGroup) * SIZE + getIspIndex(viewerGroup), byteCount);
  }

  boolean isSameIsp(int firstGroup, int secondGroup) {
    int index = getIspIndex(firstGroup);
    return index == getIspIndex(secondGroup)
        && (index < MAX_ISP_COUNT
            || groupIsps.getName(firstGroup).equals(groupIsps.getName(secondGroup)));
  }

  /**
   * Moves the bytes to {@code rates}, per second, by the source's ISP and then the viewer's.
   * Returns whether there were any.
   */
  synchronized boolean moveRatesTo(Map<String, Map<String, Double>> rates, double seconds) {
    boolean hasBytes = false;
    for (int cell = 0; cell < byteCounts.length(); cell++) {
      long byteCount = byteCounts.get(cell);
      if (byteCount > 0) {
        hasBytes = true;
        byteCounts.addAndGet(cell, -byteCount);
        rates
            .computeIfAbsent(getIspName(cell / SIZE), _ -> new HashMap<>())
            .merge(getIspName(cell % SIZE), byteCount / seconds, Double::sum);
      }
    }
    return hasBytes;
  }

  private String getIspName(int index) {
    return index < MAX_ISP_COUNT ? ispNames.get(index) : OTHER_ISP;
  }

  private int getIspIndex(int group) {
    int index = cachedIndexesByGroup[group] - 1;
    if (index < 0) {
      index = getOrAddIsp(groupIsps.getName(group));
      cachedIndexesByGroup[group] = (char) (index + 1);
    }
    return index;
  }

  private synchronized int getOrAddIsp(String name) {
    if (ispNames.size() < MAX_ISP_COUNT
        && indexesByName.putIfAbsent(name, ispNames.size()) == null) {
      ispNames.add(name);
    }
    return indexesByName.getOrDefault(name, MAX_ISP_COUNT);
  }
}
