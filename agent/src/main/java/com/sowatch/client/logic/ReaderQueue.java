package com.sowatch.client.logic;

import com.sowatch.protocol.LeaseWindow;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.Numbers;
import com.sowatch.protocol.Timing;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.Track;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ObjLongConsumer;

/**
 * Fetches for any number of readers. Awaited pieces come first, in the order of the reads; then
 * each {@link ReadStream}'s next pieces, by their playback times. A job that is no longer needed
 * keeps its bytes, in case a reader returns. With block hashes, a job starts at its reader's block,
 * and {@link ReadAheadPolicy} decides whether it ends with the read. See
 * journal/read-scheduling.md.
 */
final class ReaderQueue extends JobQueue {
  private static final Comparator<PieceJob> URGENCY_ORDER =
      Comparator.comparingLong(PieceJob::getAwaitedMs)
          .thenComparingLong(PieceJob::getPlaybackTimeMs)
          .thenComparingInt(PieceJob::getPiece);

  /** A stream's window covers this much, or the sources' lead if that is longer. */
  private static final int READ_AHEAD_MS = 60_000;

  /** A reader that is this far behind its pace has paused. */
  private static final int IDLE_READER_MS = 20_000;

  private static final int SHORT_LEAD_MS = 2 * LeaseWindow.FRAME_MS;

  /** Shorter pieces need more slots on a long path, and earlier times mislead their probe. */
  private static final int MIN_ADVANCED_PIECE_DURATION_MS = 2_000;

  /** An awaited piece queues this long behind others before it gets a slot of its own. */
  private static final int MAX_QUEUE_MS = 300;

  /** A reader is starved after this many waits. One is normal while a player fills its buffer. */
  private static final int MIN_STARVED_WAIT_COUNT = 2;

  /**
   * A starved reader is supplied at up to this multiple of the mean bitrate. It may only be filling
   * its buffer, which cannot be told from a scene that needs the rate.
   */
  private static final int FILE_PEAK_FACTOR = 8;

  /** The same for a rendition, whose peak packagers keep within twice its mean. */
  private static final int RENDITION_PEAK_FACTOR = 2;

  /** A start needs a piece of two tracks. A reader that keeps jumping must still use peers. */
  private static final int START_SPACING_MS = 10_000;

  private static final int START_BURST_MS = START_SPACING_MS;

  /** While a lingering transfer runs, its first block is noticed within this time. */
  private static final int LINGER_POLL_INTERVAL_MS = 40;

  /** A player's requests follow each other more closely than this while it fills its buffer. */
  private static final int MIN_IDLE_MS = 1_000;

  private final ReadStreams streams;
  private final MemoryCache memory;
  private final ReadAheadPolicy readAhead;
  private final ObjLongConsumer<PieceJob> transferCanceller;
  private final ParallelismProbe probe;
  private final ReadAdmission admission;
  private final int peakFactor;
  private final SuspendedJobs suspendedJobs = new SuspendedJobs();

  private int slotCount = 1;
  private int starvedSlotCount;
  private long updatedMs;
  private long idleMs;
  private long nextStartMs = Long.MIN_VALUE;
  private int steadyIntervalMs;
  private double playbackBytesPerMs;

  /** Prefetches may overlap beyond the slots, because the windows of two leases may. */
  private int prefetchCount = 1;

  /** {@code transferCanceller} ends all transfers of a job, at the given time. */
  ReaderQueue(
      Title title,
      List<Track> tracks,
      PieceInventory inventory,
      MemoryCache memory,
      LinkEstimator link,
      ObjLongConsumer<PieceJob> transferCanceller) {
    super(title, inventory, link);
    this.memory = memory;
    this.transferCanceller = transferCanceller;
    streams = new ReadStreams(tracks, title.pieceBytes());
    readAhead = new ReadAheadPolicy(title, tracks, memory, link);
    probe = new ParallelismProbe(link);
    admission = new ReadAdmission(jobs, memory, link, this::interruptJob);
    peakFactor = tracks.size() > 1 ? RENDITION_PEAK_FACTOR : FILE_PEAK_FACTOR;
  }

