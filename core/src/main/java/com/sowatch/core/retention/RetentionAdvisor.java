package com.sowatch.core.retention;

import com.sowatch.core.member.Member;
import com.sowatch.core.member.PieceRanges;
import com.sowatch.core.routing.RoutingTable;
import com.sowatch.protocol.CacheAdvice;
import com.sowatch.protocol.Hashing;
import com.sowatch.protocol.RetentionValue;
import java.util.ArrayList;
import java.util.List;

/** Values the blocks that a peer holds, as many at a time as fit in a reply. */
final class RetentionAdvisor {
  private static final int VALUES_INTERVAL_MS = 120_000;

  /** Holders of the same blocks order their titles differently, so they do not all drop one. */
  private static final int JITTER_STEPS = RetentionValue.STEPS_PER_DOUBLING / 2;

  private final Census census;

  RetentionAdvisor(Census census) {
    this.census = census;
  }

  /** Call right after the peer has been counted. */
  List<RetentionValue> takeValues(Member peer, RoutingTable routing, long nowMs) {
    CacheState state = peer.cache;
    List<RetentionValue> values = new ArrayList<>();
    long[] ranges = peer.record.ranges;
    int firstTitleId = (int) (state.valuesCursor >>> Integer.SIZE);
    for (int i = PieceRanges.findFirstIndex(ranges, firstTitleId); i < ranges.length; i++) {
      long range = ranges[i];
      int titleId = PieceRanges.getTitleId(range);
      int endBlock = Blocks.findBlock(PieceRanges.getEnd(range) - 1) + 1;
      Census.Estimate estimate = null;
      for (int block = Blocks.findBlock(PieceRanges.getStart(range)); block < endBlock; block++) {
        long position = ((long) titleId << Integer.SIZE) + block;
        if (position < state.valuesCursor) {
          continue;
        }
        if (values.size() == CacheAdvice.MAX_VALUE_COUNT) {
          return values;
        }
        state.valuesCursor = position + 1;
        // The copies of a split title are in other shards, and such a title has plenty.
        int value = RetentionValue.MIN_VALUE;
        if (titleId == state.fetchedTitleId || !routing.splits().containsKey(titleId)) {
          estimate =
              estimate != null
                  ? estimate
                  : census.estimateDemand(titleId, state.countedIspName, nowMs);
          value = computeValue(peer, titleId, block, estimate);
        }
        values.add(
            new RetentionValue(
                titleId, Blocks.getStartPiece(block), Blocks.getStartPiece(block + 1), value));
      }
    }
    state.valuesCursor = 0;
    state.valuesDueMs = nowMs + VALUES_INTERVAL_MS;
    return values;
  }

  private static int computeValue(Member peer, int titleId, int block, Census.Estimate estimate) {
    boolean isCounted =
        peer.cache.areHoldingsCounted && peer.hasPiece(titleId, Blocks.getMiddlePiece(block));
    int value = estimate.computeValue(block, peer.cache.isCountedAsOpen, isCounted ? 1 : 0);
    int jitter = Math.floorMod(Hashing.mixBits(peer.peerId * 31 + titleId), JITTER_STEPS + 1);
    return Math.max(RetentionValue.MIN_VALUE, value - jitter);
  }
}
