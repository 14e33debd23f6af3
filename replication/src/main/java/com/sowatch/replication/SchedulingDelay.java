package com.sowatch.replication;

import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * How long this process's threads wait for a processor, whether a CPU quota or other processes make
 * them. A starved process cannot tell a peer's silence from its own slowness, so it lengthens its
 * timeouts, as in Lifeguard's local health awareness. Thread-safe. See journal/overload.md.
 */
public final class SchedulingDelay {
  public static final SchedulingDelay PROCESS = startSampling();

  /** No multiple of a quota's period or of the serving threads' tick. */
  private static final int SAMPLE_INTERVAL_MS = 103;

  private static final int SAMPLE_COUNT = 48;
  private static final int TYPICAL_SAMPLE_COUNT = 8;

  /** The timeouts allow for shorter delays. */
  private static final int TOLERATED_DELAY_MS = 20;

  /** A request and its response wake about half as many threads in sequence. */
  private static final int TIMEOUT_FACTOR = 16;

  private static final int MAX_EXTENSION_MS = 10_000;

  private static final int INTERVAL_FACTOR = 20;
  private static final int MAX_STRETCHED_INTERVAL_MS = 3_000;

  /** The latest first. */
  private final int[] delaysMs = new int[SAMPLE_COUNT];

  private volatile int typicalMs;
  private volatile int extensionMs;

  SchedulingDelay() {}

  /** Returns the mean of the latest delays without the longest, which may be a pause. */
  public int getTypicalMs() {
    return typicalMs;
  }

  /** Returns what to add to a timeout whose expiry would blame another process. Usually 0. */
  public Duration getTimeoutExtension() {
    return Duration.ofMillis(extensionMs);
  }

  /** Returns the {@link #getTimeoutExtension} at a constant delay. */
  public static int computeExtensionMs(int delayMs) {
    return Math.clamp((long) TIMEOUT_FACTOR * (delayMs - TOLERATED_DELAY_MS), 0, MAX_EXTENSION_MS);
  }

  /** A starved process runs its periodic tasks less often, and leaves that time to replication. */
  public static long stretchInterval(long intervalMs, int delayMs) {
    return Math.max(intervalMs, Math.min(INTERVAL_FACTOR * delayMs, MAX_STRETCHED_INTERVAL_MS));
  }

  void recordDelay(int delayMs) {
    System.arraycopy(delaysMs, 0, delaysMs, 1, SAMPLE_COUNT - 1);
    delaysMs[0] = delayMs;
    int latestSumMs = 0;
    int latestMaxMs = 0;
    for (int index = 0; index < TYPICAL_SAMPLE_COUNT; index++) {
      latestSumMs += delaysMs[index];
      latestMaxMs = Math.max(latestMaxMs, delaysMs[index]);
    }
    typicalMs = (latestSumMs - latestMaxMs) / (TYPICAL_SAMPLE_COUNT - 1);
    // One pause of the process says nothing about the next moment, so the longest is left out.
    int[] sortedMs = delaysMs.clone();
    Arrays.sort(sortedMs);
    extensionMs = computeExtensionMs(sortedMs[SAMPLE_COUNT - 2]);
  }

  private static SchedulingDelay startSampling() {
    var delay = new SchedulingDelay();
    Thread.ofPlatform().name("scheduling-delay").daemon().start(delay::sampleDelays);
    return delay;
  }

  private void sampleDelays() {
    long intervalNanos = TimeUnit.MILLISECONDS.toNanos(SAMPLE_INTERVAL_MS);
    while (true) {
      long dueNanos = System.nanoTime() + intervalNanos;
      LockSupport.parkNanos(intervalNanos);
      long delayMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - dueNanos);
      recordDelay(Math.clamp(delayMs, 0, MAX_EXTENSION_MS));
    }
  }
}
