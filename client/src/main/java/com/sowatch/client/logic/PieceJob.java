package com.sowatch.client.logic;

import com.sowatch.protocol.Timing;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The fetching of one piece, through as many transfers as it takes. */
final class PieceJob {
  final int piece;
  long turnMs;

  /** {@link Long#MAX_VALUE} until the first transfer starts. */
  long firstAttemptMs = Long.MAX_VALUE;

  /** Whether playback stalls while the piece is overdue. */
  boolean isAwaited = true;

  int attemptCount;

  /** Since when the job has needed a source; {@link Long#MAX_VALUE} if it needs none. */
  long waitingSinceMs;

  /** Runs from the failure of a direct attempt until some transfer receives a byte. */
  @Nullable ServerSearch search;

  /** The running transfer. It continues while a replacement is sought. */
  @Nullable Transfer transfer;

  long checkMs;
  long lastCheckMs;
  int lastReceivedBytes;
  double lastBytesPerMs;

  /** Before this time, no check fails a transfer that has received a byte. */
  long firstVerdictMs;

  /** When a transfer that has received no byte fails. */
  long connectDeadlineMs;

  /** The transfer's start, or the last check at which it had received no byte. */
  long silentUntilMs;

  // What earlier transfers have supplied.
  @Nullable Transfer lastSegment;
  int offset;

  boolean hasFailedVerification;

  /** The latest peer that supplied the whole piece, corrupt. */
  @Nullable Source corruptPeer;

  /** The last segments of stitched copies that failed verification. */
  List<Transfer> suspectCopies = List.of();

  PieceJob(int piece, long turnMs, long nowMs) {
    this.piece = piece;
    this.turnMs = turnMs;
    waitingSinceMs = nowMs;
  }

  long getDeadlineMs() {
    return Math.min(turnMs, firstAttemptMs) + Timing.PIECE_DEADLINE_MS;
  }

  boolean isWaiting() {
    return waitingSinceMs != Long.MAX_VALUE;
  }
}
