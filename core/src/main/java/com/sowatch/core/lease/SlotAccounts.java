package com.sowatch.core.lease;

import static com.sowatch.protocol.LeaseWindow.CELLS_PER_FRAME;

import com.sowatch.core.flat.FlagColumn;
import com.sowatch.core.flat.IntColumn;
import com.sowatch.core.flat.ListColumn;
import com.sowatch.core.flat.LongColumn;
import com.sowatch.core.flat.RowLayout;
import com.sowatch.core.flat.Rows;
import com.sowatch.core.flat.SparseColumn;
import com.sowatch.core.member.MemberLayout;
import com.sowatch.protocol.Offer;
import com.sowatch.protocol.SlotTime;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Each source's budget and lease limit, and the time of its slots that leases occupy. */
public final class SlotAccounts {
  private static final RowLayout.Segment SEGMENT = MemberLayout.SLOT_ACCOUNTS;

  // As in an offer: so many slots in every cell, and one more in some cells.
  private static final IntColumn BUDGET_COUNT = SEGMENT.addInt(17);
  private static final IntColumn LIMIT_COUNT = SEGMENT.addInt(17);
  private static final LongColumn BUDGET_CELLS = SEGMENT.addLong();
  private static final LongColumn LIMIT_CELLS = SEGMENT.addLong();

  private static final ListColumn LEASED = SEGMENT.addList(CellCounts.LENGTH_BITS);

  /** The part of {@link #LEASED} that is not being renewed. */
  private static final ListColumn RETIRED = SEGMENT.addList(CellCounts.LENGTH_BITS);

  /** The part of {@link #LEASED} in which a peer forwards, and so uses its downlink too. */
  private static final ListColumn RELAYED = SEGMENT.addList(CellCounts.LENGTH_BITS);

  private static final ListColumn RETIRED_RELAYED = SEGMENT.addList(CellCounts.LENGTH_BITS);

  // Derived from the columns above, so that ranking reads no list.
  private static final LongColumn FREE_CELLS = SEGMENT.addLong();
  private static final IntColumn LEASED_CELL_COUNT = SEGMENT.addInt(32);
  private static final FlagColumn IS_OVER_LIMIT = SEGMENT.addFlag();

  private static final IntColumn MIN_WINDOW_CELL_COUNT = SEGMENT.addInt(6, 1);
  private static final FlagColumn IS_SHARED = SEGMENT.addFlag();

  private final Rows rows;
  private final SparseColumn<SharedEndpoint> sharedEndpoints;

  public SlotAccounts(Rows rows) {
    this.rows = rows;
    sharedEndpoints = new SparseColumn<>(rows, IS_SHARED);
  }

  public void recordOffer(int source, Offer offer) {
    boolean isBudgetChanged =
        replaceSlots(source, BUDGET_COUNT, BUDGET_CELLS, offer.budget(), offer.budgetCells());
    boolean isLimitChanged =
        replaceSlots(source, LIMIT_COUNT, LIMIT_CELLS, offer.leaseLimit(), offer.leaseLimitCells());
    if (isBudgetChanged || isLimitChanged) {
      updateDerivedColumns(source);
    }
  }

  public SlotTime getBudget(int source) {
    return SlotTime.of(rows.get(source, BUDGET_COUNT), rows.get(source, BUDGET_CELLS));
  }

  /** Returns the budget's slots in the cell that has the most. */
  public int getMaxBudget(int source) {
    return rows.get(source, BUDGET_COUNT) + (rows.get(source, BUDGET_CELLS) == 0 ? 0 : 1);
  }

  public int getMaxLeaseLimit(int source) {
    return rows.get(source, LIMIT_COUNT) + (rows.get(source, LIMIT_CELLS) == 0 ? 0 : 1);
  }

  public SlotTime getLeasedTime(int source) {
    return CellCounts.toSlotTime(rows, source, LEASED);
  }

  /** Returns whether any lease is charged to the source. */
  public boolean isLeased(int source) {
    return rows.get(source, LEASED_CELL_COUNT) > 0;
  }

