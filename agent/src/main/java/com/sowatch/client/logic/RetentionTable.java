package com.sowatch.client.logic;

import com.sowatch.protocol.Limits;
import com.sowatch.protocol.RetentionValue;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The retention values of a cache. An entry holds until the title's next one starts, and the first
 * also holds before its start, so a piece that arrived after the last values has a neighbour's.
 */
final class RetentionTable {
  /** The value of a title without any entry. */
  static final int UNKNOWN_VALUE = 0;

  private static final int VALUE_BITS = 8;
  private static final int PIECE_BITS = 21;

  /** Sorted. Each packs a title id, a start piece and a value. */
  private long[] entries = {};

  /** Replaces the entries that start in the range of {@code value}. */
  void putValue(RetentionValue value) {
    long entry = packEntry(value.titleId(), value.startPiece()) | value.value();
    int index = countEntriesBelow(value.titleId(), value.startPiece());
    resizeSlice(index, countEntriesBelow(value.titleId(), value.endPiece()), 1);
    entries[index] = entry;
  }

  void removeTitle(int titleId) {
    resizeSlice(countEntriesBelow(titleId, 0), countEntriesBelow(titleId + 1, 0), 0);
  }

  int findValue(int titleId, int piece) {
    int index = findIndex(titleId, piece);
    return index < 0 ? UNKNOWN_VALUE : getValue(index);
  }

  /** Returns the value of the entry that starts at {@code piece}, or {@link #UNKNOWN_VALUE}. */
  int findExactValue(int titleId, int piece) {
    int index = findIndex(titleId, piece);
    return index < 0 || getStartPiece(index) != piece ? UNKNOWN_VALUE : getValue(index);
  }

  /** Returns the exclusive end of the pieces that share the entry of {@code piece}. */
  int findEndPiece(int titleId, int piece) {
    int index = findIndex(titleId, piece);
    return index < 0 ? Limits.MAX_PIECE_COUNT : getEndPiece(index);
  }

  int findHighestValue(int titleId) {
    return IntStream.range(countEntriesBelow(titleId, 0), countEntriesBelow(titleId + 1, 0))
        .map(this::getValue)
        .max()
        .orElse(UNKNOWN_VALUE);
  }

  List<RetentionValue> listValues() {
    return IntStream.range(0, entries.length)
        .mapToObj(
            i -> new RetentionValue(getTitleId(i), getStartPiece(i), getEndPiece(i), getValue(i)))
        .toList();
  }

  private int findIndex(int titleId, int piece) {
    int nextIndex = countEntriesBelow(titleId, piece + 1);
    if (nextIndex > 0 && getTitleId(nextIndex - 1) == titleId) {
      return nextIndex - 1;
    }
    return nextIndex < entries.length && getTitleId(nextIndex) == titleId ? nextIndex : -1;
  }

  private void resizeSlice(int startIndex, int endIndex, int length) {
    if (endIndex - startIndex != length) {
      long[] previous = entries;
      entries = Arrays.copyOf(previous, previous.length + length - (endIndex - startIndex));
      System.arraycopy(
          previous, endIndex, entries, startIndex + length, previous.length - endIndex);
    }
  }

  /** No entry has the value 0, so none equals the key. */
  private int countEntriesBelow(int titleId, int piece) {
    return -Arrays.binarySearch(entries, packEntry(titleId, piece)) - 1;
  }

  private static long packEntry(int titleId, int piece) {
    return (((long) titleId << PIECE_BITS) | piece) << VALUE_BITS;
  }

  private int getTitleId(int index) {
    return (int) (entries[index] >>> (PIECE_BITS + VALUE_BITS));
  }

  private int getStartPiece(int index) {
    return (int) (entries[index] >>> VALUE_BITS) & ((1 << PIECE_BITS) - 1);
  }

  private int getEndPiece(int index) {
    return index + 1 < entries.length && getTitleId(index + 1) == getTitleId(index)
        ? getStartPiece(index + 1)
        : Limits.MAX_PIECE_COUNT;
  }

  private int getValue(int index) {
    return (int) entries[index] & ((1 << VALUE_BITS) - 1);
  }
}
