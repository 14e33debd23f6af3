package com.sowatch.client.logic;

import com.sowatch.protocol.Cadence;
import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.ServerAddress;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.Track;
import com.sowatch.protocol.Usage;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Fetches a title's pieces by their deadlines, from the sources of a {@link SourceSelector}. It
 * moves the rest of a failing transfer to another source, refetches and reports corrupt pieces, and
 * asks a server directly as a last resort. Call {@link #poll} after every other method.
 */
public final class PieceFetcher extends Fetcher {
  private final SourceSelector selector;
  private final TransferEnvironment environment;
  private final PieceInventory inventory;
  private final DirectServers directServers = new DirectServers();
  private final UsageCounter usage = new UsageCounter();
  private final LinkEstimator link;
  private final SourceChooser chooser;
  private final TransferRunner runner;

  /** Null while no title is playing. */
  private @Nullable JobQueue queue;

  public PieceFetcher(
      long slotBitsPerSecond,
      PieceInventory inventory,
      SourceSelector selector,
      TransferEnvironment environment) {
    this.inventory = inventory;
    this.selector = selector;
    this.environment = environment;
    link = new LinkEstimator(slotBitsPerSecond);
    chooser = new SourceChooser(selector, directServers, link, environment);
    runner = new TransferRunner(link, selector, directServers, usage, viewing, environment);
  }

  /** Returns the slots that a viewer needs to play {@code title} by the clock. */
  public static int countSlots(Title title, long slotBitsPerSecond) {
    return JobQueue.countSlots(
        new LinkEstimator(slotBitsPerSecond).getSlotTimeMs(title.pieceBytes()),
        title.pieceDurationMs());
  }

  /** Sets the servers for the direct path, best first. */
  public void setDirectServers(List<ServerAddress> servers) {
    setDirectSources(servers, 0);
  }

  /** The origins come after the servers. */
  void setDirectSources(List<ServerAddress> servers, int originCount) {
    List<DirectSource> sources = new ArrayList<>();
    servers.forEach(server -> sources.add(new DirectSource.Server(server)));
    for (int index = 0; index < originCount; index++) {
      sources.add(new DirectSource.Origin(index));
    }
    directServers.setServers(sources);
  }

  /** Joins or seeks: {@code piece} is played now, and later pieces follow by the clock. */
  public void play(Title title, int piece, long nowMs) {
    restart(new ClockQueue(title, piece, inventory, link, nowMs), nowMs);
  }

  /** Follows readers from now on. {@code tracks} partition the title's pieces, in order. */
  void followReaders(Title title, List<Track> tracks, MemoryCache memory, long nowMs) {
    restart(new ReaderQueue(title, tracks, inventory, memory, link, runner::cancelJob), nowMs);
  }

  ReaderQueue getReaderQueue() {
    if (queue instanceof ReaderQueue readerQueue) {
      return readerQueue;
    }
    throw new IllegalStateException("followReaders has not been called for the current playback");
  }

  boolean isAwaitedByReader(int piece) {
    return queue instanceof ReaderQueue readerQueue && readerQueue.isAwaited(piece);
  }

  /** No reader is blocked on {@code piece} any longer. */
  void abandonPiece(int piece, long nowMs) {
    PieceJob job = findJob(piece);
    if (job != null) {
      recordMiss(job, nowMs);
      if (job.isLate(nowMs)) {
        logPiece(job, false, nowMs);
      }
      getReaderQueue().abandonJob(job, nowMs);
    }
  }

  void setUploading(boolean isUploading) {
    if (queue != null) {
      queue.isUploading = isUploading;
    }
  }

  /** Cancels all transfers. */
  public void stop(long nowMs) {
    restart(null, nowMs);
  }

  @Override
  public int findNextPiece(long timeMs) {
    return queue == null ? -1 : queue.findNextPiece(timeMs);
  }

  @Override
  int countDuePieces(int firstPiece, long timeMs) {
    return queue == null ? 0 : queue.countDuePieces(firstPiece, timeMs);
  }

  @Override
  @Nullable Cadence buildCadence(WindowTiming timing, int firstPiece, long nowMs) {
    return queue == null ? null : timing.buildCadence(queue, firstPiece, nowMs);
  }

  Cadence buildCopyCadence(WindowTiming timing, Title title) {
    return timing.buildCopyCadence(link, title.pieceBytes());
  }

  /** Returns whether {@code copyBytes} more on the downlink would make no piece late. */
  boolean hasSpareDownlink(int copyBytes) {
    if (queue == null || link.isSlow()) {
      return false;
    }
    return link.getTransferCount() == 0
        || (queue.getSteadyIntervalMs() > 0
            && link.canAddBytes(queue.title.pieceBytes(), copyBytes));
  }

  @Override
  int recordTrackerRoundTrip(long sampleMs) {
    link.recordTrackerRoundTrip(sampleMs);
    return link.getTrackerRoundTripMs();
  }

  private void restart(@Nullable JobQueue newQueue, long nowMs) {
    if (queue != null) {
      for (PieceJob job : queue.jobs) {
        recordMiss(job, nowMs);
        runner.cancelJob(job, nowMs);
        logPiece(job, false, nowMs);
      }
    }
    runner.cancelSuspects(nowMs);
    usage.clearWaits();
    if (newQueue == null) {
      viewing.closeTitle(nowMs);
    } else {
      viewing.openTitle(newQueue.title.id(), nowMs);
    }
    queue = newQueue;
    inventory.unpinPieces();
  }

  /** Every reader that had been blocked on {@code piece} has got its bytes. */
  void releasePiece(int piece, long nowMs) {
    PieceJob job = findJob(piece);
    if (job != null) {
      countWait(job, true, nowMs);
    }
    getReaderQueue().releasePiece(piece, nowMs);
  }

  void countPiece() {
    usage.countPiece();
  }

  void setPieceLog(PieceLog log) {
    runner.pieceLog = log;
  }

  private void logPiece(PieceJob job, boolean isComplete, long nowMs) {
    if (runner.pieceLog != null) {
      runner.pieceLog.addPiece(job, isComplete, link.isSlow(), nowMs);
    }
  }

  private void countWait(PieceJob job, boolean isServed, long nowMs) {
    if (job.blockedMs != PieceJob.NEVER) {
      viewing.countWait(job.blockedMs, isServed, nowMs);
      job.blockedMs = PieceJob.NEVER;
    } else if (isServed && job.getAbandonedMs() != Long.MIN_VALUE) {
      // The bytes came between two attempts of a read, so the next one will not block.
      viewing.countWait(nowMs, true, nowMs);
    }
  }

  /** Ends the waits of the readers whose blocks have been verified. */
  void countServedReads(long nowMs) {
    if (queue != null) {
      for (PieceJob job : queue.jobs) {
        if (job.blockedMs != PieceJob.NEVER && queue.hasAwaitedBlock(job)) {
          countWait(job, true, nowMs);
        }
      }
    }
  }

  private void recordMiss(PieceJob job, long nowMs) {
    countWait(job, false, nowMs);
    if (queue != null && job.isAwaited() && usage.countAbandonedPiece(queue, job, nowMs)) {
      environment.onPieceMissed(queue.title.id(), job.getPiece());
    }
  }

  private @Nullable PieceJob findJob(int piece) {
    return queue == null ? null : queue.findJob(piece);
  }

  private @Nullable PieceJob findJob(Transfer transfer) {
    boolean isPlaying = queue != null && queue.title.equals(transfer.getTitle());
    return isPlaying ? findJob(transfer.getPiece()) : null;
  }

  @Override
  public int getSlotCount() {
    return queue == null ? 1 : queue.getSlotCount();
  }

  boolean isTransferring() {
    return link.getTransferCount() > 0;
  }

  @Override
  Usage takeUsage() {
    return usage.takeUsage();
  }

  /** The transfer ended before its last byte. */
  public void onTransferFailed(Transfer transfer, FailureKind failure, long nowMs) {
    runner.onTransferFailed(findJob(transfer), transfer, failure, nowMs);
  }

  /**
   * The transfer received its last byte, or a corrupt block.
   *
   * @param isVerified whether its bytes and those of its previous transfers are right; a piece that
   *     they complete must be stored already
   * @return whether the piece was accepted
   */
  public boolean onTransferFinished(Transfer transfer, boolean isVerified, long nowMs) {
    PieceJob job = findJob(transfer);
    boolean isComplete = runner.onTransferFinished(queue, job, transfer, isVerified, nowMs);
    if (!isComplete || queue == null || job == null) {
      return false;
    }
    countWait(job, true, nowMs);
    logPiece(job, true, nowMs);
    queue.completeJob(job, nowMs);
    if (!environment.isPieceComplete(transfer)) {
      if (usage.countFinishedBlocks(job, nowMs)) {
        environment.onPieceMissed(queue.title.id(), job.getPiece());
      }
      return false;
    }
    boolean isLate = usage.countAcceptedPiece(job, nowMs);
    environment.onPieceAccepted(transfer, isLate);
    if (environment.isPieceStored(transfer)) {
      inventory.addPieces(transfer.getTitle().id(), job.getPiece(), job.getPiece() + 1);
    }
    return true;
  }

  /** Starts, checks and replaces transfers, and returns when to poll next at the latest. */
  public long poll(long nowMs) {
    JobQueue current = queue;
    if (current == null) {
      return Long.MAX_VALUE;
    }
    countServedReads(nowMs);
    Title title = current.title;
    int previousSlotCount = current.getSlotCount();
    int sourceCount = link.canOverlapPrefetches(title.pieceBytes()) ? selector.getSourceCount() : 1;
    current.isDirectPathLong =
        link.isServerDistant() && nowMs >= selector.findListTimeoutMs(title.id(), -1, nowMs);
    current.arePrefetchesNeeded = current.hasPrefetches() && selector.needsPrefetches();
    long nextMs = current.updateJobs(selector.getLeadMs(), sourceCount, nowMs);
    if (current.getSlotCount() > previousSlotCount) {
      selector.requestSources();
    }
    for (PieceJob job : current.jobs) {
      runner.recordProgress(job, nowMs);
    }
    for (PieceJob job : current.jobs) {
      runner.checkJob(current, job, nowMs);
      if (job.needsSource() && (!job.isIdle() || current.admitJob(job, nowMs))) {
        nextMs = Math.min(nextMs, seekSource(current, job, nowMs));
      }
      nextMs = Math.min(nextMs, runner.pollHedge(job, nowMs));
    }
    startEarlyTransfer(current, nowMs);
    startSpareTransfer(
        current, isTransferring() ? -1 : current.findPieceToComplete(), nowMs, nowMs);
    for (PieceJob job : current.jobs) {
      nextMs = Math.min(nextMs, runner.findNextCheckMs(job, nowMs));
    }
    return Math.min(nextMs, runner.pollSuspects(nowMs));
  }

  /** Starts a transfer if there is a source. Otherwise returns when to try again. */
  private long seekSource(JobQueue current, PieceJob job, long nowMs) {
    SourceChooser.Choice choice = chooser.chooseSource(current, job, nowMs);
    if (choice.source() != null) {
      runner.startTransfer(current, job, choice.source(), nowMs);
    } else if (job.isSearching()) {
      // The search's requests resume after the bytes that the failed transfer has by now.
      runner.cancelTransfer(job, nowMs);
    }
    return choice.retryMs();
  }

  private void startEarlyTransfer(JobQueue current, long nowMs) {
    int firstPiece = selector.findEarlyPiece();
    int piece =
        firstPiece < 0 || !link.hasSpareCapacity(current.title.pieceBytes())
            ? -1
            : current.findEarlyPiece(firstPiece);
    long playbackTimeMs = piece < 0 ? nowMs : current.estimatePlaybackTimeMs(piece, nowMs);
    startSpareTransfer(current, playbackTimeMs <= nowMs ? -1 : piece, playbackTimeMs, nowMs);
  }

  /**
   * Ignores a {@code piece} of -1. The job exists only once it has a transfer, so that it never
   * stands for the viewer's demand.
   */
  private void startSpareTransfer(JobQueue current, int piece, long playbackTimeMs, long nowMs) {
    Source source =
        piece < 0
            ? null
            : selector.acquireSource(
                current.title.id(),
                piece,
                SourceSelector.Urgency.SPECULATIVE,
                playbackTimeMs,
                nowMs);
    if (source != null) {
      PieceJob job = current.addEarlyJob(piece, nowMs);
      runner.startTransfer(current, job, source, nowMs);
    }
  }

  /** Returns whether the link, or the delay to sources, makes transfers too long for windows. */
  boolean isLinkSlow() {
    return link.isSlow() || link.isPathLong();
  }

  double getDownlinkLimitBytesPerMs(long nowMs) {
    return link.getLimitBytesPerMs(nowMs);
  }
}
