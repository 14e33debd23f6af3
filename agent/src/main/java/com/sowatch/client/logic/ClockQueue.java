package com.sowatch.client.logic;

import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.Numbers;
import com.sowatch.protocol.Timing;
import com.sowatch.protocol.Title;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** Fetches for a playback without a reader: one piece every piece duration, paused by stalls. */
final class ClockQueue extends JobQueue {
  private static final Comparator<PieceJob> PIECE_ORDER =
      Comparator.comparingInt(PieceJob::getPiece);

  private final int slotCount;
  private final int endPiece;
  private final int anchorPiece;
  private long anchorPlaybackTimeMs;

  /** The first piece for which no job has been created, and that was not found in the cache. */
  private int nextPiece;

  /** No piece from this one on has been skipped because it was held. */
  private int skippedEndPiece;

  /** The highest {@link #nextPiece} before a rewind. */
  private int rewoundEndPiece;

  /** The playback time of {@code piece} is {@code nowMs}. */
  ClockQueue(Title title, int piece, PieceInventory inventory, LinkEstimator link, long nowMs) {
    super(title, inventory, link);
    endPiece = title.getPieceCount();
    Arguments.checkRange("piece", piece, 0, endPiece - 1);
    slotCount = countSlots(link.getSlotTimeMs(title.pieceBytes()), title.pieceDurationMs());
    nextPiece = piece;
    anchorPiece = piece;
    anchorPlaybackTimeMs = nowMs;
  }

  @Override
  long updateJobs(int leadMs, int sourceCount, long nowMs) {
    rewindToEvictedPiece(advancePlayback(nowMs), nowMs);
    int prefetchCount = Math.max(slotCount, sourceCount);
    int maxJobCount =
        link.isSerial(title.pieceBytes(), title.pieceDurationMs())
            ? 1
            : prefetchCount + slotCount + 1;
    for (skipHeldPieces();
        nextPiece < endPiece && (jobs.size() < maxJobCount || isRefetchNext());
        skipHeldPieces()) {
      long playbackTimeMs = getPlaybackTimeMs(nextPiece);
      // A prefetched piece that is not pinned could be evicted before its playback time.
      long startMs =
          jobs.size() < prefetchCount && inventory.isPinned(title.id(), nextPiece)
              ? playbackTimeMs - limitLeadMs(leadMs, getMaxLeadMs())
              : playbackTimeMs;
      if (nowMs < startMs) {
        return startMs;
      }
      int piece = nextPiece++;
      if (findJob(piece) == null) {
        addJob(piece, nowMs);
      }
    }
    return Long.MAX_VALUE;
  }

  @Override
  int getSteadyIntervalMs() {
    return title.pieceDurationMs();
  }

  @Override
  long estimatePlaybackTimeMs(int piece, long nowMs) {
    return getPlaybackTimeMs(piece);
  }

  @Override
  PieceJob addEarlyJob(int piece, long nowMs) {
    return addJob(piece, nowMs);
  }

  @Override
  boolean admitJob(PieceJob job, long nowMs) {
    return true;
  }

  @Override
  void completeJob(PieceJob job, long nowMs) {
    advancePlayback(nowMs);
    jobs.remove(job);
  }

  @Override
  int getSlotCount() {
    return slotCount;
  }

  @Override
  int findNextPiece(long timeMs) {
    PieceJob waiting = findWaitingJob();
    if (waiting != null) {
      return waiting.getAttemptCount() > 0 || waiting.getPlaybackTimeMs() < timeMs
          ? waiting.getPiece()
          : -1;
    }
    // A viewer that is filling its buffer keeps its leases for as long as they deliver.
    return nextPiece < endPiece && (!jobs.isEmpty() || getPlaybackTimeMs(nextPiece) < timeMs)
        ? nextPiece
        : -1;
  }

  @Override
  int countDuePieces(int firstPiece, long timeMs) {
    int piece = firstPiece;
    while (piece < endPiece
        && getPlaybackTimeMs(piece) < timeMs
        && !inventory.containsPiece(title.id(), piece)) {
      piece++;
    }
    return piece - firstPiece;
  }

  private long getPlaybackTimeMs(int piece) {
    return anchorPlaybackTimeMs + (long) (piece - anchorPiece) * title.pieceDurationMs();
  }

  /** The jobs from before a rewind may wait until their own turns, and must not block this one. */
  private boolean isRefetchNext() {
    return nextPiece < rewoundEndPiece && nextPiece < jobs.get(0).getPiece();
  }

  private void skipHeldPieces() {
    int absentPiece = inventory.findNextAbsent(title.id(), nextPiece);
    if (absentPiece > nextPiece) {
      nextPiece = absentPiece;
      skippedEndPiece = absentPiece;
    }
  }

  /**
   * A piece that was skipped because it was held can be lost before it is played: it is damaged, or
   * the cache has shrunk.
   */
  private void rewindToEvictedPiece(int unplayedPiece, long nowMs) {
    if (unplayedPiece >= skippedEndPiece) {
      return;
    }
    PieceJob awaited = findAwaitedJob();
    for (int piece = inventory.findNextAbsent(title.id(), unplayedPiece);
        piece < skippedEndPiece;
        piece = inventory.findNextAbsent(title.id(), piece + 1)) {
      if (findJob(piece) != null) {
        continue;
      }
      if (getPlaybackTimeMs(piece) < nowMs && (awaited == null || piece < awaited.getPiece())) {
        // The player has probably read it already, and goes on, so the clock must go on too.
        addJob(piece, nowMs).abandonWait();
      } else {
        rewoundEndPiece = Math.max(rewoundEndPiece, nextPiece);
        nextPiece = Math.min(nextPiece, piece);
        skippedEndPiece = piece;
      }
    }
  }

  private PieceJob addJob(int piece, long nowMs) {
    PieceJob job = new PieceJob(title, piece, getPlaybackTimeMs(piece), nowMs);
    job.setAwaitedMs(job.getPlaybackTimeMs());
    job.blockedMs = job.getAwaitedMs();
    if (piece == anchorPiece && job.getPlaybackTimeMs() == nowMs) {
      job.markAsStartPiece();
    }
    jobs.add(job);
    jobs.sort(PIECE_ORDER);
    return job;
  }

  /**
   * Delays later playback times while a piece is overdue, and pins the pieces that are still to be
   * played. Returns the first piece that is awaited, or whose deadline has not passed.
   */
  private int advancePlayback(long nowMs) {
    long overdueMs = nowMs - Timing.PIECE_DEADLINE_MS;
    PieceJob awaited = findAwaitedJob();
    if (awaited != null) {
      anchorPlaybackTimeMs += Math.max(0, overdueMs - getPlaybackTimeMs(awaited.getPiece()));
      for (PieceJob job : jobs) {
        if (job.getPiece() > awaited.getPiece() && job.isAwaited()) {
          job.setAwaitedMs(getPlaybackTimeMs(job.getPiece()));
          job.blockedMs = job.getAwaitedMs();
        }
      }
    }
    long turnCount = Numbers.ceilDiv(overdueMs - anchorPlaybackTimeMs, title.pieceDurationMs());
    int unplayedPiece =
        Math.min(
            Numbers.clamp(anchorPiece + turnCount, anchorPiece, endPiece),
            awaited == null ? Integer.MAX_VALUE : awaited.getPiece());
    inventory.pinPieces(title.id(), unplayedPiece);
    return unplayedPiece;
  }

  private @Nullable PieceJob findAwaitedJob() {
    for (PieceJob job : jobs) {
      if (job.isAwaited()) {
        return job;
      }
    }
    return null;
  }
}
