package com.sowatch.lab.cluster;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Keeps a process's generator threads close to the slowest one. A viewer far ahead of its source
 * would find it dead, and the repairs would increase the lag.
 */
final class HostTime {
  private static final int MAX_SKEW_MS = 100;

  private final AtomicLongArray progressMs;
  private final int maxSkewMs;

  HostTime(int threadCount, boolean isEnabled) {
    maxSkewMs = isEnabled ? MAX_SKEW_MS : Integer.MAX_VALUE;
    progressMs = new AtomicLongArray(threadCount);
  }

  void setProgress(int thread, long doneMs) {
    progressMs.lazySet(thread, doneMs);
  }

  /** Returns the run time up to which a thread may run its hosts. */
  long getLimitMs() {
    long slowestMs = Long.MAX_VALUE;
    for (int thread = 0; thread < progressMs.length(); thread++) {
      slowestMs = Math.min(slowestMs, progressMs.get(thread));
    }
    return slowestMs + maxSkewMs;
  }
}
