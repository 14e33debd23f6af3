package com.sowatch.client.logic;

import com.sowatch.protocol.Numbers;
import com.sowatch.protocol.Timing;
import com.sowatch.protocol.Title;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The fetching of one piece, or of consecutive blocks of it, through as many transfers as it takes.
 * Its {@link JobQueue} sets its times, and {@link TransferRunner} changes its state.
 */
final class PieceJob {
  enum State {
    /** It has no transfer, and needs a source. */
    WAITING,
    TRANSFERRING,
    /** It needs another source. The transfer continues until there is one. */
    REPLACING
  }

  static final long NEVER = Long.MAX_VALUE;

  /** Ending a transfer closes its connection, and a new one takes about this long. */
  private static final int RECONNECT_MS = 100;

  /** Longer than a silent source gets for its first byte. */
  private static final int LINGER_MS = 2_000;

  /** Belongs to the {@link PieceLog}. */
  List<PieceRecord.TransferRecord> transferRecords = List.of();

  private final Title title;
  private final int piece;
  private State state = State.WAITING;

  /** Null exactly in {@link State#WAITING}. */
  private @Nullable Attempt attempt;

  private @Nullable Hedge hedge;
  private long waitingSinceMs;
  private long playbackTimeMs;

  /** From when playback waits for the piece. */
  private long awaitedMs = NEVER;

  // Unlike awaitedMs, these restart whenever the readers get a block. Both belong to its fetcher.
  long blockedMs = NEVER;

  /** The readers resume with the block at this offset, or with the job's end if it is -1. */
  int blockedOffset = -1;

  private long abandonedMs = Long.MIN_VALUE;
  private long firstAttemptMs = NEVER;
  private int attemptCount;
  private int comparisonCount;
  private boolean isStartPiece;
  private boolean hasPriority;

  private boolean isOnDemand;
  private boolean isProbe;
  private ReadOrder order = ReadOrder.NORMAL;

  // What its queue needs of the piece. The range below is the first part of that which is missing.
  private int neededOffset;
  private int neededEndOffset;

  private boolean isBlockwise;
  private int startOffset;
  private int endOffset;

  // The range's bytes before this offset have been received, the last of them by that transfer.
  private int offset;
  private @Nullable Transfer lastSegment;

  private FailureAttribution.Evidence evidence = FailureAttribution.Evidence.NONE;

  // The direct sources whose bytes have failed verification, and when the latest did.
  private List<Object> corruptKeys = List.of();
  private long corruptMs = Long.MIN_VALUE;

  PieceJob(Title title, int piece, long playbackTimeMs, long nowMs) {
    this.title = title;
    this.piece = piece;
    this.playbackTimeMs = playbackTimeMs;
    waitingSinceMs = nowMs;
    endOffset = title.getPieceLength(piece);
    neededEndOffset = endOffset;
  }

  Title getTitle() {
    return title;
  }

  int getPiece() {
    return piece;
  }

  /** Returns when the piece is expected to be played. */
  long getPlaybackTimeMs() {
    return playbackTimeMs;
  }

  void setPlaybackTimeMs(long timeMs) {
    playbackTimeMs = timeMs;
  }

  long getDeadlineMs() {
    return Math.min(playbackTimeMs, firstAttemptMs) + Timing.PIECE_DEADLINE_MS;
  }

  /** Returns from when playback waits for the piece, or {@link Long#MAX_VALUE}. */
  long getAwaitedMs() {
    return awaitedMs;
  }

  boolean isAwaited() {
    return awaitedMs != NEVER;
  }

  void setAwaitedMs(long timeMs) {
    awaitedMs = timeMs;
    abandonedMs = Long.MIN_VALUE;
  }

  /** Returns when the job's last reader gave up, or {@link Long#MIN_VALUE}. */
  long getAbandonedMs() {
    return abandonedMs;
  }

  void setAbandonedMs(long timeMs) {
    abandonedMs = timeMs;
  }

  /**
   * Returns whether its reader has just given up, before the first block. A repeated read then
   * continues the job's requests and timeouts, which a restart would never let expire.
   */
  boolean isLingering(long nowMs) {
    return nowMs < abandonedMs + LINGER_MS
        && (attempt == null || attempt.getProgressBytes() < Title.BLOCK_BYTES);
  }

