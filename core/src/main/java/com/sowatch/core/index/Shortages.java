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

  private final long[] viewerIds = new long[CAPACITY];
  private final int[] pieces = new int[CAPACITY];
  private final int[] ispIds = new int[CAPACITY];
  private final int[] distantWeights = new int[CAPACITY];
  private final long[] expiriesMs = new long[CAPACITY];
  private int nextIndex;

  Shortages() {
    Arrays.fill(expiriesMs, NEVER);
  }

  void recordShortage(long viewerId, int ispId, int piece, boolean hasNoPeer, long nowMs) {
    int index = 0;
    while (index < CAPACITY && viewerIds[index] != viewerId) {
      index++;
    }
    if (index == CAPACITY) {
      index = nextIndex;
      nextIndex = (nextIndex + 1) % CAPACITY;
    }
    viewerIds[index] = viewerId;
    pieces[index] = piece;
    ispIds[index] = ispId;
    distantWeights[index] = hasNoPeer ? SERVER_WEIGHT : IDLE_WEIGHT;
    expiriesMs[index] = nowMs + DURATION_MS;
  }

  boolean containsServerShortage(long range, long nowMs) {
    for (int i = 0; i < CAPACITY; i++) {
      if (nowMs < expiriesMs[i]
          && distantWeights[i] == SERVER_WEIGHT
          && PieceRanges.containsPiece(range, pieces[i])) {
        return true;
      }
    }
    return false;
  }

  /** Returns what one more slot of a holder of the range, in an ISP, would gain. */
  int findWeight(int ispId, long range, long nowMs) {
    int weight = IDLE_WEIGHT;
    for (int i = 0; i < CAPACITY; i++) {
      if (nowMs < expiriesMs[i] && PieceRanges.containsPiece(range, pieces[i])) {
        weight = Math.max(weight, ispId == ispIds[i] ? SAME_ISP_WEIGHT : distantWeights[i]);
      }
    }
    return weight;
  }
}
