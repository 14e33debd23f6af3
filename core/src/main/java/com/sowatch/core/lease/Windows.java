package com.sowatch.core.lease;

import static com.sowatch.protocol.LeaseWindow.CELLS_PER_FRAME;

import com.sowatch.protocol.LeaseWindow;
import java.util.Arrays;
import java.util.Objects;

/** One instance of each {@link LeaseWindow}, so that planning allocates none, and its number. */
public final class Windows {
  static final int NUMBER_BITS = 12;

  private static final LeaseWindow[] WINDOWS = new LeaseWindow[1 << NUMBER_BITS];

  static {
    Arrays.setAll(
        WINDOWS, number -> new LeaseWindow(number % CELLS_PER_FRAME, number / CELLS_PER_FRAME + 1));
  }

  private Windows() {}

  public static LeaseWindow getWindow(int firstCell, int cellCount) {
    return WINDOWS[computeNumber(firstCell, cellCount)];
  }

  static LeaseWindow getWindow(int number) {
    return WINDOWS[number];
  }

  static int getNumber(LeaseWindow window) {
    return computeNumber(window.firstCell(), window.cellCount());
  }

  /** Returns the cells at which {@code cells} has {@code length} in a row. */
  public static long findRuns(long cells, int length) {
    if (cells == 0 || cells == -1L) {
      return cells;
    }
    long firstCells = cells;
    for (int covered = 1; covered < length; ) {
      int step = Math.min(covered, length - covered);
      firstCells &= Long.rotateRight(firstCells, step);
      covered += step;
    }
    return firstCells;
  }

  private static int computeNumber(int firstCell, int cellCount) {
    return (cellCount - 1) * CELLS_PER_FRAME + Objects.checkIndex(firstCell, CELLS_PER_FRAME);
  }
}