  ReadStream recordRead(long position, long nowMs) {
    return streams.recordRead(position, this::isAwaited, nowMs);
  }

  void recordClose(long position, long nowMs) {
    streams.recordClose(position, nowMs);
  }

  void countReadBytes(long position, int byteCount) {
    ReadStream stream = streams.findStream(position);
    if (stream != null) {
      readAhead.recordRead(stream, byteCount);
    }
  }

  /** A reader is blocked at {@code position}, and will read to {@code endPosition}. */
  void awaitBytes(long position, long endPosition, long nowMs) {
    ReadStream previous = streams.findStream(position);
    boolean isJump =
        previous == null
            || Math.abs(position - previous.position) > ReadStream.MAX_UNREPORTED_BYTES;
    ReadStream stream = recordRead(position, nowMs);
    boolean isOnDemand = readAhead.isOnDemand(stream);
    streams.recordWaitingRead(stream, endPosition, isJump, nowMs);
    if (!isOnDemand) {
      stream.recordWait(nowMs);
    }
    PieceJob job = findJob(stream.piece);
    boolean isNewJob = job == null;
    job = job == null ? addJob(stream.piece, nowMs, nowMs) : job;
    int offset = stream.getOffset();
    if (!job.isIdle()
        && memory.canVerifyBlocks(stream.piece)
        && link.estimateTimeMs(job.countBytesBefore(offset, memory))
            > (job.isAwaited() ? ReadAdmission.MAX_SHARED_WAIT_MS : MAX_QUEUE_MS)) {
      interruptJob(job, nowMs);
    }
    if (job.isIdle()) {
      job.setProbe(isOnDemand && stream.isProbed);
      long maxBytes = job.isProbe() ? stream.computeProbeBytes(link) : Long.MAX_VALUE;
      long readBytes = Math.min(Math.min(endPosition - position, title.pieceBytes()), maxBytes);
      job.setNeed(
          offset,
          offset + (isOnDemand || !stream.isSequential ? readBytes : title.pieceBytes()),
          isOnDemand);
    }
    if (isJump || isNewJob) {
      job.setOrder(isJump ? ReadOrder.AFTER_JUMP : ReadOrder.classifyContinuation(jobs, memory));
    }
    if (previous == null && job.isIdle() && nextStartMs <= nowMs + START_BURST_MS) {
      job.markAsStartPiece();
      stream.firstReadEndPosition = endPosition;
      nextStartMs = Math.max(nextStartMs, nowMs) + START_SPACING_MS;
    }
    job.setPlaybackTimeMs(Math.min(job.getPlaybackTimeMs(), nowMs));
    job.setAwaitedMs(Math.min(job.getAwaitedMs(), nowMs));
    job.blockedMs = Math.min(job.blockedMs, nowMs);
    job.blockedOffset = offset;
  }

  @Override
  boolean hasAwaitedBlock(PieceJob job) {
    int offset = job.blockedOffset;
    return offset >= 0 && memory.findMissingBlock(job.getPiece(), offset) > offset;
  }

  /** The last reader that was blocked on {@code job} has given up. */
  void abandonJob(PieceJob job, long nowMs) {
    job.setAbandonedMs(nowMs);
    releasePiece(job.getPiece(), nowMs);
    streams.suspendStreamsAt(job.getPiece());
  }

  /** No reader needs the piece's job any longer. One that fetches only a read's bytes ends. */
  void releasePiece(int piece, long nowMs) {
    PieceJob job = findJob(piece);
    if (job != null) {
      job.abandonWait();
      if (job.isOnDemand() && !job.isFinishing(link) && !job.isLingering(nowMs)) {
        suspendJob(job, nowMs);
      }
    }
  }

  @Override
  void recordSample(LinkEstimator.Sample sample, long nowMs) {
    probe.recordSample(sample, nowMs);
  }

