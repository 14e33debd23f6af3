package com.sowatch.client.logic;

import com.sowatch.client.logic.SourceSelector.Urgency;
import com.sowatch.protocol.Assignment;
import com.sowatch.protocol.Cadence;
import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.Numbers;
import com.sowatch.protocol.Timing;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.Usage;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The playback of a {@link ProtocolAgent}. A transfer's end and result are computed at its start,
 * so transfers need no timers: each poll first replays those since the previous one. It asks for a
 * poll only when a source may fail or be missing, which is what causes exchanges.
 */
final class ComputedFetcher extends Fetcher {
  private static final long NEVER = Long.MAX_VALUE;

  // How long TransferPolicy takes to replace a source, with the default piece size and slot rate.
  private static final int SILENCE_TIMEOUT_MS = 725;
  private static final int SLOW_TIMEOUT_MS = 1_500;
  private static final int REFUSAL_DELAY_MS = 50;

  /** The pinned range moves in steps of this fraction of the cache, since each move allocates. */
  private static final int PIN_STEP_DIVISOR = 32;

  /** One piece that is being fetched, or that needs a source. Reused. */
  private static final class Job {
    int piece;
    int attemptCount;
    long deadlineMs;
    long waitingSinceMs;

    // The running transfer. Without one, endMs is NEVER. A direct one has no lease.
    long endMs;
    int durationMs;
    @Nullable LeasedSource lease;
    @Nullable FailureKind failure;

    /** A slow source, which is reported once its replacement has delivered. */
    @Nullable LeasedSource suspect;
  }

  private final double slotBytesPerMs;
  private final PieceInventory inventory;
  private final LeaseTable leaseTable;
  private final RelayCapacity relayCapacity;
  private final ProtocolAgent.TransferModel model;

  private Job[] jobs = {new Job()};
  private int jobCount;

  private @Nullable Title title;
  private int anchorPiece;
  private long anchorMs;
  private int nextPiece;
  private int slotCount = 1;

  /** The next time at which a job starts or ends, unless the leases change. */
  private long eventMs = NEVER;

  // Pieces that have arrived, and that enter the inventory together.
  private int arrivedStart;
  private int arrivedEnd;
  private boolean hasArrival;

  /** As in {@link LinkEstimator}: a decaying maximum, or 0 before the first transfer. */
  private double downlinkBytesPerMs;

  private int trackerRoundTripMs = Integer.MAX_VALUE;

  // Since the previous call of takeUsage.
  private int pieceCount;
  private long directBytes;

  ComputedFetcher(
      long slotBitsPerSecond,
      PieceInventory inventory,
      LeaseTable leaseTable,
      RelayCapacity relayCapacity,
      ProtocolAgent.TransferModel model) {
    slotBytesPerMs = slotBitsPerSecond / 8_000.0;
    this.inventory = inventory;
    this.leaseTable = leaseTable;
    this.relayCapacity = relayCapacity;
    this.model = model;
  }

  void play(Title newTitle, int piece, long nowMs) {
    cancelJobs(nowMs);
    viewing.openTitle(newTitle.id(), nowMs);
    title = newTitle;
    anchorPiece = piece;
    anchorMs = nowMs;
    nextPiece = piece;
    slotCount = JobQueue.countSlots(getSlotTimeMs(newTitle), newTitle.pieceDurationMs());
    inventory.pinPieces(newTitle.id(), piece);
  }

  void stop(long nowMs) {
    cancelJobs(nowMs);
    viewing.closeTitle(nowMs);
  }

  private void cancelJobs(long nowMs) {
    advanceTo(nowMs);
    while (jobCount > 0) {
      releaseLease(jobs[--jobCount], 0, nowMs);
    }
    title = null;
    eventMs = NEVER;
    inventory.unpinPieces();
  }

  /** Replays the transfers before {@code nowMs}. Call before the leases change. */
  void advanceTo(long nowMs) {
    if (title != null && eventMs < nowMs) {
      do {
        runJobs(title, eventMs);
        // A missing source that was not foreseen is requested now, late.
        eventMs = leaseTable.getBlockedPiece() >= 0 ? Math.max(eventMs, nowMs) : eventMs;
      } while (eventMs < nowMs);
      storeArrivedPieces(title, nowMs);
    }
  }

  /** Call after {@link #advanceTo}. Returns whether a piece has arrived since the previous call. */
  boolean poll(long nowMs) {
    if (title == null) {
      leaseTable.beginPoll();
      return false;
    }
    runJobs(title, nowMs);
    storeArrivedPieces(title, nowMs);
    boolean isReportDue = hasArrival;
    hasArrival = false;
    return isReportDue;
  }

