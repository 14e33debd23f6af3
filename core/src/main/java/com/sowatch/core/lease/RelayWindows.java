package com.sowatch.core.lease;

import com.sowatch.core.member.Member;
import com.sowatch.protocol.LeaseWindow;

/**
 * Converts windows between a source's clock and its relay's, whose cells are not aligned. The
 * relay's window is up to a cell later, which the request's way to the source takes anyway.
 */
public final class RelayWindows {
  private RelayWindows() {}

  /** Returns the cells of {@code source} in which {@code relay} can forward one more transfer. */
  public static long findFreeCells(Member source, Member relay) {
    // The relay's limit is that of its downlink. Counting its uploads too needs no second account.
    long fullCells = relay.account.leased.findCellsAbove(relay.relay.slotCount - 1);
    return Long.rotateRight(relay.findFreeCells() & ~fullCells, computeShift(source, relay));
  }

  static LeaseWindow toRelayWindow(LeaseWindow window, Member source, Member relay) {
    int firstCell =
        (window.firstCell() + computeShift(source, relay)) % LeaseWindow.CELLS_PER_FRAME;
    return window.isWhole() ? LeaseWindow.WHOLE : new LeaseWindow(firstCell, window.cellCount());
  }

  private static int computeShift(Member source, Member relay) {
    long differenceMs = relay.supply.clockOffsetMs - source.supply.clockOffsetMs;
    return Math.floorMod(
        Math.ceilDiv(differenceMs, LeaseWindow.CELL_MS), LeaseWindow.CELLS_PER_FRAME);
  }
}