  @Override
  long updateJobs(int leadMs, int sourceCount, long nowMs) {
    updatedMs = nowMs;
    List<ReadStream> active = streams.listActiveStreams();
    inventory.pinPieces(
        title.id(),
        active.stream().mapToInt(stream -> stream.piece).toArray(),
        active.stream().mapToInt(stream -> stream.track.endPiece()).toArray());
    active.forEach(stream ->
        readAhead.updateStream(stream, active.size(), arePrefetchesNeeded, isUploading, nowMs));
    long nextMs = updateSlotCount(active, nowMs);
    prefetchCount = Math.max(slotCount, sourceCount);
    List<PieceJob> unneededJobs = new ArrayList<>(jobs);
    boolean isReaderBlocked = unneededJobs.removeIf(PieceJob::isAwaited);
    idleMs = isReaderBlocked ? nowMs + MIN_IDLE_MS : idleMs;
    nextMs = idleMs > nowMs ? Math.min(nextMs, idleMs) : nextMs;
    int capacity = memory.getCapacity() > 0 ? memory.getCapacity() : inventory.getCapacity();
    for (ReadStream stream : active) {
      if (readAhead.isOnDemand(stream)) {
        stream.nextPiece = isReadToEnd(stream) ? findMissingPiece(stream.piece + 1) : stream.piece;
        stream.endPiece = stream.piece + 1;
        fetchRestOfRead(stream, unneededJobs, nowMs);
        continue;
      }
      prefetchRestOfPiece(stream, unneededJobs, nowMs);
      int windowCount =
          Math.min(
              Numbers.ceilDiv(Math.max(leadMs, READ_AHEAD_MS), stream.track.pieceDurationMs()),
              capacity / 2 / active.size());
      stream.endPiece =
          Math.min(
              stream.track.endPiece(), stream.piece + 1 + (stream.isSequential ? windowCount : 0));
      long maxBufferMs = (long) windowCount * stream.track.pieceDurationMs();
      nextMs =
          Math.min(
              nextMs,
              prefetchPieces(stream, unneededJobs, limitLeadMs(leadMs, maxBufferMs), nowMs));
    }
    for (PieceJob job : unneededJobs) {
      if (job.isLingering(nowMs)) {
        nextMs = Math.min(nextMs, nowMs + LINGER_POLL_INTERVAL_MS);
      } else if (((isReaderBlocked || job.isOnDemand()) && !job.isFinishing(link))
          || job.needsSource()) {
        // A healthy transfer may finish as long as it delays no reader.
        suspendJob(job, nowMs);
      }
    }
    DirectStarts.markJobs(active, jobs, memory);
    selectRanges(nowMs);
    jobs.sort(URGENCY_ORDER);
    return nextMs;
  }

  @Override
  boolean hasPrefetches() {
    return true;
  }

  @Override
  void prioritizeJob(PieceJob job, long nowMs) {
    job.grantPriority();
    long spareMs = job.getDeadlineMs() - nowMs - TransferPolicy.STARVED_SLACK_MS;
    if (estimateRemainingMs(job) >= spareMs) {
      return;
    }
    long remainingMs = jobs.stream().mapToLong(this::estimateRemainingMs).sum();
    for (int i = jobs.size() - 1; jobs.get(i) != job && remainingMs >= spareMs; i--) {
      PieceJob other = jobs.get(i);
      if (other.getAttempt() != null && !other.isAwaited()) {
        remainingMs -= estimateRemainingMs(other);
        interruptJob(other, nowMs);
      }
    }
  }

  /** An awaited piece takes the slot of a prefetch, which resumes later. */
  @Override
  boolean admitJob(PieceJob job, long nowMs) {
    if (job.isLingering(nowMs)) {
      return false;
    }
    if (job.isOnDemand() || job.isAwaited()) {
      return admission.admitRead(job, slotCount, nowMs);
    }
    PieceJob firstWaiting = findWaitingJob();
    if (link.getTransferCount() < prefetchCount
        && jobs.stream().noneMatch(PieceJob::hasPriority)
        && (firstWaiting == null || !firstWaiting.isAwaited())) {
      return true;
    }
    // Time in the queue is no reason to ask a server directly.
    job.setPlaybackTimeMs(Math.max(job.getPlaybackTimeMs(), nowMs));
    job.restartWait(nowMs);
    return false;
  }

  @Override
  void completeJob(PieceJob job, long nowMs) {
    jobs.remove(job);
    if (job.isAwaited()) {
      streams.resumeStreamsAt(job.getPiece(), nowMs);
    }
  }

