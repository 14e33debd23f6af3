package com.sowatch.core.ranking;

import static com.sowatch.protocol.LeaseWindow.CELLS_PER_FRAME;
import static com.sowatch.protocol.LeaseWindow.CELL_MS;
import static com.sowatch.protocol.LeaseWindow.FRAME_MS;

import com.sowatch.core.lease.Lease;
import com.sowatch.core.lease.RelayWindows;
import com.sowatch.core.member.Member;
import com.sowatch.core.member.PieceRanges;
import com.sowatch.protocol.Cadence;
import com.sowatch.protocol.Demand;
import com.sowatch.protocol.LeaseWindow;
import com.sowatch.protocol.SlotTime;
import java.util.List;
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

  /** What a second hop adds to the round trips before a first byte. */
  private static final int RELAY_SETUP_MS = 25;

  /** The price of a source that supplies none of the wanted pieces, or that needs a bridge. */
  private static final float PARTIAL_PRICE = 0.2f;

  private static final float LATE_PRICE = 0.1f;

  private Demand demand = new Demand(0, 0, 0, 1, 0, false, false);
  private @Nullable Cadence cadence;
  private long nowMs;

  // The window being sought.
  private int wantedCount;
  private int minCount;
  private int startMs;
  private boolean isStartRequired;
  private @Nullable Member relay;

  void beginRequest(Demand newDemand, long newNowMs) {
    demand = newDemand;
    cadence = demand.cadence();
    nowMs = newNowMs;
    seekWindow(getNeededCount(), 1, getStartMs(), false);
  }

  /** Sets the window that {@link #findWindow} looks for. */
  public void seekWindow(int pieceCount, int minPieceCount, int inMs, boolean isRequired) {
    wantedCount = pieceCount;
    minCount = minPieceCount;
    startMs = inMs;
    isStartRequired = isRequired;
  }

  /**
   * Until the next call, windows on any source are sought through {@code newRelay}, if not null.
   */
  public void setRelay(@Nullable Member newRelay) {
    relay = newRelay;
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
  private int getTransferMs(Member source, @Nullable Member via) {
    int rate = source.supply.slotKilobitsPerSecond;
    rate = via == null ? rate : Math.min(rate, via.supply.slotKilobitsPerSecond);
    if (cadence == null || rate == 0) {
      return 0;
    }
    long uplinkMs = 8L * cadence.pieceBytes() / rate;
    int setupMs = cadence.setupMs() + (via == null ? 0 : RELAY_SETUP_MS);
    return (int) Math.min(FRAME_MS, Math.max(uplinkMs, cadence.downlinkMs()) + setupMs);
  }

  private int getTransferMs(Member source) {
    return getTransferMs(source, relay);
  }

  public int getTransferMs(Lease lease) {
    return getTransferMs(lease.source, lease.findRelay());
  }

  public int countPieces(Lease lease) {
    return countPieces(getTransferMs(lease), lease.window);
  }

  public int countPieces(List<Lease> leases) {
    int count = 0;
    for (int i = 0; i < leases.size(); i++) {
      count += countPieces(leases.get(i));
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
  public int countCells(Member source, int pieceCount) {
    return countCells(getTransferMs(source), pieceCount);
  }

  private int countCells(int transferMs, int pieceCount) {
    if (cadence == null || transferMs == 0) {
      return CELLS_PER_FRAME;
    }
    long cellCount = Math.ceilDiv(cadence.guardMs() + (long) pieceCount * transferMs, CELL_MS);
    return cellCount > MAX_WINDOW_CELL_COUNT ? CELLS_PER_FRAME : (int) cellCount;
  }

  /** Returns the cells that one such piece takes for a viewer with the fastest path. */
  public int countMinCells(Member source) {
    int rate = source.supply.slotKilobitsPerSecond;
    if (cadence == null || rate == 0) {
      return CELLS_PER_FRAME;
    }
    long uplinkCellCount = Math.ceilDiv(8L * cadence.pieceBytes() / rate, CELL_MS);
    // One more cell is for the setup and the guard.
    return (int) Math.min(uplinkCellCount + 1, countCells(source, 1));
  }

  /** Returns the cells that the sought window would take of {@code source}. */
  int countWantedCells(Member source) {
    return countCells(source, wantedCount);
  }

  /** Returns the pieces of the next frame that {@code leases} cannot start in time, or null. */
  public @Nullable Gap findGap(List<Lease> leases, boolean isRepair) {
    if (cadence == null) {
      return null;
    }
    int firstMs = 0;
    int missingCount = 0;
    int checkedCount = Math.min(getNeededCount(), MAX_CHECKED_PIECE_COUNT);
    for (int index = 0; index < checkedCount; index++) {
      int dueMs = cadence.startMs() + index * cadence.intervalMs();
      int startCount = 0;
      for (int i = 0; i < leases.size(); i++) {
        startCount += countStarts(leases.get(i), dueMs + Cadence.START_TOLERANCE_MS, isRepair);
      }
      firstMs = missingCount == 0 ? dueMs : firstMs;
      missingCount = Math.max(missingCount, index + 1 - startCount);
    }
    return missingCount == 0 ? null : new Gap(firstMs, missingCount);
  }

  /** Returns how many transfers {@code lease} can start within {@code durationMs}. */
  private int countStarts(Lease lease, int durationMs, boolean isRepair) {
    int transferMs = getTransferMs(lease);
    if (transferMs == 0 || lease.window.isWhole()) {
      return transferMs == 0 ? MAX_CHECKED_PIECE_COUNT : 1 + durationMs / transferMs;
    }
    long sourceMs = nowMs + lease.source.supply.clockOffsetMs;
    int remainingMs = lease.window.getRemainingMs(sourceMs);
    if (isRepair && lease.window.getAgeMs(sourceMs) > 0) {
      remainingMs = Math.max(0, remainingMs - REPAIR_MARGIN_MS);
    }
    int count = Math.min(remainingMs / transferMs, 1 + durationMs / transferMs);
    int openMs = durationMs - (FRAME_MS - lease.window.getAgeMs(sourceMs));
    if (openMs >= 0) {
      int pieceCount = countPieces(lease);
      count += openMs / FRAME_MS * pieceCount;
      count += Math.min(pieceCount, 1 + openMs % FRAME_MS / transferMs);
    }
    return count;
  }

  /** Returns what the sought window costs on {@code source}; infinity if it has no room. */
  float priceWindow(Member source) {
    LeaseWindow window = findWindow(source);
    if (window == null) {
      return Float.POSITIVE_INFINITY;
    }
    float missingShare =
        Math.max(0, 1 - (float) countPieces(getTransferMs(source), window) / wantedCount);
    boolean isTimely =
        window.isWhole() || (findTimelyCells(source) >>> window.firstCell() & 1) == 1;
    return window.isWhole() ? 0 : PARTIAL_PRICE * missingShare + (isTimely ? 0 : LATE_PRICE);
  }

  /** Returns the best free window of {@code source} for what is sought, or null. */
  public @Nullable LeaseWindow findWindow(Member source) {
    long freeCells =
        source.findFreeCells() & (relay == null ? -1L : RelayWindows.findFreeCells(source, relay));
    boolean isWholeOnly = isJustAhead(source);
    int cellCount = countCells(source, wantedCount);
    if (freeCells == -1L && (cellCount == CELLS_PER_FRAME || isWholeOnly || demand.isUrgent())) {
      return LeaseWindow.WHOLE;
    }
    if (isWholeOnly || cadence == null || getTransferMs(source) == 0) {
      return null;
    }
    int freeMs = Math.min(Long.bitCount(freeCells), MAX_WINDOW_CELL_COUNT) * CELL_MS;
    int maxCount = Math.min(wantedCount, (freeMs - cadence.guardMs()) / getTransferMs(source));
    long timelyCells = findTimelyCells(source);
    // Steps grow with the count, which only tiny pieces make large.
    for (int count = maxCount; count >= minCount; count -= 1 + count / 8) {
      cellCount = countCells(source, count);
      long firstCells = findRuns(freeCells, cellCount);
      if (isStartRequired || (firstCells & timelyCells) != 0) {
        firstCells &= timelyCells;
      }
      if (firstCells != 0) {
        return openNow(positionWindow(source, firstCells, cellCount), source, freeCells);
      }
    }
    return null;
  }

  /** Adds the current cell to a window that the viewer is already waiting for. */
  private LeaseWindow openNow(LeaseWindow window, Member source, long freeCells) {
    int currentCell = findLatestCell(source, -CELL_MS);
    boolean isExtended =
        startMs == 0
            && window.firstCell() == findLatestCell(source, 0)
            && (freeCells >>> currentCell & 1) == 1;
    return isExtended ? new LeaseWindow(currentCell, window.cellCount() + 1) : window;
  }

  /** Returns the part of the lease's window that {@code pieceCount} pieces need. */
  public LeaseWindow narrowWindow(Lease lease, int pieceCount) {
    int cellCount = countCells(getTransferMs(lease), pieceCount);
    if (countPieces(lease) <= pieceCount
        || cellCount >= lease.window.cellCount()
        || isJustAhead(lease.source)) {
      return lease.window;
    }
    int firstCell =
        lease.window.isWhole()
            ? findLatestCell(lease.source, getStartMs())
            : lease.window.firstCell();
    return new LeaseWindow(firstCell, cellCount);
  }

  /** Returns the cells at which {@code cells} has {@code length} in a row. */
  public static long findRuns(long cells, int length) {
    long firstCells = cells;
    for (int covered = 1; covered < length; ) {
      int step = Math.min(covered, length - covered);
      firstCells &= Long.rotateRight(firstCells, step);
      covered += step;
    }
    return firstCells;
  }

  /**
   * Prefers the fewest concurrent uploads, then a start next to another window, which leaves the
   * longest free run, then the latest start, which buffers least.
   */
  private LeaseWindow positionWindow(Member source, long firstCells, int cellCount) {
    SlotTime leased = source.account.getEndpointLeasedTime();
    long runs = 0;
    for (int level = leased.getMinCount(); (runs & firstCells) == 0; level++) {
      runs = findRuns(~leased.findCellsAbove(level), cellCount);
    }
    runs &= findRuns(source.findFreeCells(), cellCount);
    if (relay != null) {
      // Relays are the scarcer kind, so their free runs are kept long.
      runs = findRuns(RelayWindows.findFreeCells(source, relay), cellCount);
    }
    long edges = firstCells & runs & ~(Long.rotateLeft(runs, 1) & Long.rotateRight(runs, 1));
    long candidates = edges != 0 ? edges : firstCells & runs;
    int latestCell = findLatestCell(source, startMs);
    int distance = Long.numberOfLeadingZeros(Long.rotateRight(candidates, latestCell + 1));
    return new LeaseWindow(Math.floorMod(latestCell - distance, CELLS_PER_FRAME), cellCount);
  }

  /** Returns the cells at which the sought window opens in time. */
  private long findTimelyCells(Member source) {
    if (startMs >= FRAME_MS - 2 * CELL_MS) {
      return -1L;
    }
    int nextCell = findLatestCell(source, 0);
    int count = Math.floorMod(findLatestCell(source, startMs) - nextCell, CELLS_PER_FRAME) + 1;
    return Long.rotateLeft(-1L >>> (CELLS_PER_FRAME - count), nextCell);
  }

  /** Returns the first cell that begins after {@code delayMs}. */
  private int findLatestCell(Member source, int delayMs) {
    return LeaseWindow.findCell(nowMs + source.supply.clockOffsetMs + delayMs + CELL_MS);
  }

  /** Such a source may get a piece only after the window in which the viewer needs it. */
  private boolean isJustAhead(Member source) {
    return cadence != null
        && source.watchedTitleId == demand.titleId()
        && findSourceLeadMs(source) < FRAME_MS + REPORT_DELAY_MS;
  }

  /**
   * Returns the lead that keeps the viewer ahead of the start of the peer's range, if that moves.
   */
  public int findEvictionLeadMs(Member peer) {
    if (cadence == null) {
      return 0;
    }
    int startPiece = demand.firstPiece();
    for (long range : peer.record.ranges) {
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
  public long findSourceLeadMs(Member source) {
    int pieceCount =
        source.findEndPiece(demand.titleId(), demand.firstPiece()) - demand.firstPiece();
    return cadence == null ? 0 : cadence.startMs() + (long) pieceCount * cadence.intervalMs();
  }
}