  /** Playback no longer waits, so the time of failed attempts no longer counts. */
  void abandonWait() {
    awaitedMs = NEVER;
    blockedMs = NEVER;
    firstAttemptMs = attempt == null ? NEVER : attempt.getStartMs();
  }

  /** Returns from when lateness counts. Unlike the deadline, that is not an estimate. */
  long getWaitStartMs() {
    return Math.min(awaitedMs, firstAttemptMs);
  }

  boolean isLate(long nowMs) {
    return nowMs - Timing.PIECE_DEADLINE_MS > getWaitStartMs();
  }

  /** Playback starts or resumes with this piece, after a join or a seek. */
  void markAsStartPiece() {
    isStartPiece = true;
  }

  /** Returns true once after {@link #markAsStartPiece}. */
  boolean takeStartMark() {
    boolean wasMarked = isStartPiece;
    isStartPiece = false;
    return wasMarked;
  }

  /** A reader has asked for exactly the job's bytes, and measures how long they take. */
  boolean isOnDemand() {
    return isOnDemand;
  }

  void setProbe(boolean isNowProbe) {
    isProbe = isNowProbe;
  }

  /** It fetches the next short range of a read that {@linkplain ReadStream#isProbed may stop}. */
  boolean isProbe() {
    return isProbe;
  }

  void setOrder(ReadOrder newOrder) {
    order = newOrder;
  }

  ReadOrder getOrder() {
    return order;
  }

  /** Takes effect with the next {@link #selectRange}. The end may be past that of the piece. */
  void setNeed(int newOffset, long newEndOffset, boolean isNowOnDemand) {
    neededOffset = newOffset;
    neededEndOffset =
        (int)
            Math.min(
                title.getPieceLength(piece),
                Numbers.ceilDiv(newEndOffset, (long) Title.BLOCK_BYTES) * Title.BLOCK_BYTES);
    isOnDemand = isNowOnDemand;
  }

  /**
   * Chooses the range of an idle job: the whole piece if its blocks cannot be verified. Received
   * bytes that lead up to it are kept. Returns false if {@code memory} has all that is needed.
   */
  boolean selectRange(MemoryCache memory) {
    checkState(State.WAITING);
    boolean wasBlockwise = isBlockwise;
    isBlockwise = memory.canVerifyBlocks(piece);
    int firstOffset = isBlockwise ? memory.findMissingBlock(piece, neededOffset) : 0;
    if (isBlockwise && firstOffset >= neededEndOffset) {
      return false;
    }
    endOffset =
        isBlockwise
            ? Math.min(neededEndOffset, memory.findVerifiedBlock(piece, firstOffset))
            : title.getPieceLength(piece);
    if (firstOffset < startOffset
        || firstOffset > offset
        || offset >= endOffset
        || (isBlockwise && !wasBlockwise)) {
      restartAt(firstOffset);
    }
    return true;
  }

  /** Returns whether its transfer will end sooner than another connection could be opened. */
  boolean isFinishing(LinkEstimator link) {
    return attempt != null
        && isBlockwise
        && attempt.getRemainingBytes()
            <= Math.max(Title.BLOCK_BYTES, RECONNECT_MS * link.getCapacityBytesPerMs());
  }

  boolean isWholePiece() {
    return startOffset == 0 && endOffset == title.getPieceLength(piece);
  }

  /** Returns the bytes that the job fetches before it has {@code laterOffset}, or else ends. */
  int countBytesBefore(int laterOffset, MemoryCache memory) {
    int targetOffset =
        startOffset <= laterOffset && laterOffset < endOffset ? laterOffset : endOffset;
    int reachedOffset = offset + (attempt == null ? 0 : attempt.getProgressBytes());
    // A hedge's blocks are verified and read too, so a reader can be far ahead of the attempt.
    int hedgeOffset = hedge == null ? 0 : memory.findMissingBlock(piece, reachedOffset);
    return Math.max(0, targetOffset - Math.max(reachedOffset, hedgeOffset));
  }

  boolean needsSource() {
    return state != State.TRANSFERRING;
  }

  /** Returns whether the job has no open request. */
  boolean isIdle() {
    return state == State.WAITING && hedge == null;
  }

  /** Returns since when the job {@linkplain #needsSource needs a source}. */
  long getWaitingSinceMs() {
    return waitingSinceMs;
  }

