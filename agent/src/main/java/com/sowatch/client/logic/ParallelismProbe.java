package com.sowatch.client.logic;

import com.sowatch.protocol.Limits;
import com.sowatch.protocol.Numbers;

/**
 * Finds how many concurrent transfers add throughput. A slot that only divides a full downlink
 * gains nothing, and may be a server's.
 */
final class ParallelismProbe {
  /** One more transfer must add this share of the rate of each other one. */
  private static final double MIN_GAIN = 0.4;

  /** Below the bitrate, a second transfer need only fill the round trip between two pieces. */
  private static final double MIN_OVERLAP_GAIN = 0.05;

  /** A count that gained nothing is tried again after this time. */
  private static final int RETRY_MS = 60_000;

  /** Below the slot rate, totals include a new connection's slow start, which gets this long. */
  private static final int TRIAL_MS = 6_000;

  private final LinkEstimator link;

  // For each number of concurrent transfers, the decaying maximum and the time of the last sample.
  private final double[] totalBytesPerMs = new double[Limits.MAX_LIST_SIZE + 1];
  private final long[] sampledMs = new long[Limits.MAX_LIST_SIZE + 1];
  private final long[] trialEndMs = new long[Limits.MAX_LIST_SIZE + 1];

  /** The smoothed rate of one transfer; 0 before the first sample. */
  private double bytesPerMs;

  ParallelismProbe(LinkEstimator link) {
    this.link = link;
  }

  void recordSample(LinkEstimator.Sample sample, long nowMs) {
    int count = Numbers.clamp(Math.round(sample.concurrency()), 1, Limits.MAX_LIST_SIZE);
    // One more transfer begins with a handshake and slow start, so one low sample proves nothing.
    boolean isRecent = nowMs - sampledMs[count] < RETRY_MS;
    if (!isRecent || totalBytesPerMs[count] == 0) {
      trialEndMs[count] = nowMs + TRIAL_MS;
    }
    // A fast server's first piece must not hide what a second peer adds to the current one.
    boolean isSlowerSource =
        count == 1
            && link.isSlotRate(sample.bytesPerMs())
            && sample.totalBytesPerMs() * (1 + MIN_GAIN) < totalBytesPerMs[count];
    totalBytesPerMs[count] =
        Math.max(
            sample.totalBytesPerMs(),
            isRecent && !isSlowerSource ? LinkEstimator.DECAY_FACTOR * totalBytesPerMs[count] : 0);
    sampledMs[count] = nowMs;
    // The harmonic mean, because a reader waits for the slower source.
    bytesPerMs =
        bytesPerMs == 0 ? sample.bytesPerMs() : 2 / (1 / bytesPerMs + 1 / sample.bytesPerMs());
  }

  /** Returns the transfers that would together carry {@code targetBytesPerMs}. */
  int countTransfers(double targetBytesPerMs) {
    return bytesPerMs == 0 ? 1 : (int) Math.ceil(targetBytesPerMs / bytesPerMs);
  }

  /**
   * Returns the most transfers that are known to gain, or one more if that is yet to be tried. A
   * transfer below the slot rate may be limited by its round trip or by the link, so one more is
   * tried only if all would be on time, or if they do not carry {@code playbackBytesPerMs}.
   */
  int findUsefulCount(int minCount, int pieceBytes, double playbackBytesPerMs, long nowMs) {
    int count = minCount;
    while (count < Limits.MAX_LIST_SIZE
        && totalBytesPerMs[count] > 0
        && (link.isSlotRate(totalBytesPerMs[count] / count)
            || count < link.countTimelyTransfers(pieceBytes)
            || totalBytesPerMs[count] < playbackBytesPerMs)) {
      double nextBytesPerMs = totalBytesPerMs[count + 1];
      double requiredGain = computeRequiredGain(count, pieceBytes, playbackBytesPerMs);
      if (nextBytesPerMs > 0
          && nowMs - sampledMs[count + 1] < RETRY_MS
          && nextBytesPerMs < totalBytesPerMs[count] * (1 + requiredGain)) {
        boolean isInTrial = nowMs < trialEndMs[count + 1] && !link.isSlotRate(nextBytesPerMs);
        return isInTrial ? count + 1 : count;
      }
      count++;
    }
    return count;
  }

  private double computeRequiredGain(int count, int pieceBytes, double playbackBytesPerMs) {
    boolean isOverlapNeeded =
        count == 1
            && totalBytesPerMs[count] < playbackBytesPerMs
            && count < link.countTimelyTransfers(pieceBytes);
    return isOverlapNeeded ? MIN_OVERLAP_GAIN : MIN_GAIN / count;
  }
}
