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
  private final Supplies supplies;
  private final Relays relays;
  private final SlotAccounts slots;

  public RelayWindows(Supplies supplies, Relays relays, SlotAccounts slots) {
    this.supplies = supplies;
    this.relays = relays;
    this.slots = slots;
  }

  /** Returns the cells of {@code source} in which {@code relay} can forward one more transfer. */
  public long findFreeCells(int source, int relay) {
    long fullCells = slots.getRelayedTime(relay).findCellsAbove(relays.getSlotCount(relay) - 1);
    return Long.rotateRight(slots.findFreeCells(relay) & ~fullCells, computeShift(source, relay));
  }

  public LeaseWindow toRelayWindow(LeaseWindow window, int source, int relay) {
    int firstCell = (window.firstCell() + computeShift(source, relay)) % CELLS_PER_FRAME;
    return Windows.getWindow(firstCell, window.cellCount());
  }

  private int computeShift(int source, int relay) {
    long differenceMs = supplies.toSourceMs(relay, 0) - supplies.toSourceMs(source, 0);
    return Math.floorMod(Math.ceilDiv(differenceMs, CELL_MS), CELLS_PER_FRAME);
  }
}
