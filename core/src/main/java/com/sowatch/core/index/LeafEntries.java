package com.sowatch.core.index;

import com.sowatch.core.member.MemberLayout;

/** Packs the two longs that a leaf of a {@link HolderIndex} has for each range. */
final class LeafEntries {
  private static final int PIECE_BITS = 21;
  private static final int PIECE_MASK = (1 << PIECE_BITS) - 1;
  private static final int INDEX_SHIFT = MemberLayout.MEMBER_BITS;
  private static final int WINDOW_SHIFT = Long.SIZE - FreeWindow.BIT_COUNT;

  private LeafEntries() {}

  /** A span has what a search needs to score a range. */
  static long packSpan(int start, int end, int group) {
    return (long) group << (2 * PIECE_BITS) | (long) start << PIECE_BITS | end;
  }

  static int getStart(long span) {
    return (int) (span >>> PIECE_BITS) & PIECE_MASK;
  }

  static int getEnd(long span) {
    return (int) span & PIECE_MASK;
  }

  static int getGroup(long span) {
    return (int) (span >>> (2 * PIECE_BITS));
  }

  static long replaceGroup(long span, int group) {
    return packSpan(getStart(span), getEnd(span), group);
  }

  /** An owner says whose range it is, and has that holder's {@link FreeWindow}. */
  static long packOwner(int holder, int rangeIndex, int window) {
    return (long) window << WINDOW_SHIFT | (long) rangeIndex << INDEX_SHIFT | holder;
  }

  static int getHolder(long owner) {
    return (int) owner & ((1 << INDEX_SHIFT) - 1);
  }

  static int getRangeIndex(long owner) {
    return (int) (owner >>> INDEX_SHIFT) & ((1 << MemberLayout.RANGE_COUNT_BITS) - 1);
  }

  static int getWindow(long owner) {
    return (int) (owner >>> WINDOW_SHIFT);
  }
}
