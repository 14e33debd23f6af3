package com.sowatch.core.index;

import static com.sowatch.core.flat.Rows.NEVER;

import java.util.Arrays;

/** Picks viewers to fetch ahead, since those in lockstep cannot serve each other until some do. */
final class LockstepDetector {
  private static final int SHORTAGE_COUNT = 4;

  /** Shortages this close in time are of different viewers, since each reports once in 4 s. */
  private static final int WINDOW_MS = 2_500;

  private static final int MAX_PIECE_DISTANCE = 1;

  /**
   * A slot that runs ahead serves two viewers in turn, and those serve others. See
   * journal/lockstep.md.
   */
  private static final int SHORTAGES_PER_LEADING_SLOT = 4;

  private final int[] pieces = new int[SHORTAGE_COUNT];
  private final long[] timesMs = new long[SHORTAGE_COUNT];
  private int nextIndex;

  /** The shortages in lockstep since the last viewer was sent ahead. */
  private int lockstepCount;

  LockstepDetector() {
    Arrays.fill(timesMs, NEVER);
  }

  /** Returns whether the latest viewers without a peer all needed about {@code piece}. */
  boolean isInLockstep(int piece, long nowMs) {
    for (int i = 0; i < SHORTAGE_COUNT; i++) {
      if (timesMs[i] + WINDOW_MS <= nowMs || Math.abs(pieces[i] - piece) > MAX_PIECE_DISTANCE) {
        return false;
      }
    }
    return true;
  }

  boolean trySendAhead(int piece, int slotCount, long nowMs) {
    if (!isInLockstep(piece, nowMs)) {
      return false;
    }
    if (++lockstepCount < SHORTAGES_PER_LEADING_SLOT * slotCount || slotCount == 0) {
      return false;
    }
    lockstepCount = 0;
    return true;
  }

  void recordShortage(int piece, long nowMs) {
    pieces[nextIndex] = piece;
    timesMs[nextIndex] = nowMs;
    nextIndex = (nextIndex + 1) % SHORTAGE_COUNT;
  }
}
