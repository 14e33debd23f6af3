package com.sowatch.core.index;

import static com.sowatch.protocol.LeaseWindow.CELLS_PER_FRAME;
import static com.sowatch.protocol.LeaseWindow.CELL_MS;

import com.sowatch.protocol.Cadence;

/**
 * The size of a peer's longest free window, packed in an int for {@link HolderIndex}: the kibibytes
 * that its uplink sends in that time, and the cells. 0 is no window.
 */
final class FreeWindow {
  static final int BIT_COUNT = 23;

  private static final int CELL_BITS = 7;
  private static final int CELL_MASK = (1 << CELL_BITS) - 1;

  /** Stands for any larger size too. */
  private static final int MAX_KIBIBYTES = (1 << (BIT_COUNT - CELL_BITS)) - 1;

  private FreeWindow() {}

  static int measureWindow(long freeCells, int slotKilobitsPerSecond) {
    int cellCount = 0;
    for (long runs = freeCells; runs != 0 && cellCount < CELLS_PER_FRAME; cellCount++) {
      runs &= Long.rotateRight(runs, 1);
    }
    long bits = (long) cellCount * CELL_MS * slotKilobitsPerSecond;
    int kibibytes = (int) Math.min(MAX_KIBIBYTES, Math.ceilDiv(bits, 8 * 1_024));
    return kibibytes << CELL_BITS | cellCount;
  }

  /** Returns a window that fits every piece that one of the two fits. */
  static int mergeWindows(int first, int second) {
    return (Math.max(first, second) & ~CELL_MASK) | Math.max(first & CELL_MASK, second & CELL_MASK);
  }

  /** Returns false only if no piece of {@code cadence} can be leased in {@code window}. */
  static boolean mayFitPiece(int window, Cadence cadence) {
    long windowMs = (long) (window & CELL_MASK) * CELL_MS;
    long transferMs = windowMs - cadence.setupMs() - cadence.guardMs();
    int kibibytes = window >> CELL_BITS;
    // A transfer's time is rounded down to milliseconds.
    return kibibytes > 0
        && transferMs >= cadence.downlinkMs()
        && (kibibytes == MAX_KIBIBYTES
            || 1_024L * kibibytes * (transferMs + 1) >= cadence.pieceBytes() * windowMs);
  }
}
