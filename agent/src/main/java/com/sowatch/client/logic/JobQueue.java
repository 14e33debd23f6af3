package com.sowatch.client.logic;

import com.sowatch.protocol.Assignment;
import com.sowatch.protocol.LeaseWindow;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.Numbers;
import com.sowatch.protocol.Timing;
import com.sowatch.protocol.Title;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides which pieces of a title are being fetched, in what order, and on how many slots. */
abstract class JobQueue {
  /** A slot is used at most this share of the time, so that a rescued piece can be caught up. */
  private static final double MAX_SLOT_UTILIZATION = 0.87;

  final Title title;
  final PieceInventory inventory;
  final LinkEstimator link;

  /** The most urgent first. */
  final List<PieceJob> jobs = new ArrayList<>(2);

  /** No list comes, and the server that is asked instead is so far that a reader would wait. */
  boolean isDirectPathLong;

  /** See {@link SourceSelector#needsPrefetches}. */
  boolean arePrefetchesNeeded;

  /** The viewer offers slots. */
  boolean isUploading;

  JobQueue(Title title, PieceInventory inventory, LinkEstimator link) {
    this.title = title;
    this.inventory = inventory;
    this.link = link;
  }

  /**
   * Returns when the jobs next change, unless a piece completes or a reader moves first.
   *
   * @param leadMs see {@link SourceSelector#getLeadMs}
   * @param sourceCount see {@link SourceSelector#getSourceCount}
   */
  abstract long updateJobs(int leadMs, int sourceCount, long nowMs);

  /** Returns the time between playback times, or 0 if pieces are needed as fast as they come. */
  abstract int getSteadyIntervalMs();

  /** Returns the playback time of a piece that {@link #findNextPiece} has returned. */
  final long findPlaybackTimeMs(int piece, long nowMs) {
    PieceJob job = findJob(piece);
    if (job == null) {
      return estimatePlaybackTimeMs(piece, nowMs);
    }
    return job.getAttemptCount() > 0 ? nowMs : job.getPlaybackTimeMs();
  }

  /** Returns how far ahead of playback the cache can hold pieces. */
  long getMaxLeadMs() {
    return computeMaxLeadMs(inventory, title);
  }

  static long computeMaxLeadMs(PieceInventory inventory, Title title) {
    return (long) inventory.getCapacity() * title.pieceDurationMs() / 2;
  }

  /** Returns the first piece from {@code firstPiece} that could be fetched out of order, or -1. */
  final int findEarlyPiece(int firstPiece) {
    int piece = inventory.findNextAbsent(title.id(), firstPiece);
    while (findJob(piece) != null) {
      piece = inventory.findNextAbsent(title.id(), piece + 1);
    }
    return piece < title.getPieceCount() && inventory.isPinned(title.id(), piece) ? piece : -1;
  }

  /** Returns a partial piece that is worth completing while the link is idle, or -1. */
  int findPieceToComplete() {
    return -1;
  }

  /**
   * Adds the job of a piece that {@link #findEarlyPiece} or {@link #findPieceToComplete} has
   * returned.
   */
  abstract PieceJob addEarlyJob(int piece, long nowMs);

  abstract long estimatePlaybackTimeMs(int piece, long nowMs);

  /** Returns whether {@code job}, which has no transfer, may start one now. */
  abstract boolean admitJob(PieceJob job, long nowMs);

  /** Returns whether some jobs can be interrupted, because no reader waits for them. */
  boolean hasPrefetches() {
    return false;
  }

  /**
   * Makes prefetches yield to the starved {@code job}: none starts, and running ones are
   * interrupted if its deadline cannot wait for them.
   */
  void prioritizeJob(PieceJob job, long nowMs) {}

  /** Returns how long the link needs for {@code job}, and the transfers that would not yield. */
  final long estimatePriorityTimeMs(PieceJob job) {
    int index = jobs.indexOf(job);
    long timeMs = 0;
    for (int i = 0; i < jobs.size(); i++) {
      timeMs += i <= index || jobs.get(i).isAwaited() ? estimateRemainingMs(jobs.get(i)) : 0;
    }
    return timeMs;
  }

  /** Returns how long the whole link needs for the job's running transfer. */
  final long estimateRemainingMs(PieceJob job) {
    Attempt attempt = job.getAttempt();
    return attempt == null ? 0 : link.estimateTimeMs(attempt.getRemainingBytes());
  }

  /** Call before the job's piece is added to the inventory. */
  abstract void completeJob(PieceJob job, long nowMs);

  /** A transfer has completed at the rates of {@code sample}. */
  void recordSample(LinkEstimator.Sample sample, long nowMs) {}

  /** Returns whether transfers of {@code byteCount} at these rates are on time, yet too slow. */
  final boolean isBelowBitrate(LinkEstimator.Sample sample, int byteCount) {
    return sample.totalBytesPerMs() < getPlaybackBytesPerMs()
        && !link.isSlotRate(sample.bytesPerMs())
        && sample.bytesPerMs() * Timing.PIECE_DEADLINE_MS > byteCount;
  }

  double getPlaybackBytesPerMs() {
    return (double) title.pieceBytes() / title.pieceDurationMs();
  }

  /** Returns the leases to ask for. */
  abstract int getSlotCount();

  /**
   * Returns the first piece that needs a source and has its playback time before {@code timeMs}, or
   * -1.
   */
  abstract int findNextPiece(long timeMs);

  /**
   * Returns how many consecutive missing pieces from {@code firstPiece} have a playback time before
   * {@code timeMs}.
   */
  abstract int countDuePieces(int firstPiece, long timeMs);

  final @Nullable PieceJob findJob(int piece) {
    for (PieceJob job : jobs) {
      if (job.getPiece() == piece) {
        return job;
      }
    }
    return null;
  }

  final @Nullable PieceJob findWaitingJob() {
    for (PieceJob job : jobs) {
      if (job.needsSource()) {
        return job;
      }
    }
    return null;
  }

  /** A buffer takes no more than {@code maxBufferMs}, unless it is a short one. */
  static long limitLeadMs(int leadMs, long maxBufferMs) {
    return Math.min(
        leadMs, Math.max(maxBufferMs, Assignment.DEFAULT_LEAD_MS + LeaseWindow.FRAME_MS));
  }

  /** Returns the slots that deliver one piece in every {@code intervalMs}. */
  static int countSlots(long slotTimeMs, double intervalMs) {
    return Numbers.clamp(
        (long) Math.ceil(slotTimeMs / (MAX_SLOT_UTILIZATION * intervalMs)),
        1,
        Limits.MAX_LIST_SIZE);
  }

  /** Returns whether the readers of {@code job} can go on, although it has not ended. */
  boolean hasAwaitedBlock(PieceJob job) {
    return false;
  }
}
