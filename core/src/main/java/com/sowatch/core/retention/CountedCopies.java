package com.sowatch.core.retention;

import com.sowatch.core.flat.FlagColumn;
import com.sowatch.core.flat.IntColumn;
import com.sowatch.core.flat.ListColumn;
import com.sowatch.core.flat.RowLayout;
import com.sowatch.core.flat.Rows;
import com.sowatch.core.member.MemberLayout;
import org.agrona.collections.LongArrayList;

/** What each peer has added to the {@link CopyCounts}, so that it can be taken out again. */
final class CountedCopies {
  private static final RowLayout.Segment SEGMENT = MemberLayout.COUNTED_COPIES;
  private static final ListColumn RANGES = SEGMENT.addList(MemberLayout.RANGE_COUNT_BITS);
  private static final IntColumn ISP_ID = SEGMENT.addInt(32);
  private static final FlagColumn IS_OPEN = SEGMENT.addFlag();
  private static final FlagColumn HAS_HOLDINGS = SEGMENT.addFlag();

  private final Rows rows;
  private final CopyCounts counts;

  CountedCopies(Rows rows, CopyCounts counts) {
    this.rows = rows;
    this.counts = counts;
  }

  boolean isCounted(int peer) {
    return rows.getLength(peer, RANGES) > 0;
  }

  /** Returns false if at most a copy order of the peer is counted. */
  boolean areHoldingsCounted(int peer) {
    return rows.get(peer, HAS_HOLDINGS) && isCounted(peer);
  }

  int getIspId(int peer) {
    return rows.get(peer, ISP_ID);
  }

  boolean isOpen(int peer) {
    return rows.get(peer, IS_OPEN);
  }

  /**
   * Counts some {@link com.sowatch.core.member.PieceRanges} in place of the peer's earlier ones.
   * Counts none if they are too large, or the counts are full.
   */
  void replaceCopies(
      int peer, LongArrayList ranges, boolean hasHoldings, int ispId, boolean isOpen) {
    int count = counts.hasRoom(ranges) ? ranges.size() : 0;
    int previousCount = rows.getLength(peer, RANGES);
    boolean isComparable =
        previousCount == count && isOpen(peer) == isOpen && getIspId(peer) == ispId;
    for (int i = 0; i < Math.max(previousCount, count); i++) {
      if (isComparable && CopyCounts.hasSameBlocks(rows.get(peer, RANGES, i), ranges.getLong(i))) {
        continue;
      }
      if (i < count) {
        counts.addCopies(ranges.getLong(i), ispId, isOpen, 1);
      }
      if (i < previousCount) {
        removeCopies(peer, i);
      }
    }
    rows.resizeList(peer, RANGES, count);
    for (int i = 0; i < count; i++) {
      rows.set(peer, RANGES, i, ranges.getLong(i));
    }
    rows.set(peer, ISP_ID, ispId);
    rows.set(peer, IS_OPEN, isOpen);
    rows.set(peer, HAS_HOLDINGS, hasHoldings);
  }

  void removePeer(int peer) {
    for (int i = 0; i < rows.getLength(peer, RANGES); i++) {
      removeCopies(peer, i);
    }
    rows.resizeList(peer, RANGES, 0);
  }

  private void removeCopies(int peer, int index) {
    counts.addCopies(rows.get(peer, RANGES, index), getIspId(peer), isOpen(peer), -1);
  }
}