  /** With {@code needsArrivals}, the result is no later than about the next piece's arrival. */
  long findNextPollMs(boolean needsArrivals, long nowMs) {
    if (title == null || eventMs == NEVER || leaseTable.isReplacementNeeded()) {
      return eventMs;
    }
    long pollMs = NEVER;
    int firstPiece = nextPiece;
    for (int i = jobCount - 1; i >= 0; i--) {
      Job job = jobs[i];
      if (job.endMs == NEVER) {
        firstPiece = job.piece;
        pollMs = job.attemptCount > 0 || leaseTable.getBlockedPiece() >= 0 ? nowMs : pollMs;
      } else if (needsArrivals || job.failure != null || job.suspect != null) {
        pollMs = Math.min(pollMs, job.endMs);
      }
    }
    if (needsArrivals && pollMs == NEVER) {
      pollMs = eventMs + estimateDownlinkMs(title);
    }
    int coveredEnd = firstPiece;
    List<LeasedSource> leases = leaseTable.getLeases();
    for (int i = 0; i < leases.size(); i++) {
      LeasedSource lease = leases.get(i);
      if (!lease.isDropped) {
        pollMs = Math.min(pollMs, model.findFaultStartMs(lease));
      }
      if (lease.canServe(title.id(), firstPiece, nowMs)) {
        coveredEnd = Math.max(coveredEnd, lease.endPiece);
        pollMs = Math.min(pollMs, lease.expiryMs - Timing.PIECE_DEADLINE_MS);
      }
    }
    int uncoveredPiece = inventory.findNextAbsent(title.id(), coveredEnd);
    if (uncoveredPiece < title.getPieceCount()) {
      long horizonMs = Math.min(leaseTable.getLeadMs(), LeaseTable.COVERAGE_HORIZON_MS);
      pollMs = Math.min(pollMs, getPlaybackTimeMs(title, uncoveredPiece) - horizonMs);
    }
    return Math.max(pollMs, eventMs);
  }

  @Override
  int findNextPiece(long timeMs) {
    if (title == null) {
      return -1;
    }
    for (int i = 0; i < jobCount; i++) {
      Job job = jobs[i];
      if (job.endMs == NEVER) {
        return job.attemptCount > 0 || getPlaybackTimeMs(title, job.piece) < timeMs
            ? job.piece
            : -1;
      }
    }
    return nextPiece < title.getPieceCount()
            && (jobCount > 0 || getPlaybackTimeMs(title, nextPiece) < timeMs)
        ? nextPiece
        : -1;
  }

  @Override
  int countDuePieces(int firstPiece, long timeMs) {
    int piece = firstPiece;
    while (title != null
        && piece < title.getPieceCount()
        && getPlaybackTimeMs(title, piece) < timeMs
        && !inventory.containsPiece(title.id(), piece)) {
      piece++;
    }
    return piece - firstPiece;
  }

  @Override
  int getSlotCount() {
    return slotCount;
  }

  @Override
  @Nullable Cadence buildCadence(WindowTiming timing, int firstPiece, long nowMs) {
    if (title == null) {
      return null;
    }
    Job job = findJob(firstPiece);
    return timing.buildCadence(
        title.pieceBytes(),
        title.pieceDurationMs(),
        job != null && job.attemptCount > 0 ? 0 : getPlaybackTimeMs(title, firstPiece) - nowMs,
        estimateDownlinkMs(title),
        JobQueue.computeMaxLeadMs(inventory, title));
  }

  @Override
  Usage takeUsage() {
    var usage =
        new Usage(
            List.of(),
            List.of(),
            Math.min(pieceCount, 65_535),
            0,
            Numbers.clamp(directBytes / 1_024, 0, Integer.MAX_VALUE));
    pieceCount = 0;
    directBytes = 0;
    return usage;
  }

  @Override
  int recordTrackerRoundTrip(long sampleMs) {
    trackerRoundTripMs = (int) Math.min(trackerRoundTripMs, sampleMs);
    return trackerRoundTripMs;
  }

  /** Does what {@link PieceFetcher#poll} would do at {@code timeMs}, and sets {@link #eventMs}. */
  private void runJobs(Title playing, long timeMs) {
    leaseTable.beginPoll();
    for (int i = jobCount - 1; i >= 0; i--) {
      if (jobs[i].endMs <= timeMs) {
        endTransfer(playing, i, timeMs);
      }
    }
    long nextMs = addJobs(playing, timeMs);
    for (int i = 0; i < jobCount; i++) {
      Job job = jobs[i];
      nextMs = Math.min(nextMs, job.endMs == NEVER ? seekSource(playing, job, timeMs) : job.endMs);
    }
    nextMs = Math.min(nextMs, startEarlyTransfer(playing, timeMs));
    eventMs = Math.max(timeMs + 1, Math.min(nextMs, leaseTable.getRetryMs()));
  }

