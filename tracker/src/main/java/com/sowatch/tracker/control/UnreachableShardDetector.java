package com.sowatch.tracker.control;

import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Finds the led shards that servers cannot reach, although they reach other shards. {@link
 * IsolationDetector} misses a blocked port, since it judges a whole tracker. Does no I/O.
 */
final class UnreachableShardDetector {
  /** A server that returns does not register with all shards at once. */
  static final int MIN_SAMPLE_COUNT = 10;

  private final SortedMap<Integer, Integer> sampleCounts = new TreeMap<>();

  /**
   * Call once a second. Returns the unreachable shards.
   *
   * @param silentIds the led shards whose servers are silent
   * @param isServerHeard whether any shard of any tracker hears a server
   */
  List<Integer> addSample(List<Integer> silentIds, boolean isServerHeard, NodeLoad load) {
    // An overloaded thread drops datagrams itself, and its shards are left to the LoadPlanner.
    List<Integer> suspectIds =
        silentIds.stream().filter(id -> isServerHeard && !load.isOverloaded(id)).toList();
    sampleCounts.keySet().retainAll(suspectIds);
    suspectIds.forEach(id -> sampleCounts.merge(id, 1, Integer::sum));
    return sampleCounts.entrySet().stream()
        .filter(entry -> entry.getValue() >= MIN_SAMPLE_COUNT)
        .map(Map.Entry::getKey)
        .toList();
  }
}
