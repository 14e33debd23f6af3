package com.sowatch.server;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Timing;
import com.sowatch.protocol.TrackerDirectory;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Notices when a server's routes cannot lead it to the current trackers. Replies correct a route,
 * but after a restore on other addresses or with fewer shards, none arrives. Thread-safe.
 */
final class RouteMonitor {
  /** Longer than an election, and than one search through a shard's replicas. */
  private static final int MIN_SILENCE_MS = Timing.STAMP_VALIDITY_MS;

  /** The trackers that were asked since a shard's last acknowledgement. */
  private record Silence(long startMs, Set<Endpoint> trackers) {}

  private final TrackerDirectory initialDirectory;
  private final Map<Integer, Silence> silencesByShardId = new HashMap<>();

  RouteMonitor(TrackerDirectory initialDirectory) {
    this.initialDirectory = initialDirectory;
  }

  synchronized void recordSend(int shardId, Endpoint tracker, long nowMs) {
    silencesByShardId
        .computeIfAbsent(shardId, _ -> new Silence(nowMs, new HashSet<>()))
        .trackers()
        .add(tracker);
  }

  synchronized void recordAcknowledgement(int shardId) {
    silencesByShardId.remove(shardId);
  }

  synchronized boolean hasSilentShard(long nowMs) {
    return silencesByShardId.values().stream()
        .anyMatch(silence -> nowMs - silence.startMs() >= MIN_SILENCE_MS);
  }

  /**
   * Returns whether a silent shard is absent from {@code current}, or was not asked at its leader.
   * The routes that its followers send are ignored if a new cluster has a lower version.
   */
  synchronized boolean isOutdatedBy(TrackerDirectory current, long nowMs) {
    return !current.equals(initialDirectory)
        && silencesByShardId.entrySet().stream()
            .filter(each -> nowMs - each.getValue().startMs() >= MIN_SILENCE_MS)
            .anyMatch(each ->
                each.getKey() >= current.getShardCount()
                    || !each.getValue()
                        .trackers()
                        .contains(current.shardReplicas().get(each.getKey()).getFirst()));
  }
}
