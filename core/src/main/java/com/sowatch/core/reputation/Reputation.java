package com.sowatch.core.reputation;

import com.sowatch.core.member.Member;
import org.jspecify.annotations.Nullable;

/**
 * Exponential backoff for a source whose transfers fail. Each step takes a different accuser from
 * the one before, with no success in between, so one viewer cannot take a source out of use.
 */
public final class Reputation {
  private static final int INITIAL_BACKOFF_MS = 15_000;
  private static final int MAX_DOUBLING_COUNT = 6;

  private @Nullable Long lastAccuserId;
  private int backoffCount;
  private long backedOffUntilMs = Member.NEVER;

  void recordFailure(long accuserId, long nowMs) {
    // Reports during a backoff are about the leases from before it.
    if (lastAccuserId != null && lastAccuserId != accuserId && !isBackedOff(nowMs)) {
      backedOffUntilMs =
          nowMs + ((long) INITIAL_BACKOFF_MS << Math.min(backoffCount++, MAX_DOUBLING_COUNT));
    }
    lastAccuserId = accuserId;
  }

  void recordSuccess(long nowMs) {
    if (!isBackedOff(nowMs)) {
      lastAccuserId = null;
      backoffCount = 0;
    }
  }

  public boolean isBackedOff(long nowMs) {
    return nowMs < backedOffUntilMs;
  }

  public boolean isOnProbation() {
    return backoffCount > 0;
  }
}
