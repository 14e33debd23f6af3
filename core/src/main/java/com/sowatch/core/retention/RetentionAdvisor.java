package com.sowatch.core.retention;

import com.sowatch.core.flat.IntColumn;
import com.sowatch.core.flat.Rows;
import com.sowatch.core.flat.TimeColumn;
import com.sowatch.core.member.Holdings;
import com.sowatch.core.member.MemberLayout;
import com.sowatch.core.member.Members;
import com.sowatch.core.member.PieceRanges;
import com.sowatch.core.member.Playbacks;
import com.sowatch.core.state.MemberTables;
import com.sowatch.protocol.CacheAdvice;
import com.sowatch.protocol.Hashing;
import com.sowatch.protocol.RetentionValue;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/** Values the blocks that a peer holds, as many at a time as fit in a reply. */
final class RetentionAdvisor {
  private static final int VALUES_INTERVAL_MS = 120_000;

  /** Holders of the same blocks order their titles differently, so they do not all drop one. */
  private static final int JITTER_STEPS = RetentionValue.STEPS_PER_DOUBLING / 2;

  private static final int BLOCK_BITS = 10;

  private static final TimeColumn DUE_MS = MemberLayout.RETENTION_ADVISOR.addTime();

  /** The title id and then the block at which the next values start. */
  private static final IntColumn CURSOR = MemberLayout.RETENTION_ADVISOR.addInt(32);

  private final Rows rows;
  private final Members members;
  private final Holdings holdings;
  private final Playbacks playbacks;
  private final CopyCounts counts;
  private final CountedCopies counted;

  RetentionAdvisor(MemberTables tables, CopyCounts counts, CountedCopies counted) {
    rows = tables.rows;
    members = tables.members;
    holdings = tables.holdings;
    playbacks = tables.playbacks;
    this.counts = counts;
    this.counted = counted;
  }

  boolean isDue(int peer, long nowMs) {
    return nowMs >= rows.get(peer, DUE_MS);
  }

  /** Call right after the peer has been counted. {@code isHosted} tests a title's id. */
  List<RetentionValue> takeValues(int peer, IntPredicate isHosted, long nowMs) {
    List<RetentionValue> values = new ArrayList<>();
    int firstIndex = holdings.findFirstIndex(peer, rows.get(peer, CURSOR) >>> BLOCK_BITS);
    for (int i = firstIndex; i < holdings.getRangeCount(peer); i++) {
      long range = holdings.getRange(peer, i);
      int titleId = PieceRanges.getTitleId(range);
      int endBlock = Blocks.findBlock(PieceRanges.getEnd(range) - 1) + 1;
      // A peer that follows no move keeps a split title here, where no viewer near it is.
      boolean isValued = titleId == playbacks.getFetchedTitleId(peer) || isHosted.test(titleId);
      CopyCounts.Estimate estimate =
          isValued ? counts.estimateDemand(titleId, counted.getIspId(peer), nowMs) : null;
      for (int block = Blocks.findBlock(PieceRanges.getStart(range)); block < endBlock; block++) {
        int position = (titleId << BLOCK_BITS) + block;
        if (position < rows.get(peer, CURSOR)) {
          continue;
        }
        if (values.size() == CacheAdvice.MAX_VALUE_COUNT) {
          return values;
        }
        rows.set(peer, CURSOR, position + 1);
        int value =
            estimate == null
                ? RetentionValue.MIN_VALUE
                : computeValue(peer, titleId, block, estimate);
        values.add(
            new RetentionValue(
                titleId, Blocks.getStartPiece(block), Blocks.getStartPiece(block + 1), value));
      }
    }
    rows.set(peer, CURSOR, 0);
    rows.set(peer, DUE_MS, nowMs + VALUES_INTERVAL_MS);
    return values;
  }

  private int computeValue(int peer, int titleId, int block, CopyCounts.Estimate estimate) {
    boolean isCounted =
        counted.areHoldingsCounted(peer)
            && holdings.hasPiece(peer, titleId, Blocks.getMiddlePiece(block));
    int value = estimate.computeValue(block, counted.isOpen(peer), isCounted ? 1 : 0);
    long hash = Hashing.mixBits(members.getPeerId(peer) * 31 + titleId);
    return Math.max(RetentionValue.MIN_VALUE, value - Math.floorMod(hash, JITTER_STEPS + 1));
  }
}
