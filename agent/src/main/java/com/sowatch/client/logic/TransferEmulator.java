package com.sowatch.client.logic;

import com.sowatch.protocol.LeaseWindow;
import com.sowatch.protocol.Timing;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * For load generators. While proven leases cover a playback, this replaces the fetcher and its
 * timers: each poll adds the pieces that would have arrived since the previous one, so exchanges
 * report what they would have. See journal/protocol-viewers.md.
 */
public final class TransferEmulator {
  /** The load generator. */
  public interface Environment {
    /** Returns whether the source will serve every valid ticket until the viewer's next poll. */
    boolean isSourceReliable(long sourceId);

    /** The piece is about to enter the inventory. */
    void onPieceEmulated(int titleId, int piece);
  }

  private final PieceFetcher fetcher;
  private final LeaseTable leaseTable;
  private final Environment environment;

  // As of the previous poll. The queue is null while the fetcher runs.
  private @Nullable ClockQueue queue;
  private @Nullable LeasedSource source;
  private int endPiece;
  private long leadMs;

  TransferEmulator(PieceFetcher fetcher, LeaseTable leaseTable, Environment environment) {
    this.fetcher = fetcher;
    this.leaseTable = leaseTable;
    this.environment = environment;
  }

  /** Replaces {@link PieceFetcher#poll}. */
  long poll(long nowMs) {
    addArrivedPieces(nowMs);
    long endMs = tryStartEmulation(nowMs);
    return queue == null ? fetcher.poll(nowMs) : endMs;
  }

  /** Also call before the playback changes. */
  void addArrivedPieces(long nowMs) {
    if (queue == null || source == null) {
      return;
    }
    int piece = queue.findNextPiece(nowMs + leadMs);
    for (; piece >= 0 && piece < endPiece; piece = queue.findNextPiece(nowMs + leadMs)) {
      environment.onPieceEmulated(queue.title.id(), piece);
      queue.addEmulatedPiece(nowMs);
      source.deliveredBytes += queue.title.pieceBytes();
      fetcher.countEmulatedPiece();
      leaseTable.timing.recordPiece(false, nowMs);
    }
    queue = null;
  }

  /** Sets {@code queue} if it succeeds, and then returns when the fetcher is needed again. */
  private long tryStartEmulation(long nowMs) {
    List<LeasedSource> leases = leaseTable.getLeases();
    if (!(fetcher.getQueue() instanceof ClockQueue clockQueue)
        || leases.isEmpty()
        || fetcher.isTransferring()
        || fetcher.isLinkSlow()
        || leaseTable.isReplacementNeeded()) {
      return nowMs;
    }
    int piece = clockQueue.findNextPiece(Long.MAX_VALUE);
    long endMs = Long.MAX_VALUE;
    LeasedSource best = leases.get(0);
    endPiece = clockQueue.title.getPieceCount();
    for (LeasedSource lease : leases) {
      if (piece < 0
          || !isPredictable(lease)
          || !lease.canServe(clockQueue.title.id(), piece, nowMs)) {
        return nowMs;
      }
      best = LeaseTable.isPreferred(lease, best, SourceSelector.Urgency.DUE) ? lease : best;
      endPiece = lease.isServer() ? endPiece : Math.min(endPiece, lease.endPiece);
      endMs = Math.min(endMs, lease.expiryMs - Timing.PIECE_DEADLINE_MS);
    }
    long horizonMs = JobQueue.limitLeadMs(leaseTable.getLeadMs(), clockQueue.getMaxLeadMs());
    endMs = Math.min(endMs, clockQueue.estimatePlaybackTimeMs(endPiece, nowMs) - horizonMs);
    leadMs = Math.min(horizonMs, best.schedule.getLeadMs());
    if (!best.getTicket().window().isWhole()) {
      // On average, a piece waits half a frame for its window.
      leadMs = Math.max(leadMs, LeaseWindow.FRAME_MS) - LeaseWindow.FRAME_MS / 2;
    }
    long playbackTimeMs = clockQueue.estimatePlaybackTimeMs(piece, nowMs);
    // The slot's rate limits how fast a buffer fills.
    boolean isBufferFull = playbackTimeMs - leadMs + LeaseWindow.FRAME_MS > nowMs;
    if (endMs > nowMs && best.hasDelivered && isBufferFull && clockQueue.tryRemoveIdleJobs(nowMs)) {
      queue = clockQueue;
      source = best;
    }
    return endMs;
  }

  private boolean isPredictable(LeasedSource lease) {
    return !lease.isReplaced
        && !lease.isEarly()
        && lease.isReady()
        && lease.getRelay() == null
        && environment.isSourceReliable(lease.getSourceId());
  }
}