  @Override
  int getSlotCount() {
    return slotCount;
  }

  @Override
  double getPlaybackBytesPerMs() {
    return playbackBytesPerMs;
  }

  @Override
  int getSteadyIntervalMs() {
    return steadyIntervalMs;
  }

  /** A player that chooses among tracks is too likely to switch before a distant piece. */
  @Override
  long getMaxLeadMs() {
    if (memory.getCapacity() > 0) {
      return Math.min((long) memory.getCapacity() * steadyIntervalMs / 2, SHORT_LEAD_MS);
    }
    boolean isPredictable =
        peakFactor == FILE_PEAK_FACTOR && streams.listActiveStreams().size() == 1;
    return Math.min(super.getMaxLeadMs(), isPredictable ? Long.MAX_VALUE : SHORT_LEAD_MS);
  }

  @Override
  PieceJob addEarlyJob(int piece, long nowMs) {
    PieceJob job = addJob(piece, estimatePlaybackTimeMs(piece, nowMs), nowMs);
    job.selectRange(memory);
    return job;
  }

  /** The readers' own pieces are left out, since {@link #updateJobs} decides about those. */
  @Override
  int findPieceToComplete() {
    if (!jobs.isEmpty() || updatedMs < idleMs) {
      return -1;
    }
    List<ReadStream> active = streams.listActiveStreams();
    for (int piece : memory.listPartialPieces()) {
      if (memory.canVerifyBlocks(piece)
          && !isHeld(piece)
          && active.stream().noneMatch(stream -> stream.piece == piece && !isReadToEnd(stream))
          && readAhead.shouldCompletePiece(piece, isUploading)) {
        return piece;
      }
    }
    return -1;
  }

  @Override
  long estimatePlaybackTimeMs(int piece, long nowMs) {
    for (ReadStream stream : streams.listActiveStreams()) {
      if (stream.piece < piece && piece < stream.track.endPiece()) {
        return stream.getPlaybackTimeMs(piece);
      }
    }
    return nowMs;
  }

  /** A reader that keeps its pace is about to ask for the piece beyond its window. */
  @Override
  int findNextPiece(long timeMs) {
    PieceJob waiting = findWaitingJob();
    if (waiting != null
        && (waiting.getAttemptCount() > 0 || waiting.getPlaybackTimeMs() < timeMs)) {
      return waiting.getPiece();
    }
    int nextPiece = -1;
    long earliestMs = Long.MAX_VALUE;
    for (ReadStream stream : streams.listActiveStreams()) {
      long playbackTimeMs = Math.max(stream.lastReadMs, stream.getPlaybackTimeMs(stream.nextPiece));
      boolean isExpected =
          (stream.nextPiece < stream.endPiece && !readAhead.isOnDemand(stream))
              ? playbackTimeMs < timeMs || (waiting == null && !jobs.isEmpty())
              : playbackTimeMs < timeMs && playbackTimeMs > updatedMs - IDLE_READER_MS;
      if (isExpected && stream.nextPiece < stream.track.endPiece() && playbackTimeMs < earliestMs) {
        nextPiece = stream.nextPiece;
        earliestMs = playbackTimeMs;
      }
    }
    // The leases outlast the final piece of a track, because the next read may be of another.
    return nextPiece < 0 && waiting == null && !jobs.isEmpty() ? jobs.get(0).getPiece() : nextPiece;
  }

  @Override
  int countDuePieces(int firstPiece, long timeMs) {
    int piece = isAwaited(firstPiece) ? firstPiece + 1 : firstPiece;
    for (ReadStream stream : streams.listActiveStreams()) {
      while (stream.piece < piece
          && piece < stream.endPiece
          && stream.getPlaybackTimeMs(piece) < timeMs
          && !isHeld(piece)) {
        piece++;
      }
    }
    return piece - firstPiece;
  }

