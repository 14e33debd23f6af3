package com.sowatch.tracker.shard;

import com.sowatch.core.AdmissionController;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.Refusal;
import java.util.concurrent.atomic.LongAdder;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Measures how close one serving thread is to saturation, and sheds exchanges accordingly.
 *
 * <p>Utilization is the share of wall time in which the thread has work, so it includes waiting for
 * a processor. It limits joins while there is still CPU for refusals and for Raft. The backlog is
 * the time since the socket was last empty, and reacts to a burst before the average does. See
 * journal/admission.md. Confined to the thread.
 */
final class SaturationDetector {
  private static final double TIME_CONSTANT_MS = 500;

  /** A longer step is a pause of the process, which says nothing about the load. */
  private static final int MAX_STEP_MS = 100;

  private static final double SATURATED_UTILIZATION = 0.9;

  /** In a storm, joins stop at this utilization, which leaves a reserve for pauses and retries. */
  private static final double STORM_UTILIZATION = 0.65;

  /** The probability of shedding a join rises from 0 to 1 over this range below the limit. */
  private static final double UTILIZATION_RANGE = 0.1;

  /** It is a storm if admitted and refused joins cost this share of the work. */
  private static final double MIN_STORM_SHARE = 0.125;

  /** Relative to an admitted exchange. */
  private static final double REFUSAL_COST = 0.3;

  /**
   * A join's heartbeats arrive only seconds later. Weighting it this much more makes the number of
   * members approach its limit over several heartbeat intervals, without overshooting.
   */
  private static final int JOIN_WEIGHT = 4;

  /** A viewer without a source asks every second, so in a storm it counts as this many joins. */
  private static final int SHORTAGE_WEIGHT = 5;

  /** Keeps a few joins on a nearly idle thread from counting as a large share. */
  private static final int MIN_EXCHANGE_COUNT = 200;

  /**
   * Where threads compete for processors, commits slow down first. Above this utilization, joins
   * are shed with a probability that rises from 0 to 1 between these commit delays.
   */
  private static final double MIN_CONTENDED_UTILIZATION = 0.4;

  private static final int MIN_JOIN_COMMIT_DELAY_MS = 40;
  private static final int MAX_JOIN_COMMIT_DELAY_MS = 80;
  private static final double COMMIT_DELAY_GAIN = 0.1;

  /** A few slow exchanges, such as the first ones of a process, are not a backlog. */
  private static final int MIN_BACKLOG_DATAGRAM_COUNT = 256;

  private static final int JOIN_BACKLOG_MS = 150;
  private static final int REFRESH_BACKLOG_MS = 300;
  private static final int REPAIR_BACKLOG_MS = 400;

  /** Heartbeats are refused with a probability that rises from 0 to 1 between these backlogs. */
  private static final int MIN_HEARTBEAT_BACKLOG_MS = 500;

  private static final int MAX_HEARTBEAT_BACKLOG_MS = 800;

  /** If the backlog lasts this long although nothing is admitted, refusals alone saturate. */
  private static final int DISCARD_BACKLOG_MS = 1_500;

  /** A shorter saturation may be the backlog of a pause, so it sheds only joins. */
  private static final int MIN_SATURATION_MS = 1_000;

  /** Under overload, retry times of list requests grow from this utilization to saturation. */
  private static final double MIN_RETRY_GROWTH_UTILIZATION = 0.5;

  private static final int MAX_RETRY_FACTOR = 5;

  private final RandomGenerator random;
  private final LongAdder busyMs;
  private double utilization;
  private double commitDelayMs;
  private double recentExchangeCount;
  private double recentJoinCount;
  private double recentRefusedJoinCount;
  private double recentShortageCount;
  private long recordedMs;
  private long saturatedMs;
  private int backlogMs;
  private int backlogDatagramCount;
  private boolean isBufferFilling;

  SaturationDetector(RandomGenerator random, LongAdder busyMs, long nowMs) {
    this.busyMs = busyMs;
    this.random = random;
    recordedMs = nowMs;
  }

  /** Counts the time up to {@code endMs} as idle, unless the socket has not been drained. */
  void recordIdleTime(long endMs) {
    if (backlogDatagramCount == 0 && endMs > recordedMs) {
      updateAverages(0, endMs - recordedMs);
      recordedMs = endMs;
    }
  }

  /** Counts the time up to {@code endMs} as busy. */
  void recordBusyTime(long endMs) {
    if (endMs > recordedMs) {
      int stepMs = (int) Math.min(endMs - recordedMs, MAX_STEP_MS);
      updateAverages(1, stepMs);
      saturatedMs = utilization < SATURATED_UTILIZATION ? 0 : saturatedMs + stepMs;
      busyMs.add(stepMs);
      backlogMs += backlogDatagramCount > 0 ? stepMs : 0;
      recordedMs = endMs;
    }
  }

