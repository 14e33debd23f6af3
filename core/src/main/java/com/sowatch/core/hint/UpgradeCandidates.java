package com.sowatch.core.hint;

import com.sowatch.core.member.Member;
import com.sowatch.protocol.Cadence;
import com.sowatch.protocol.Demand;
import com.sowatch.protocol.Timing;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The viewers of one title that have a server or a distant peer, and wait for a hint. A scan reads
 * only these arrays until a viewer matches. An entry lapses when its viewer's exchange is due.
 */
public final class UpgradeCandidates {
  /** Bounds a scan. In a larger crowd, the other viewers are served at their heartbeats. */
  private static final int MAX_CAPACITY = 512;

  /** A full table is searched for lapsed entries at most this often. */
  private static final int FULL_RETRY_MS = 1_000;

  private Member[] viewers = new Member[2];
  private Demand[] demands = new Demand[2];
  private int[] ispHashes = new int[2];
  private boolean[] hasServers = new boolean[2];
  private int[] firstPieces = new int[2];
  private int[] pieceIntervalsMs = new int[2];
  private long[] timesMs = new long[2];
  private long[] expiriesMs = new long[2];
  private int count;
  private long fullUntilMs = Member.NEVER;

  /** Adds {@code viewer} or replaces its entry. {@code demand} is that of its current exchange. */
  void putViewer(Member viewer, Demand demand, int ispHash, boolean hasServer, long nowMs) {
    int index = findIndex(viewer);
    if (index < 0) {
      if (count == viewers.length && !tryMakeRoom(nowMs)) {
        return;
      }
      index = count++;
    }
    viewer.hint.candidateIndex = index;
    viewers[index] = viewer;
    demands[index] = demand;
    ispHashes[index] = ispHash;
    hasServers[index] = hasServer;
    firstPieces[index] = demand.firstPiece();
    pieceIntervalsMs[index] =
        demand.cadence() == null ? Timing.PIECE_DEADLINE_MS : demand.cadence().intervalMs();
    timesMs[index] = nowMs;
    expiriesMs[index] = viewer.hint.dueMs;
  }

  void removeViewer(Member viewer) {
    int index = findIndex(viewer);
    if (index >= 0) {
      removeEntry(index);
    }
  }

  int getCount() {
    return count;
  }

  /**
   * Returns the viewer at {@code index} if a peer in the ISP of {@code ispHash} with the pieces
   * from {@code startPiece} to {@code endPiece} could be better than its source.
   *
   * @param isNear whether to match the viewers in that ISP, or else the others on servers
   */
  @Nullable Member matchViewer(
      int index, int ispHash, boolean isNear, int startPiece, int endPiece, long nowMs) {
    boolean isInIsp = ispHashes[index] == ispHash;
    if (isInIsp != isNear || !(isInIsp || hasServers[index]) || nowMs >= expiriesMs[index]) {
      return null;
    }
    int piece = firstPieces[index] + countPassedPieces(index, nowMs);
    return piece >= startPiece && piece < endPiece ? viewers[index] : null;
  }

  /** Returns the demand that the viewer at {@code index} would send now. */
  Demand predictDemand(int index, long nowMs) {
    Demand demand = demands[index];
    int passedCount = countPassedPieces(index, nowMs);
    Demand moved = demand.moveTo(demand.firstPiece() + passedCount, demand.pieceCount());
    if (demand.cadence() == null) {
      return moved;
    }
    long shiftMs = (long) passedCount * pieceIntervalsMs[index] - (nowMs - timesMs[index]);
    return moved.withCadence(
        demand
            .cadence()
            .withStartMs(
                Math.clamp(demand.cadence().startMs() + shiftMs, 0, Cadence.MAX_START_MS)));
  }

  private int countPassedPieces(int index, long nowMs) {
    return ((int) (nowMs - timesMs[index]) + pieceIntervalsMs[index] / 2) / pieceIntervalsMs[index];
  }

  private int findIndex(Member viewer) {
    int index = viewer.hint.candidateIndex;
    return index < count && viewers[index] == viewer ? index : -1;
  }

  private boolean tryMakeRoom(long nowMs) {
    if (nowMs < fullUntilMs) {
      return false;
    }
    for (int index = count - 1; index >= 0; index--) {
      if (nowMs >= expiriesMs[index]) {
        removeEntry(index);
      }
    }
    if (count > viewers.length / 2 && viewers.length < MAX_CAPACITY) {
      int capacity = 2 * viewers.length;
      viewers = Arrays.copyOf(viewers, capacity);
      demands = Arrays.copyOf(demands, capacity);
      ispHashes = Arrays.copyOf(ispHashes, capacity);
      hasServers = Arrays.copyOf(hasServers, capacity);
      firstPieces = Arrays.copyOf(firstPieces, capacity);
      pieceIntervalsMs = Arrays.copyOf(pieceIntervalsMs, capacity);
      timesMs = Arrays.copyOf(timesMs, capacity);
      expiriesMs = Arrays.copyOf(expiriesMs, capacity);
    }
    fullUntilMs = count < viewers.length ? Member.NEVER : nowMs + FULL_RETRY_MS;
    return count < viewers.length;
  }

  private void removeEntry(int index) {
    count--;
    viewers[index] = viewers[count];
    demands[index] = demands[count];
    ispHashes[index] = ispHashes[count];
    hasServers[index] = hasServers[count];
    firstPieces[index] = firstPieces[count];
    pieceIntervalsMs[index] = pieceIntervalsMs[count];
    timesMs[index] = timesMs[count];
    expiriesMs[index] = expiriesMs[count];
    if (viewers[index].hint.candidateIndex == count) {
      viewers[index].hint.candidateIndex = index;
    }
  }
}
