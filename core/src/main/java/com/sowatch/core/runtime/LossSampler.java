package com.sowatch.core.runtime;

import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Hashing;
import com.sowatch.protocol.Timing;
import java.util.Arrays;

/** Selects the exchanges that show how many datagrams are being dropped in front of a socket. */
final class LossSampler {
  /**
   * A sender repeats an urgent exchange within this time, and a server's heartbeat takes longer.
   */
  private static final int REPETITION_MS = 700;

  /** No viewer outweighs one that only refreshes its list. */
  private static final int VIEWER_SPACING_MS = Timing.REFRESH_MS * 3 / 4;

  /** By a hash of the link, that hash plus the time of the link's latest urgent exchange. */
  private final long[] arrivalKeys = new long[1 << 14];

  /** By a hash of the viewer. Ids that collide share one sample. */
  private final long[] nextSampleTimesMs = new long[1 << 16];

  LossSampler() {
    Arrays.fill(nextSampleTimesMs, Long.MIN_VALUE);
  }

  /** Counts {@code exchange} in {@code sample} if it qualifies. */
  void sampleExchange(
      long peerId, boolean isServer, Exchange exchange, TrafficSample sample, long nowMs) {
    // An echo stops advancing when its link is overdue, so an old one follows a past loss.
    long echoAgeMs = nowMs - exchange.echo().timeMs();
    if (!(isServer || exchange.purpose().isListRequest())
        || echoAgeMs < 0
        || echoAgeMs > Timing.REPLY_TIMEOUT_MS) {
      return;
    }
    long hash = Hashing.mixBits(Hashing.mixBits(peerId) + exchange.shardId());
    int index = (int) (hash >>> 32) & (arrivalKeys.length - 1);
    long gapMs = hash + nowMs - arrivalKeys[index];
    arrivalKeys[index] = hash + nowMs;
    // If the previous datagram arrived, its reply was late or lost, or the sender is lying.
    if ((gapMs < 0 || gapMs > REPETITION_MS) && (isServer || trySampleViewer(peerId, nowMs))) {
      sample.urgentCount++;
      sample.retryCount += exchange.isRetry() ? 1 : 0;
    }
  }

  private boolean trySampleViewer(long peerId, long nowMs) {
    int index = (int) Hashing.mixBits(peerId) & (nextSampleTimesMs.length - 1);
    if (nowMs < nextSampleTimesMs[index]) {
      return false;
    }
    nextSampleTimesMs[index] = nowMs + VIEWER_SPACING_MS;
    return true;
  }
}
