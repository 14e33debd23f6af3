package com.sowatch.server.catalogue;

/**
 * Limits how long a follower withholds an id that has named several titles, which could make a
 * restore fail. Not thread-safe.
 */
final class RestoreTimer {
  /** A restore starts its epoch first, and has adopted the backup's records within this time. */
  private static final int RESTORE_DURATION_MS = 30_000;

  /** After this time, new trackers are assumed to run without a restore. */
  private static final int RESTORE_START_TIMEOUT_MS = 300_000;

  private boolean hasEpochStarted;
  private long endMs = Long.MAX_VALUE;

  void recordEpoch(long epoch, long nowMs) {
    hasEpochStarted = epoch > 0;
    endMs = hasEpochStarted ? nowMs + RESTORE_DURATION_MS : Long.MAX_VALUE;
  }

  /** Starts to wait unless it has already, and returns the time at which the wait ends. */
  long startWait(long nowMs) {
    if (!hasEpochStarted) {
      endMs = Math.min(endMs, nowMs + RESTORE_START_TIMEOUT_MS);
    }
    return endMs;
  }

  /** After a wait, the next new trackers get the whole timeout, although their epoch is 0 too. */
  void setWaiting(boolean isWaiting) {
    if (!isWaiting && !hasEpochStarted) {
      endMs = Long.MAX_VALUE;
    }
  }
}
