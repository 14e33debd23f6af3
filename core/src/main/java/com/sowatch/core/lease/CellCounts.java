package com.sowatch.core.lease;

import com.sowatch.core.flat.ListColumn;
import com.sowatch.core.flat.Rows;
import com.sowatch.protocol.SlotTime;

/**
 * For each member, a count for each cell of the frame. The counts are bit-sliced: element {@code i}
 * of the list has bit {@code i} of all 64, so an operation takes one step for each bit of the
 * highest count, and an idle source stores nothing.
 */
final class CellCounts {
  /** Holds the length of any list. */
  static final int LENGTH_BITS = 5;

  private CellCounts() {}

  /** Adds 1 to the count of each of {@code cells}. */
  static void addCells(Rows rows, int member, ListColumn counts, long cells) {
    long carry = cells;
    for (int bit = 0; carry != 0; bit++) {
      if (bit == rows.getLength(member, counts)) {
        rows.resizeList(member, counts, bit + 1);
      }
      long slice = rows.get(member, counts, bit);
      rows.set(member, counts, bit, slice ^ carry);
      carry &= slice;
    }
  }

  /** Reverses {@link #addCells}. */
  static void removeCells(Rows rows, int member, ListColumn counts, long cells) {
    long borrow = cells;
    for (int bit = 0; borrow != 0; bit++) {
      long slice = rows.get(member, counts, bit);
      rows.set(member, counts, bit, slice ^ borrow);
      borrow &= ~slice;
    }
    int length = rows.getLength(member, counts);
    if (rows.get(member, counts, length - 1) == 0) {
      rows.resizeList(member, counts, length - 1);
    }
  }

  /** Returns the cells whose count exceeds {@code count}. */
  static long findCellsAbove(Rows rows, int member, ListColumn counts, int count) {
    int length = rows.getLength(member, counts);
    if (count < 0 || count >>> length != 0) {
      return count < 0 ? -1L : 0;
    }
    long cells = 0;
    for (int bit = 0; bit < length; bit++) {
      long slice = rows.get(member, counts, bit);
      cells = (count >>> bit & 1) == 1 ? cells & slice : cells | slice;
    }
    return cells;
  }

  static int getMaxCount(Rows rows, int member, ListColumn counts) {
    return findExtreme(rows, member, counts, 0);
  }

  static int getMinCount(Rows rows, int member, ListColumn counts) {
    return (1 << rows.getLength(member, counts)) - 1 - findExtreme(rows, member, counts, -1L);
  }

  static SlotTime toSlotTime(Rows rows, int member, ListColumn counts) {
    int minCount = getMinCount(rows, member, counts);
    SlotTime time = SlotTime.of(minCount);
    for (int count = minCount; count < getMaxCount(rows, member, counts); count++) {
      time = time.plusCells(findCellsAbove(rows, member, counts, count));
    }
    return time;
  }

  /** Returns the highest count, after each slice has been combined with {@code inversion}. */
  private static int findExtreme(Rows rows, int member, ListColumn counts, long inversion) {
    long candidates = -1L;
    int count = 0;
    for (int bit = rows.getLength(member, counts) - 1; bit >= 0; bit--) {
      long higher = candidates & (rows.get(member, counts, bit) ^ inversion);
      candidates = higher == 0 ? candidates : higher;
      count |= higher == 0 ? 0 : 1 << bit;
    }
    return count;
  }
}
