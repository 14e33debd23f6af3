package com.sowatch.client.logic;

import com.sowatch.protocol.Timing;

/** The rules of {@link TransferPolicy} for a source that sends nothing. They change no state. */
final class TransferTimeouts {
  /** A connection, a request and the first bytes, up to a round trip of 200 ms. */
  static final int MIN_TIMEOUT_MS = 700;

  /** What a plan keeps between the last byte and the deadline. */
  static final int FINISH_MARGIN_MS = 150;

  static final int SILENCE_POLL_INTERVAL_MS = 40;

  /** The shortest silence that ends a first attempt on a slow link. */
  private static final int MIN_SILENCE_MS = 80;

  /** The trackers' first reply may have been delayed, so it extends a timeout only this far. */
  private static final int MAX_EXTENDED_TIMEOUT_MS = 1_700;

  /** Until the link is measured it may be slow, so a peer gets only this long to accept. */
  private static final int FIRST_CONNECT_MS = 220;

  /** The handshake and the request of a silent transfer's replacement. */
  private static final int RECONNECT_MS = 150;

  private static final long NEVER = Long.MAX_VALUE;

  private final LinkEstimator link;

  TransferTimeouts(LinkEstimator link) {
    this.link = link;
  }

  long computeFirstByteDeadlineMs(PieceJob job, Transfer transfer, long nowMs) {
    int firstByteMs = addMargin(link.estimateFirstByteMs(transfer.getSource().isServer()));
    return nowMs + Math.max(firstByteMs, computeSpareMs(job, transfer, nowMs));
  }

  /** Returns how long the deadline lets the transfer wait for its first byte. */
  private long computeSpareMs(PieceJob job, Transfer transfer, long nowMs) {
    // The deadline of a prefetch starts to run with its first transfer.
    long timeLeftMs = Math.min(job.getDeadlineMs() - nowMs, Timing.PIECE_DEADLINE_MS);
    long spareMs =
        timeLeftMs
            - link.getSlotTimeMs(transfer.getLength())
            - link.estimateSwitchMs()
            - FINISH_MARGIN_MS;
    // The replacement may fail too. It may be a peer only if this source is one, and peers fail
    // more.
    return transfer.getSource().isServer() ? 2 * spareMs / 3 : spareMs / 2;
  }

  /** A first piece starts before any round trip is known, so a connected source gets more time. */
  long findFirstByteDeadlineMs(Attempt attempt) {
    long scheduledMs = attempt.getFirstByteDeadlineMs();
    if (!attempt.isConnected()) {
      return scheduledMs;
    }
    int count = LinkEstimator.FIRST_BYTE_ROUND_TRIP_COUNT;
    int timeoutMs =
        Math.max(
            addMargin(count * attempt.getServerRoundTripMs()),
            Math.min(addMargin(count * link.getTrackerRoundTripMs()), MAX_EXTENDED_TIMEOUT_MS));
    return Math.max(scheduledMs, attempt.getTransfer().startedMs + timeoutMs);
  }

  /**
   * Returns whether a silence must end the transfer before the other timeouts would. On a slow link
   * a piece takes most of its deadline, so they would make it late. See journal/slow-downlinks.md.
   */
  boolean isSilent(PieceJob job, Attempt attempt, long nowMs) {
    return nowMs >= findSilenceTimeoutMs(job, attempt);
  }

  /** Progress is seen only by polling, so polls precede the timeout by its own length. */
  long findSilenceCheckMs(PieceJob job, Attempt attempt, long nowMs) {
    long timeoutMs = findSilenceTimeoutMs(job, attempt);
    if (timeoutMs == NEVER || !link.isMeasured()) {
      return timeoutMs;
    }
    long pollStartMs = computeLastReplacementMs(job, attempt) - MIN_SILENCE_MS;
    return Math.min(timeoutMs, Math.max(nowMs + SILENCE_POLL_INTERVAL_MS, pollStartMs));
  }

  private long findSilenceTimeoutMs(PieceJob job, Attempt attempt) {
    // No time is left for a third attempt, and on a long path a replacement would begin as late.
    if (link.isFast() || job.getAttemptCount() > 1 || link.isPathLong()) {
      return NEVER;
    }
    Transfer transfer = attempt.getTransfer();
    int roundTripMs = link.getTrackerRoundTripMs();
    boolean isServer = transfer.getSource().isServer();
    if (!link.isMeasured()) {
      return isServer || attempt.isConnected() || attempt.getProgressBytes() > 0
          ? NEVER
          : attempt.getStartMs() + FIRST_CONNECT_MS + roundTripMs;
    }
    // The path to a peer is opened in advance, but the connection to a server may be new.
    int firstByteMs = (isServer ? LinkEstimator.FIRST_BYTE_ROUND_TRIP_COUNT : 2) * roundTripMs;
    int silenceMs =
        attempt.getProgressBytes() == 0
            ? Math.max(2 * MIN_SILENCE_MS, firstByteMs)
            : Math.max(MIN_SILENCE_MS, roundTripMs);
    long endMs = attempt.getLastProgressMs() + silenceMs;
    long lastReplacementMs = computeLastReplacementMs(job, attempt);
    boolean isReplacementLate = endMs > lastReplacementMs + RECONNECT_MS + SILENCE_POLL_INTERVAL_MS;
    return transfer.isDirect() || attempt.getRemainingBytes() == 0 || isReplacementLate
        ? NEVER
        : Math.max(endMs, lastReplacementMs);
  }

  /** Returns the last time at which a replacement can be requested and still meet the deadline. */
  private long computeLastReplacementMs(PieceJob job, Attempt attempt) {
    return job.getDeadlineMs()
        - link.estimateTimeMs(attempt.getRemainingBytes())
        - link.getTrackerRoundTripMs()
        - RECONNECT_MS
        - SILENCE_POLL_INTERVAL_MS;
  }

  /** Returns the timeout for something that should take {@code expectedMs}. */
  static int addMargin(int expectedMs) {
    return Math.max(MIN_TIMEOUT_MS, expectedMs + 300);
  }
}
