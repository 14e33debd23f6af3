package com.sowatch.core.hint;

import static com.sowatch.core.flat.Rows.NEVER;
import static com.sowatch.core.flat.Rows.NONE;

import com.sowatch.core.flat.IntColumn;
import com.sowatch.core.flat.Rows;
import com.sowatch.core.member.MemberLayout;
import com.sowatch.core.member.PieceRanges;
import com.sowatch.protocol.Cadence;
import com.sowatch.protocol.Demand;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.Timing;
import java.util.Arrays;

/**
 * The viewers of one title that have a server or a distant peer, and wait for a hint, each with its
 * demand. A scan reads only this table until a viewer matches. An entry lapses when its viewer's
 * exchange is due.
 */
public final class UpgradeCandidates {
  /** Bounds a scan. In a larger crowd, the other viewers are served at their heartbeats. */
  private static final int MAX_CAPACITY = 512;

  /** A full table is searched for lapsed entries at most this often. */
  private static final int FULL_RETRY_MS = 1_000;

  /** The member's entry in a swarm's table, unless that names another. */
  private static final IntColumn INDEX = MemberLayout.UPGRADE_CANDIDATES.addInt(10);

  // The fields of an entry in demands.
  private static final int FIRST_PIECE = 0;
  private static final int PIECE_COUNT = 1;
  private static final int SLOT_COUNT = 2;
  private static final int IS_URGENT = 3;
  private static final int INTERVAL_MS = 4;
  private static final int PIECE_BYTES = 5;
  private static final int START_MS = 6;
  private static final int DOWNLINK_MS = 7;
  private static final int SETUP_MS = 8;
  private static final int GUARD_MS = 9;
  private static final int MAX_LEAD_SECONDS = 10;
  private static final int DEMAND_LENGTH = 11;

  /** The {@link #PIECE_BYTES} of a demand without a cadence. */
  private static final int NO_CADENCE = 0;

  // The fields of an entry in viewers.
  private static final int REFERENCE = 0;
  private static final int TIME_MS = 1;
  private static final int EXPIRY_MS = 2;
  private static final int VIEWER_LENGTH = 3;

  private final Rows rows;

  /**
   * Twice the id of the viewer's ISP, plus 1 if it has a server, in place of the title of {@link
   * PieceRanges the range} that it plays until its entry lapses. Most entries fail on this.
   */
  private long[] keys = new long[2];

  private int[] demands = new int[2 * DEMAND_LENGTH];
  private long[] viewers = new long[2 * VIEWER_LENGTH];
  private int count;
  private long fullUntilMs = NEVER;

  public UpgradeCandidates(Rows rows) {
    this.rows = rows;
  }

  /**
   * Adds {@code viewer} or replaces its entry, unless the table is full. {@code demand} is that of
   * its current exchange.
   */
  public boolean tryPutViewer(
      int viewer, Demand demand, int ispId, boolean hasServer, long nowMs, long expiryMs) {
    int index = findIndex(viewer);
    if (index < 0) {
      if (count == keys.length && !tryMakeRoom(nowMs)) {
        return false;
      }
      index = count++;
    }
    rows.set(viewer, INDEX, index);
    viewers[index * VIEWER_LENGTH + REFERENCE] = rows.getReference(viewer);
    viewers[index * VIEWER_LENGTH + TIME_MS] = nowMs;
    viewers[index * VIEWER_LENGTH + EXPIRY_MS] = expiryMs;
    storeDemand(index * DEMAND_LENGTH, demand);
    int lastPiece = demand.firstPiece() + countPassedPieces(index, expiryMs);
    keys[index] =
        PieceRanges.packRange(
            2 * ispId + (hasServer ? 1 : 0),
            demand.firstPiece(),
            Math.min(lastPiece + 1, Limits.MAX_PIECE_COUNT));
    return true;
  }

  public void removeViewer(int viewer) {
    int index = findIndex(viewer);
    if (index >= 0) {
      removeEntry(index);
    }
  }

  /**
   * Returns the first index from {@code firstIndex} whose viewer could gain from a peer in an ISP
   * with a {@link PieceRanges range}, or -1.
   *
   * @param isNear whether to match the viewers in that ISP, or else the others on servers
   */
  public int findMatch(int firstIndex, int ispId, boolean isNear, long range, long nowMs) {
    for (int index = firstIndex; index < count; index++) {
      long key = keys[index];
      int tag = PieceRanges.getTitleId(key);
      boolean isInIsp = tag >> 1 == ispId;
      if ((isNear ? isInIsp : (tag & 1) == 1 && !isInIsp)
          && PieceRanges.getStart(key) < PieceRanges.getEnd(range)
          && PieceRanges.getEnd(key) > PieceRanges.getStart(range)
          && !hasLapsed(index, nowMs)) {
        int piece = demands[index * DEMAND_LENGTH + FIRST_PIECE] + countPassedPieces(index, nowMs);
        if (PieceRanges.containsPiece(range, piece)) {
          return index;
        }
      }
    }
    return -1;
  }

