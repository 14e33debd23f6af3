package com.sowatch.core.admission;

import com.sowatch.protocol.Hashing;

/**
 * Measures by how much servers' datagrams take longer than their shortest time to arrive, from the
 * clock in their offers. Unlike viewers, servers send often, are never paced, and are trusted.
 */
final class TransitMeter {
  static final long UNKNOWN = -1;

  private static final int SLOT_COUNT = 1 << 10;

  /** Clocks may differ in rate by this much, so a delay that grows more slowly goes unnoticed. */
  private static final double MAX_DRIFT = 0.04;

  /** A server keeps its slot until it has been silent for this long. */
  private static final int RETENTION_MS = 20_000;

  // By a hash of the server's process: that hash, its latest arrival, and its lowest clock offset.
  private final long[] hashes = new long[SLOT_COUNT];
  private final long[] arrivalsMs = new long[SLOT_COUNT];
  private final double[] minOffsetsMs = new double[SLOT_COUNT];

  /** Returns the delay of a datagram that was sent at {@code clockMs}, or {@link #UNKNOWN}. */
  long measureDelayMs(long serverId, long incarnation, long clockMs, long nowMs) {
    long hash = Hashing.mixBits(Hashing.mixBits(serverId) + incarnation);
    int index = (int) hash & (SLOT_COUNT - 1);
    boolean isKnown = hashes[index] == hash;
    if (!isKnown && hashes[index] != 0 && nowMs - arrivalsMs[index] < RETENTION_MS) {
      return UNKNOWN;
    }
    double offsetMs = (double) (nowMs - clockMs);
    double driftMs = MAX_DRIFT * (nowMs - arrivalsMs[index]);
    minOffsetsMs[index] = isKnown ? Math.min(offsetMs, minOffsetsMs[index] + driftMs) : offsetMs;
    hashes[index] = hash;
    arrivalsMs[index] = nowMs;
    return isKnown ? (long) (offsetMs - minOffsetsMs[index]) : UNKNOWN;
  }
}