  /** As {@link ClockQueue#updateJobs}. */
  private long addJobs(Title playing, long timeMs) {
    int prefetchCount = Math.max(slotCount, leaseTable.getSourceCount());
    long leadMs =
        JobQueue.limitLeadMs(leaseTable.getLeadMs(), JobQueue.computeMaxLeadMs(inventory, playing));
    while (true) {
      nextPiece = inventory.findNextAbsent(playing.id(), nextPiece);
      if (nextPiece >= playing.getPieceCount() || jobCount > prefetchCount + slotCount) {
        return NEVER;
      }
      long startMs =
          getPlaybackTimeMs(playing, nextPiece) - (jobCount < prefetchCount ? leadMs : 0);
      if (timeMs < startMs) {
        return startMs;
      }
      if (findJob(nextPiece) == null) {
        addJob(playing, nextPiece, timeMs);
      }
      nextPiece++;
    }
  }

  private Job addJob(Title playing, int piece, long timeMs) {
    if (jobCount == jobs.length) {
      jobs = Arrays.copyOf(jobs, jobCount + 1);
      jobs[jobCount] = new Job();
    }
    Job job = jobs[jobCount++];
    job.piece = piece;
    job.attemptCount = 0;
    job.deadlineMs = getPlaybackTimeMs(playing, piece) + Timing.PIECE_DEADLINE_MS;
    job.waitingSinceMs = timeMs;
    job.endMs = NEVER;
    job.suspect = null;
    return job;
  }

  /** As {@link SourceChooser#chooseSource}. Returns the time of the job's next event. */
  private long seekSource(Title playing, Job job, long timeMs) {
    if (job.piece == anchorPiece && job.attemptCount == 0) {
      leaseTable.onDirectStart();
      return startTransfer(playing, job, null, timeMs);
    }
    long playbackTimeMs = getPlaybackTimeMs(playing, job.piece);
    long latestStartMs = job.deadlineMs - getSlotTimeMs(playing);
    Urgency urgency =
        SourceChooser.computeUrgency(job.attemptCount, playbackTimeMs, latestStartMs, timeMs);
    long neededMs = job.attemptCount > 0 ? job.waitingSinceMs : playbackTimeMs;
    Source source = leaseTable.acquireSource(playing.id(), job.piece, urgency, neededMs, timeMs);
    if (source != null) {
      return startTransfer(playing, job, (LeasedSource) source, timeMs);
    }
    long retryMs =
        switch (urgency) {
          case SPECULATIVE -> playbackTimeMs - Assignment.DEFAULT_LEAD_MS;
          case OPTIONAL -> playbackTimeMs - SourceChooser.DUE_MS;
          case DUE, CRITICAL -> SourceChooser.computeDirectMs(job.waitingSinceMs, latestStartMs);
        };
    return timeMs < retryMs ? retryMs : startTransfer(playing, job, null, timeMs);
  }

  /** Returns the transfer's end, or NEVER if no lease is idle for fetching out of order. */
  private long startEarlyTransfer(Title playing, long timeMs) {
    int piece = leaseTable.findEarlyPiece();
    if (piece < 0) {
      return NEVER;
    }
    storeArrivedPieces(playing, timeMs);
    piece = inventory.findNextAbsent(playing.id(), Math.max(piece, nextPiece));
    while (findJob(piece) != null) {
      piece = inventory.findNextAbsent(playing.id(), piece + 1);
    }
    long playbackTimeMs = getPlaybackTimeMs(playing, piece);
    Source source =
        piece < playing.getPieceCount() && inventory.isPinned(playing.id(), piece)
            ? leaseTable.acquireSource(
                playing.id(), piece, Urgency.SPECULATIVE, playbackTimeMs, timeMs)
            : null;
    return source == null
        ? NEVER
        : startTransfer(playing, addJob(playing, piece, timeMs), (LeasedSource) source, timeMs);
  }

