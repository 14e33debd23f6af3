package com.sowatch.core.admission;

import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Hashing;
import com.sowatch.protocol.Timing;

/** Selects the exchanges that show how many datagrams are being dropped in front of a socket. */
final class LossSampler {
  /**
   * A sender repeats an urgent exchange within this time, and a server's heartbeat takes longer.
   */
  private static final int REPETITION_MS = 700;

  /** By a hash of the link, that hash plus the time of the link's latest urgent exchange. */
  private final long[] arrivalKeys = new long[1 << 14];

  /** The low bits of that exchange's sequence. */
  private final short[] sequences = new short[arrivalKeys.length];

  private final RetryQuota viewerQuota;

  LossSampler(RetryQuota viewerQuota) {
    this.viewerQuota = viewerQuota;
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
    boolean isCopy = sequences[index] == (short) exchange.sequence();
    sequences[index] = (short) exchange.sequence();
    // If the previous datagram arrived, its reply was late or lost, or the sender is lying.
    if ((gapMs < 0 || gapMs > (isCopy ? Timing.REPLY_TIMEOUT_MS : REPETITION_MS))
        && (isServer || viewerQuota.trySampleExchange(peerId, exchange.isRetry(), nowMs))) {
      sample.urgentCount++;
      sample.retryCount += exchange.isRetry() ? 1 : 0;
      sample.serverUrgentCount += isServer ? 1 : 0;
      sample.serverRetryCount += isServer && exchange.isRetry() ? 1 : 0;
    }
  }
}
