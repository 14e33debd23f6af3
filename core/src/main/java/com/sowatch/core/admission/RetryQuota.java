package com.sowatch.core.admission;

import com.sowatch.protocol.Hashing;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * Excludes a viewer from a tracker's loss sample for a while after each counted retry, so that a
 * few viewers with a lossy path or a false flag cannot dominate it. The exclusion also covers
 * exchanges that are no retries, so a loss that affects all viewers is measured without bias.
 * Thread-safe.
 */
final class RetryQuota {
  /** The exclusion lasts up to twice as long, so that the retries of a group do not coincide. */
  private static final int MIN_EXCLUSION_SECONDS = 60;

  /** By a hash of the viewer's id. Ids that collide are excluded together. */
  private final AtomicIntegerArray exclusionEndSeconds = new AtomicIntegerArray(1 << 16);

  private final long startMs;

  RetryQuota(long nowMs) {
    startMs = nowMs;
  }

  /** Returns whether the viewer's exchange belongs in the sample. */
  boolean trySampleExchange(long viewerId, boolean isRetry, long nowMs) {
    long hash = Hashing.mixBits(viewerId);
    int index = (int) hash & (exclusionEndSeconds.length() - 1);
    int second = (int) ((nowMs - startMs) / 1_000);
    if (second < exclusionEndSeconds.get(index)) {
      return false;
    }
    if (isRetry) {
      int jitterSeconds = Math.floorMod(Hashing.mixBits(hash + nowMs), MIN_EXCLUSION_SECONDS);
      exclusionEndSeconds.set(index, second + MIN_EXCLUSION_SECONDS + jitterSeconds);
    }
    return true;
  }
}
