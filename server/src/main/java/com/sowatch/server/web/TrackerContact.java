package com.sowatch.server.web;

import java.util.function.LongSupplier;

/** Whether trackers answer a gateway's datagrams. One thread samples; any thread may ask. */
final class TrackerContact {
  private static final int PROBE_SILENCE_MS = 5_000;
  private static final int MAX_SILENCE_MS = 20_000;

  private final LongSupplier responseCount;
  private final LongSupplier clockMs;
  private long sampledCount;
  private volatile long lastResponseMs;

  TrackerContact(LongSupplier responseCount, LongSupplier clockMs) {
    this.responseCount = responseCount;
    this.clockMs = clockMs;
    lastResponseMs = clockMs.getAsLong() - MAX_SILENCE_MS - 1;
  }

  void sampleResponses() {
    long count = responseCount.getAsLong();
    if (count != sampledCount) {
      sampledCount = count;
      lastResponseMs = clockMs.getAsLong();
    }
  }

  boolean isProbeDue() {
    return clockMs.getAsLong() - lastResponseMs > PROBE_SILENCE_MS;
  }

  boolean isLost() {
    return clockMs.getAsLong() - lastResponseMs > MAX_SILENCE_MS;
  }
}
