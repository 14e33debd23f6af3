package com.sowatch.core.flat;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * Divides a row of 32-bit cells into segments, each of which one class divides into its columns.
 * Columns are private constants of that class, so no other can write them, and the compiler folds
 * their offsets.
 */
public final class RowLayout {
  /** Some consecutive cells. Only its owner's static initializer adds columns. */
  public final class Segment {
    private final int firstOffset;
    private final int[] usedBitCounts;

    private Segment(int firstOffset, int cellCount) {
      this.firstOffset = firstOffset;
      usedBitCounts = new int[cellCount];
    }

    /** Adds a column for the values from 0 that fit in {@code bitCount} bits; 32 fit any int. */
    public IntColumn addInt(int bitCount) {
      return addInt(bitCount, 0);
    }

    public IntColumn addInt(int bitCount, int min) {
      for (int i = 0; i < usedBitCounts.length; i++) {
        int shift = usedBitCounts[i];
        if (shift + bitCount <= Integer.SIZE) {
          usedBitCounts[i] += bitCount;
          return new IntColumn(firstOffset + i, shift, -1 >>> (Integer.SIZE - bitCount), min);
        }
      }
      throw new IllegalStateException(
          "a segment of " + usedBitCounts.length + " cells has no room for " + bitCount + " bits");
    }

    public FlagColumn addFlag() {
      IntColumn bit = addInt(1);
      return new FlagColumn(bit.offset(), 1 << bit.shift());
    }

    public LongColumn addLong() {
      return addLong(0);
    }

    public LongColumn addLong(long defaultValue) {
      int offset = addInt(Integer.SIZE).offset();
      addInt(Integer.SIZE); // The unused cells are the last ones, so this is the next.
      return new LongColumn(offset, defaultValue);
    }

    public TimeColumn addTime() {
      var column = new TimeColumn(addInt(Integer.SIZE).offset());
      timeColumns.add(column);
      return column;
    }

    public ListColumn addList(int lengthBitCount) {
      var column = new ListColumn(addInt(Integer.SIZE), addInt(lengthBitCount));
      listColumns.add(column);
      return column;
    }
  }

  // An owner may be initialized while another thread uses the layout.
  final List<TimeColumn> timeColumns = new CopyOnWriteArrayList<>();
  final List<ListColumn> listColumns = new CopyOnWriteArrayList<>();

  private int cellCount;

  /** Call before any {@link Rows} has this layout. */
  public Segment addSegment(int segmentCellCount) {
    cellCount += segmentCellCount;
    return new Segment(cellCount - segmentCellCount, segmentCellCount);
  }

  int getCellCount() {
    return cellCount;
  }
}
