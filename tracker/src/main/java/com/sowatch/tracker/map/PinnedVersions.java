package com.sowatch.tracker.map;

import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A response keeps its versions in memory, so slow clients must not hold too many. Thread-safe. */
final class PinnedVersions {
  private static final int MAX_PINNED_VERSION_COUNT = 4;

  private final Map<Thread, List<Long>> versionsByThread = new HashMap<>();

  /**
   * Replaces this thread's versions, and disconnects the clients of the oldest if too many are in
   * use.
   */
  synchronized void pinVersions(List<Long> versions) {
    versionsByThread.put(Thread.currentThread(), versions);
    while (true) {
      List<Long> pinned =
          versionsByThread.values().stream().flatMap(List::stream).distinct().sorted().toList();
      if (pinned.size() <= MAX_PINNED_VERSION_COUNT) {
        return;
      }
      Set<Thread> threads =
          Maps.filterValues(versionsByThread, each -> each.contains(pinned.getFirst())).keySet();
      threads.forEach(Thread::interrupt);
      threads.clear();
    }
  }

  synchronized void unpinVersions() {
    versionsByThread.remove(Thread.currentThread());
  }
}
