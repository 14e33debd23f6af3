package com.sowatch.client.logic;

import com.sowatch.protocol.Numbers;
import com.sowatch.protocol.Timing;
import com.sowatch.protocol.Usage;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Counts pieces and direct bytes. A read that is repeated after its timeout is one wait. */
final class UsageCounter {
  private static final int MAX_REPEAT_DELAY_MS = 1_000;

  /**
   * A reader waited for {@code piece} from {@code startMs} to {@code endMs}, without getting it.
   */
  private record Wait(int piece, long startMs, long endMs) {
    boolean isLate() {
      return endMs - Timing.PIECE_DEADLINE_MS > startMs;
    }
  }

  private List<Wait> abandonedWaits = List.of();

  // Since the previous call of takeUsage.
  private int pieceCount;
  private int latePieceCount;
  private long directBytes;

  /** Returns whether the piece is late, and has not been counted as missed. */
  boolean countAcceptedPiece(PieceJob job, long nowMs) {
    Wait previous = takePreviousWait(job, nowMs);
    boolean isLate = isNewlyLate(extendWait(previous, job, nowMs), previous);
    pieceCount++;
    latePieceCount += isLate ? 1 : 0;
    return isLate;
  }

  /** Counts a piece that no job has completed, and so has no deadline. */
  void countPiece() {
    pieceCount++;
  }

  /** Returns whether a job that has left its piece incomplete counts as a missed piece. */
  boolean countFinishedBlocks(PieceJob job, long nowMs) {
    Wait previous = takePreviousWait(job, nowMs);
    return countIfLate(extendWait(previous, job, nowMs), previous);
  }

  /** Returns whether the awaited {@code job} of {@code queue} now counts as a missed piece. */
  boolean countAbandonedPiece(JobQueue queue, PieceJob job, long nowMs) {
    Wait previous = takePreviousWait(job, nowMs);
    Wait wait = extendWait(previous, job, nowMs);
    abandonedWaits = new ArrayList<>(abandonedWaits);
    abandonedWaits.removeIf(
        old -> nowMs - old.endMs() > MAX_REPEAT_DELAY_MS && queue.findJob(old.piece()) == null);
    abandonedWaits.add(wait);
    return countIfLate(wait, previous);
  }

  private boolean countIfLate(Wait wait, @Nullable Wait previous) {
    boolean isMissed = isNewlyLate(wait, previous);
    pieceCount += isMissed ? 1 : 0;
    latePieceCount += isMissed ? 1 : 0;
    return isMissed;
  }

  void clearWaits() {
    abandonedWaits = List.of();
  }

  void countDirectBytes(int byteCount) {
    directBytes += byteCount;
  }

  /** Returns the counts since the previous call, without leases or failures. */
  Usage takeUsage() {
    int reportedCount = Math.min(pieceCount, 65_535);
    Usage usage =
        new Usage(
            List.of(),
            List.of(),
            reportedCount,
            Math.min(latePieceCount, reportedCount),
            Numbers.clamp(directBytes / 1_024, 0, Integer.MAX_VALUE));
    pieceCount = 0;
    latePieceCount = 0;
    directBytes = 0;
    return usage;
  }

  private @Nullable Wait takePreviousWait(PieceJob job, long nowMs) {
    for (int i = 0; i < abandonedWaits.size(); i++) {
      if (abandonedWaits.get(i).piece() == job.getPiece()) {
        Wait wait = abandonedWaits.remove(i);
        return Math.min(job.getAwaitedMs(), nowMs) - wait.endMs() <= MAX_REPEAT_DELAY_MS
            ? wait
            : null;
      }
    }
    return null;
  }

  private static Wait extendWait(@Nullable Wait previous, PieceJob job, long nowMs) {
    long startMs = job.getWaitStartMs();
    return new Wait(
        job.getPiece(), previous == null ? startMs : Math.min(startMs, previous.startMs()), nowMs);
  }

  private static boolean isNewlyLate(Wait wait, @Nullable Wait previous) {
    return wait.isLate() && (previous == null || !previous.isLate());
  }
}
