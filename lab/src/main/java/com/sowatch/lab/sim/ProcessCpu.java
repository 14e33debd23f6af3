package com.sowatch.lab.sim;

import com.sowatch.lab.scenario.Scenario;
import com.sowatch.lab.scenario.Trackers;
import com.sowatch.replication.SchedulingDelay;
import org.jspecify.annotations.Nullable;

/**
 * The CPU quota of a simulated tracker, as one queue for its exchanges, its batches and its
 * periodic tasks. It applies from the start of scoring. The costs are those in journal/overload.md.
 */
final class ProcessCpu {
  /** Of one batch on one replica. */
  private static final double BATCH_COST_MS = 0.35;

  // The periodic tasks of the control plane, and Raft's timers.
  private static final double TASK_CORE_COUNT = 0.035;
  private static final int TASK_INTERVAL_MS = 100;

  /** A commit or a heartbeat waits twice on the leader, and twice on a follower. */
  private static final int WAITS_PER_ROUND_TRIP = 4;

  /** Each thread has at most one task waiting, so the queue is finite. */
  private static final int MAX_DELAY_MS = 5_000;

  private final Trackers.Timing timing;
  private final @Nullable Double coreCount;
  private final long startMs;
  private double busyUntilMs;
  private long windowStartMs;
  private int delayMs;

  ProcessCpu(Scenario scenario) {
    timing = scenario.trackers().timing();
    coreCount = timing.processCores();
    startMs = scenario.getWarmUpMs();
  }

  /** Queues {@code costMs} of CPU time. Returns when it ends, or 0 without a quota. */
  double chargeWork(double costMs, long nowMs) {
    if (coreCount == null || nowMs < startMs) {
      return 0;
    }
    busyUntilMs =
        Math.min(
            Math.max(busyUntilMs, (double) nowMs) + costMs / coreCount,
            (double) nowMs + MAX_DELAY_MS);
    return busyUntilMs;
  }

  void chargeBatches(int batchCount, long nowMs) {
    chargeWork(batchCount * BATCH_COST_MS, nowMs);
  }

  /** Charges the periodic tasks since the previous call. Call before each window. */
  void beginWindow(long nowMs) {
    delayMs = (int) Math.max(0, busyUntilMs - nowMs);
    long intervalMs = SchedulingDelay.stretchInterval(TASK_INTERVAL_MS, getMeasuredDelayMs());
    chargeWork(TASK_CORE_COUNT * (nowMs - windowStartMs) * TASK_INTERVAL_MS / intervalMs, nowMs);
    windowStartMs = nowMs;
  }

  /** Returns the scheduling delay as far as the tracker knows it. */
  int getMeasuredDelayMs() {
    return timing.measuresSchedulingDelay() ? delayMs : 0;
  }

  int getRoundTripDelayMs() {
    return WAITS_PER_ROUND_TRIP * delayMs;
  }

  /** Returns whether the other replicas take this one for paused. */
  boolean missesHeartbeats() {
    return getRoundTripDelayMs()
        > 2 * timing.electionTimeout().toMillis()
            + SchedulingDelay.computeExtensionMs(getMeasuredDelayMs());
  }
}
