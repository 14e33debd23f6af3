package com.sowatch.lab.cluster;

import org.jspecify.annotations.Nullable;

/** The largest proven difference between this host's clock and another host's. Thread-safe. */
final class ClockSkew {
  private long maxSkewMs;
  private int skewedHostIndex;

  /** The host read {@code remoteMs} between the two local times, so no delay looks like a skew. */
  synchronized void recordProbe(int hostIndex, long sentMs, long remoteMs, long receivedMs) {
    long skewMs = Math.max(sentMs - remoteMs, remoteMs - receivedMs);
    if (skewMs > maxSkewMs) {
      maxSkewMs = skewMs;
      skewedHostIndex = hostIndex;
    }
  }

  /** Returns why the run is void, if a difference exceeded {@code toleranceMs}; else null. */
  synchronized @Nullable String findExcess(int ownHostIndex, int toleranceMs) {
    return maxSkewMs <= toleranceMs
        ? null
        : "the clocks of hosts %d and %d were at least %d ms apart, but --clock-tolerance is %d"
            .formatted(ownHostIndex, skewedHostIndex, maxSkewMs, toleranceMs);
  }
}
