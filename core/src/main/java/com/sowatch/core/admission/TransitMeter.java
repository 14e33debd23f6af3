package com.sowatch.core.admission;

import com.sowatch.protocol.Hashing;

/**
 * Measures by how much datagrams take longer than their sender's shortest time to arrive, from the
 * clock in their offers. It follows the first senders that find a free slot.
 */
final class TransitMeter {
  static final long UNKNOWN = -1;

  private static final int SLOT_COUNT = 1 << 10;

  /** Clocks may differ in rate by this much, so a delay that grows more slowly goes unnoticed. */
  private final double maxDrift;

  /** A sender keeps its slot until it has been silent for this long. */
  private final int retentionMs;

  // By a hash of the sender's process: that hash, its latest arrival, and its lowest clock offset.
  private final long[] hashes = new long[SLOT_COUNT];
  private final long[] arrivalsMs = new long[SLOT_COUNT];
  private final double[] minOffsetsMs = new double[SLOT_COUNT];

  private TransitMeter(double maxDrift, int retentionMs) {
    this.maxDrift = maxDrift;
    this.retentionMs = retentionMs;
  }

  /** Servers are the evidence for a queue, so no clock that the protocol allows may look late. */
  static TransitMeter createForServers() {
    return new TransitMeter(0.04, 20_000);
  }

  /** Viewers are the evidence against one, which that drift would hide in their long intervals. */
  static TransitMeter createForViewers() {
    return new TransitMeter(0.001, 60_000);
  }

  /** Returns the delay of a datagram that was sent at {@code clockMs}, or {@link #UNKNOWN}. */
  long measureDelayMs(long peerId, long incarnation, long clockMs, long nowMs) {
    long hash = Hashing.mixBits(Hashing.mixBits(peerId) + incarnation);
    int index = (int) hash & (SLOT_COUNT - 1);
    boolean isKnown = hashes[index] == hash;
    if (!isKnown && hashes[index] != 0 && nowMs - arrivalsMs[index] < retentionMs) {
      return UNKNOWN;
    }
    double offsetMs = (double) (nowMs - clockMs);
    double driftMs = maxDrift * (nowMs - arrivalsMs[index]);
    minOffsetsMs[index] = isKnown ? Math.min(offsetMs, minOffsetsMs[index] + driftMs) : offsetMs;
    hashes[index] = hash;
    arrivalsMs[index] = nowMs;
    return isKnown ? (long) (offsetMs - minOffsetsMs[index]) : UNKNOWN;
  }
}
