package com.sowatch.core.flat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;
import org.agrona.collections.IntArrayList;

/**
 * A table whose rows are consecutive cells of one int array, addressed by index. Not thread-safe.
 *
 * <p>The index of a removed row is used again. Whatever may outlive a row therefore keeps a {@link
 * #getReference reference}, which includes the row's generation.
 */
public final class Rows {
  /** The index of no row, and the reference to none. */
  public static final int NONE = 0;

  /** The time of an event that has not happened. */
  public static final long NEVER = Long.MIN_VALUE;

  /** About 12 days. A more distant time may be stored as a nearer one that is still beyond this. */
  public static final long TIME_RANGE_MS = 1L << 30;

  private static final int CELLS_PER_CACHE_LINE = 16;
  private static final long MAX_STORED_TIME = 0xffff_ffffL;

  private final RowLayout layout;
  private final int cellCount;
  private final BlockPool blocks = new BlockPool();
  private final IntArrayList freeRows = new IntArrayList();
  private final List<IntConsumer> removalListeners = new ArrayList<>();
  private int[] cells = {};
  private int[] generations = {};
  private int endRow = NONE + 1;

  /** The time that a stored 0 would stand for, if that did not mean {@link #NEVER}. */
  private long baseMs;

  public Rows(RowLayout layout, long nowMs) {
    this.layout = layout;
    cellCount = layout.getCellCount();
    baseMs = nowMs - 2 * TIME_RANGE_MS;
  }

  /** Returns a row in which every column has its default. */
  public int addRow() {
    if (!freeRows.isEmpty()) {
      return freeRows.popInt();
    }
    if (endRow >= generations.length) {
      reserveRows(endRow);
    }
    return endRow++;
  }

  /** Makes room for {@code count} rows and some more, so that adding them copies none. */
  public void reserveRows(int count) {
    if (count >= generations.length) {
      int capacity = Math.min(addSlack(count), (Integer.MAX_VALUE - Byte.SIZE) / cellCount);
      Objects.checkIndex(count, capacity);
      generations = Arrays.copyOf(generations, capacity);
      cells = Arrays.copyOf(cells, capacity * cellCount);
    }
  }

  public void removeRow(int row) {
    for (int i = 0; i < layout.listColumns.size(); i++) {
      resizeList(row, layout.listColumns.get(i), 0);
    }
    for (int i = 0; i < removalListeners.size(); i++) {
      removalListeners.get(i).accept(row);
    }
    Arrays.fill(cells, getStart(row), getStart(row) + cellCount, 0);
    generations[row]++;
    freeRows.pushInt(row);
  }

  public int getRowCount() {
    return endRow - 1 - freeRows.size();
  }

  /** Returns an index above that of every row. */
  public int getEndRow() {
    return endRow;
  }

  /** Returns the bytes that lists have released, and that only lists of a like length can use. */
  public long getFreeListBytes() {
    return blocks.getFreeBytes();
  }

  public long getReference(int row) {
    return row == NONE ? NONE : (long) generations[row] << Integer.SIZE | row;
  }

  /** Returns {@link #NONE} if the row has been removed since {@link #getReference}. */
  public int resolveReference(long reference) {
    int row = (int) reference;
    return getReference(row) == reference ? row : NONE;
  }

  /** Reads every cache line of the row. Reads of many rows in one loop overlap their misses. */
  public int touchRow(int row) {
    int sum = cells[getStart(row) + cellCount - 1];
    for (int offset = 0; offset < cellCount; offset += CELLS_PER_CACHE_LINE) {
      sum += cells[getStart(row) + offset];
    }
    return sum;
  }

  /** Reads the list's first element, if it has one. */
  public long touchList(int row, ListColumn column) {
    return getLength(row, column) == 0 ? 0 : getArray(row, column)[getOffset(row, column)];
  }