  /** Returns {@link Rows#NONE} if the member has been removed. */
  public int getViewer(int index) {
    return rows.resolveReference(viewers[index * VIEWER_LENGTH + REFERENCE]);
  }

  /** Returns what a search reads of the demand that the viewer at {@code index} would send now. */
  public Demand predictDemand(int index, int titleId, long nowMs) {
    int offset = index * DEMAND_LENGTH;
    int passedCount = countPassedPieces(index, nowMs);
    long shiftMs = (long) passedCount * demands[offset + INTERVAL_MS] - getAgeMs(index, nowMs);
    Cadence cadence =
        demands[offset + PIECE_BYTES] == NO_CADENCE
            ? null
            : new Cadence(
                demands[offset + PIECE_BYTES],
                demands[offset + INTERVAL_MS],
                Math.clamp(demands[offset + START_MS] + shiftMs, 0, Cadence.MAX_START_MS),
                demands[offset + DOWNLINK_MS],
                demands[offset + SETUP_MS],
                demands[offset + GUARD_MS],
                demands[offset + MAX_LEAD_SECONDS]);
    boolean isUrgent = demands[offset + IS_URGENT] == 1;
    return new Demand(titleId, 0, 0, demands[offset + SLOT_COUNT], 0, isUrgent, false, cadence)
        .moveTo(demands[offset + FIRST_PIECE] + passedCount, demands[offset + PIECE_COUNT]);
  }

  private void storeDemand(int offset, Demand demand) {
    demands[offset + FIRST_PIECE] = demand.firstPiece();
    demands[offset + PIECE_COUNT] = demand.pieceCount();
    demands[offset + SLOT_COUNT] = demand.slotCount();
    demands[offset + IS_URGENT] = demand.isUrgent() ? 1 : 0;
    Cadence cadence = demand.cadence();
    if (cadence == null) {
      demands[offset + INTERVAL_MS] = Timing.PIECE_DEADLINE_MS;
      demands[offset + PIECE_BYTES] = NO_CADENCE;
      return;
    }
    demands[offset + INTERVAL_MS] = cadence.intervalMs();
    demands[offset + PIECE_BYTES] = cadence.pieceBytes();
    demands[offset + START_MS] = cadence.startMs();
    demands[offset + DOWNLINK_MS] = cadence.downlinkMs();
    demands[offset + SETUP_MS] = cadence.setupMs();
    demands[offset + GUARD_MS] = cadence.guardMs();
    demands[offset + MAX_LEAD_SECONDS] = cadence.maxLeadSeconds();
  }

  private boolean hasLapsed(int index, long nowMs) {
    return nowMs >= viewers[index * VIEWER_LENGTH + EXPIRY_MS];
  }

  private int getAgeMs(int index, long nowMs) {
    return (int) (nowMs - viewers[index * VIEWER_LENGTH + TIME_MS]);
  }

  private int countPassedPieces(int index, long nowMs) {
    int intervalMs = demands[index * DEMAND_LENGTH + INTERVAL_MS];
    return (getAgeMs(index, nowMs) + intervalMs / 2) / intervalMs;
  }

  private int findIndex(int viewer) {
    int index = rows.get(viewer, INDEX);
    return index < count && viewers[index * VIEWER_LENGTH + REFERENCE] == rows.getReference(viewer)
        ? index
        : -1;
  }

  private boolean tryMakeRoom(long nowMs) {
    if (nowMs < fullUntilMs) {
      return false;
    }
    for (int index = count - 1; index >= 0; index--) {
      if (hasLapsed(index, nowMs)) {
        removeEntry(index);
      }
    }
    if (count > keys.length / 2 && keys.length < MAX_CAPACITY) {
      keys = Arrays.copyOf(keys, 2 * keys.length);
      demands = Arrays.copyOf(demands, 2 * demands.length);
      viewers = Arrays.copyOf(viewers, 2 * viewers.length);
    }
    fullUntilMs = count < keys.length ? NEVER : nowMs + FULL_RETRY_MS;
    return count < keys.length;
  }

  private void removeEntry(int index) {
    count--;
    keys[index] = keys[count];
    System.arraycopy(demands, count * DEMAND_LENGTH, demands, index * DEMAND_LENGTH, DEMAND_LENGTH);
    System.arraycopy(viewers, count * VIEWER_LENGTH, viewers, index * VIEWER_LENGTH, VIEWER_LENGTH);
    int moved = getViewer(index);
    if (moved != NONE && rows.get(moved, INDEX) == count) {
      rows.set(moved, INDEX, index);
    }
  }
}
