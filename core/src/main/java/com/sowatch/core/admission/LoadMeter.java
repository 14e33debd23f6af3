package com.sowatch.core.admission;

import java.util.function.IntConsumer;

/**
 * The recent load of one serving thread, as exponential averages. Confined to the thread.
 *
 * <p>The thread is busy while it has work, which includes waiting for a processor. The backlog is
 * the time since no datagram was waiting.
 */
public final class LoadMeter {
  private static final double TIME_CONSTANT_MS = 1_000;

  /** A longer step is a pause of the process, which says nothing about the load. */
  private static final int MAX_STEP_MS = 500;

  /** Keeps a few slow requests, such as the first ones of a process, from setting the cost. */
  private static final int MIN_REQUEST_COUNT = 20;

  // A thread is starved if it is this busy in a window, and runs for less than this share of that.
  private static final int STARVATION_WINDOW_MS = 400;
  private static final double MIN_STARVED_BUSY_SHARE = 0.7;
  private static final double MAX_STARVED_CPU_SHARE = 0.85;

  private final IntConsumer busyListener;
  private double utilization;
  private double workShare;
  private double receivedCount;
  private double handledCount;
  private long recordedMs;
  private boolean hasBacklog;
  private long backlogMs;
  private int backlogHandledCount;

  private long windowStartMs;
  private long windowStartCpuMs;
  private int windowBusyMs;

  public LoadMeter(IntConsumer busyListener, long nowMs) {
    this.busyListener = busyListener;
    recordedMs = nowMs;
  }

  /** Counts the time up to {@code endMs} as idle, unless datagrams were waiting. */
  public void recordIdleTime(long endMs) {
    if (!hasBacklog && endMs > recordedMs) {
      updateAverages(0, 0, endMs - recordedMs);
      recordedMs = endMs;
    }
  }

  /** Counts the time up to {@code endMs} as busy. */
  public void recordBusyTime(long endMs) {
    recordStep(1, endMs);
  }

  /**
   * Counts the time up to {@code endMs} as a late wake-up. Fewer requests would not shorten that,
   * so it is busy time but not their cost.
   */
  public void recordWaitTime(long endMs) {
    recordStep(hasBacklog ? 1 : 0, endMs);
  }

  private void recordStep(double stepWorkShare, long endMs) {
    if (endMs > recordedMs) {
      int stepMs = (int) Math.min(endMs - recordedMs, MAX_STEP_MS);
      updateAverages(1, stepWorkShare, stepMs);
      busyListener.accept(stepMs);
      windowBusyMs += stepMs;
      backlogMs += hasBacklog ? stepMs : 0;
      recordedMs = endMs;
    }
  }

  /** Notes that one more datagram waits. */
  public void recordReceipt(long nowMs) {
    recordIdleTime(nowMs);
    hasBacklog = true;
    receivedCount++;
  }

  /** Notes that a request has been handled, valid or not. */
  public void recordHandling() {
    handledCount++;
    backlogHandledCount += hasBacklog ? 1 : 0;
  }

  /** Notes that no datagram waits any longer. */
  public void endBacklog() {
    hasBacklog = false;
    backlogMs = 0;
    backlogHandledCount = 0;
  }

  /**
   * Returns true at the end of each window in which the thread needed more CPU time than it got.
   */
  boolean detectStarvation(long cpuMs, long nowMs) {
    if (nowMs - windowStartMs < STARVATION_WINDOW_MS) {
      return false;
    }
    boolean isStarved =
        windowBusyMs > MIN_STARVED_BUSY_SHARE * (nowMs - windowStartMs)
            && cpuMs - windowStartCpuMs < MAX_STARVED_CPU_SHARE * windowBusyMs;
    windowStartMs = nowMs;
    windowStartCpuMs = cpuMs;
    windowBusyMs = 0;
    return isStarved;
  }

  /** Returns the share of wall time spent on requests, without late wake-ups. */
  double getWorkShare() {
    return workShare;
  }

  double getUtilization() {
    return utilization;
  }

  public long getBacklogMs() {
    return backlogMs;
  }

  /** Returns the busy time for each request, which may be 0. */
  public double getRequestCostMs() {
    // The averages would take seconds to show that the thread has suddenly become slow.
    if (backlogMs > MAX_STEP_MS && backlogMs < 3 * TIME_CONSTANT_MS) {
      return (double) backlogMs / Math.max(MIN_REQUEST_COUNT, backlogHandledCount);
    }
    return workShare * TIME_CONSTANT_MS / Math.max(MIN_REQUEST_COUNT, handledCount);
  }

  /** Returns the share of the received datagrams that the thread has not reached. */
  double getUnhandledShare() {
    return Math.max(0, receivedCount - handledCount) / Math.max(1, receivedCount);
  }

  private void updateAverages(double busyShare, double stepWorkShare, long durationMs) {
    double decay = Math.exp(-durationMs / TIME_CONSTANT_MS);
    utilization = busyShare + (utilization - busyShare) * decay;
    workShare = stepWorkShare + (workShare - stepWorkShare) * decay;
    receivedCount *= decay;
    handledCount *= decay;
  }
}
