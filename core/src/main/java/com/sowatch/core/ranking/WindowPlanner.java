package com.sowatch.core.ranking;

import static com.sowatch.core.flat.Rows.NONE;
import static com.sowatch.protocol.LeaseWindow.CELLS_PER_FRAME;
import static com.sowatch.protocol.LeaseWindow.CELL_MS;
import static com.sowatch.protocol.LeaseWindow.FRAME_MS;

import com.sowatch.core.lease.Leases;
import com.sowatch.core.lease.RelayWindows;
import com.sowatch.core.lease.SlotAccounts;
import com.sowatch.core.lease.Windows;
import com.sowatch.core.member.Holdings;
import com.sowatch.core.member.Members;
import com.sowatch.core.member.PieceRanges;
import com.sowatch.core.member.Supplies;
import com.sowatch.core.state.MemberTables;
import com.sowatch.protocol.Cadence;
import com.sowatch.protocol.Demand;
import com.sowatch.protocol.LeaseWindow;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Sizes and positions lease windows for one demand. Capacity is counted in pieces for each frame;
 * for a demand without a {@link Cadence}, in whole slots. See journal/slot-time.md.
 */
public final class WindowPlanner {
  /** {@code pieceCount} pieces, the first due to start in {@code startMs}, have no window. */
  public record Gap(int startMs, int pieceCount) {}

  /** A whole slot is used at most this share of the time, so that a rescue can be caught up. */
  private static final double MAX_SLOT_UTILIZATION = 0.87;

  /** A longer window leaves too little for anyone else. */
  private static final int MAX_WINDOW_CELL_COUNT = CELLS_PER_FRAME * 7 / 8;

  /** A window needs its source ahead by a frame, and by this much for both sides' reports. */
  private static final int REPORT_DELAY_MS = 4_000;

  /** A viewer that asks for a repair has found less of an open window than the shard sees. */
  private static final int REPAIR_MARGIN_MS = 2 * CELL_MS;

  private static final int MAX_CHECKED_PIECE_COUNT = 16;

  // The spare slots of an idle server's budget, and its leased share.
  private static final int MIN_IDLE_SLOT_COUNT = 8;
  private static final float MAX_IDLE_UTILIZATION = 0.25f;

  /** What a second hop adds to the round trips before a first byte. */
  private static final int RELAY_SETUP_MS = 25;

  /** The price of a source that supplies none of the requested pieces, or that needs a bridge. */
  private static final float PARTIAL_PRICE = 0.2f;

  private static final float LATE_PRICE = 0.1f;

  private final Members members;
  private final Holdings holdings;
  private final Supplies supplies;
  private final SlotAccounts slots;
  private final Leases leases;
  private final RelayWindows relayWindows;
  private Demand demand = new Demand(0, 0, 0, 1, 0, false, false);
  private @Nullable Cadence cadence;
  private long nowMs;

  // The window being sought.
  private int requestedCount;
  private int minCount;
  private int startMs;
  private boolean isStartRequired;

  /**
   * While not {@link com.sowatch.core.flat.Rows#NONE}, windows on any source are sought through it.
   */
  private int relay;

  WindowPlanner(MemberTables tables) {
    members = tables.members;
    holdings = tables.holdings;
    supplies = tables.supplies;
    slots = tables.slots;
    leases = tables.leases;
    relayWindows = tables.relayWindows;
  }

  void beginRequest(Demand newDemand, long newNowMs) {
    demand = newDemand;
    cadence = demand.cadence();
    nowMs = newNowMs;
    seekWindow(getNeededCount(), 1, getStartMs(), false);
  }

  /** Sets the window that {@link #findWindow} looks for. */
  public void seekWindow(int pieceCount, int minPieceCount, int inMs, boolean isRequired) {
    requestedCount = pieceCount;
    minCount = minPieceCount;
    startMs = inMs;
    isStartRequired = isRequired;
  }

  /**
   * As {@link #findWindow}, through the relay {@code via} unless that is {@link
   * com.sowatch.core.flat.Rows#NONE}.
   */
  public @Nullable LeaseWindow findRelayedWindow(int source, int via) {
    relay = via;
    LeaseWindow window = findWindow(source);
    relay = NONE;
    return window;
  }

  float priceRelayedWindow(int source, int via) {
    relay = via;
    float price = priceWindow(source);
    relay = NONE;
    return price;
  }

  /** Returns the capacity that playback needs. */
  public int getNeededCount() {
    return cadence == null ? demand.slotCount() : Math.ceilDiv(FRAME_MS, cadence.intervalMs());
  }

  /** Returns the time until the viewer must start on its first piece. */
  public int getStartMs() {
    return cadence == null ? 0 : cadence.startMs();
  }

