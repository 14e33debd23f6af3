package com.sowatch.core.admission;

import com.sowatch.protocol.Timing;

/**
 * Keeps the load of one resource below its capacity. See journal/pacing.md.
 *
 * <p>A refusal costs most of an answer, so members are never refused. A virtual queue holds every
 * exchange, and each reply tells its viewer to return when that has drained. This spaces the
 * returns evenly at the target rate, whatever the number of viewers, and costs no datagram.
 */
final class Pacer {
  /** The join rate of an idle resource. */
  static final int MIN_JOINS_PER_SECOND = 50;

  /** A shorter pace would delay no heartbeat. */
  private static final int MIN_PACE_MS = Timing.PIECE_DEADLINE_MS;

  static final int MAX_PACE_MS = 60_000;

  // Shares of the capacity.
  private static final double MEMBER_LOAD = 0.975;
  static final double JOIN_LOAD = 0.9;

  /** Under a short pace, viewers that leave are replaced at up to this share of the capacity. */
  private static final double REPLACEMENT_LOAD = 0.02;

  /**
   * Joins get this share of the load that polling members would cause, their own included: a fifth
   * of the members'. An unknown limit is then approached slowly.
   */
  private static final double JOIN_GROWTH = 0.15;

  /** A join also stands for its heartbeats, which arrive only seconds later. */
  private static final int JOIN_WEIGHT = 2;

  /** While the resource is saturated, the target falls by this share of it in each second. */
  private static final double BACKOFF_SHARE = 0.02;

  private static final double MAX_BACKOFF = 0.4;

  /** A backlog up to this long is a burst, and has no effect. */
  static final int BURST_MS = 1_000;

  /** A backlog of this length starts a pace. A shorter one stops the joins and optional work. */
  private static final int MIN_PACED_BACKLOG_MS = 1_500;

  // A slow second says little about the next ten, and no pace can be taken back. So until a
  // shortage has lasted this long, its pace leaves every source listed.
  private static final int MAX_BRIEF_SHORTAGE_MS = 6_000;
  private static final int MAX_BRIEF_PACE_MS = 12_000;

  /** Members whose exchange was lost return within about this time. */
  private static final int RETURN_WINDOW_MS = 8_000;

  private static final int LOAD_WINDOW_MS = 2_000;
  private static final int DEMAND_WINDOW_MS = 10_000;

  private final MovingRate load = new MovingRate(LOAD_WINDOW_MS);
  private final MovingRate serverRate = new MovingRate(DEMAND_WINDOW_MS);
  private final MovingRate viewerRate = new MovingRate(DEMAND_WINDOW_MS);
  private final MovingRate joinRate = new MovingRate(DEMAND_WINDOW_MS);
  private final MovingRate refusalRate = new MovingRate(DEMAND_WINDOW_MS);

  private final MemberDemand members = new MemberDemand();

  private final ReturnCalendar calendar;

  /** The exchanges a second beyond those of the calendar; negative if more are omitted. */
  private double unscheduledRate;

  /** The members that were due while the resource was saturated, and are not back yet. */
  private double missingCount;

  private double backoff;
  private long shortageMs;
  private int paceMs;
  private long activeUntilMs = Long.MIN_VALUE;
  static final int[] NONE = new int[240];
  int[] freeDelaysMs = NONE;

  int findPaceMs(int intervalMs) {
    return freeDelaysMs[Math.min(239, intervalMs / 250)];
  }

  private double replacementCount;
  private long updatedMs;

  Pacer(long nowMs) {
    updatedMs = nowMs;
    calendar = new ReturnCalendar(nowMs);
  }

