package com.sowatch.lab.workload;

import java.util.List;

/** A coarse model of the sessions before a run, under one eviction rule. Thread-safe. */
public interface CacheHistory {
  /**
   * Returns a device's cache, oldest first, after its earlier sessions and then {@code playedRuns}.
   */
  List<Session.Run> createCache(
      int deviceIndex, ViewerProfile profile, List<Session.Run> playedRuns);
}
