package com.sowatch.core.member;

/** A range of a title's pieces, packed in a long that orders by title id, start and end. */
public final class PieceRanges {
  /** Holds a title id or a piece index, and the exclusive upper bound of each. */
  private static final int FIELD_BITS = 21;

  private static final int FIELD_MASK = (1 << FIELD_BITS) - 1;

  private PieceRanges() {}

  public static long packRange(int titleId, int start, int end) {
    return ((long) titleId << (2 * FIELD_BITS)) | ((long) start << FIELD_BITS) | end;
  }

  /** Ignores the title. */
  public static boolean containsPiece(long range, int piece) {
    return piece >= getStart(range) && piece < getEnd(range);
  }

  public static int getTitleId(long range) {
    return (int) (range >>> (2 * FIELD_BITS));
  }

  public static int getStart(long range) {
    return (int) (range >>> FIELD_BITS) & FIELD_MASK;
  }

  public static int getEnd(long range) {
    return (int) range & FIELD_MASK;
  }
}
