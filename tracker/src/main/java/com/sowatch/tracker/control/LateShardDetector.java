package com.sowatch.tracker.control;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Like {@link IsolationDetector}, for single shards that are late or unreachable. The finding is
 * kept for a while after the shard has left, since balancing would otherwise bring it back. Does no
 * I/O.
 */
final class LateShardDetector {
  private final Map<Integer, Integer> sampleCounts = new HashMap<>();
  private final Map<Integer, Long> expiryMsByShardId = new HashMap<>();

  /** Call once a second. Returns the shards that this node should not lead. */
  List<Integer> addSample(List<Integer> ledIds, List<Integer> lateIds, long nowMs) {
    sampleCounts.keySet().retainAll(lateIds);
    expiryMsByShardId
        .entrySet()
        .removeIf(each -> each.getValue() <= nowMs || ledIds.contains(each.getKey()));
    for (int shardId : lateIds) {
      if (sampleCounts.merge(shardId, 1, Integer::sum) >= IsolationDetector.MIN_SAMPLE_COUNT) {
        expiryMsByShardId.put(shardId, nowMs + IsolationDetector.MIN_RETENTION.toMillis());
      }
    }
    return List.copyOf(expiryMsByShardId.keySet());
  }
}
