package com.sowatch.core.runtime;

/** The clock and the timers of a {@link ShardRuntime}'s thread. */
public interface Scheduler {
  /** Returns the time of a monotonic clock. */
  long readMs();

  /** Returns the thread's CPU time. By default, the thread never waits for a processor. */
  default long readCpuMs() {
    return readMs();
  }

  /** Converts a time to a clock that other trackers roughly share. Only CPU use depends on it. */
  default long toSharedTime(long timeMs) {
    return timeMs;
  }

  /** Runs {@code task} on the thread after {@code delayMs}, and after any read that is due. */
  void scheduleTask(Runnable task, long delayMs);
}
