package com.sowatch.lab.cluster;

import com.sowatch.admin.JoinRates;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.TrackerDirectory;
import java.util.Locale;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/** What the threads of one host share during a run. Thread-safe. */
final class RunState {
  /** Tracker endpoints that a partition separates from the clients. */
  final Set<Endpoint> unreachableTrackers = ConcurrentHashMap.newKeySet();

  /** Tracker endpoints whose replies a partition drops. */
  final Set<Endpoint> mutedTrackers = ConcurrentHashMap.newKeySet();

  final AtomicInteger trackerFaultCount = new AtomicInteger();
  final Set<String> voidReasons = new ConcurrentSkipListSet<>();
  final Queue<String> appliedEvents = new ConcurrentLinkedQueue<>();
  final ShardGaps shardGaps = new ShardGaps();
  volatile TrackerDirectory directory;
  volatile Supplier<JoinRates> joinRates = () -> JoinRates.OPEN;

  RunState(TrackerDirectory directory) {
    this.directory = directory;
  }

  /** Notes what was done to the trackers at {@code scoredMs} after the start of scoring. */
  void recordEvent(long scoredMs, String description) {
    appliedEvents.add(String.format(Locale.ROOT, "%.1f s: %s", scoredMs / 1e3, description));
  }
}