  /** Returns the leases in the cell that has the most. */
  public int getMaxLeaseCount(int source) {
    return CellCounts.getMaxCount(rows, source, LEASED);
  }

  /** Returns the cells that have more than {@code count} leases. */
  public long findCellsAbove(int source, int count) {
    return CellCounts.findCellsAbove(rows, source, LEASED, count);
  }

  public long touchCounts(int source) {
    return rows.touchList(source, LEASED);
  }

  /** Returns the budget's cells minus the leased ones. */
  public int countSpareCells(int source) {
    return countBudgetCells(source) - rows.get(source, LEASED_CELL_COUNT);
  }

  /** Returns the leased share of the budget. */
  public float computeUtilization(int source) {
    return (float) rows.get(source, LEASED_CELL_COUNT) / Math.max(1, countBudgetCells(source));
  }

  /** Returns the cells in which the budget allows another lease. */
  public long findFreeCells(int source) {
    return rows.get(source, IS_SHARED)
        ? getBudget(source).findCellsAbove(getShared(source).getLeasedTime())
        : rows.get(source, FREE_CELLS);
  }

  /** Returns whether two sources name one endpoint, and so have one set of slots. */
  @SuppressWarnings("ReferenceEquality")
  public boolean haveSameEndpoint(int source, int other) {
    return rows.get(source, IS_SHARED) && getShared(source) == sharedEndpoints.get(other);
  }

  /** Returns whether this source or any other that names the same endpoint has a lease. */
  public boolean isEndpointLeased(int source) {
    return rows.get(source, IS_SHARED)
        ? getShared(source).getLeasedTime().getMaxCount() > 0
        : isLeased(source);
  }

  /** Returns the leases on the source's endpoint in the cell that has the fewest. */
  public int getMinEndpointLeaseCount(int source) {
    return rows.get(source, IS_SHARED)
        ? getShared(source).getLeasedTime().getMinCount()
        : CellCounts.getMinCount(rows, source, LEASED);
  }

  public long findEndpointCellsAbove(int source, int count) {
    return rows.get(source, IS_SHARED)
        ? getShared(source).getLeasedTime().findCellsAbove(count)
        : findCellsAbove(source, count);
  }

  /** Returns the fewest cells that a piece of the latest lease takes. A shorter run is not free. */
  public int getMinWindowCellCount(int source) {
    return rows.get(source, MIN_WINDOW_CELL_COUNT);
  }

  public void setMinWindowCellCount(int source, int cellCount) {
    rows.set(source, MIN_WINDOW_CELL_COUNT, cellCount);
  }

  /** Returns whether the source exceeds no lease limit, so that any lease may be renewed. */
  boolean isPlainlyWithinLimit(int source) {
    return !rows.get(source, IS_OVER_LIMIT) && !rows.get(source, IS_SHARED);
  }

  /** Returns whether renewing a lease of {@code cells} keeps the source within its lease limit. */
  boolean isRenewable(int source, long cells, boolean isRetired) {
    SlotTime limit = getLeaseLimit(source);
    SharedEndpoint shared = sharedEndpoints.get(source);
    return isWithinLimit(cells, isRetired, getLeasedTime(source), getRetiredTime(source), limit)
        && (shared == null
            || isWithinLimit(
                cells,
                isRetired,
                shared.getLeasedTime(),
                shared.getRetiredTime(),
                limit.max(shared.getLeaseLimit())));
  }

  /** Adds {@code cells} to the leased time, or removes them. */
  void chargeCells(int source, long cells, boolean isAdded) {
    changeCounts(source, LEASED, cells, isAdded);
    int change = isAdded ? Long.bitCount(cells) : -Long.bitCount(cells);
    rows.set(source, LEASED_CELL_COUNT, rows.get(source, LEASED_CELL_COUNT) + change);
    updateDerivedColumns(source);
    if (rows.get(source, IS_SHARED)) {
      getShared(source).chargeCells(cells, isAdded);
    }
  }

  /** The same for the part that is relayed. */
  void chargeRelayedCells(int relay, long cells, boolean isAdded) {
    changeCounts(relay, RELAYED, cells, isAdded);
  }