  /**
   * Adds {@code sample} to the queue.
   *
   * @param capacity in exchanges a second; may be infinite
   * @param isSaturated whether more exchanges are sent than {@code sample} shows
   */
  Admission addSample(TrafficSample sample, double capacity, boolean isSaturated, long nowMs) {
    long elapsedMs = Math.max(0, nowMs - updatedMs);
    updatedMs += elapsedMs;
    serverRate.addEvents(sample.serverExchangeCount, elapsedMs);
    viewerRate.addEvents(sample.exchangeCount - sample.serverExchangeCount, elapsedMs);
    joinRate.addEvents(sample.admittedJoinCount, elapsedMs);
    refusalRate.addEvents(sample.refusedJoinCount, elapsedMs);
    load.addEvents(sample.exchangeCount + (JOIN_WEIGHT - 1) * sample.admittedJoinCount, elapsedMs);

    members.addSample(sample, paceMs > 0, elapsedMs, nowMs);
    updateForecast(sample, isSaturated, elapsedMs);
    int queueMs = updatePace(capacity, sample.queueDelayMs, elapsedMs);
    double utilization = computeDemand(load.getPerSecond()) / capacity;
    double stepMs = 1_000 / (MEMBER_LOAD * capacity);
    if (paceMs > Timing.MAX_SHORT_PACE_MS) {
      return new Admission(paceMs, stepMs, 0, 0, utilization, paceMs);
    }
    if (queueMs > 0) {
      // A waiting crowd would replace every viewer that leaves, so that the pace never ended.
      double maxRate = REPLACEMENT_LOAD * capacity;
      double rate = refusalRate.getPerSecond() > maxRate ? 0 : maxRate;
      replacementCount += rate * elapsedMs / 1_000 - sample.admittedJoinCount;
      replacementCount = Math.min(replacementCount, 1 + rate);
      int allowance = (int) Math.max(0, replacementCount);
      return new Admission(paceMs, stepMs, allowance, rate, utilization, queueMs);
    }
    // An average, because a queue would let the number of members overshoot before it had filled.
    double expectedLoad = Math.max(load.getPerSecond(), members.getReturningRate());
    // Arrivals in one second vary by the square root of their number, which matters to a small
    // limit.
    double joinLimit = capacity * Math.min(JOIN_LOAD, 1 - 2 / Math.sqrt(Math.max(16, capacity)));
    double spareRate = Math.max(0, joinLimit - expectedLoad) / JOIN_WEIGHT;
    double pollingLoad = load.getPerSecond() * getPollsPerExchange();
    double growthRate = Math.max(JOIN_GROWTH * pollingLoad, 1.5 * joinRate.getPerSecond());
    return new Admission(
        0,
        0,
        (int) Math.ceil(spareRate * LOAD_WINDOW_MS / 1_000),
        Math.min(spareRate, Math.max(MIN_JOINS_PER_SECOND, growthRate)),
        utilization,
        0);
  }

  /** Returns the exchanges a second that would arrive without the pace, as a mean over 10 s. */
  double getMeanRate() {
    return computeDemand(viewerRate.getPerSecond() + serverRate.getPerSecond());
  }

  /** Returns how many exchanges the members would send for each one if they all polled. */
  double getPollsPerExchange() {
    return members.getRoundMs() / Timing.PIECE_DEADLINE_MS;
  }

  private void updateForecast(TrafficSample sample, boolean isSaturated, long elapsedMs) {
    double dueCount = calendar.takeDueCount(updatedMs);
    sample.returnDelaysMs.forEachInt(calendar::addReturn);
    double excessCount = sample.exchangeCount - dueCount - unscheduledRate * elapsedMs / 1_000;
    double weight = Math.min(1, (double) elapsedMs / RETURN_WINDOW_MS);
    if (isSaturated) {
      missingCount = Math.max(0, missingCount - excessCount);
      backoff = Math.min(MAX_BACKOFF, backoff + BACKOFF_SHARE * elapsedMs / 1_000);
    } else {
      double returnedCount = Math.clamp(excessCount, 0, missingCount);
      missingCount = (missingCount - returnedCount) * (1 - weight);
      unscheduledRate +=
          (excessCount - returnedCount) * 1_000 / Math.max(RETURN_WINDOW_MS, elapsedMs);
      backoff = Math.max(0, backoff - 4 * BACKOFF_SHARE * elapsedMs / 1_000);
    }
  }

  /** Returns the pace, or else the predicted backlog beyond a burst. */
  private int updatePace(double capacity, int delayMs, long elapsedMs) {
    double targetRate = (MEMBER_LOAD - backoff) * capacity;
    // A pace does not slow the first joins of new viewers, so they take at most half from members.
    double ratePerMs = (targetRate - Math.min(unscheduledRate, targetRate / 2)) / 1_000;
    double backlog = calendar.predictBacklog(missingCount, ratePerMs, MIN_PACE_MS);
    double backlogMs = 1_000 * backlog / capacity;
    int maxMs = shortageMs < MAX_BRIEF_SHORTAGE_MS ? MAX_BRIEF_PACE_MS : MAX_PACE_MS;
    if (Double.isFinite(capacity)
        && (delayMs > 0 || backlogMs > MIN_PACED_BACKLOG_MS || backoff > 0.02)) {
      activeUntilMs = updatedMs + 5_000;
    }
    freeDelaysMs =
        updatedMs < activeUntilMs && Double.isFinite(capacity)
            ? calendar.findFreeDelaysMs(missingCount, ratePerMs, maxMs)
            : NONE;
    paceMs = findPaceMs(4_500);
    int sourcePaceMs = findPaceMs(10_000);
    if (paceMs > 5_000 || sourcePaceMs > 10_500) {
      activeUntilMs = updatedMs + 5_000;
    }
    shortageMs =
        Math.clamp(
            shortageMs + (sourcePaceMs >= MAX_BRIEF_PACE_MS ? elapsedMs : -elapsedMs),
            0,
            2 * MAX_BRIEF_SHORTAGE_MS);
    if (paceMs == 0 && updatedMs < activeUntilMs) {
      return Math.max(1, (int) Math.min(backlogMs, 3000));
    }
    return paceMs > 0 ? paceMs : (int) Math.max(0, backlogMs - BURST_MS / 2);
  }

  /** Returns the exchanges a second that would arrive without the pace. */
  private double computeDemand(double pacedRate) {
    return pacedRate * Math.max(1, paceMs / members.getRoundMs());
  }
}
