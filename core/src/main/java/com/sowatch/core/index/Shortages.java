package com.sowatch.core.index;

import static com.sowatch.core.flat.Rows.NEVER;
import static com.sowatch.protocol.Acknowledgement.SAME_ISP_WEIGHT;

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

  /** The slot would widen a lease in the peer's ISP, which needs no new path. */
  static final int SHORTFALL_WEIGHT = 4 * SAME_ISP_WEIGHT;

  private static final int CAPACITY = 8;

  /** Until the viewer has had its next exchange. */
  private static final int DURATION_MS = Timing.REFRESH_MS + 2_000;

  // The parts of entries. Every heartbeat of a holder reads the first two, so they are adjacent.
  private static final int EXPIRIES_MS = 0;
  private static final int NEEDS = CAPACITY;
  private static final int VIEWER_IDS = 2 * CAPACITY;

  /** A need has the ISP's id in its high half, and this bit and the piece in its low half. */
  private static final int NO_PEER_BIT = 1 << 30;

  private final long[] entries = new long[3 * CAPACITY];
  private long latestExpiryMs = NEVER;
  private int nextIndex;

  Shortages() {
    Arrays.fill(entries, EXPIRIES_MS, EXPIRIES_MS + CAPACITY, NEVER);
  }

  void recordShortage(long viewerId, int ispId, int piece, boolean hasNoPeer, long nowMs) {
    int index = 0;
    while (index < CAPACITY && entries[VIEWER_IDS + index] != viewerId) {
      index++;
    }
    if (index == CAPACITY) {
      index = nextIndex;
      nextIndex = (nextIndex + 1) % CAPACITY;
    }
    latestExpiryMs = nowMs + DURATION_MS;
    entries[VIEWER_IDS + index] = viewerId;
    entries[NEEDS + index] = (long) ispId << Integer.SIZE | (hasNoPeer ? NO_PEER_BIT : 0) | piece;
    entries[EXPIRIES_MS + index] = latestExpiryMs;
  }

  boolean containsServerShortage(long range, long nowMs) {
    return findWeight(-1, range, nowMs) == SERVER_WEIGHT;
  }

  /** Returns what one more slot of a holder of the range, in an ISP, would gain. */
  int findWeight(int ispId, long range, long nowMs) {
    int weight = IDLE_WEIGHT;
    for (int i = 0; i < CAPACITY && nowMs < latestExpiryMs; i++) {
      long need = entries[NEEDS + i];
      if (PieceRanges.containsPiece(range, (int) need & ~NO_PEER_BIT)
          && nowMs < entries[EXPIRIES_MS + i]) {
        int distantWeight = (need & NO_PEER_BIT) == 0 ? IDLE_WEIGHT : SERVER_WEIGHT;
        weight = Math.max(weight, ispId == need >>> Integer.SIZE ? SAME_ISP_WEIGHT : distantWeight);
      }
    }
    return weight;
  }
}