  /** The queue has held the job back, which does not count as waiting for a source. */
  void restartWait(long nowMs) {
    checkState(State.WAITING);
    waitingSinceMs = nowMs;
  }

  @Nullable Attempt getAttempt() {
    return attempt;
  }

  int getAttemptCount() {
    return attemptCount;
  }

  /** Returns a request for the bytes that no ended transfer has supplied. */
  Transfer createTransfer(Source source, long nowMs) {
    return new Transfer(title, piece, offset, endOffset, isBlockwise, source, lastSegment, nowMs);
  }

  /** Returns the length of {@link #createTransfer}'s request. */
  int getMissingBytes() {
    return endOffset - offset;
  }

  boolean hasReceivedBytes() {
    return offset > startOffset;
  }

  /** From {@code WAITING} to {@code TRANSFERRING}. */
  void beginAttempt(Attempt newAttempt) {
    checkState(State.WAITING);
    state = State.TRANSFERRING;
    attempt = newAttempt;
    attemptCount++;
    firstAttemptMs = Math.min(firstAttemptMs, newAttempt.getStartMs());
    // A hedged request may begin before the end of the bytes that were received meanwhile.
    offset = newAttempt.getTransfer().getOffset();
    lastSegment = newAttempt.getTransfer().getPrevious();
  }

  /** From {@code TRANSFERRING} or {@code REPLACING} to {@code REPLACING}. */
  void requestReplacement(long nowMs) {
    Objects.requireNonNull(attempt);
    state = State.REPLACING;
    waitingSinceMs = nowMs;
  }

  /** To {@code WAITING}. The next transfer resumes after the attempt's {@code receivedBytes}. */
  void endAttempt(int receivedBytes, long nowMs) {
    Transfer transfer = Objects.requireNonNull(attempt).getTransfer();
    int keptBytes = transfer.countKeptBytes(receivedBytes);
    if (keptBytes > 0) {
      lastSegment = transfer;
      offset += keptBytes;
    }
    waitingSinceMs = state == State.TRANSFERRING ? nowMs : waitingSinceMs;
    state = State.WAITING;
    attempt = null;
  }

  /** The received bytes have failed verification. */
  void discardBytes() {
    restartAt(startOffset);
  }

  /** Forgets the received bytes. Those before {@code newOffset} are verified, or not needed. */
  void restartAt(int newOffset) {
    checkState(State.WAITING);
    startOffset = newOffset;
    offset = newOffset;
    lastSegment = null;
  }

  /** The queue has interrupted the job. Its deadline starts anew, since no source is at fault. */
  void resetAttempts(long nowMs) {
    restartWait(nowMs);
    attemptCount = 0;
    hasPriority = false;
    abandonedMs = Long.MIN_VALUE;
    firstAttemptMs = NEVER;
  }

  @Nullable Hedge getHedge() {
    return hedge;
  }

  boolean isSearching() {
    return hedge instanceof ServerSearch;
  }

  void beginHedge(Hedge newHedge) {
    if (hedge != null) {
      throw new IllegalStateException("piece " + piece + " already has a hedge");
    }
    hedge = newHedge;
    comparisonCount += newHedge instanceof Comparison ? 1 : 0;
  }

  void endHedge() {
    hedge = null;
  }

  int getComparisonCount() {
    return comparisonCount;
  }

  /** Prefetches yield to the job's running transfer, and to any that replaces it. */
  void grantPriority() {
    hasPriority = true;
  }

  boolean hasPriority() {
    return hasPriority && attempt != null;
  }

  void recordCorruptSource(Source source, long nowMs) {
    corruptKeys = new ArrayList<>(corruptKeys);
    corruptKeys.remove(source.getKey());
    corruptKeys.add(source.getKey());
    corruptMs = nowMs;
  }

  /** Returns the keys of the corrupt sources, unless none has been corrupt since {@code timeMs}. */
  List<Object> listCorruptKeys(long timeMs) {
    return corruptMs >= timeMs ? corruptKeys : List.of();
  }

  FailureAttribution.Evidence getEvidence() {
    return evidence;
  }

  void setEvidence(FailureAttribution.Evidence newEvidence) {
    evidence = newEvidence;
  }

  private void checkState(State expected) {
    if (state != expected) {
      throw new IllegalStateException("piece " + piece + " is " + state + "; expected " + expected);
    }
  }
}
