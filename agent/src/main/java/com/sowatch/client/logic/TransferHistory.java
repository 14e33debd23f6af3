package com.sowatch.client.logic;

import com.sowatch.protocol.Numbers;

/** What earlier decisions have taught: the timeouts of {@link TransferPolicy} that adapt. */
final class TransferHistory {
  private static final int MIN_STALL_TIMEOUT_MS = 700;
  private static final int MAX_STALL_TIMEOUT_MS = 5_600;
  private static final int MAX_CONGESTION_LEVEL = 3;

  private int stallTimeoutMs;

  private int congestionLevel;
  private boolean wasPieceLate;

  /**
   * Returns how long the transfer of a piece that cannot be on time may pause. It doubles with each
   * timeout, since a slow or long path pauses after every lost packet.
   */
  int getStallTimeoutMs() {
    return stallTimeoutMs;
  }

  /**
   * Returns how long a late direct transfer may stall after its first bytes. If one server after
   * another does so, the responses to the search itself are filling the downlink.
   */
  int getCongestionDelayMs() {
    return congestionLevel == 0 ? 0 : SearchSchedule.TIMEOUT_MS << congestionLevel;
  }

  boolean wasPieceLate() {
    return wasPieceLate;
  }

  void recordReplacement(PieceJob job, Attempt attempt, TransferPolicy.Reason reason, long nowMs) {
    if (reason == TransferPolicy.Reason.STALLED_TOO_LONG) {
      stallTimeoutMs =
          Numbers.clamp(
              2 * (nowMs - attempt.getLastProgressMs()),
              MIN_STALL_TIMEOUT_MS,
              MAX_STALL_TIMEOUT_MS);
    }
    if (TransferPolicy.mayBeCongested(job, attempt, nowMs)) {
      congestionLevel = Math.min(congestionLevel + 1, MAX_CONGESTION_LEVEL);
    }
  }

  /** A transfer has received its last byte. */
  void recordCompletion(boolean isLate, boolean isVerified) {

    stallTimeoutMs -= stallTimeoutMs / 4;
    wasPieceLate = isLate;
    congestionLevel = Math.max(0, congestionLevel - (isVerified ? 1 : 0));
  }
}