  void recordDatagram(long nowMs) {
    recordIdleTime(nowMs);
    recordBusyTime(nowMs);
    backlogDatagramCount++;
  }

  void recordCommitDelay(long delayMs) {
    commitDelayMs += COMMIT_DELAY_GAIN * (Math.min(delayMs, MAX_STEP_MS) - commitDelayMs);
  }

  /** Notes that a viewer was refused for lack of a source. */
  void recordShortage() {
    recentShortageCount++;
  }

  /** Notes that the receive buffer is about to overflow. */
  void recordFillingBuffer() {
    isBufferFilling = true;
  }

  void recordDrainedSocket() {
    backlogMs = 0;
    backlogDatagramCount = 0;
    isBufferFilling = false;
  }

  /** Returns null if the exchange is admitted, else its refusal. */
  @Nullable Refusal admitExchange(Purpose purpose) {
    if (!shouldShed(purpose)) {
      recentExchangeCount++;
      recentJoinCount += purpose == Purpose.JOIN ? 1 : 0;
      return null;
    }
    recentRefusedJoinCount += purpose == Purpose.JOIN ? 1 : 0;
    Refusal refusal = AdmissionController.createRefusal(purpose, random);
    return new Refusal(refusal.reason(), (int) (refusal.retryAfterMs() * getRetryFactor(purpose)));
  }

  private void updateAverages(double busyShare, long durationMs) {
    double decay = Math.exp(-durationMs / TIME_CONSTANT_MS);
    utilization = busyShare + (utilization - busyShare) * decay;
    recentExchangeCount *= decay;
    recentJoinCount *= decay;
    recentShortageCount *= decay;
    recentRefusedJoinCount *= decay;
  }

  private boolean shouldShedJoin() {
    if (isBufferFilling || hasBacklog(JOIN_BACKLOG_MS)) {
      return true;
    }
    boolean isStorm = isJoinStorm();
    double limit = isStorm ? STORM_UTILIZATION : SATURATED_UTILIZATION;
    double joinCount = recentJoinCount + (isStorm ? SHORTAGE_WEIGHT * recentShortageCount : 0);
    double weightedUtilization = utilization * (1 + JOIN_WEIGHT * getWorkShare(joinCount));
    return weightedUtilization > limit - random.nextDouble(UTILIZATION_RANGE)
        || (utilization > MIN_CONTENDED_UTILIZATION
            && commitDelayMs > random.nextInt(MIN_JOIN_COMMIT_DELAY_MS, MAX_JOIN_COMMIT_DELAY_MS));
  }

  private boolean shouldShed(Purpose purpose) {
    return switch (purpose) {
      case JOIN, AUDIT -> shouldShedJoin();
      case REFRESH -> isSaturated(REFRESH_BACKLOG_MS);
      case REPAIR -> isSaturated(REPAIR_BACKLOG_MS);
      case HEARTBEAT ->
          isSaturated(random.nextInt(MIN_HEARTBEAT_BACKLOG_MS, MAX_HEARTBEAT_BACKLOG_MS));
    };
  }

  /**
   * Otherwise the retries of refused joins could keep the thread saturated, and none would enter.
   */
  private double getRetryFactor(Purpose purpose) {
    if (!purpose.isListRequest() || (saturatedMs < MIN_SATURATION_MS && !isJoinStorm())) {
      return 1;
    }
    double growth =
        (utilization - MIN_RETRY_GROWTH_UTILIZATION)
            / (SATURATED_UTILIZATION - MIN_RETRY_GROWTH_UTILIZATION);
    return 1 + (MAX_RETRY_FACTOR - 1) * Math.clamp(growth, 0, 1);
  }

  private boolean isJoinStorm() {
    return getWorkShare(recentJoinCount + REFUSAL_COST * recentRefusedJoinCount) > MIN_STORM_SHARE;
  }

  private double getWorkShare(double exchangeCount) {
    return exchangeCount
        / Math.max(MIN_EXCHANGE_COUNT, recentExchangeCount + REFUSAL_COST * recentRefusedJoinCount);
  }

  /**
   * Returns whether to discard datagrams unread until the socket is drained. Otherwise the queue
   * would outlast the clients' timeouts, and every reply would be useless.
   */
  boolean shouldDiscard() {
    return isSaturated(DISCARD_BACKLOG_MS);
  }

  private boolean isSaturated(int minBacklogMs) {
    return hasBacklog(minBacklogMs) && saturatedMs >= MIN_SATURATION_MS;
  }

  private boolean hasBacklog(int minBacklogMs) {
    return backlogMs >= minBacklogMs && backlogDatagramCount >= MIN_BACKLOG_DATAGRAM_COUNT;
  }
}
