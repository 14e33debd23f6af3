package com.sowatch.protocol;

import java.util.Arrays;
import java.util.function.LongBinaryOperator;

/**
 * A number of slots for each cell of a {@link LeaseWindow frame}. Immutable.
 *
 * <p>It is stored as nested sets of cells: level {@code i} has the cells with more than {@code i}
 * slots. Messages carry only values with at most one partial level, which {@link #roundDown} and
 * {@link #roundUp} produce, and which {@link #min} and {@link #max} preserve.
 */
public final class SlotTime {
  private static final long[] NO_LEVELS = {};
  private static final SlotTime[] SMALL_VALUES = new SlotTime[16];

  static {
    Arrays.setAll(SMALL_VALUES, count -> new SlotTime(count, NO_LEVELS));
  }

  public static final SlotTime NONE = SMALL_VALUES[0];

  private final int wholeCount;

  /** The levels from {@link #wholeCount} on. None is empty or full. */
  private final long[] partialLevels;

  private SlotTime(int wholeCount, long[] partialLevels) {
    this.wholeCount = wholeCount;
    this.partialLevels = partialLevels;
  }

  public static SlotTime of(int slotCount) {
    return slotCount < SMALL_VALUES.length
        ? SMALL_VALUES[slotCount]
        : new SlotTime(slotCount, NO_LEVELS);
  }

  /** Returns {@code slotCount} slots in every cell, and one more in {@code cells}. */
  public static SlotTime of(int slotCount, long cells) {
    return cells == 0 ? of(slotCount) : normalize(slotCount, new long[] {cells});
  }

  /** Returns the slots of the cell that has the fewest. */
  public int getMinCount() {
    return wholeCount;
  }

  /** Returns the slots of the cell that has the most. */
  public int getMaxCount() {
    return wholeCount + partialLevels.length;
  }

  /** Returns the sum of the slots over all cells. */
  public int countCells() {
    int count = wholeCount * LeaseWindow.CELLS_PER_FRAME;
    for (long level : partialLevels) {
      count += Long.bitCount(level);
    }
    return count;
  }

  /** Returns the cells that have more than {@code slotCount} slots. */
  public long findCellsAbove(int slotCount) {
    if (slotCount < wholeCount) {
      return -1L;
    }
    return slotCount < getMaxCount() ? partialLevels[slotCount - wholeCount] : 0;
  }

  /** Returns the cells in which this has more slots than {@code other}. */
  public long findCellsAbove(SlotTime other) {
    if (wholeCount > other.getMaxCount()) {
      return -1L;
    }
    long cells = 0;
    int endLevel = Math.min(getMaxCount(), other.getMaxCount() + 1);
    for (int level = other.wholeCount; level < endLevel; level++) {
      cells |= findCellsAbove(level) & ~other.findCellsAbove(level);
    }
    return cells;
  }

  /** Returns whether this has more slots than {@code other} in any cell. */
  public boolean exceeds(SlotTime other) {
    return findCellsAbove(other) != 0;
  }

  /** Returns this with one more slot in each of {@code cells}. */
  public SlotTime plusCells(long cells) {
    long[] levels = Arrays.copyOf(partialLevels, partialLevels.length + 1);
    long carry = cells;
    for (int i = 0; i < levels.length; i++) {
      long occupied = levels[i];
      levels[i] |= carry;
      carry &= occupied;
    }
    return normalize(wholeCount, levels);
  }

  /** Returns this with one slot less in each of {@code cells} that has any. */
  public SlotTime minusCells(long cells) {
    int firstLevel = Math.max(0, wholeCount - 1);
    long[] levels = new long[getMaxCount() - firstLevel];
    for (int i = 0; i < levels.length; i++) {
      levels[i] = (findCellsAbove(firstLevel + i) & ~cells) | findCellsAbove(firstLevel + i + 1);
    }
    return normalize(firstLevel, levels);
  }

  public SlotTime plus(SlotTime other) {
    SlotTime sum = withWholeCount(wholeCount + other.wholeCount);
    for (long level : other.partialLevels) {
      sum = sum.plusCells(level);
    }
    return sum;
  }

  /** Returns the difference in each cell, or 0 where that is negative. */
  public SlotTime minus(SlotTime other) {
    int excessCount = other.wholeCount - wholeCount;
    SlotTime difference;
    if (excessCount <= 0) {
      difference = withWholeCount(-excessCount);
    } else {
      int length = partialLevels.length;
      difference =
          normalize(0, Arrays.copyOfRange(partialLevels, Math.min(excessCount, length), length));
    }
    for (long level : other.partialLevels) {
      difference = difference.minusCells(level);
    }
    return difference;
  }

  public SlotTime min(SlotTime other) {
    if (!exceeds(other)) {
      return this;
    }
    return other.exceeds(this) ? combine(other, (first, second) -> first & second) : other;
  }

  public SlotTime max(SlotTime other) {
    if (!exceeds(other)) {
      return other;
    }
    return other.exceeds(this) ? combine(other, (first, second) -> first | second) : this;
  }

  /** Returns the greatest value with at most one partial level that does not exceed this. */
  public SlotTime roundDown() {
    return partialLevels.length <= 1 ? this : of(wholeCount, partialLevels[0]);
  }

  /** Returns the least value with at most one partial level that this does not exceed. */
  public SlotTime roundUp() {
    int topLevel = getMaxCount() - 1;
    return partialLevels.length <= 1 ? this : of(topLevel, findCellsAbove(topLevel));
  }

  /** Returns {@code of(slotCount, cells)}, which is this object if that is equal to it. */
  public SlotTime update(int slotCount, long cells) {
    boolean isEqual =
        wholeCount == slotCount && partialLevels.length <= 1 && findCellsAbove(slotCount) == cells;
    return isEqual ? this : of(slotCount, cells);
  }

  private SlotTime withWholeCount(int count) {
    return partialLevels.length == 0 ? of(count) : new SlotTime(count, partialLevels);
  }

  private SlotTime combine(SlotTime other, LongBinaryOperator operator) {
    int firstLevel = Math.min(wholeCount, other.wholeCount);
    long[] levels = new long[Math.max(getMaxCount(), other.getMaxCount()) - firstLevel];
    for (int i = 0; i < levels.length; i++) {
      levels[i] =
          operator.applyAsLong(
              findCellsAbove(firstLevel + i), other.findCellsAbove(firstLevel + i));
    }
    return normalize(firstLevel, levels);
  }

  private static SlotTime normalize(int firstLevel, long[] levels) {
    int start = 0;
    int end = levels.length;
    while (start < end && levels[start] == -1L) {
      start++;
    }
    while (end > start && levels[end - 1] == 0) {
      end--;
    }
    if (start == end) {
      return of(firstLevel + start);
    }
    return new SlotTime(
        firstLevel + start,
        end - start == levels.length ? levels : Arrays.copyOfRange(levels, start, end));
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof SlotTime time
        && wholeCount == time.wholeCount
        && Arrays.equals(partialLevels, time.partialLevels);
  }

  @Override
  public int hashCode() {
    return 31 * wholeCount + Arrays.hashCode(partialLevels);
  }

  @Override
  public String toString() {
    StringBuilder text = new StringBuilder().append(wholeCount);
    for (long level : partialLevels) {
      text.append("+0x").append(Long.toHexString(level));
    }
    return text.toString();
  }
}
