package com.sowatch.lab.cluster;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * The time that a process's simulated hosts see: the run's clock, except that it stops while any
 * generator thread is too far behind. Otherwise a thread that lags by a retransmission timeout
 * would see every reply as late, and never recover from the retransmissions. All threads share this
 * time, so the order of events between them, on which the checker relies, is kept.
 */
final class HostTime {
  private static final int MAX_SKEW_MS = 100;

  private final AtomicLongArray progressMs;
  private final boolean canStop;

  /** {@code canStop} must be false if other processes take part, whose time would run on. */
  HostTime(int threadCount, boolean canStop) {
    progressMs = new AtomicLongArray(threadCount);
    this.canStop = canStop;
  }

  void setProgress(int thread, long doneMs) {
    progressMs.lazySet(thread, doneMs);
  }

  long getNowMs(RunClock clock) {
    return limitTime(clock.getNowMs());
  }

  /** Returns how far the hosts' time is behind the run's clock. */
  int getLagMs(RunClock clock) {
    long realMs = clock.getNowMs();
    return (int) (realMs - limitTime(realMs));
  }

  /** Returns how far a thread at {@code threadMs} is behind the hosts of other processes. */
  int getHostLagMs(RunClock clock, long threadMs) {
    return canStop ? 0 : (int) Math.max(0, clock.getNowMs() - threadMs);
  }

  private long limitTime(long realMs) {
    long nowMs = realMs;
    for (int thread = 0; canStop && thread < progressMs.length(); thread++) {
      nowMs = Math.min(nowMs, progressMs.get(thread) + MAX_SKEW_MS);
    }
    return nowMs;
  }
}
