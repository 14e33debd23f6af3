package com.sowatch.core.member;

import com.sowatch.protocol.Holding;
import com.sowatch.protocol.RangeSet;
import java.util.Arrays;
import java.util.stream.Stream;

/**
 * Operates on a peer's holdings: a sorted array in which each long packs the title id, start and
 * end of one range. A heartbeat overwrites it in place, so no object survives the heartbeat.
 */
public final class PieceRanges {
  public static final long[] NONE = {};

  /** Holds a title id or a piece index, and the exclusive upper bound of each. */
  private static final int FIELD_BITS = 21;

  private static final int FIELD_MASK = (1 << FIELD_BITS) - 1;

  private PieceRanges() {}

  public static int getTitleId(long range) {
    return (int) (range >>> (2 * FIELD_BITS));
  }

  public static int getStart(long range) {
    return (int) (range >>> FIELD_BITS) & FIELD_MASK;
  }

  public static int getEnd(long range) {
    return (int) range & FIELD_MASK;
  }

  /** Returns the exclusive end of the held pieces from {@code piece} on. */
  static int findEndPiece(long[] ranges, int titleId, int piece) {
    int index = countRangesBelow(ranges, packRange(titleId, piece + 1, 0)) - 1;
    return index >= 0 && getTitleId(ranges[index]) == titleId
        ? Math.max(piece, getEnd(ranges[index]))
        : piece;
  }

  /** Returns the index of the first range whose title id is at least {@code titleId}. */
  public static int findFirstIndex(long[] ranges, int titleId) {
    return countRangesBelow(ranges, packRange(titleId, 0, 0));
  }

  static int countRanges(long[] ranges, int titleId) {
    return findFirstIndex(ranges, titleId + 1) - findFirstIndex(ranges, titleId);
  }

  static int countTitles(long[] ranges) {
    int count = 0;
    for (int i = 0; i < ranges.length; i++) {
      count += isLastOfTitle(ranges, i) ? 1 : 0;
    }
    return count;
  }

  public static boolean isLastOfTitle(long[] ranges, int index) {
    return index == ranges.length - 1 || getTitleId(ranges[index]) != getTitleId(ranges[index + 1]);
  }

  /** Returns {@code ranges}, overwritten, if the title keeps its range count; else a new array. */
  static long[] replaceHolding(long[] ranges, Holding holding) {
    RangeSet pieces = holding.items();
    int firstIndex = findFirstIndex(ranges, holding.scope());
    int oldEndIndex = findFirstIndex(ranges, holding.scope() + 1);
    int newEndIndex = firstIndex + pieces.getRangeCount();
    long[] result = ranges;
    if (newEndIndex != oldEndIndex) {
      result = Arrays.copyOf(ranges, ranges.length + newEndIndex - oldEndIndex);
      System.arraycopy(ranges, oldEndIndex, result, newEndIndex, ranges.length - oldEndIndex);
    }
    for (int i = 0; i < pieces.getRangeCount(); i++) {
      result[firstIndex + i] = packRange(holding.scope(), pieces.getStart(i), pieces.getEnd(i));
    }
    return result;
  }

  /** Returns the holdings from {@code firstTitleId} on, in ascending order. */
  static Stream<Holding> streamHoldings(long[] ranges, int firstTitleId) {
    return Arrays.stream(ranges, findFirstIndex(ranges, firstTitleId), ranges.length)
        .mapToInt(PieceRanges::getTitleId)
        .distinct()
        .mapToObj(titleId -> unpackHolding(ranges, titleId));
  }

  private static Holding unpackHolding(long[] ranges, int titleId) {
    RangeSet pieces = RangeSet.EMPTY;
    for (int i = findFirstIndex(ranges, titleId); i < findFirstIndex(ranges, titleId + 1); i++) {
      pieces = pieces.addRange(getStart(ranges[i]), getEnd(ranges[i]));
    }
    return new Holding(titleId, pieces);
  }

  public static long packRange(int titleId, int start, int end) {
    return ((long) titleId << (2 * FIELD_BITS)) | ((long) start << FIELD_BITS) | end;
  }

  /** {@code limit} has an end of 0, so it equals no range. */
  private static int countRangesBelow(long[] ranges, long limit) {
    return -Arrays.binarySearch(ranges, limit) - 1;
  }
}
