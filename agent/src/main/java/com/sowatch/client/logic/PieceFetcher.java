package com.sowatch.client.logic;

import com.sowatch.protocol.Assignment;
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
 * moves the rest of a failing transfer to another source, refetches and blames corrupt pieces, and
 * asks a server directly as a last resort. Call {@link #poll} after every other method.
 */
public final class PieceFetcher {
  /** A piece without a source becomes due this long before its turn. */
  private static final int DUE_MS = 1_000;

  /** With less slack than this beyond a slot's time, one more failure would make the piece late. */
  private static final int CRITICAL_SLACK_MS = 900;

  /** The slack that remains when the fetcher gives up on the selector. */
  private static final int DIRECT_SLACK_MS = 1_200;

  /** The selector always gets this long, enough for one repair request. */
  private static final int MIN_WAIT_MS = 300;

  /** How long after its turn a piece of the default size waits for a list. */
  private static final int PREFETCH_WAIT_MS = 800;

  /** After this many attempts at a late piece, lists alternate with the direct path. */
  private static final int MAX_LATE_ATTEMPT_COUNT = 4;

  private static final int MAX_SUSPECT_COPY_COUNT = 4;

  /** The rate of a transfer below this share of a piece says more about its handshake. */
  private static final double MIN_SAMPLE_SHARE = 0.25;

  private final SourceSelector selector;
  private final TransferEnvironment environment;
  private final PieceInventory inventory;
  private final DeadlineMonitor monitor;
  private final DirectServers directServers = new DirectServers();
  private final Downlink downlink;
  private final SilenceMonitor silenceMonitor;
  private final FailureAttribution attribution;
  private final UsageCounter usage = new UsageCounter();
  private final ServerComparison comparison;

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
    downlink = new Downlink(slotBitsPerSecond);
    monitor = new DeadlineMonitor(downlink);
    silenceMonitor = new SilenceMonitor(downlink, monitor.latency, selector, environment);
    attribution = new FailureAttribution(downlink, selector, environment);
    comparison = new ServerComparison(directServers, monitor.latency, environment);
  }

  /** Sets the servers for the direct path, best first. */
  public void setDirectServers(List<ServerAddress> servers) {
    directServers.setServers(servers);
  }

  /** Joins or seeks: the turn of {@code piece} is now, and later turns follow by the clock. */
  public void play(Title title, int piece, long nowMs) {
    restart(new ClockQueue(title, piece, inventory, downlink, nowMs), nowMs);
  }

  /** Follows readers from now on. {@code tracks} partition the title's pieces, in order. */
  void followReaders(Title title, List<Track> tracks, MemoryCache memory, long nowMs) {
    restart(
        new ReaderQueue(title, tracks, inventory, memory, downlink, environment, this::cancelJob),
        nowMs);
  }

  ReaderQueue getReaderQueue() {
    if (queue instanceof ReaderQueue readerQueue) {
      return readerQueue;
    }
    throw new IllegalStateException("followReaders has not been called for the current playback");
  }

  /** No reader is blocked on {@code piece} any longer. */
  void abandonPiece(int piece, long nowMs) {
    PieceJob job = findJob(piece);
    if (job != null) {
      recordMiss(job, nowMs);
      getReaderQueue().abandonJob(job);
    }
  }

  /** Cancels all transfers. */
  public void stop(long nowMs) {
    restart(null, nowMs);
  }

  /** Returns the first piece that needs a source and has its turn before {@code timeMs}, or -1. */
  public int findNextPiece(long timeMs) {
    return queue == null ? -1 : queue.findNextPiece(timeMs);
  }

  /** See {@link JobQueue#countDuePieces}. */
  int countDuePieces(int firstPiece, long timeMs) {
    return queue == null ? 0 : queue.countDuePieces(firstPiece, timeMs);
  }

  /** See {@link WindowTiming#buildCadence}. */
  @Nullable Cadence buildCadence(WindowTiming timing, int firstPiece, long nowMs) {
    return queue == null ? null : timing.buildCadence(queue, firstPiece, nowMs);
  }

  Cadence buildCopyCadence(WindowTiming timing, Title title) {
    return timing.buildCopyCadence(downlink, title.pieceBytes());
  }

  /** Returns whether {@code copyBytes} more on the downlink would make no piece late. */
  boolean hasSpareDownlink(int copyBytes) {
    if (queue == null || downlink.isSlow()) {
      return false;
    }
    return downlink.getTransferCount() == 0
        || (queue.getSteadyIntervalMs() > 0
            && downlink.canAddBytes(queue.title.pieceBytes(), copyBytes));
  }

  /** Returns the new estimate of the round trip. */
  int recordTrackerRoundTrip(long sampleMs) {
    monitor.latency.recordTrackerRoundTrip(sampleMs);
    return monitor.latency.getTrackerRoundTripMs();
  }

  private void restart(@Nullable JobQueue newQueue, long nowMs) {
    if (queue != null) {
      for (PieceJob job : queue.jobs) {
        recordMiss(job, nowMs);
        cancelJob(job, nowMs);
      }
    }
    silenceMonitor.cancelTransfers(nowMs);
    usage.clearWaits();
    queue = newQueue;
    inventory.unpinPieces();
  }

  private void recordMiss(PieceJob job, long nowMs) {
    if (queue != null && job.isAwaited() && usage.countAbandonedPiece(queue, job, nowMs)) {
      environment.onPieceMissed(queue.title.id(), job.piece);
    }
  }

  private void cancelJob(PieceJob job, long nowMs) {
    stopSearch(job);
    cancelTransfer(job, nowMs);
  }

  private @Nullable PieceJob findJob(int piece) {
    return queue == null ? null : queue.findJob(piece);
  }

  private @Nullable PieceJob findJob(Transfer transfer) {
    boolean isPlaying = queue != null && queue.title.equals(transfer.getTitle());
    return isPlaying ? findJob(transfer.getPiece()) : null;
  }

  /** Returns the concurrent transfers that playback needs. */
  public int getSlotCount() {
    return queue == null ? 1 : queue.getSlotCount();
  }

  boolean isTransferring() {
    return downlink.getTransferCount() > 0;
  }

  /** Returns the counts since the previous call, without leases or failures. */
  Usage takeUsage() {
    return usage.takeUsage();
  }

  /** The transfer ended before its last byte. */
  public void onTransferFailed(Transfer transfer, FailureKind failure, long nowMs) {
    silenceMonitor.onTransferEnded(transfer, failure, nowMs);
    comparison.onTransferEnded(transfer, nowMs);
    PieceJob job = findJob(transfer);
    if (job != null && job.transfer == transfer) {
      if (!job.isWaiting()
          && !transfer.isDirect()
          && selector.handleWindowMiss(transfer, failure, nowMs)) {
        job.waitingSinceMs = nowMs;
        if (DeadlineMonitor.wasLinkLimited(job, nowMs)) {
          // No transfer on this link fits a window, and a second miss would blame the source.
          downlink.recordSample(
              downlink.measureTransfer(job, environment.getReceivedBytes(transfer), nowMs));
        }
      } else if (!job.isWaiting()) {
        discardSource(job, transfer, failure, nowMs);
      }
      endTransfer(job, transfer, nowMs);
    } else if (job != null && job.search != null) {
      job.search.onRequestFailed(transfer, failure, nowMs);
    }
  }

  /**
   * The transfer received its last byte.
   *
   * @param isVerified whether the whole piece matches the manifest; if so, it must be stored
   *     already
   * @return whether the piece was accepted
   */
  public boolean onTransferFinished(Transfer transfer, boolean isVerified, long nowMs) {
    silenceMonitor.onTransferEnded(transfer, null, nowMs);
    PieceJob job = findJob(transfer);
    if (job != null) {
      adoptSearchRequest(job, transfer, nowMs);
      adoptFasterRequest(job, transfer, nowMs);
    }
    if (queue == null || job == null || job.transfer != transfer) {
      return false;
    }
    stopSearch(job);
    monitor.onTransferFinished(job, transfer, nowMs);
    if (!isVerified) {
      rejectPiece(job, transfer, nowMs);
      return false;
    }
    // A search's request has been receiving since before it became the job's transfer.
    long attemptBytes =
        transfer.getLength() * (1 + nowMs - job.latestAttemptMs) / (1 + nowMs - transfer.startedMs);
    long otherBytes = queue.countOtherBytes(job, environment) - job.startOtherBytes;
    Downlink.Sample sample = downlink.measureLink(job, (int) attemptBytes, otherBytes, nowMs);
    if (transfer.getLength() >= MIN_SAMPLE_SHARE * queue.title.pieceBytes()) {
      downlink.recordSample(sample);
      downlink.recordArrivalRate(environment.getArrivalBytesPerMs(transfer));
      queue.recordSample(sample, nowMs);
      comparison.recordSample(job, sample, queue.isBelowBitrate(sample));
    }
    endTransfer(job, transfer, nowMs);
    queue.completeJob(job, nowMs);
    directServers.recordAcceptedPiece();
    attribution.onPieceVerified(job, transfer, sample, nowMs);
    boolean isLate = usage.countAcceptedPiece(job, nowMs);
    attribution.discardKeptSource(job, transfer, directServers, nowMs);
    environment.onPieceAccepted(transfer, isLate);
    if (environment.isPieceStored(transfer)) {
      inventory.addPieces(transfer.getTitle().id(), job.piece, job.piece + 1);
    }
    return true;
  }

  /** Starts, checks and replaces transfers, and returns when to poll next at the latest. */
  public long poll(long nowMs) {
    JobQueue current = queue;
    if (current == null) {
      return Long.MAX_VALUE;
    }
    Title title = current.title;
    int previousSlotCount = current.getSlotCount();
    int sourceCount =
        downlink.canOverlapPrefetches(title.pieceBytes()) ? selector.getSourceCount() : 1;
    current.isDirectPathLong =
        monitor.isServerDistant() && nowMs >= selector.findListTimeoutMs(title.id(), -1, nowMs);
    long nextMs = current.updateJobs(selector.getLeadMs(), sourceCount, nowMs);
    if (current.getSlotCount() > previousSlotCount) {
      selector.requestSources();
    }
    for (PieceJob job : current.jobs) {
      checkSearch(job, nowMs);
      if (job.transfer != null) {
        adoptFasterRequest(job, comparison.findWinner(job.transfer, nowMs), nowMs);
      }
      Transfer transfer = job.transfer;
      if (transfer != null && nowMs >= transfer.expiryMs) {
        cancelTransfer(job, nowMs);
        job.waitingSinceMs = Math.min(job.waitingSinceMs, nowMs);
      } else if (transfer != null && !job.isWaiting() && nowMs >= job.checkMs) {
        checkRate(current, job, transfer, nowMs);
      }
      if (job.transfer != null
          && !job.isWaiting()
          && nowMs >= job.silenceCheckMs
          && silenceMonitor.checkTransfer(job, job.transfer, nowMs)) {
        replaceSilentTransfer(job, job.transfer, nowMs);
      }
      if (job.transfer == null && job.search == null && !current.admitJob(job, nowMs)) {
        continue;
      }
      long jobMs = job.isWaiting() ? seekSource(current.title, job, nowMs) : job.getNextCheckMs();
      if (job.search != null) {
        jobMs = Math.min(jobMs, job.search.poll(nowMs));
      }
      nextMs =
          Math.min(nextMs, job.transfer == null ? jobMs : Math.min(jobMs, job.transfer.expiryMs));
    }
    nextMs = Math.min(nextMs, startEarlyTransfer(current, nowMs));
    nextMs = Math.min(nextMs, comparison.findNextCheckMs(nowMs));
    return Math.min(nextMs, silenceMonitor.poll(nowMs));
  }

  /**
   * The job exists only once it has a transfer, so that it never stands for the viewer's demand.
   */
  private long startEarlyTransfer(JobQueue current, long nowMs) {
    int firstPiece = selector.findEarlyPiece();
    int piece =
        firstPiece < 0 || !downlink.hasSpareCapacity(current.title.pieceBytes())
            ? -1
            : current.findEarlyPiece(firstPiece);
    long turnMs = piece < 0 ? nowMs : current.estimateTurnMs(piece, nowMs);
    Source source =
        turnMs <= nowMs
            ? null
            : selector.acquireSource(
                current.title.id(), piece, SourceSelector.Urgency.SPECULATIVE, turnMs, nowMs);
    return source == null
        ? Long.MAX_VALUE
        : startTransfer(current.title, current.addEarlyJob(piece, nowMs), source, nowMs);
  }

  private void checkRate(JobQueue current, PieceJob job, Transfer transfer, long nowMs) {
    int receivedBytes = environment.getProgressBytes(transfer);
    int maxRoundTripMs = transfer.getSource().isServer() ? PathLatency.MAX_ROUND_TRIP_MS : 0;
    job.serverRoundTripMs = Math.min(environment.getRoundTripMs(transfer), maxRoundTripMs);
    if (receivedBytes == 0 && environment.isConnected(transfer)) {
      monitor.extendConnectDeadline(job, transfer);
    }
    FailureKind failure = monitor.checkTransfer(job, transfer, receivedBytes, nowMs);
    boolean isShared =
        failure == FailureKind.SLOW
            && (current.prioritizeTransfer(job, transfer, nowMs)
                || attribution.isSharingDownlink(current.jobs, job, transfer, nowMs));
    if (failure != null
        && (isShared || directServers.deferVerdict(job, transfer, receivedBytes, nowMs))) {
      monitor.keepTransfer(job, failure, nowMs);
    } else if (failure != null) {
      discardSource(job, transfer, failure, nowMs);
      if (receivedBytes > 0 && downlink.isSlow() && !transfer.isDirect()) {
        // No replacement can confirm the suspicion on this link, but a lasting silence can.
        silenceMonitor.adoptTransfer(transfer, nowMs, false);
        detachTransfer(job, transfer, nowMs);
      }
    }
    if (!job.isWaiting() && monitor.isLagging(job, transfer, nowMs)) {
      comparison.tryStart(job, transfer, job.lastBytesPerMs, nowMs);
    }
  }

  private void replaceSilentTransfer(PieceJob job, Transfer transfer, long nowMs) {
    selector.discardSource(transfer.getSource(), FailureKind.SUSPECTED, nowMs);
    silenceMonitor.adoptTransfer(transfer, job.progressMs, true);
    detachTransfer(job, transfer, nowMs);
    job.waitingSinceMs = nowMs;
  }

  /** Starts a transfer if there is a source. Returns when the job next needs attention. */
  private long seekSource(Title title, PieceJob job, long nowMs) {
    int receivedBytes = job.transfer == null ? 0 : environment.getReceivedBytes(job.transfer);
    long latestStartMs =
        job.getDeadlineMs()
            - downlink.estimateTimeMs(title.getPieceLength(job.piece) - job.offset - receivedBytes);
    boolean isDue = job.attemptCount > 0 || nowMs >= job.turnMs - DUE_MS;
    boolean isCritical =
        job.attemptCount >= 2
            || job.hasFailedVerification
            || (job.attemptCount == 1 && latestStartMs - nowMs < CRITICAL_SLACK_MS);
    long prefetchMs = job.turnMs - Assignment.DEFAULT_LEAD_MS;
    SourceSelector.Urgency urgency =
        nowMs < prefetchMs ? SourceSelector.Urgency.SPECULATIVE : SourceSelector.Urgency.OPTIONAL;
    if (isDue) {
      urgency = isCritical ? SourceSelector.Urgency.CRITICAL : SourceSelector.Urgency.DUE;
    }
    Source source =
        job.isStartPiece && selector.isStartDirect() ? directServers.selectServer(nowMs) : null;
    job.isStartPiece = false;
    if (source == null) {
      source = acquireSource(title, job, urgency, nowMs);
    } else {
      selector.onDirectStart();
    }
    if (source == null) {
      if (!isDue) {
        return nowMs < prefetchMs ? prefetchMs : job.turnMs - DUE_MS;
      }
      if (job.search != null) {
        cancelTransfer(job, nowMs);
        return Long.MAX_VALUE;
      }
      long listTimeoutMs = selector.findListTimeoutMs(title.id(), job.piece, nowMs);
      // A piece that was queued before its turn does not hold playback up yet, but a wait by each
      // piece for the same list would.
      long earliestMs =
          job.waitingSinceMs < job.turnMs
              ? Math.max(job.turnMs, Math.min(job.turnMs, listTimeoutMs) + PREFETCH_WAIT_MS)
              : job.turnMs;
      long directMs =
          Math.min(
              Math.max(job.waitingSinceMs + MIN_WAIT_MS, latestStartMs - DIRECT_SLACK_MS),
              Math.max(earliestMs, listTimeoutMs));
      if (nowMs < directMs) {
        return directMs;
      }
      source = directServers.selectServer(nowMs);
      if (source == null) {
        if (directServers.tryRequestDescriptor(nowMs)) {
          environment.requestDescriptor();
        }
        return nowMs + MIN_WAIT_MS;
      }
    }
    return startTransfer(title, job, source, nowMs);
  }

  /** Returns when the transfer is to be checked. */
  private long startTransfer(Title title, PieceJob job, Source source, long nowMs) {
    cancelTransfer(job, nowMs);
    Transfer transfer = new Transfer(title, job.piece, job.offset, source, job.lastSegment, nowMs);
    beginAttempt(job, transfer, nowMs);
    environment.startTransfer(transfer);
    comparison.onTransferStarted(job, transfer, nowMs);
    return job.getNextCheckMs();
  }

  private void beginAttempt(PieceJob job, Transfer transfer, long nowMs) {
    job.transfer = transfer;
    job.attemptCount++;
    job.firstAttemptMs = Math.min(job.firstAttemptMs, nowMs);
    job.waitingSinceMs = Long.MAX_VALUE;
    job.startOtherBytes = queue == null ? 0 : queue.countOtherBytes(job, environment);
    downlink.onTransferStarted(job, nowMs);
    monitor.onTransferStarted(job, transfer, nowMs);
    silenceMonitor.onTransferStarted(job, transfer, nowMs);
  }

  /** Ends the job's search once a listed source or one of its own requests has sent a byte. */
  private void checkSearch(PieceJob job, long nowMs) {
    if (job.search == null) {
      return;
    }
    Transfer winner = job.search.findWinner();
    if (job.transfer != null
        && !job.isWaiting()
        && environment.getProgressBytes(job.transfer) > 0) {
      stopSearch(job);
    } else if (winner != null) {
      adoptSearchRequest(job, winner, nowMs);
    }
  }

  /** Makes {@code request} the job's transfer if it is open in the job's search. */
  private void adoptSearchRequest(PieceJob job, Transfer request, long nowMs) {
    if (job.search != null && job.search.removeRequest(request)) {
      adoptRequest(job, request, nowMs);
    }
  }

  /** Replaces the job's transfer if {@code request} is that of the comparison. */
  private void adoptFasterRequest(PieceJob job, @Nullable Transfer request, long nowMs) {
    Transfer slow = job.transfer;
    if (request == null || slow == null || !comparison.removeRequest(request)) {
      return;
    }
    if (!job.isWaiting() && comparison.isFaster(request, slow, nowMs)) {
      comparison.resetBackoff();
      discardSource(job, slow, FailureKind.SLOW, nowMs);
    }
    adoptRequest(job, request, nowMs);
  }

  private void adoptRequest(PieceJob job, Transfer request, long nowMs) {
    stopSearch(job);
    cancelTransfer(job, nowMs);
    job.offset = request.getOffset();
    job.lastSegment = request.getPrevious();
    directServers.recordAnswer((DirectServers.DirectSource) request.getSource());
    beginAttempt(job, request, nowMs);
  }

  private static void stopSearch(PieceJob job) {
    if (job.search != null) {
      job.search.cancelRequests();
      job.search = null;
    }
  }

  /**
   * Returns the selector's source, or null if there is none or a server is to be asked directly.
   */
  private @Nullable Source acquireSource(
      Title title, PieceJob job, SourceSelector.Urgency urgency, long nowMs) {
    if (job.attemptCount >= MAX_LATE_ATTEMPT_COUNT
        && nowMs > job.getDeadlineMs()
        && job.search == null
        && directServers.selectServer(nowMs) != null) {
      return null;
    }
    long turnMs = job.attemptCount > 0 ? job.waitingSinceMs : job.turnMs;
    Source source = selector.acquireSource(title.id(), job.piece, urgency, turnMs, nowMs);
    // A shard that has no other server lists an unreachable one again.
    if (source != null && job.attemptCount > 0 && directServers.hasBetterServer(source, nowMs)) {
      selector.releaseSource(source, 0, nowMs);
      return null;
    }
    // Another shard, which has not heard the accusation, may list the corrupt peer again.
    boolean isCorrupt =
        source != null
            && job.corruptPeer != null
            && source.getSourceId() == job.corruptPeer.getSourceId();
    if (source == null || queue == null || !(isCorrupt || queue.isAwaitingVerdict(source, job))) {
      return source;
    }
    selector.discardSource(source, isCorrupt ? FailureKind.CORRUPT : FailureKind.SUSPECTED, nowMs);
    selector.releaseSource(source, 0, nowMs);
    return selector.acquireSource(title.id(), job.piece, urgency, turnMs, nowMs);
  }

  private void cancelTransfer(PieceJob job, long nowMs) {
    if (job.transfer != null) {
      environment.cancelTransfer(job.transfer);
      endTransfer(job, job.transfer, nowMs);
    }
  }

  private void endTransfer(PieceJob job, Transfer transfer, long nowMs) {
    detachTransfer(job, transfer, nowMs);
    int receivedBytes = environment.getReceivedBytes(transfer);
    if (transfer.isDirect()) {
      usage.countDirectBytes(receivedBytes);
    } else {
      selector.releaseSource(transfer.getSource(), receivedBytes, nowMs);
    }
  }

  /** Keeps the received bytes for the next transfer to resume. */
  private void detachTransfer(PieceJob job, Transfer transfer, long nowMs) {
    comparison.onTransferEnded(transfer, nowMs);
    // The last byte is left to the next transfer, whose completion triggers verification.
    int keptBytes = Math.min(environment.getReceivedBytes(transfer), transfer.getLength() - 1);
    if (keptBytes > 0) {
      job.lastSegment = transfer;
      job.offset += keptBytes;
    }
    job.transfer = null;
    downlink.onTransferEnded(environment.getProgressBytes(transfer), nowMs);
  }

  /** A stitched copy blames nobody until a verified copy shows which segment differs. */
  private void rejectPiece(PieceJob job, Transfer transfer, long nowMs) {
    boolean isStitched = transfer.getPrevious() != null;
    discardSource(job, transfer, isStitched ? null : FailureKind.CORRUPT, nowMs);
    endTransfer(job, transfer, nowMs);
    if (isStitched && job.suspectCopies.size() < MAX_SUSPECT_COPY_COUNT) {
      job.suspectCopies = new ArrayList<>(job.suspectCopies);
      job.suspectCopies.add(transfer);
    }
    if (!isStitched && !transfer.getSource().isServer()) {
      job.corruptPeer = transfer.getSource();
    }
    job.hasFailedVerification = true;
    job.lastSegment = null;
    job.offset = 0;
  }

  private void discardSource(
      PieceJob job, Transfer transfer, @Nullable FailureKind failure, long nowMs) {
    Source source = transfer.getSource();
    job.waitingSinceMs = nowMs;
    if (transfer.isDirect()) {
      stopSearch(job);
      job.search = new ServerSearch(job, transfer, failure, directServers, environment, nowMs);
    } else {
      attribution.discardSource(job, transfer, failure, nowMs);
    }
    if (source.isServer()) {
      directServers.recordFailure(source, failure, nowMs);
    }
  }

  /**
   * Returns whether the downlink, or the delay to sources, makes transfers too long for windows.
   */
  boolean isLinkSlow() {
    return downlink.isSlow() || monitor.latency.isPathLong();
  }

  double getDownlinkLimitBytesPerMs(long nowMs) {
    return downlink.getLimitBytesPerMs(nowMs);
  }
}
