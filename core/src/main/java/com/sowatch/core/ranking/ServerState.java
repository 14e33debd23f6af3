package com.sowatch.core.ranking;

import static com.sowatch.protocol.LeaseWindow.CELLS_PER_FRAME;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.SlotTime;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A server as one shard's leader knows it.
 *
 * @param group its PID
 * @param slotCount the budget that it gave this shard, rounded up
 * @param unusedSlotCellCount the cells that this rounding has added, which another shard may have
 * @param unusedLeaseCellCount the same for {@code leaseCount}
 */
public record ServerState(
    long id,
    Endpoint address,
    String group,
    boolean isLive,
    boolean isDrained,
    int slotCount,
    int leaseCount,
    int titleCount,
    @Nullable Integer unusedSlotCellCount,
    @Nullable Integer unusedLeaseCellCount) {

  /** The budget of a server that is not live counts as none, since it moves to other shards. */
  public static ServerState fromSlotTimes(
      long id,
      Endpoint address,
      String group,
      boolean isLive,
      boolean isDrained,
      SlotTime budget,
      SlotTime leased,
      int titleCount) {
    return new ServerState(id, address, group, isLive, isDrained, 0, 0, titleCount, 0, 0)
        .withCells(isLive ? budget.countCells() : 0, leased.countCells());
  }

  /** Combines the views of two shards, which may share a slot in time. */
  public ServerState addShard(ServerState other) {
    return (isLive ? this : other)
        .withCells(
            countCells(slotCount, unusedSlotCellCount)
                + countCells(other.slotCount, other.unusedSlotCellCount),
            countCells(leaseCount, unusedLeaseCellCount)
                + countCells(other.leaseCount, other.unusedLeaseCellCount));
  }

  private ServerState withCells(int slotCellCount, int leaseCellCount) {
    return new ServerState(
        id,
        address,
        group,
        isLive,
        isDrained,
        Math.ceilDiv(slotCellCount, CELLS_PER_FRAME),
        Math.ceilDiv(leaseCellCount, CELLS_PER_FRAME),
        titleCount,
        Math.floorMod(-slotCellCount, CELLS_PER_FRAME),
        Math.floorMod(-leaseCellCount, CELLS_PER_FRAME));
  }

  /** During its upgrade, a tracker of dc6fd203 sends no {@code unusedCellCount}. */
  private static int countCells(int count, @Nullable Integer unusedCellCount) {
    return count * CELLS_PER_FRAME - Objects.requireNonNullElse(unusedCellCount, 0);
  }
}