  /** Returns how far ahead of playback the viewer can store pieces, as far as it has said. */
  public int getMaxLeadMs() {
    return cadence == null ? 0 : cadence.maxLeadSeconds() * 1_000;
  }

  /** Returns the time of one transfer from {@code source}; 0 if it must be a whole slot. */
  private int getTransferMs(int source, int via) {
    int rate = supplies.getSlotKilobitsPerSecond(source);
    rate = via == NONE ? rate : Math.min(rate, supplies.getSlotKilobitsPerSecond(via));
    if (cadence == null || rate == 0) {
      return 0;
    }
    long uplinkMs = 8L * cadence.pieceBytes() / rate;
    int setupMs = cadence.setupMs() + (via == NONE ? 0 : RELAY_SETUP_MS);
    return (int) Math.min(FRAME_MS, Math.max(uplinkMs, cadence.downlinkMs()) + setupMs);
  }

  private int findTransferMs(int source) {
    return getTransferMs(source, relay);
  }

  public int getTransferMs(int lease) {
    return getTransferMs(leases.getSource(lease), leases.findRelay(lease));
  }

  public int countPieces(int lease) {
    return countPieces(getTransferMs(lease), leases.getWindow(lease));
  }

  public int countPieces(IntArrayList list) {
    int count = 0;
    for (int i = 0; i < list.size(); i++) {
      count += countPieces(list.getInt(i));
    }
    return count;
  }

  private int countPieces(int transferMs, LeaseWindow window) {
    if (cadence == null || transferMs == 0) {
      return window.isWhole() ? Math.ceilDiv(getNeededCount(), demand.slotCount()) : 0;
    }
    return window.isWhole()
        ? Math.max(1, (int) (MAX_SLOT_UTILIZATION * FRAME_MS / transferMs))
        : Math.max(0, window.getDurationMs() - cadence.guardMs()) / transferMs;
  }

  /** Returns the cells that {@code pieceCount} transfers from {@code source} take. */
  public int countCells(int source, int pieceCount) {
    return countTransferCells(findTransferMs(source), pieceCount);
  }

  private int countTransferCells(int transferMs, int pieceCount) {
    if (cadence == null || transferMs == 0) {
      return CELLS_PER_FRAME;
    }
    long cellCount = Math.ceilDiv(cadence.guardMs() + (long) pieceCount * transferMs, CELL_MS);
    return cellCount > MAX_WINDOW_CELL_COUNT ? CELLS_PER_FRAME : (int) cellCount;
  }

  /** Returns the cells that one such piece takes for a viewer with the fastest path. */
  public int countMinCells(int source) {
    int rate = supplies.getSlotKilobitsPerSecond(source);
    if (cadence == null || rate == 0) {
      return CELLS_PER_FRAME;
    }
    long uplinkCellCount = Math.ceilDiv(8L * cadence.pieceBytes() / rate, CELL_MS);
    // One more cell is for the setup and the guard.
    return (int) Math.min(uplinkCellCount + 1, countCells(source, 1));
  }

  /** Returns the cells that the sought window would take of {@code source}. */
  int countRequestedCells(int source) {
    return countCells(source, requestedCount);
  }

  /** Returns the pieces of the next frame that {@code list} cannot start in time, or null. */
  public @Nullable Gap findGap(IntArrayList list, boolean isRepair) {
    if (cadence == null) {
      return null;
    }
    int firstMs = 0;
    int missingCount = 0;
    int checkedCount = Math.min(getNeededCount(), MAX_CHECKED_PIECE_COUNT);
    for (int index = 0; index < checkedCount; index++) {
      int dueMs = cadence.startMs() + index * cadence.intervalMs();
      int startCount = 0;
      for (int i = 0; i < list.size(); i++) {
        startCount += countStarts(list.getInt(i), dueMs + Cadence.START_TOLERANCE_MS, isRepair);
      }
      firstMs = missingCount == 0 ? dueMs : firstMs;
      missingCount = Math.max(missingCount, index + 1 - startCount);
    }
    return missingCount == 0 ? null : new Gap(firstMs, missingCount);
  }

  /** Returns how many transfers {@code lease} can start within {@code durationMs}. */
  private int countStarts(int lease, int durationMs, boolean isRepair) {
    int transferMs = getTransferMs(lease);
    LeaseWindow window = leases.getWindow(lease);
    if (transferMs == 0 || window.isWhole()) {
      return transferMs == 0 ? MAX_CHECKED_PIECE_COUNT : 1 + durationMs / transferMs;
    }
    long sourceMs = supplies.toSourceMs(leases.getSource(lease), nowMs);
    int remainingMs = window.getRemainingMs(sourceMs);
    if (isRepair && window.getAgeMs(sourceMs) > 0) {
      remainingMs = Math.max(0, remainingMs - REPAIR_MARGIN_MS);
    }
    int count = Math.min(remainingMs / transferMs, 1 + durationMs / transferMs);
    int openMs = durationMs - (FRAME_MS - window.getAgeMs(sourceMs));
    if (openMs >= 0) {
      int pieceCount = countPieces(lease);
      count += openMs / FRAME_MS * pieceCount;
      count += Math.min(pieceCount, 1 + openMs % FRAME_MS / transferMs);
    }
    return count;
  }

