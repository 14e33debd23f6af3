package com.sowatch.client.logic;

import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.Timing;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The fetching of one piece, through as many transfers as it takes. */
final class PieceJob {
  /** {@code totalBytesPerMs} is what the downlink carried while {@code source} was failing. */
  record Suspicion(Source source, FailureKind failure, double totalBytesPerMs) {}

  final int piece;

  /** When the piece is expected to be played. */
  long turnMs;

  /** {@link Long#MAX_VALUE} until the first transfer starts. */
  long firstAttemptMs = Long.MAX_VALUE;

  /** From when playback waits for the piece; {@link Long#MAX_VALUE} if it is not known to. */
  long neededMs;

  int attemptCount;

  /** Playback starts or resumes with this piece, after a join or a seek. */
  boolean isStartPiece;

  /** Since when the job has needed a source; {@link Long#MAX_VALUE} if it needs none. */
  long waitingSinceMs;

  /** Runs from the failure of a direct attempt until some transfer receives a byte. */
  @Nullable ServerSearch search;

  /** The running transfer. It continues while a replacement is sought. */
  @Nullable Transfer transfer;

  long latestAttemptMs;

  /** The downlink's shared time at {@link #latestAttemptMs}. */
  double startSharedMs;

  /** The bytes that all other transfers had received at {@link #latestAttemptMs}. */
  long startOtherBytes;

  /** The latest time at which the viewer's own link explained the running transfer's rate. */
  long linkLimitedMs;

  long checkMs;
  long lastCheckMs;
  int lastReceivedBytes;
  double lastBytesPerMs;

  /** The measured round trip of the running transfer if it is from a server, or else 0. */
  int serverRoundTripMs;

  /** The checks at which the running transfer's rate grew as in slow start. */
  int growthCount;

  /** The running transfer was too slow, and was kept because a replacement would be late too. */
  boolean isKeptSlow;

  /** Prefetches yield to the job's transfers, also to a replacement of the starved one. */
  boolean wasStarved;

  /** The latest check that found new bytes. */
  long lastProgressMs;

  /** The servers that a {@link ServerComparison} has tried for this piece. */
  int comparisonCount;

  /** Before this time, no check fails a transfer that has received a byte. */
  long firstVerdictMs;

  /** When a transfer that has received no byte fails. */
  long connectDeadlineMs;

  /** The transfer's start, or the last check at which it had received no byte. */
  long silentUntilMs;

  long silenceCheckMs;

  // The received bytes, and the first check of the silence monitor that saw them.
  int progressBytes;
  long progressMs;

  // What earlier transfers have supplied.
  @Nullable Transfer lastSegment;
  int offset;

  boolean hasFailedVerification;

  /** The latest peer that supplied the whole piece, corrupt. */
  @Nullable Source corruptPeer;

  /** The last segments of stitched copies that failed verification. */
  List<Transfer> suspectCopies = List.of();

  /** The latest source that was replaced without proof that it was at fault. */
  @Nullable Suspicion suspicion;

  PieceJob(int piece, long turnMs, long nowMs) {
    this.piece = piece;
    this.turnMs = turnMs;
    neededMs = turnMs;
    waitingSinceMs = nowMs;
  }

  long getDeadlineMs() {
    return Math.min(turnMs, firstAttemptMs) + Timing.PIECE_DEADLINE_MS;
  }

  /** Unlike the deadline, this does not rely on an estimate of a reader's pace. */
  boolean isLate(long nowMs) {
    return nowMs - Timing.PIECE_DEADLINE_MS > getWaitStartMs();
  }

  long getWaitStartMs() {
    return Math.min(neededMs, firstAttemptMs);
  }

  long getNextCheckMs() {
    return Math.min(checkMs, silenceCheckMs);
  }

  boolean isAwaited() {
    return neededMs != Long.MAX_VALUE;
  }

  boolean isWaiting() {
    return waitingSinceMs != Long.MAX_VALUE;
  }
}
