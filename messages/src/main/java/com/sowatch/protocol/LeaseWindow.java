package com.sowatch.protocol;

/**
 * The part of every frame in which a lease may be used. Frames and their cells count from time 0 on
 * the source's monotonic clock, which alone decides whether a window is open.
 *
 * @param cellCount the window may wrap into the next frame
 */
public record LeaseWindow(int firstCell, int cellCount) {
  public static final int CELL_MS = 125;
  public static final int CELLS_PER_FRAME = Long.SIZE;
  public static final int FRAME_MS = CELL_MS * CELLS_PER_FRAME;

  /** Always open. */
  public static final LeaseWindow WHOLE = new LeaseWindow(0, CELLS_PER_FRAME);

  public LeaseWindow {
    Arguments.checkRange("firstCell", firstCell, 0, CELLS_PER_FRAME - 1);
    Arguments.checkRange("cellCount", cellCount, 1, CELLS_PER_FRAME);
    firstCell = cellCount == CELLS_PER_FRAME ? 0 : firstCell;
  }

  /** Returns the cell that contains {@code sourceMs}. */
  public static int findCell(long sourceMs) {
    return Math.floorMod(sourceMs, FRAME_MS) / CELL_MS;
  }

  public boolean isWhole() {
    return cellCount == CELLS_PER_FRAME;
  }

  public int getDurationMs() {
    return cellCount * CELL_MS;
  }

  /** Returns the set in which bit {@code i} stands for cell {@code i}. */
  public long getCells() {
    return Long.rotateLeft(-1L >>> (CELLS_PER_FRAME - cellCount), firstCell);
  }

  /** Returns how long before {@code sourceMs} the window last opened: less than a frame. */
  public int getAgeMs(long sourceMs) {
    return Math.floorMod(sourceMs - (long) firstCell * CELL_MS, FRAME_MS);
  }

  /** Returns how long the window stays open from {@code sourceMs}: 0 if it is closed. */
  public int getRemainingMs(long sourceMs) {
    return isWhole() ? Integer.MAX_VALUE : Math.max(0, getDurationMs() - getAgeMs(sourceMs));
  }
}
