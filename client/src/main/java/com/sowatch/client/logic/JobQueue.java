package com.sowatch.client.logic;

import com.sowatch.protocol.Timing;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Decides which pieces are being fetched, and which come next, from the playback position. */
final class JobQueue {
  private static final Comparator<PieceJob> PIECE_ORDER = Comparator.comparingInt(job -> job.piece);

  private final PieceInventory inventory;
  private final BufferPolicy bufferPolicy = new BufferPolicy();
  private final List<PieceJob> jobs = new ArrayList<>(2);
  private @Nullable Playback playback;

  JobQueue(PieceInventory inventory) {
    this.inventory = inventory;
  }

  /** Returns the jobs in ascending order of piece. The caller must not modify the list. */
  List<PieceJob> getJobs() {
    return jobs;
  }

  @Nullable Playback getPlayback() {
    return playback;
  }

  /** Drops all jobs, whose transfers must have ended, and follows {@code newPlayback}. */
  void restart(@Nullable Playback newPlayback) {
    jobs.clear();
    playback = newPlayback;
    inventory.unpinPieces();
  }

  /** Call before the job's piece is added to the inventory. */
  void completeJob(PieceJob job, long nowMs) {
    advancePlayback(Objects.requireNonNull(playback), nowMs);
    jobs.remove(job);
  }

  /** Returns the first piece that needs a source and has its turn before {@code timeMs}, or -1. */
  int findNextPiece(long timeMs) {
    for (PieceJob job : jobs) {
      if (job.isWaiting()) {
        return job.attemptCount > 0 || job.turnMs < timeMs ? job.piece : -1;
      }
    }
    // A viewer that is filling its buffer keeps its leases for as long as they deliver.
    return playback != null
            && playback.nextPiece < playback.endPiece
            && (!jobs.isEmpty() || playback.getTurnMs(playback.nextPiece) < timeMs)
        ? playback.nextPiece
        : -1;
  }

  /**
   * Returns the next missing piece beyond the reader's window if its turn is between {@code
   * startMs} and {@code endMs}, or else -1. A reader that keeps its pace is about to ask for it.
   */
  int findPieceBeyondWindow(long startMs, long endMs) {
    if (playback == null || playback.nextPiece >= playback.title.getPieceCount()) {
      return -1;
    }
    long turnMs = playback.getTurnMs(playback.nextPiece);
    return startMs < turnMs && turnMs < endMs ? playback.nextPiece : -1;
  }

  /**
   * Returns how many consecutive missing pieces from {@code firstPiece} have a turn before {@code
   * timeMs}.
   */
  int countDuePieces(int firstPiece, long timeMs) {
    int piece = firstPiece;
    while (playback != null
        && piece < playback.endPiece
        && playback.getTurnMs(piece) < timeMs
        && !inventory.containsPiece(playback.title.id(), piece)) {
      piece++;
    }
    return piece - firstPiece;
  }

  /** Returns when the next job is to be created, unless a piece completes first. */
  long createJobs(Playback current, int slotCount, boolean isSourceContended, long nowMs) {
    rewindToEvictedPiece(current, advancePlayback(current, nowMs), nowMs);
    for (current.skipHeldPieces(inventory);
        current.nextPiece < current.endPiece && jobs.size() <= 2 * slotCount;
        current.skipHeldPieces(inventory)) {
      long turnMs = current.getTurnMs(current.nextPiece);
      long maxBufferMs = (long) inventory.getCapacity() * current.title.pieceDurationMs() / 2;
      // A prefetched piece that is not pinned could be evicted before its turn.
      long startMs =
          jobs.size() < slotCount && inventory.isPinned(current.title.id(), current.nextPiece)
              ? bufferPolicy.findStartMs(turnMs, isSourceContended, maxBufferMs, nowMs)
              : turnMs;
      if (nowMs < startMs) {
        return startMs;
      }
      int piece = current.nextPiece++;
      if (findJob(piece) == null) {
        addJob(piece, turnMs, nowMs);
      }
    }
    return Long.MAX_VALUE;
  }

  /**
   * A piece that was skipped because it was held can be lost before it is played: it is damaged, or
   * the cache has shrunk.
   */
  private void rewindToEvictedPiece(Playback current, int unplayedPiece, long nowMs) {
    if (unplayedPiece >= current.skippedEndPiece) {
      return;
    }
    int titleId = current.title.id();
    PieceJob awaited = findAwaitedJob();
    for (int piece = inventory.findNextAbsent(titleId, unplayedPiece);
        piece < current.skippedEndPiece;
        piece = inventory.findNextAbsent(titleId, piece + 1)) {
      if (findJob(piece) != null) {
        continue;
      }
      if (current.getTurnMs(piece) < nowMs && (awaited == null || piece < awaited.piece)) {
        // The player has probably read it already, and goes on, so the clock must go on too.
        addJob(piece, current.getTurnMs(piece), nowMs).isAwaited = false;
      } else {
        current.nextPiece = Math.min(current.nextPiece, piece);
        current.skippedEndPiece = piece;
      }
    }
  }

  private PieceJob addJob(int piece, long turnMs, long nowMs) {
    PieceJob job = new PieceJob(piece, turnMs, nowMs);
    jobs.add(job);
    jobs.sort(PIECE_ORDER);
    return job;
  }

  /**
   * Applies any stall, and pins the pieces that are still to be played. Returns the first piece
   * that is awaited, or whose deadline has not passed.
   */
  private int advancePlayback(Playback current, long nowMs) {
    PieceJob awaited = findAwaitedJob();
    if (awaited != null) {
      current.applyStall(awaited.piece, nowMs);
    }
    int unplayedPiece =
        Math.min(
            current.findNextTurn(nowMs - Timing.PIECE_DEADLINE_MS),
            awaited == null ? Integer.MAX_VALUE : awaited.piece);
    // The clock runs on while a reader is paused.
    inventory.pinPieces(
        current.title.id(), current.readerPiece >= 0 ? current.readerPiece : unplayedPiece);
    return unplayedPiece;
  }

  private @Nullable PieceJob findAwaitedJob() {
    for (PieceJob job : jobs) {
      if (job.isAwaited) {
        return job;
      }
    }
    return null;
  }

  @Nullable PieceJob findJob(int piece) {
    for (PieceJob job : jobs) {
      if (job.piece == piece) {
        return job;
      }
    }
    return null;
  }
}
