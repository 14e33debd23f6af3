package com.sowatch.tracker.shard;

import com.sowatch.core.member.SessionGuard;
import com.sowatch.protocol.Hashing;
import java.util.Arrays;

/**
 * Applies a viewer's rate limit to the exchanges that no shard gets, in constant memory. Viewers
 * whose ids have equal hashes share a limit. Not thread-safe.
 */
final class RefusalRateLimiter {
  private static final int BUCKET_COUNT = 4_096;

  private final long[] chargedUntilMs = new long[BUCKET_COUNT];

  RefusalRateLimiter() {
    Arrays.fill(chargedUntilMs, Long.MIN_VALUE);
  }

  /** Returns false if the viewer is over its rate. */
  boolean tryChargeExchange(long peerId, long nowMs) {
    int index = (int) Hashing.mixBits(peerId) & (BUCKET_COUNT - 1);
    if (chargedUntilMs[index] > nowMs + SessionGuard.BURST_MS) {
      return false;
    }
    chargedUntilMs[index] =
        Math.max(chargedUntilMs[index], nowMs) + SessionGuard.VIEWER_EXCHANGE_SPACING_MS;
    return true;
  }
}
