package com.sowatch.lab.history;

import com.sowatch.lab.workload.Session;
import com.sowatch.lab.workload.ViewerProfile;
import java.util.List;

/** A coarse model of the sessions before a run, under one eviction rule. Thread-safe. */
public interface CacheHistory {
  /** Returns a device's cache after its earlier sessions and then {@code playedRuns}. */
  StoredCache createCache(int deviceIndex, ViewerProfile profile, List<Session.Run> playedRuns);
}