  /** Returns when the count next changes by the passing of time. */
  private long updateSlotCount(List<ReadStream> active, long nowMs) {
    double piecesPerMs = 0;
    double starvedPiecesPerMs = 0;
    for (ReadStream stream : active) {
      double rate = 1.0 / stream.track.pieceDurationMs();
      piecesPerMs += stream.isSequential ? rate : 0;
      starvedPiecesPerMs += stream.countRecentWaits(nowMs) >= MIN_STARVED_WAIT_COUNT ? rate : 0;
    }
    playbackBytesPerMs = piecesPerMs * title.pieceBytes();
    double intervalMs = 1 / piecesPerMs;
    int meanCount =
        link.isSerial(title.pieceBytes(), intervalMs)
            ? 1
            : countSlots(link.getSlotTimeMs(title.pieceBytes()), intervalMs);
    int peakCount = probe.countTransfers(peakFactor * starvedPiecesPerMs * title.pieceBytes());
    // It does not fall with each fast transfer, because every rise costs a list.
    starvedSlotCount =
        starvedPiecesPerMs == 0
            ? 0
            : Math.min(
                Math.max(starvedSlotCount, peakCount),
                probe.findUsefulCount(meanCount, title.pieceBytes(), playbackBytesPerMs, nowMs));
    int awaitedCount = 0;
    long nextMs = Long.MAX_VALUE;
    for (PieceJob job : jobs) {
      long overdueMs = admission.findOverdueMs(job);
      nextMs = Math.min(nextMs, overdueMs > nowMs ? overdueMs : Long.MAX_VALUE);
      if (job.isOnDemand()) {
        long admissionMs = ReadOrder.findAdmissionMs(job, jobs, link);
        nextMs = Math.min(nextMs, admissionMs > nowMs ? admissionMs : Long.MAX_VALUE);
        continue;
      }
      if (job.isAwaited()
          && (job.getAttempt() != null || nowMs >= job.getAwaitedMs() + MAX_QUEUE_MS)) {
        awaitedCount++;
      } else if (job.isAwaited()) {
        nextMs = Math.min(nextMs, job.getAwaitedMs() + MAX_QUEUE_MS);
      }
    }
    awaitedCount = Math.min(awaitedCount, link.countTimelyTransfers(title.pieceBytes()));
    slotCount =
        Numbers.clamp(Math.max(starvedSlotCount, awaitedCount), meanCount, Limits.MAX_LIST_SIZE);
    // Reads on demand come at the player's times, and cannot wait for a window.
    boolean isSteady =
        piecesPerMs > 0
            && starvedPiecesPerMs == 0
            && slotCount == meanCount
            && active.stream().noneMatch(readAhead::isOnDemand);
    steadyIntervalMs = isSteady ? Math.max(1, (int) Math.round(intervalMs)) : 0;
    return nextMs;
  }

  /** A job whose blocks cannot be verified any longer starts again, for the whole piece. */
  private void selectRanges(long nowMs) {
    for (PieceJob job : List.copyOf(jobs)) {
      if (!job.isWholePiece() && !memory.canVerifyBlocks(job.getPiece())) {
        interruptJob(job, nowMs);
      }
      if (job.isIdle() && !job.selectRange(memory)) {
        jobs.remove(job);
      }
    }
  }

  /**
   * A read that ends in the next piece fetches both parts at once, or a fast link would idle
   * between them. A peer's lease has room for only one transfer.
   */
  private void fetchRestOfRead(ReadStream stream, List<PieceJob> unneededJobs, long nowMs) {
    int piece = stream.piece + 1;
    long byteCount = stream.readEndPosition - (long) piece * title.pieceBytes();
    if (byteCount <= 0
        || byteCount > 2L * title.pieceBytes()
        || link.isSlow()
        || stream.isProbed
        || arePrefetchesNeeded
        || isHeld(piece)) {
      return;
    }
    PieceJob job = findJob(piece);
    if (job == null) {
      job = addJob(piece, nowMs, nowMs);
      job.setNeed(0, byteCount, true);
    }
    unneededJobs.remove(job);
  }