  /** Call before storing a time near {@code nowMs}. About every 12 days, it rewrites every row. */
  public void advanceTime(long nowMs) {
    long shiftMs = nowMs - 2 * TIME_RANGE_MS - baseMs;
    if (shiftMs < TIME_RANGE_MS) {
      return;
    }
    baseMs += shiftMs;
    for (int row = NONE + 1; row < endRow; row++) {
      for (TimeColumn column : layout.timeColumns) {
        long timeMs = get(row, column);
        set(row, column, timeMs == NEVER ? NEVER : timeMs - shiftMs);
      }
    }
  }

  public int get(int row, IntColumn column) {
    int cell = cells[getStart(row) + column.offset()];
    return (cell >>> column.shift() & column.mask()) + column.min();
  }

  public void set(int row, IntColumn column, int value) {
    int bits = value - column.min();
    if ((bits & ~column.mask()) != 0) {
      throw createRangeError(column, value);
    }
    int index = getStart(row) + column.offset();
    cells[index] = (cells[index] & ~(column.mask() << column.shift())) | bits << column.shift();
  }

  public boolean get(int row, FlagColumn column) {
    return (cells[getStart(row) + column.offset()] & column.mask()) != 0;
  }

  public void set(int row, FlagColumn column, boolean value) {
    int index = getStart(row) + column.offset();
    cells[index] = (cells[index] & ~column.mask()) | (value ? column.mask() : 0);
  }

  public long get(int row, LongColumn column) {
    int index = getStart(row) + column.offset();
    return ((long) cells[index + 1] << Integer.SIZE | Integer.toUnsignedLong(cells[index]))
        ^ column.defaultValue();
  }

  public void set(int row, LongColumn column, long value) {
    int index = getStart(row) + column.offset();
    long bits = value ^ column.defaultValue();
    cells[index] = (int) bits;
    cells[index + 1] = (int) (bits >>> Integer.SIZE);
  }

  public long get(int row, TimeColumn column) {
    int cell = cells[getStart(row) + column.offset()];
    return cell == 0 ? NEVER : baseMs + Integer.toUnsignedLong(cell);
  }

  public void set(int row, TimeColumn column, long timeMs) {
    long cell = Math.min(Math.max(timeMs, baseMs + 1) - baseMs, MAX_STORED_TIME);
    cells[getStart(row) + column.offset()] = timeMs == NEVER ? 0 : (int) cell;
  }

  public int getLength(int row, ListColumn column) {
    return get(row, column.length());
  }

  public long get(int row, ListColumn column, int index) {
    Objects.checkIndex(index, getLength(row, column));
    return getArray(row, column)[getOffset(row, column) + index];
  }

  public void set(int row, ListColumn column, int index, long value) {
    Objects.checkIndex(index, getLength(row, column));
    getArray(row, column)[getOffset(row, column) + index] = value;
  }

  /** Returns the array that has the list from {@link #getOffset}, until any list is resized. */
  public long[] getArray(int row, ListColumn column) {
    return blocks.getArray(get(row, column.block()));
  }

  public int getOffset(int row, ListColumn column) {
    return BlockPool.getOffset(get(row, column.block()));
  }

  /** Keeps the leading elements. Added ones are 0. */
  public void resizeList(int row, ListColumn column, int length) {
    int oldLength = getLength(row, column);
    if (length != oldLength) {
      set(row, column.length(), length);
      set(row, column.block(), blocks.resizeBlock(get(row, column.block()), oldLength, length));
    }
  }

  public void addRemovalListener(IntConsumer listener) {
    removalListeners.add(listener);
  }

  /** Growth copies the array, so it is rare, but leaves little of the heap unused. */
  static int addSlack(int length) {
    return Math.addExact(length, length / 4 + 16);
  }

  private int getStart(int row) {
    return row * cellCount;
  }

  private static IllegalArgumentException createRangeError(IntColumn column, int value) {
    return new IllegalArgumentException("value " + value + " does not fit in " + column);
  }
}
