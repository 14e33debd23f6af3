package com.sowatch.core.admission;

/** Counts the exchanges of one thread since its last cycle. */
final class TrafficSample {
  int exchangeCount;

  /** Whether the tracker itself was discarding requests for its {@link SendThrottle}. */
  boolean isThrottled;

  /** How long datagrams were waiting in front of the socket, or 0. */
  int queueDelayMs;

  /** The viewers' exchanges that were too quick for the delay that servers' datagrams had. */
  int promptCount;

  // The viewers' exchanges whose delay was measured, and those of them that met no queue.
  int measuredCount;
  int undelayedCount;

  int serverExchangeCount;
  int admittedJoinCount;
  int refusedJoinCount;

  // The intervals that acknowledgements gave to viewers.
  int intervalCount;
  int intervalSumMs;

  /** Exchanges of the kinds that senders repeat within a second, which sample the loss. */
  int urgentCount;

  /** The part of {@link #urgentCount} that repeats a datagram that never arrived. */
  int retryCount;

  // The servers' parts of those two. Unlike viewers, servers cannot be created at will.
  int serverUrgentCount;
  int serverRetryCount;

  void recordViewerDelay(long delayMs) {
    if (delayMs != TransitMeter.UNKNOWN) {
      measuredCount++;
      undelayedCount += 2 * delayMs < QueueLimitEstimator.MIN_DELAY_MS ? 1 : 0;
    }
  }
}