  /** Returns what the sought window costs on {@code source}; infinity if it has no room. */
  public float priceWindow(int source) {
    LeaseWindow window = findWindow(source, startMs == 0);
    if (window == null) {
      return Float.POSITIVE_INFINITY;
    }
    float missingShare =
        Math.max(0, 1 - (float) countPieces(findTransferMs(source), window) / requestedCount);
    boolean isTimely =
        window.isWhole() || (findTimelyCells(source) >>> window.firstCell() & 1) == 1;
    return window.isWhole() ? 0 : PARTIAL_PRICE * missingShare + (isTimely ? 0 : LATE_PRICE);
  }

  /** Returns the best free window of {@code source} for what is sought, or null. */
  public @Nullable LeaseWindow findWindow(int source) {
    return findWindow(source, true);
  }

  /**
   * Without {@code isPositioned}, returns any window of the best one's size and timeliness, which
   * spares reading the source's leases.
   */
  private @Nullable LeaseWindow findWindow(int source, boolean isPositioned) {
    long freeCells = findFreeCells(source, relay);
    boolean isWholeOnly = isJustAhead(source);
    int transferMs = findTransferMs(source);
    int cellCount = countTransferCells(transferMs, requestedCount);
    if (freeCells == -1L
        && (cellCount == CELLS_PER_FRAME
            || isWholeOnly
            || demand.isUrgent()
            || isIdleServer(source))) {
      return LeaseWindow.WHOLE;
    }
    if (isWholeOnly || cadence == null || transferMs == 0) {
      return null;
    }
    int freeMs = Math.min(Long.bitCount(freeCells), MAX_WINDOW_CELL_COUNT) * CELL_MS;
    int maxCount = Math.min(requestedCount, (freeMs - cadence.guardMs()) / transferMs);
    long timelyCells = findTimelyCells(source);
    // Steps grow with the count, which only tiny pieces make large.
    for (int count = maxCount; count >= minCount; count -= 1 + count / 8) {
      cellCount = countTransferCells(transferMs, count);
      long firstCells = Windows.findRuns(freeCells, cellCount);
      if (isStartRequired || (firstCells & timelyCells) != 0) {
        firstCells &= timelyCells;
      }
      if (firstCells != 0) {
        return isPositioned
            ? openNow(positionWindow(source, firstCells, cellCount), source, freeCells)
            : Windows.getWindow(Long.numberOfTrailingZeros(firstCells), cellCount);
      }
    }
    return null;
  }

  /** Adds the current cell to a window that the viewer is already waiting for. */
  private LeaseWindow openNow(LeaseWindow window, int source, long freeCells) {
    int currentCell = findLatestCell(source, -CELL_MS);
    boolean isExtended =
        startMs == 0
            && window.firstCell() == findLatestCell(source, 0)
            && (freeCells >>> currentCell & 1) == 1;
    return isExtended ? Windows.getWindow(currentCell, window.cellCount() + 1) : window;
  }

  /**
   * Returns a window around the lease's charged one that carries more pieces, up to {@code
   * pieceCount}; null if the cells beside it are not free.
   */
  public @Nullable LeaseWindow findWiderWindow(int lease, int pieceCount) {
    int source = leases.getSource(lease);
    int via = leases.findRelay(lease);
    LeaseWindow charged = leases.getChargedWindow(lease);
    long cells = charged.getCells() | findFreeCells(source, via);
    int transferMs = getTransferMs(source, via);
    int currentCount = countPieces(transferMs, leases.getWindow(lease));
    for (int count = pieceCount; count > currentCount; count -= 1 + count / 8) {
      int cellCount = Math.max(countTransferCells(transferMs, count), charged.cellCount());
      if (cellCount == CELLS_PER_FRAME && cells == -1L) {
        return LeaseWindow.WHOLE;
      }
      int distance = findDistanceBack(Windows.findRuns(cells, cellCount), charged.firstCell());
      if (distance <= cellCount - charged.cellCount()) {
        int firstCell = Math.floorMod(charged.firstCell() - distance, CELLS_PER_FRAME);
        return Windows.getWindow(firstCell, cellCount);
      }
    }
    return null;
  }

  private long findFreeCells(int source, int via) {
    return slots.findFreeCells(source)
        & (via == NONE ? -1L : relayWindows.findFreeCells(source, via));
  }

