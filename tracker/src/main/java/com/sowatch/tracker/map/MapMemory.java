package com.sowatch.tracker.map;

import com.sowatch.alto.MapSources;
import com.sowatch.alto.NetworkMap;
import com.sowatch.alto.SourceMaps;
import com.sowatch.http.HttpError;
import com.sowatch.tracker.heap.HeapBudget;

/** What the versions of a map take of a tracker's heap. */
final class MapMemory {
  /** The active version, a change's result, and the candidate that is decoded from it. */
  static final int RESIDENT_VERSION_COUNT = 3;

  /**
   * The earlier versions that readers may hold if the shards leave room. An update stream compares
   * two.
   */
  static final int MIN_PINNED_VERSION_COUNT = 2;

  /** Those that responses have pinned, and those that requests decode from the history. */
  static final int MAX_PINNED_VERSION_COUNT = 4;

  /** The object, its references, and its two ranges in the lookup table. */
  private static final int PREFIX_BYTES = 80;

  private MapMemory() {}

  static long estimateVersionBytes(MapSources sources) {
    // With feeds, the combined maps are another copy of the operator's.
    long byteCount =
        sources.getFeeds().isEmpty() ? 0 : estimateBytes(sources.getSource(MapSources.OPERATOR));
    for (SourceMaps source : sources.sourcesByName().values()) {
      byteCount += estimateBytes(source);
    }
    return byteCount;
  }

  /**
   * Returns the heap that all versions may take while {@code sources} are active. Above a quarter
   * of the heap, more versions for readers would leave too little room for garbage.
   */
  static long computeShareBytes(MapSources sources, HeapBudget budget) {
    long versionBytes = estimateVersionBytes(sources);
    long shareBytes =
        Math.clamp(
            budget.heapBytes() / 4,
            (RESIDENT_VERSION_COUNT + MIN_PINNED_VERSION_COUNT) * versionBytes,
            (RESIDENT_VERSION_COUNT + MAX_PINNED_VERSION_COUNT) * versionBytes);
    return Math.clamp(shareBytes, budget.getMaxMapBytes() / 16, budget.getMaxMapBytes());
  }

  static HeapBudget.MapBytes estimateMapBytes(MapSources sources) {
    long versionBytes = estimateVersionBytes(sources);
    return new HeapBudget.MapBytes(versionBytes, RESIDENT_VERSION_COUNT * versionBytes);
  }

  /** Throws 413 if {@code next} does not fit. A map that is already too large may still change. */
  static void checkSize(MapSources active, MapSources next, HeapBudget budget) throws HttpError {
    long neededBytes = RESIDENT_VERSION_COUNT * estimateVersionBytes(next);
    if (neededBytes > budget.getMaxMapBytes()
        && estimateVersionBytes(next) > estimateVersionBytes(active)) {
      throw new HttpError(
          413,
          ("the map needs %d MiB, and this tracker's heap of %d MiB allows maps %d MiB; use fewer"
                  + " PIDs or prefixes, or raise -Xmx on every tracker")
              .formatted(
                  neededBytes >> 20, budget.heapBytes() >> 20, budget.getMaxMapBytes() >> 20));
    }
  }

  private static long estimateBytes(SourceMaps source) {
    NetworkMap network = source.maps().network();
    return (long) network.getPidCount() * network.getPidCount() * Float.BYTES
        + (long) network.getPrefixCount() * PREFIX_BYTES;
  }
}
