package com.sowatch.core.index;

import static com.sowatch.core.flat.Rows.NEVER;

import com.sowatch.core.member.PieceRanges;
import com.sowatch.protocol.Timing;
import java.util.Arrays;

/**
 * The latest viewers of one title that found no peer, or only a distant one. They decide which
 * shard a peer with several titles gives its slots to. See journal/slots-across-shards.md.
 */
final class Shortages {
  static final int IDLE_WEIGHT = 1;

  /** The slot would replace a server. */
  private static final int SERVER_WEIGHT = 16;

  /** The slot would keep a transfer inside the peer's ISP. */
  private static final int SAME_ISP_WEIGHT = 64;

  private static final int CAPACITY = 8;

  /** Until the viewer has had its next exchange. */
  private static final int DURATION_MS = Timing.REFRESH_MS + 2_000;

  // Where each column starts in the table. One array costs one dependent cache miss.
  private static final int EXPIRIES_MS = 0;
  private static final int VIEWER_IDS = CAPACITY;

  /** The ISP's id in the high half, and then the piece and whether the viewer has no peer. */
  private static final int NEEDS = 2 * CAPACITY;

  private final long[] table = new long[3 * CAPACITY];
  private int nextIndex;

  Shortages() {
    Arrays.fill(table, EXPIRIES_MS, EXPIRIES_MS + CAPACITY, NEVER);
  }

  /** Brings this object into the cache. */
  int touchTable() {
    return nextIndex;
  }

  void recordShortage(long viewerId, int ispId, int piece, boolean hasNoPeer, long nowMs) {
    int index = 0;
    while (index < CAPACITY && table[VIEWER_IDS + index] != viewerId) {
      index++;
    }
    if (index == CAPACITY) {
      index = nextIndex;
      nextIndex = (nextIndex + 1) % CAPACITY;
    }
    table[VIEWER_IDS + index] = viewerId;
    table[NEEDS + index] = (long) ispId << Integer.SIZE | 2L * piece | (hasNoPeer ? 1 : 0);
    table[EXPIRIES_MS + index] = nowMs + DURATION_MS;
  }

  boolean containsServerShortage(long range, long nowMs) {
    for (int i = 0; i < CAPACITY; i++) {
      if (hasNoPeer(i) && isMetBy(i, range, nowMs)) {
        return true;
      }
    }
    return false;
  }

  /** Returns what one more slot of a holder of {@code range}, in an ISP, would gain. */
  int findWeight(int ispId, long range, long nowMs) {
    int weight = IDLE_WEIGHT;
    for (int i = 0; i < CAPACITY; i++) {
      if (isMetBy(i, range, nowMs)) {
        int distantWeight = hasNoPeer(i) ? SERVER_WEIGHT : IDLE_WEIGHT;
        boolean isInIsp = table[NEEDS + i] >>> Integer.SIZE == ispId;
        weight = Math.max(weight, isInIsp ? SAME_ISP_WEIGHT : distantWeight);
      }
    }
    return weight;
  }

  private boolean hasNoPeer(int index) {
    return (table[NEEDS + index] & 1) == 1;
  }

  private boolean isMetBy(int index, long range, long nowMs) {
    return PieceRanges.containsPiece(range, (int) table[NEEDS + index] >>> 1)
        && nowMs < table[EXPIRIES_MS + index];
  }
}
