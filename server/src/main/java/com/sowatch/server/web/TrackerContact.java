package com.sowatch.server.web;

import java.util.function.LongSupplier;

/** Whether trackers answer a gateway in any way. One thread samples; any thread may ask. */
final class TrackerContact {
  /** A poll of three silent trackers takes up to 15 s. */
  private static final int MAX_SILENCE_MS = 20_000;

  private final LongSupplier responseCount;
  private final LongSupplier clockMs;
  private long sampledCount;
  private volatile long lastResponseMs;

  TrackerContact(LongSupplier responseCount, LongSupplier clockMs) {
    this.responseCount = responseCount;
    this.clockMs = clockMs;
    lastResponseMs = clockMs.getAsLong();
  }

  void sampleResponses() {
    long count = responseCount.getAsLong();
    if (count != sampledCount) {
      sampledCount = count;
      lastResponseMs = clockMs.getAsLong();
    }
  }

  boolean isLost() {
    return clockMs.getAsLong() - lastResponseMs > MAX_SILENCE_MS;
  }
}
