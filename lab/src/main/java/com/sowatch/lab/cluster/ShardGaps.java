package com.sowatch.lab.cluster;

import com.sowatch.protocol.Limits;
import java.util.concurrent.atomic.AtomicLongArray;

/** Times the periods in which no client of this host hears a shard acknowledge. Thread-safe. */
final class ShardGaps {
  /** Under load, a shard that has a leader is never silent for this long. */
  private static final int MIN_GAP_MS = 500;

  private final AtomicLongArray acknowledgedMs = new AtomicLongArray(Limits.MAX_SHARD_COUNT);

  /** Returns the length of the gap that this acknowledgement ends, or 0 if there was none. */
  long recordAcknowledgement(int shardId, long nowMs) {
    if (acknowledgedMs.get(shardId) >= nowMs) {
      return 0; // Writing for every reply would move the cache line between the threads.
    }
    long previousMs = acknowledgedMs.getAndAccumulate(shardId, nowMs, Math::max);
    return previousMs > 0 && nowMs - previousMs >= MIN_GAP_MS ? nowMs - previousMs : 0;
  }
}