  /** Returns how far the latest of {@code cells} is before {@code cell}; 64 if there is none. */
  private static int findDistanceBack(long cells, int cell) {
    return Long.numberOfLeadingZeros(Long.rotateRight(cells, cell + 1));
  }

  /** Returns the part of the lease's window that {@code pieceCount} pieces need. */
  public LeaseWindow narrowWindow(int lease, int pieceCount) {
    LeaseWindow window = leases.getWindow(lease);
    int cellCount = countTransferCells(getTransferMs(lease), pieceCount);
    if (countPieces(lease) <= pieceCount
        || cellCount >= window.cellCount()
        || isIdleServer(leases.getSource(lease))
        || isJustAhead(leases.getSource(lease))) {
      return window;
    }
    int firstCell =
        window.isWhole()
            ? findLatestCell(leases.getSource(lease), getStartMs())
            : window.firstCell();
    return Windows.getWindow(firstCell, cellCount);
  }

  /**
   * Prefers the fewest concurrent uploads, then a start next to another window, which leaves the
   * longest free run, then the latest start, which buffers least.
   */
  private LeaseWindow positionWindow(int source, long firstCells, int cellCount) {
    long runs = 0;
    for (int level = slots.getMinEndpointLeaseCount(source); (runs & firstCells) == 0; level++) {
      runs = Windows.findRuns(~slots.findEndpointCellsAbove(source, level), cellCount);
    }
    runs &= Windows.findRuns(slots.findFreeCells(source), cellCount);
    if (relay != NONE) {
      // Relays are the scarcer kind, so their free runs are kept long.
      runs = Windows.findRuns(relayWindows.findFreeCells(source, relay), cellCount);
    }
    long edges = firstCells & runs & ~(Long.rotateLeft(runs, 1) & Long.rotateRight(runs, 1));
    long candidates = edges != 0 ? edges : firstCells & runs;
    int latestCell = findLatestCell(source, startMs);
    int distance = findDistanceBack(candidates, latestCell);
    return Windows.getWindow(Math.floorMod(latestCell - distance, CELLS_PER_FRAME), cellCount);
  }

  /** Returns the cells at which the sought window opens in time. */
  private long findTimelyCells(int source) {
    if (startMs >= FRAME_MS - 2 * CELL_MS) {
      return -1L;
    }
    int nextCell = findLatestCell(source, 0);
    int count = Math.floorMod(findLatestCell(source, startMs) - nextCell, CELLS_PER_FRAME) + 1;
    return Long.rotateLeft(-1L >>> (CELLS_PER_FRAME - count), nextCell);
  }

  /** Returns the first cell that begins after {@code delayMs}. */
  private int findLatestCell(int source, int delayMs) {
    return LeaseWindow.findCell(supplies.toSourceMs(source, nowMs) + delayMs + CELL_MS);
  }

  /**
   * A window makes its viewer fetch up to a frame early, which a seek or a departure wastes. A
   * server with slots to spare therefore gives whole ones. See journal/random-workloads.md.
   */
  private boolean isIdleServer(int source) {
    return members.isServer(source)
        && slots.countSpareCells(source) >= MIN_IDLE_SLOT_COUNT * CELLS_PER_FRAME
        && slots.computeUtilization(source) < MAX_IDLE_UTILIZATION;
  }

  /** Such a source may get a piece only after the window in which the viewer needs it. */
  private boolean isJustAhead(int source) {
    return cadence != null
        && members.getWatchedTitleId(source) == demand.titleId()
        && findSourceLeadMs(source) < FRAME_MS + REPORT_DELAY_MS;
  }

  /**
   * Returns the lead that keeps the viewer ahead of the start of the peer's range, if that moves.
   */
  public int findEvictionLeadMs(int peer) {
    if (cadence == null) {
      return 0;
    }
    int startPiece = demand.firstPiece();
    for (int i = 0; i < holdings.getRangeCount(peer); i++) {
      long range = holdings.getRange(peer, i);
      if (PieceRanges.getTitleId(range) == demand.titleId()
          && PieceRanges.getStart(range) <= demand.firstPiece()) {
        startPiece = PieceRanges.getStart(range);
      }
    }
    long leadMs =
        cadence.startMs()
            - (long) (demand.firstPiece() - startPiece) * cadence.intervalMs()
            + 4 * FRAME_MS;
    return startPiece == 0 ? 0 : Math.clamp(leadMs, 0, getMaxLeadMs());
  }

  /** Returns the time until the viewer needs the first piece that {@code source} lacks. */
  public long findSourceLeadMs(int source) {
    int pieceCount =
        holdings.findEndPiece(source, demand.titleId(), demand.firstPiece()) - demand.firstPiece();
    return cadence == null ? 0 : cadence.startMs() + (long) pieceCount * cadence.intervalMs();
  }
}