  /** Returns the transfer's end. */
  private long startTransfer(Title playing, Job job, @Nullable LeasedSource lease, long timeMs) {
    job.attemptCount++;
    job.deadlineMs = Math.min(job.deadlineMs, timeMs + Timing.PIECE_DEADLINE_MS);
    job.lease = lease;
    job.durationMs = model.computeTransferMs(lease, playing.pieceBytes());
    FailureKind failure =
        lease == null ? null : model.findFailure(lease, timeMs, timeMs + job.durationMs);
    job.failure = failure;
    job.endMs = timeMs + (failure == null ? job.durationMs : getDetectionMs(job, failure));
    return job.endMs;
  }

  private static int getDetectionMs(Job job, FailureKind failure) {
    return switch (failure) {
      case CORRUPT -> job.durationMs;
      case SLOW -> SLOW_TIMEOUT_MS;
      case REFUSED -> REFUSAL_DELAY_MS;
      default -> SILENCE_TIMEOUT_MS;
    };
  }

  private void endTransfer(Title playing, int index, long timeMs) {
    Job job = jobs[index];
    job.endMs = NEVER;
    if (job.failure != null) {
      boolean isSlow = job.failure == FailureKind.SLOW;
      job.suspect = isSlow ? job.lease : job.suspect;
      job.waitingSinceMs = timeMs;
      leaseTable.discardSource(
          Objects.requireNonNull(job.lease), isSlow ? FailureKind.SUSPECTED : job.failure, timeMs);
      releaseLease(job, 0, timeMs);
      return;
    }
    if (job.suspect != null) {
      leaseTable.confirmFailure(job.suspect, FailureKind.SLOW, timeMs);
    }
    recordPiece(playing, job, timeMs);
    releaseLease(job, playing.pieceBytes(), timeMs);
    if (job.piece != arrivedEnd) {
      storeArrivedPieces(playing, timeMs);
      arrivedStart = job.piece;
    }
    arrivedEnd = job.piece + 1;
    if (job.piece >= nextPiece) {
      storeArrivedPieces(playing, timeMs);
    }
    System.arraycopy(jobs, index + 1, jobs, index, --jobCount - index);
    if (index < jobCount) {
      jobs[jobCount] = job;
    }
  }

  private void recordPiece(Title playing, Job job, long timeMs) {
    double bytesPerMs = (double) playing.pieceBytes() / job.durationMs;
    downlinkBytesPerMs = Math.max(bytesPerMs, LinkEstimator.DECAY_FACTOR * downlinkBytesPerMs);
    boolean isLinkSlow = downlinkBytesPerMs < LinkEstimator.MIN_FAST_SHARE * slotBytesPerMs;
    leaseTable.timing.recordPiece(isLinkSlow, timeMs);
    relayCapacity.recordRate(
        playing, bytesPerMs, job.lease == null || job.lease.isServer(), isLinkSlow);
    pieceCount++;
    directBytes += job.lease == null ? playing.pieceBytes() : 0;
    viewing.countBytes(job.lease, playing.pieceBytes());
    viewing.countWait(getPlaybackTimeMs(playing, job.piece), true, timeMs);
    hasArrival = true;
  }

  private void releaseLease(Job job, int deliveredBytes, long timeMs) {
    if (job.lease != null) {
      leaseTable.releaseSource(job.lease, deliveredBytes, timeMs);
      job.lease = null;
    }
  }

  private void storeArrivedPieces(Title playing, long timeMs) {
    if (arrivedStart < arrivedEnd) {
      int playedCount = (int) ((timeMs - anchorMs) / playing.pieceDurationMs());
      int stepCount = Math.max(1, inventory.getCapacity() / PIN_STEP_DIVISOR);
      inventory.pinPieces(playing.id(), anchorPiece + playedCount - playedCount % stepCount);
      model.onPiecesComputed(playing.id(), arrivedStart, arrivedEnd);
      inventory.addPieces(playing.id(), arrivedStart, arrivedEnd);
      arrivedStart = arrivedEnd;
    }
  }

  private @Nullable Job findJob(int piece) {
    for (int i = 0; i < jobCount; i++) {
      if (jobs[i].piece == piece) {
        return jobs[i];
      }
    }
    return null;
  }

  private long getPlaybackTimeMs(Title playing, int piece) {
    return anchorMs + (long) (piece - anchorPiece) * playing.pieceDurationMs();
  }

  private long getSlotTimeMs(Title playing) {
    return (long) (playing.pieceBytes() / slotBytesPerMs);
  }

  private long estimateDownlinkMs(Title playing) {
    return downlinkBytesPerMs == 0
        ? getSlotTimeMs(playing) / LinkEstimator.ASSUMED_SLOT_COUNT
        : (long) (playing.pieceBytes() / downlinkBytesPerMs);
  }
}
