package com.sowatch.client.logic;

import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.HeldLease;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.Numbers;
import com.sowatch.protocol.ServerAddress;
import com.sowatch.protocol.SourceFailure;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.Usage;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Fetches a title's pieces by their deadlines, from the sources of a {@link SourceSelector}. It
 * moves the rest of a failing transfer to another source, refetches and blames corrupt pieces, and
 * asks a server directly as a last resort. Call {@link #poll} after every other method.
 */
public final class PieceFetcher {
  /** A piece without a source becomes due this long before its turn. */
  private static final int DUE_MS = 1_000;

  /**
   * A slot is used for at most this share of the time, so that a rescued piece can be caught up.
   */
  private static final double MAX_SLOT_UTILIZATION = 0.87;

  /** With less slack than this beyond a slot's time, one more failure would make the piece late. */
  private static final int CRITICAL_SLACK_MS = 900;

  /** The slack that remains when the fetcher gives up on the selector. */
  private static final int DIRECT_SLACK_MS = 1_200;

  /** The selector always gets this long, enough for one repair request. */
  private static final int MIN_WAIT_MS = 300;

  /** After this many attempts at a late piece, lists alternate with the direct path. */
  private static final int MAX_LATE_ATTEMPT_COUNT = 4;

  private static final int MAX_SUSPECT_COPY_COUNT = 4;

  private final SourceSelector selector;
  private final TransferEnvironment environment;
  private final PieceInventory inventory;
  private final DeadlineMonitor monitor;
  private final DirectServers directServers = new DirectServers();
  private final JobQueue queue;

  // Since the previous call of takeUsage.
  private int pieceCount;
  private int latePieceCount;
  private long directBytes;

  public PieceFetcher(
      long slotBitsPerSecond,
      PieceInventory inventory,
      SourceSelector selector,
      TransferEnvironment environment) {
    this.inventory = inventory;
    this.selector = selector;
    this.environment = environment;
    queue = new JobQueue(inventory);
    monitor = new DeadlineMonitor(slotBitsPerSecond);
  }

  /** Sets the servers for the direct path, best first. */
  public void setDirectServers(List<ServerAddress> servers) {
    directServers.setServers(servers);
  }

  /** Joins or seeks: the turn of {@code piece} is now, and later turns follow by the clock. */
  public void play(Title title, int piece, long nowMs) {
    restart(new Playback(title, piece, nowMs), nowMs);
  }

  /**
   * Follows a player that sets its own pace: it needs {@code piece} now, and nothing from {@code
   * endPiece} on is fetched until the next call. A jump is a seek.
   */
  public void followReader(int piece, int endPiece, long nowMs) {
    Playback current = Objects.requireNonNull(queue.getPlayback(), "no title is playing");
    PieceJob job = queue.findJob(piece);
    boolean isInWindow =
        job != null
            || piece == current.nextPiece
            || (piece < current.nextPiece && inventory.containsPiece(current.title.id(), piece));
    if (!isInWindow) {
      current = new Playback(current.title, piece, nowMs);
      restart(current, nowMs);
    } else if (job != null) {
      job.turnMs = Math.min(job.turnMs, nowMs);
    } else if (piece < current.nextPiece - 1) {
      // After a backward jump into the cache, there may be gaps before nextPiece.
      int firstGap = inventory.findNextAbsent(current.title.id(), piece);
      if (firstGap < current.nextPiece && queue.findJob(firstGap) == null) {
        restart(current, nowMs);
        current.nextPiece = firstGap;
      }
    }
    current.setTurn(piece, nowMs);
    current.readerPiece = piece;
    current.endPiece = Math.min(endPiece, current.title.getPieceCount());
  }

  /** Cancels all transfers. */
  public void stop(long nowMs) {
    restart(null, nowMs);
  }

  /** Returns the first piece that needs a source and has its turn before {@code timeMs}, or -1. */
  public int findNextPiece(long timeMs) {
    return queue.findNextPiece(timeMs);
  }

  void recordTrackerRoundTrip(long sampleMs) {
    monitor.latency.recordTrackerRoundTrip(sampleMs);
  }

  JobQueue getQueue() {
    return queue;
  }

  private void restart(@Nullable Playback playback, long nowMs) {
    for (PieceJob job : queue.getJobs()) {
      stopSearch(job);
      cancelTransfer(job, nowMs);
    }
    queue.restart(playback);
  }

  /** Returns the concurrent transfers that the title's bitrate needs. */
  public int getSlotCount(Title title) {
    double slotCount =
        monitor.getSlotTimeMs(title.pieceBytes())
            / (MAX_SLOT_UTILIZATION * title.pieceDurationMs());
    return Numbers.clamp((long) Math.ceil(slotCount), 1, Limits.MAX_LIST_SIZE);
  }

  Usage takeUsage(List<HeldLease> leases, List<SourceFailure> failures) {
    int reportedCount = Math.min(pieceCount, 65_535);
    Usage usage =
        new Usage(
            leases,
            failures,
            reportedCount,
            Math.min(latePieceCount, reportedCount),
            Numbers.clamp(directBytes / 1_024, 0, Integer.MAX_VALUE));
    pieceCount = 0;
    latePieceCount = 0;
    directBytes = 0;
    return usage;
  }

  /** The transfer ended before its last byte. */
  public void onTransferFailed(Transfer transfer, FailureKind failure, long nowMs) {
    PieceJob job = queue.findJob(transfer.getPiece());
    if (job != null && job.transfer == transfer) {
      if (!job.isWaiting()) {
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
    PieceJob job = queue.findJob(transfer.getPiece());
    if (job != null) {
      adoptSearchRequest(job, transfer, nowMs);
    }
    if (job == null || job.transfer != transfer) {
      return false;
    }
    stopSearch(job);
    monitor.onTransferFinished(job, transfer, nowMs);
    if (!isVerified) {
      rejectPiece(job, transfer, nowMs);
      return false;
    }
    endTransfer(job, transfer, nowMs);
    queue.completeJob(job, nowMs);
    for (Transfer copy : job.suspectCopies) {
      blameSegments(copy, transfer, nowMs);
    }
    boolean isLate = nowMs > job.getDeadlineMs();
    pieceCount++;
    latePieceCount += isLate ? 1 : 0;
    environment.onPieceAccepted(transfer, isLate);
    inventory.addPieces(transfer.getTitle().id(), job.piece, job.piece + 1);
    return true;
  }

  /** Starts, checks and replaces transfers, and returns when to poll next at the latest. */
  public long poll(long nowMs) {
    Playback playback = queue.getPlayback();
    if (playback == null) {
      return Long.MAX_VALUE;
    }
    long nextMs =
        queue.createJobs(
            playback, getSlotCount(playback.title), selector.isSourceContended(), nowMs);
    for (PieceJob job : queue.getJobs()) {
      checkSearch(job, nowMs);
      Transfer transfer = job.transfer;
      if (transfer != null && nowMs >= transfer.expiryMs) {
        cancelTransfer(job, nowMs);
        job.waitingSinceMs = Math.min(job.waitingSinceMs, nowMs);
      } else if (transfer != null && !job.isWaiting() && nowMs >= job.checkMs) {
        FailureKind failure =
            monitor.checkTransfer(job, transfer, environment.getReceivedBytes(transfer), nowMs);
        if (failure != null) {
          discardSource(job, transfer, failure, nowMs);
        }
      }
      long jobMs = job.isWaiting() ? seekSource(playback.title, job, nowMs) : job.checkMs;
      if (job.search != null) {
        jobMs = Math.min(jobMs, job.search.poll(nowMs));
      }
      nextMs =
          Math.min(nextMs, job.transfer == null ? jobMs : Math.min(jobMs, job.transfer.expiryMs));
    }
    return nextMs;
  }

  /** Starts a transfer if there is a source. Returns when the job next needs attention. */
  private long seekSource(Title title, PieceJob job, long nowMs) {
    int receivedBytes = job.transfer == null ? 0 : environment.getReceivedBytes(job.transfer);
    long latestStartMs =
        job.getDeadlineMs()
            - monitor.getSlotTimeMs(title.getPieceLength(job.piece) - job.offset - receivedBytes);
    boolean isDue = job.attemptCount > 0 || nowMs >= job.turnMs - DUE_MS;
    boolean isCritical =
        job.attemptCount >= 2
            || job.hasFailedVerification
            || (job.attemptCount == 1 && latestStartMs - nowMs < CRITICAL_SLACK_MS);
    long prefetchMs = job.turnMs - BufferPolicy.PREFETCH_MS;
    SourceSelector.Urgency urgency =
        nowMs < prefetchMs ? SourceSelector.Urgency.SPECULATIVE : SourceSelector.Urgency.OPTIONAL;
    if (isDue) {
      urgency = isCritical ? SourceSelector.Urgency.CRITICAL : SourceSelector.Urgency.DUE;
    }
    Source source = acquireSource(title, job, urgency, nowMs);
    if (source == null) {
      if (!isDue) {
        return nowMs < prefetchMs ? prefetchMs : job.turnMs - DUE_MS;
      }
      if (job.search != null) {
        cancelTransfer(job, nowMs);
        return Long.MAX_VALUE;
      }
      long directMs = Math.max(job.waitingSinceMs + MIN_WAIT_MS, latestStartMs - DIRECT_SLACK_MS);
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
    cancelTransfer(job, nowMs);
    Transfer transfer = new Transfer(title, job.piece, job.offset, source, job.lastSegment, nowMs);
    beginAttempt(job, transfer, nowMs);
    environment.startTransfer(transfer);
    return job.checkMs;
  }

  private void beginAttempt(PieceJob job, Transfer transfer, long nowMs) {
    job.transfer = transfer;
    job.attemptCount++;
    job.firstAttemptMs = Math.min(job.firstAttemptMs, nowMs);
    job.waitingSinceMs = Long.MAX_VALUE;
    monitor.onTransferStarted(job, transfer, nowMs);
  }

  /** Ends the job's search once a listed source or one of its own requests has sent a byte. */
  private void checkSearch(PieceJob job, long nowMs) {
    if (job.search == null) {
      return;
    }
    Transfer winner = job.search.findWinner();
    if (job.transfer != null
        && !job.isWaiting()
        && environment.getReceivedBytes(job.transfer) > 0) {
      stopSearch(job);
    } else if (winner != null) {
      adoptSearchRequest(job, winner, nowMs);
    }
  }

  /** Makes {@code request} the job's transfer if it is open in the job's search. */
  private void adoptSearchRequest(PieceJob job, Transfer request, long nowMs) {
    if (job.search == null || !job.search.removeRequest(request)) {
      return;
    }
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
    Source source = selector.acquireSource(title.id(), job.piece, urgency, nowMs);
    // A shard that has no other server lists an unreachable one again.
    if (source != null && job.attemptCount > 0 && directServers.hasBetterServer(source, nowMs)) {
      selector.releaseSource(source, 0, nowMs);
      return null;
    }
    // Another shard, which has not heard the accusation, may list the corrupt peer again.
    if (source == null
        || job.corruptPeer == null
        || source.getSourceId() != job.corruptPeer.getSourceId()) {
      return source;
    }
    selector.discardSource(source, FailureKind.CORRUPT, nowMs);
    selector.releaseSource(source, 0, nowMs);
    return selector.acquireSource(title.id(), job.piece, urgency, nowMs);
  }

  private void cancelTransfer(PieceJob job, long nowMs) {
    if (job.transfer != null) {
      environment.cancelTransfer(job.transfer);
      endTransfer(job, job.transfer, nowMs);
    }
  }

  /** Releases the source, and keeps the received bytes for the next transfer to resume. */
  private void endTransfer(PieceJob job, Transfer transfer, long nowMs) {
    int receivedBytes = environment.getReceivedBytes(transfer);
    // The last byte is left to the next transfer, whose completion triggers verification.
    int keptBytes = Math.min(receivedBytes, transfer.getLength() - 1);
    if (keptBytes > 0) {
      job.lastSegment = transfer;
      job.offset += keptBytes;
    }
    job.transfer = null;
    if (transfer.isDirect()) {
      directBytes += receivedBytes;
    } else {
      selector.releaseSource(transfer.getSource(), receivedBytes, nowMs);
    }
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

  private void blameSegments(Transfer lastSegment, Transfer verified, long nowMs) {
    int endOffset = lastSegment.getOffset() + lastSegment.getLength();
    for (Transfer segment = lastSegment; segment != null; segment = segment.getPrevious()) {
      if (!segment.isDirect() && environment.isSegmentCorrupt(segment, endOffset, verified)) {
        selector.discardSource(segment.getSource(), FailureKind.CORRUPT, nowMs);
      }
      endOffset = segment.getOffset();
    }
  }

  private void discardSource(
      PieceJob job, Transfer transfer, @Nullable FailureKind failure, long nowMs) {
    Source source = transfer.getSource();
    job.waitingSinceMs = nowMs;
    if (transfer.isDirect()) {
      job.search = new ServerSearch(job, transfer, failure, directServers, environment);
    } else {
      selector.discardSource(source, failure, nowMs);
    }
    if (source.isServer()) {
      directServers.recordFailure(source, failure, nowMs);
    }
  }
}
