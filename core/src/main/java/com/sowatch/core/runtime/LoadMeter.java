package com.sowatch.core.runtime;

import com.sowatch.protocol.Purpose;
import java.util.function.IntConsumer;

/**
 * The recent load of one serving thread, as exponential averages. Confined to the thread.
 *
 * <p>Utilization is the share of wall time in which the thread has work, so it includes waiting for
 * a processor. The backlog is the time since no datagram was waiting.
 */
final class LoadMeter {
  private static final double TIME_CONSTANT_MS = 500;
  private static final double SUSTAINED_TIME_CONSTANT_MS = 4_000;
  private static final double PEAK_TIME_CONSTANT_MS = 20_000;
  private static final double SHEDDING_PEAK_TIME_CONSTANT_MS = 5_000;

  /** The utilization includes a new member's load only after about one heartbeat interval. */
  private static final double NEW_MEMBER_TIME_CONSTANT_MS = 4_000;

  /** A longer step is a pause of the process, which says nothing about the load. */
  private static final int MAX_STEP_MS = 100;

  /** Relative to an admitted exchange. Half of it is the kernel's. */
  private static final double REFUSAL_COST = 0.5;

  /** Keeps a few slow exchanges, such as the first ones of a process, from setting the cost. */
  private static final int MIN_WORK = 200;

  private final IntConsumer busyListener;
  private double utilization;
  private double sustainedUtilization;
  private double peakUtilization;
  private double peakSheddingShare;
  private double admissionCount;
  private double joinCount;
  private double refusalCount;
  private double shedCount;
  private double shortageCount;
  private double newMemberCount;
  private long recordedMs;
  private boolean hasBacklog;
  private long backlogMs;

  LoadMeter(IntConsumer busyListener, long nowMs) {
    this.busyListener = busyListener;
    recordedMs = nowMs;
  }

  /** Counts the time up to {@code endMs} as idle, unless datagrams were waiting. */
  void recordIdleTime(long endMs) {
    if (!hasBacklog && endMs > recordedMs) {
      updateAverages(0, endMs - recordedMs);
      recordedMs = endMs;
    }
  }

  /** Counts the time up to {@code endMs} as busy. */
  void recordBusyTime(long endMs) {
    if (endMs > recordedMs) {
      int stepMs = (int) Math.min(endMs - recordedMs, MAX_STEP_MS);
      updateAverages(1, stepMs);
      busyListener.accept(stepMs);
      backlogMs += hasBacklog ? stepMs : 0;
      recordedMs = endMs;
    }
  }

  /** Notes that a datagram waits. */
  void startBacklog(long nowMs) {
    recordIdleTime(nowMs);
    hasBacklog = true;
  }

  /** Notes that no datagram waits any longer. */
  void endBacklog() {
    hasBacklog = false;
    backlogMs = 0;
  }

  void recordAdmission(Purpose purpose) {
    admissionCount++;
    if (purpose == Purpose.JOIN) {
      joinCount++;
      newMemberCount++;
    }
  }

  /** Notes a refusal or a redirect that needed no commit. */
  void recordRefusal() {
    refusalCount++;
  }

  /** Notes that one of those refusals sent a join on to its shard's leader. */
  void recordMisdirectedJoin() {
    joinCount++;
  }

  /** Notes that one of those refusals was for lack of capacity. */
  void recordShedding() {
    shedCount++;
  }

  /** Notes that an admitted request was refused for lack of a source. */
  void recordShortage() {
    shortageCount++;
  }

  /** Returns the time up to which the load is recorded. */
  long getRecordedMs() {
    return recordedMs;
  }

  double getUtilization() {
    return utilization;
  }

  double getSustainedUtilization() {
    return sustainedUtilization;
  }

  /** Returns the share of the work that joins would take if none were shed. */
  double getJoinShare() {
    return (joinCount + shedCount) / getWork();
  }

  double getPeakUtilization() {
    return peakUtilization;
  }

  double getSheddingShare() {
    return REFUSAL_COST * shedCount / getWork();
  }

  double getPeakSheddingShare() {
    return peakSheddingShare;
  }

  double getRefusalShare() {
    return REFUSAL_COST * refusalCount / getWork();
  }

  double getShortageShare() {
    return shortageCount / getWork();
  }

  long getBacklogMs() {
    return backlogMs;
  }

  /** Returns the multiple of the work once each new member sends {@code exchangesPerSecond}. */
  double predictGrowthFactor(double exchangesPerSecond) {
    return 1 + newMemberCount * exchangesPerSecond * TIME_CONSTANT_MS / 1_000 / getWork();
  }

  /** Returns the work of about the last time constant, in admitted exchanges. */
  private double getWork() {
    return Math.max(MIN_WORK, admissionCount + REFUSAL_COST * refusalCount);
  }

  private void updateAverages(double busyShare, long durationMs) {
    double decay = Math.exp(-durationMs / TIME_CONSTANT_MS);
    utilization = busyShare + (utilization - busyShare) * decay;
    sustainedUtilization =
        busyShare
            + (sustainedUtilization - busyShare)
                * Math.exp(-durationMs / SUSTAINED_TIME_CONSTANT_MS);
    admissionCount *= decay;
    joinCount *= decay;
    refusalCount *= decay;
    shedCount *= decay;
    shortageCount *= decay;
    newMemberCount *= Math.exp(-durationMs / NEW_MEMBER_TIME_CONSTANT_MS);
    peakUtilization *= Math.exp(-durationMs / PEAK_TIME_CONSTANT_MS);
    peakUtilization = Math.max(peakUtilization, utilization);
    peakSheddingShare *= Math.exp(-durationMs / SHEDDING_PEAK_TIME_CONSTANT_MS);
    peakSheddingShare = Math.max(peakSheddingShare, getSheddingShare());
  }
}