  void retireRelayedCells(int relay, long cells, boolean isAdded) {
    changeCounts(relay, RETIRED_RELAYED, cells, isAdded);
  }

  /** Like {@link #isRenewable}, for a relay that forwards {@code slotCount} transfers at once. */
  boolean isRelayRenewable(int relay, long cells, boolean isRetired, int slotCount) {
    return (findRelayedCellsAbove(relay, slotCount) & cells) == 0
        || isWithinLimit(
            cells,
            isRetired,
            CellCounts.toSlotTime(rows, relay, RELAYED),
            CellCounts.toSlotTime(rows, relay, RETIRED_RELAYED),
            SlotTime.of(slotCount));
  }

  /** Returns the cells in which {@code relay} forwards more than {@code count} transfers. */
  long findRelayedCellsAbove(int relay, int count) {
    return CellCounts.findCellsAbove(rows, relay, RELAYED, count);
  }

  /** The same for the retired time. */
  void retireCells(int source, long cells, boolean isAdded) {
    changeCounts(source, RETIRED, cells, isAdded);
    if (rows.get(source, IS_SHARED)) {
      getShared(source).retireCells(cells, isAdded);
    }
  }

  SlotTime getLeaseLimit(int source) {
    return SlotTime.of(rows.get(source, LIMIT_COUNT), rows.get(source, LIMIT_CELLS));
  }

  @Nullable SharedEndpoint findSharedEndpoint(int source) {
    return sharedEndpoints.get(source);
  }

  void joinEndpoint(int source, SharedEndpoint shared) {
    sharedEndpoints.set(source, shared);
    shared.addSource(getLeasedTime(source), getRetiredTime(source));
  }

  void leaveEndpoint(int source) {
    getShared(source).removeSource(source, getLeasedTime(source), getRetiredTime(source));
    sharedEndpoints.set(source, null);
  }

  private static boolean isWithinLimit(
      long cells, boolean isRetired, SlotTime leased, SlotTime retired, SlotTime limit) {
    return (leased.findCellsAbove(limit) & cells) == 0
        || (!isRetired && (leased.minus(retired).findCellsAbove(limit) & cells) == 0);
  }

  /** Returns whether the value has changed. */
  private boolean replaceSlots(
      int source, IntColumn countColumn, LongColumn cellsColumn, int count, long cells) {
    int wholeCount = cells == -1L ? count + 1 : count;
    long partialCells = cells == -1L ? 0 : cells;
    boolean isChanged =
        rows.get(source, countColumn) != wholeCount
            || rows.get(source, cellsColumn) != partialCells;
    rows.set(source, countColumn, wholeCount);
    rows.set(source, cellsColumn, partialCells);
    return isChanged;
  }

  private void changeCounts(int source, ListColumn counts, long cells, boolean isAdded) {
    if (isAdded) {
      CellCounts.addCells(rows, source, counts, cells);
    } else {
      CellCounts.removeCells(rows, source, counts, cells);
    }
  }

  private void updateDerivedColumns(int source) {
    long fullCells =
        findCellsAbove(source, rows.get(source, BUDGET_COUNT) - 1, rows.get(source, BUDGET_CELLS));
    long excessCells =
        findCellsAbove(source, rows.get(source, LIMIT_COUNT), rows.get(source, LIMIT_CELLS));
    rows.set(source, FREE_CELLS, ~fullCells);
    rows.set(source, IS_OVER_LIMIT, excessCells != 0);
  }

  /** Each of {@code extraCells} needs one more lease than the others. */
  private long findCellsAbove(int source, int count, long extraCells) {
    long cells = findCellsAbove(source, count);
    return extraCells == 0 ? cells : (cells & ~extraCells) | findCellsAbove(source, count + 1);
  }

  public int countBudgetCells(int source) {
    return rows.get(source, BUDGET_COUNT) * CELLS_PER_FRAME
        + Long.bitCount(rows.get(source, BUDGET_CELLS));
  }

  private SlotTime getRetiredTime(int source) {
    return CellCounts.toSlotTime(rows, source, RETIRED);
  }

  private SharedEndpoint getShared(int source) {
    return Objects.requireNonNull(sharedEndpoints.get(source));
  }
}
