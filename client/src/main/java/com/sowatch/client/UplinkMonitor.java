package com.sowatch.client;

import com.sowatch.protocol.Endpoint;
import java.util.HashMap;
import java.util.Map;

/**
 * Decides when uploads must yield to the household's other traffic. It needs two signs of a full
 * uplink, since each alone has other causes: heartbeats are delayed, as also by a busy tracker, and
 * uploads are slower than the slots promise, as also to slow viewers. See journal/yielding.md.
 */
final class UplinkMonitor {
  /** The totals of the uploads that have ended, and the time in which at least one of them ran. */
  record UploadTotals(long byteCount, long busyMs) {}

  /** Uploads resume this long after the last sign of a queue. */
  static final int YIELD_MS = 30_000;

  /** A longer route looks like a queue that never goes, so the uploads are measured again. */
  private static final int MAX_YIELD_MS = 600_000;

  private static final int IDLE_QUEUE_DELAY_MS = 30;

  /** An upload of its own adds one or two round trips of its path to the queue. */
  private static final int BUSY_QUEUE_DELAY_MS = 100;

  private static final int MIN_DELAYED_COUNT = 3;

  /** The minimum is that of the last one or two periods, which outlast most other uploads. */
  private static final int MINIMUM_PERIOD_MS = 3_600_000;

  private final long promisedBitsPerSecond;
  private Map<Endpoint, Long> minRoundTripsMs = new HashMap<>();
  private Map<Endpoint, Long> earlierMinRoundTripsMs = Map.of();
  private long periodEndMs = Long.MIN_VALUE;
  private int delayedCount;

  /** As of the last heartbeat that was not delayed, or that prolonged a yield. */
  private UploadTotals earlierTotals = new UploadTotals(0, 0);

  private long yieldStartMs;
  private long yieldEndMs = Long.MIN_VALUE;

  UplinkMonitor(long promisedBitsPerSecond) {
    this.promisedBitsPerSecond = promisedBitsPerSecond;
  }

  /** Records a heartbeat during which the viewer downloaded nothing. */
  void recordRoundTrip(
      Endpoint tracker, long roundTripMs, boolean wasUploading, UploadTotals totals, long nowMs) {
    long queueDelayMs = roundTripMs - updateMinRoundTrip(tracker, roundTripMs, nowMs);
    if (queueDelayMs < IDLE_QUEUE_DELAY_MS) {
      delayedCount = 0;
      earlierTotals = totals;
    } else if (!wasUploading || queueDelayMs >= BUSY_QUEUE_DELAY_MS) {
      delayedCount++;
      if (delayedCount >= MIN_DELAYED_COUNT && isYielding(nowMs)) {
        yieldEndMs = Math.min(nowMs + YIELD_MS, yieldStartMs + MAX_YIELD_MS);
        earlierTotals = totals;
      } else if (delayedCount >= MIN_DELAYED_COUNT && areUploadsSlow(totals)) {
        yieldStartMs = nowMs;
        yieldEndMs = nowMs + YIELD_MS;
      }
    }
  }

  boolean isYielding(long nowMs) {
    return nowMs < yieldEndMs;
  }

  private boolean areUploadsSlow(UploadTotals totals) {
    double bitCount = 8.0 * (totals.byteCount() - earlierTotals.byteCount());
    return bitCount < promisedBitsPerSecond * ((totals.busyMs() - earlierTotals.busyMs()) / 1e3);
  }

  private long updateMinRoundTrip(Endpoint tracker, long roundTripMs, long nowMs) {
    if (nowMs >= periodEndMs) {
      earlierMinRoundTripsMs = minRoundTripsMs;
      minRoundTripsMs = new HashMap<>();
      periodEndMs = nowMs + MINIMUM_PERIOD_MS;
    }
    return Math.min(
        minRoundTripsMs.merge(tracker, roundTripMs, Math::min),
        earlierMinRoundTripsMs.getOrDefault(tracker, Long.MAX_VALUE));
  }
}
