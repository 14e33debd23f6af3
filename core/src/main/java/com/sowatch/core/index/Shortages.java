package com.sowatch.core.index;

import com.sowatch.core.member.HeartbeatScheduler;
import com.sowatch.core.member.Member;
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
  private static final int DURATION_MS = HeartbeatScheduler.MAX_INTERVAL_MS + 1_000;

  private final long[] viewerIds = new long[CAPACITY];
  private final int[] pieces = new int[CAPACITY];
  private final String[] ispNames = new String[CAPACITY];
  private final int[] distantWeights = new int[CAPACITY];
  private final long[] expiriesMs = new long[CAPACITY];
  private int nextIndex;

  Shortages() {
    Arrays.fill(expiriesMs, Member.NEVER);
  }

  void recordShortage(long viewerId, String ispName, int piece, boolean hasNoPeer, long nowMs) {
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
    ispNames[index] = ispName;
    distantWeights[index] = hasNoPeer ? SERVER_WEIGHT : IDLE_WEIGHT;
    expiriesMs[index] = nowMs + DURATION_MS;
  }

  boolean containsServerShortage(int startPiece, int endPiece, long nowMs) {
    for (int i = 0; i < CAPACITY; i++) {
      if (nowMs < expiriesMs[i]
          && distantWeights[i] == SERVER_WEIGHT
          && pieces[i] >= startPiece
          && pieces[i] < endPiece) {
        return true;
      }
    }
    return false;
  }

  /** Returns what one more slot of a holder of the range, in {@code ispName}, would gain. */
  int findWeight(String ispName, int startPiece, int endPiece, long nowMs) {
    int weight = IDLE_WEIGHT;
    for (int i = 0; i < CAPACITY; i++) {
      if (nowMs < expiriesMs[i] && pieces[i] >= startPiece && pieces[i] < endPiece) {
        weight =
            Math.max(weight, ispName.equals(ispNames[i]) ? SAME_ISP_WEIGHT : distantWeights[i]);
      }
    }
    return weight;
  }
}
