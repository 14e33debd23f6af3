package com.sowatch.core.lease;

import static com.sowatch.protocol.LeaseWindow.CELLS_PER_FRAME;
import static com.sowatch.protocol.LeaseWindow.CELL_MS;

import com.sowatch.core.member.Supplies;
import com.sowatch.core.reachability.Relays;
import com.sowatch.protocol.LeaseWindow;

/**
 * Converts windows between a source's clock and its relay's, whose cells are not aligned. The
 * relay's window is up to a cell later, which the request's way to the source takes anyway.
 */
public final class RelayWindows {
  /** Rounding and the noise of both clocks' estimates shift a window by up to this much. */
  private static final int MAX_UNCOVERED_CELL_COUNT = 2;

  private final Supplies supplies;
  private final Relays relays;
  private final SlotAccounts slots;

  public RelayWindows(Supplies supplies, Relays relays, SlotAccounts slots) {
    this.supplies = supplies;
    this.relays = relays;
    this.slots = slots;
  }

  /**
   * Returns the cells of {@code source} in which {@code relay} can forward one more transfer. It
   * has none for another source on its own endpoint, where both leases would take the same slots.
   */
  public long findFreeCells(int source, int relay) {
    if (source != relay && slots.haveSameEndpoint(source, relay)) {
      return 0;
    }
    long fullCells = slots.findRelayedCellsAbove(relay, relays.getSlotCount(relay) - 1);
    return Long.rotateRight(slots.findFreeCells(relay) & ~fullCells, computeShift(source, relay));
  }

  public LeaseWindow toRelayWindow(LeaseWindow window, int source, int relay) {
    int firstCell = (window.firstCell() + computeShift(source, relay)) % CELLS_PER_FRAME;
    return Windows.getWindow(firstCell, window.cellCount());
  }

  /** Returns false if both clocks are known, and the relay's window misses part of the source's. */
  public boolean isAligned(LeaseWindow window, int source, LeaseWindow relayWindow, int relay) {
    long uncoveredCells = toRelayWindow(window, source, relay).getCells() & ~relayWindow.getCells();
    return Long.bitCount(uncoveredCells) <= MAX_UNCOVERED_CELL_COUNT
        || !supplies.isClockConfirmed(source)
        || !supplies.isClockConfirmed(relay);
  }

  private int computeShift(int source, int relay) {
    long differenceMs = supplies.getLikelyOffsetMs(relay) - supplies.getLikelyOffsetMs(source);
    return Math.floorMod(Math.ceilDiv(differenceMs, CELL_MS), CELLS_PER_FRAME);
  }
}