  /** As {@link #prefetchPieces}, for the blocks from the stream's position in its own piece. */
  private void prefetchRestOfPiece(ReadStream stream, List<PieceJob> unneededJobs, long nowMs) {
    if (!stream.isSequential || !memory.canVerifyBlocks(stream.piece) || isReadToEnd(stream)) {
      return;
    }
    PieceJob job = findJob(stream.piece);
    if (job == null) {
      int offset = stream.getOffset();
      long missingPosition =
          stream.position - offset + memory.findMissingBlock(stream.piece, offset);
      job =
          addJob(stream.piece, Math.max(nowMs, stream.getPlaybackTimeAtMs(missingPosition)), nowMs);
      job.setNeed(offset, title.pieceBytes(), false);
    }
    unneededJobs.remove(job);
  }

  /** Returns whether the stream's piece lacks nothing from the stream's position on. */
  private boolean isReadToEnd(ReadStream stream) {
    return isHeld(stream.piece)
        || memory.findMissingBlock(stream.piece, stream.getOffset())
            >= title.getPieceLength(stream.piece);
  }

  /**
   * Creates the stream's jobs, and takes them out of {@code unneededJobs}. Returns when the next is
   * to be created.
   */
  private long prefetchPieces(
      ReadStream stream, List<PieceJob> unneededJobs, long leadMs, long nowMs) {
    // One piece more than the slots keeps them busy when transfers end out of order.
    int starvedEndPiece = stream.countRecentWaits(nowMs) > 0 ? stream.piece + slotCount + 2 : 0;
    // A server is asked directly only at a piece's playback time, and a long path needs the time
    // before it.
    int advanceMs =
        isDirectPathLong && stream.track.pieceDurationMs() >= MIN_ADVANCED_PIECE_DURATION_MS
            ? Timing.PIECE_DEADLINE_MS
            : 0;
    int jobCount = 0;
    long nextMs = Long.MAX_VALUE;
    int piece = findMissingPiece(stream.piece + 1);
    for (; piece < stream.endPiece; piece = findMissingPiece(piece + 1), jobCount++) {
      long playbackTimeMs =
          piece < starvedEndPiece
              ? nowMs
              : Math.max(nowMs, stream.getPlaybackTimeMs(piece) - advanceMs);
      PieceJob job = findJob(piece);
      if (job != null) {
        unneededJobs.remove(job);
        if (job.getAttemptCount() == 0 && !job.isAwaited()) {
          job.setPlaybackTimeMs(
              playbackTimeMs > nowMs ? playbackTimeMs : Math.min(job.getPlaybackTimeMs(), nowMs));
        }
        continue;
      }
      // A prefetched piece that is not pinned could be evicted before its playback time.
      if (memory.getCapacity() == 0 && !inventory.isPinned(title.id(), piece)) {
        stream.endPiece = piece;
        break;
      }
      if (jobCount >= prefetchCount) {
        break;
      }
      long startMs = playbackTimeMs - leadMs;
      if (nowMs < startMs) {
        nextMs = startMs;
        break;
      }
      addJob(piece, playbackTimeMs, nowMs);
    }
    stream.nextPiece = piece;
    return nextMs;
  }

  private PieceJob addJob(int piece, long playbackTimeMs, long nowMs) {
    PieceJob job = suspendedJobs.removeJob(piece);
    if (job == null) {
      job = new PieceJob(title, piece, playbackTimeMs, nowMs);
    }
    job.setNeed(0, title.pieceBytes(), false);
    job.setPlaybackTimeMs(playbackTimeMs);
    job.restartWait(nowMs);
    jobs.add(job);
    return job;
  }

  private void suspendJob(PieceJob job, long nowMs) {
    interruptJob(job, nowMs);
    jobs.remove(job);
    suspendedJobs.addJob(job);
  }

  private void interruptJob(PieceJob job, long nowMs) {
    transferCanceller.accept(job, nowMs);
    job.resetAttempts(nowMs);
  }

  boolean isAwaited(int piece) {
    PieceJob job = findJob(piece);
    return job != null && job.isAwaited();
  }

  private boolean isHeld(int piece) {
    return inventory.containsPiece(title.id(), piece) || memory.containsPiece(piece);
  }

  private int findMissingPiece(int firstPiece) {
    int piece = inventory.findNextAbsent(title.id(), firstPiece);
    while (memory.containsPiece(piece)) {
      piece = inventory.findNextAbsent(title.id(), piece + 1);
    }
    return piece;
  }
}
