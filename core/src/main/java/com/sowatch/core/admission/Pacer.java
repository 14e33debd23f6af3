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
  private static final double IDLE_LOAD = 0.2;

  /** Under a short pace, viewers that leave are replaced at up to this share of the capacity. */
  private static final double REPLACEMENT_LOAD = 0.02;

  /**
   * Joins get this share of the load that polling members would cause, their own included: a fifth
   * of the members'. An unknown limit is then approached slowly.
   */
  private static final double JOIN_GROWTH = 0.15;

  /** A join also stands for its heartbeats, which arrive only seconds later. */
  private static final int JOIN_WEIGHT = 2;

  /**
   * While the resource is saturated, the queue grows by this share of an unpaced round in each
   * round. From the third round on it grows faster, since the demand is then still rising.
   */
  private static final double BACKOFF_SHARE = 0.175;

  /** A smaller rise of the capacity may be noise of its measurement. */
  private static final double MIN_CAPACITY_RISE = 1.25;

  /** A queue up to this long is a burst, and has no effect. */
  static final int BURST_MS = 1_000;

  /** A higher demand over the capacity is more likely the error of a cold start's measurement. */
  private static final int MAX_ROUND_LOAD = 4;

  /** This queue stops the joins and slows the peers without a demand, but paces nobody. */
  private static final int SHORT_QUEUE_MS = BURST_MS + 2_000;

  // Near the capacity, repetitions absorb a saturation of the first length, and a short queue one
  // of the second. A whole round would halve the load. See journal/bugs/K15.md.
  private static final double MAX_BURST_ROUND_COUNT = 0.25;
  private static final double MAX_SLIGHT_ROUND_COUNT = 1.5;

  // A slow second says little about the next ten, and no pace can be taken back. So until a
  // saturation has lasted this many rounds, its pace leaves every source listed.
  private static final double MAX_BRIEF_ROUND_COUNT = 0.7;
  private static final int MAX_BRIEF_PACE_MS = 12_000;

  /** Later, the pace grows in each second by this share of the delay in front of the socket. */
  private static final double QUEUE_DELAY_GAIN = 0.5;

  /** A pace of under a round also falls by this multiple of the spare time. */
  private static final int RELEASE_FACTOR = 2;

  private static final double MIN_LASTING_ROUND_COUNT = 0.1;
  private static final int LOAD_WINDOW_MS = 2_000;
  private static final int SATURATION_WINDOW_MS = 4_000;
  private static final int DEMAND_WINDOW_MS = 10_000;

  private final MovingRate load = new MovingRate(LOAD_WINDOW_MS);
  private final MovingRate serverRate = new MovingRate(DEMAND_WINDOW_MS);
  private final MovingRate viewerRate = new MovingRate(DEMAND_WINDOW_MS);
  private final MovingRate joinRate = new MovingRate(DEMAND_WINDOW_MS);
  private final MovingRate refusalRate = new MovingRate(DEMAND_WINDOW_MS);

  private final MemberDemand members = new MemberDemand();

  /** The mean capacity for which the queue was computed. */
  private double queuedCapacity;

  /** The viewers' exchanges a second before the current saturation. */
  private double viewerDemand;

  // Of the current saturation: its length, its mean capacity, and the round that the queue holds.
  private long saturatedMs;
  private double saturatedCapacity;
  private double reservedRoundMs;

  private double queueMs;
  private double saturatedRoundCount;
  private double replacementCount;
  private long updatedMs;

  Pacer(long nowMs) {
    updatedMs = nowMs;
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

    members.addSample(sample, queueMs > BURST_MS, elapsedMs, nowMs);
    double unpacedRoundMs = members.getRoundMs();
    // A pace does not slow the first joins of new viewers, so they take at most half from members.
    int memberCount = sample.exchangeCount - sample.refusedJoinCount;
    int pacedCount = memberCount + Math.min(sample.refusedJoinCount, Math.max(1, memberCount));
    queueMs += 1_000 * pacedCount / (MEMBER_LOAD * capacity) - elapsedMs;
    double roundShare = elapsedMs / Math.max(unpacedRoundMs, queueMs - BURST_MS);
    if (isSaturated) {
      reserveRound(capacity, sample.queueDelayMs > 0, elapsedMs);
      saturatedRoundCount += roundShare;
      queueMs +=
          BACKOFF_SHARE * unpacedRoundMs * roundShare * Math.max(1, 2 * saturatedRoundCount - 4);
      if (saturatedRoundCount >= MAX_BRIEF_ROUND_COUNT && queueMs < Timing.LEASE_MS) {
        // Few replies are timely behind a long queue, so their viewers must make room for all.
        queueMs += QUEUE_DELAY_GAIN * elapsedMs * sample.queueDelayMs / 1_000;
      }
    } else {
      saturatedRoundCount = Math.max(0, saturatedRoundCount - 2 * roundShare);
      viewerDemand = viewerRate.getPerSecond();
      saturatedMs = 0;
      reservedRoundMs = 0;
      releaseUnusedTime(capacity, elapsedMs);
    }
    // An idle resource has no queue, whatever a burst, as after a pause, has reserved.
    // After a lasting saturation, a lull is only the gap before the first paced viewers return.
    boolean wasSaturated =
        saturatedRoundCount > MIN_LASTING_ROUND_COUNT && Double.isFinite(capacity);
    boolean isIdle = !isSaturated && !wasSaturated && load.getPerSecond() < IDLE_LOAD * capacity;
    boolean hasRecovered = updateQueuedCapacity(capacity, elapsedMs) && !isSaturated;
    queueMs = isIdle || hasRecovered ? 0 : Math.clamp(queueMs, 0, BURST_MS + MAX_PACE_MS);
    int paceMs = (int) Math.max(0, queueMs - BURST_MS);
    double utilization = computeDemand(load.getPerSecond()) / capacity;
    double stepMs = 1_000 / (MEMBER_LOAD * capacity);
    if (paceMs > Timing.MAX_SHORT_PACE_MS) {
      return new Admission(paceMs, stepMs, 0, 0, utilization, paceMs);
    }
    if (paceMs > 0) {
      // A waiting crowd would replace every viewer that leaves, so that the pace never ended.
      double maxRate = REPLACEMENT_LOAD * capacity;
      double rate = refusalRate.getPerSecond() > maxRate ? 0 : maxRate;
      replacementCount += rate * elapsedMs / 1_000 - sample.admittedJoinCount;
      replacementCount = Math.min(replacementCount, 1 + rate);
      int allowance = (int) Math.max(0, replacementCount);
      return new Admission(
          paceMs < MIN_PACE_MS ? 0 : paceMs, stepMs, allowance, rate, utilization, paceMs);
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

  /**
   * Lengthens the queue to a whole round. Only the capacity arrives, so the queue alone would take
   * minutes to hold every viewer. A processor's first estimates are noisy and too low, as new code
   * paths are compiled, so the round follows their mean both ways.
   */
  private void reserveRound(double capacity, boolean isQueued, long elapsedMs) {
    saturatedMs += elapsedMs;
    double weight = (double) elapsedMs / Math.clamp(saturatedMs, 1, SATURATION_WINDOW_MS);
    boolean isFirst = saturatedMs == elapsedMs || !Double.isFinite(saturatedCapacity);
    saturatedCapacity =
        isFirst ? capacity : saturatedCapacity + weight * (capacity - saturatedCapacity);
    double roundMs = computeRoundMs(saturatedCapacity);
    if (saturatedRoundCount < MAX_BRIEF_ROUND_COUNT
        && queueMs < BURST_MS + Timing.STAMP_VALIDITY_MS) {
      roundMs = Math.min(roundMs, MAX_BRIEF_PACE_MS);
    }
    if (reservedRoundMs > 0) {
      queueMs -= Math.max(0, reservedRoundMs - roundMs);
      reservedRoundMs = Math.min(reservedRoundMs, roundMs);
    }
    boolean isLasting =
        isQueued
            || computeRoundMs(saturatedCapacity) > 1.2 * members.getRoundMs()
            || saturatedRoundCount > MAX_SLIGHT_ROUND_COUNT;
    if (isLasting && queueMs < BURST_MS + roundMs) {
      queueMs = BURST_MS + roundMs;
      reservedRoundMs = roundMs;
    } else if (saturatedRoundCount > MAX_BURST_ROUND_COUNT) {
      queueMs = Math.max(queueMs, SHORT_QUEUE_MS);
    }
  }

  /**
   * A pace of under a round delays only some members, so the others never use the times that the
   * queue holds for them. At 90% of the capacity it would otherwise last over ten times its length.
   */
  private void releaseUnusedTime(double capacity, long elapsedMs) {
    if (queueMs > SHORT_QUEUE_MS && queueMs < BURST_MS + members.getRoundMs()) {
      double rate = viewerRate.getPerSecond() + serverRate.getPerSecond();
      queueMs -= RELEASE_FACTOR * elapsedMs * Math.max(0, 1 - rate / (MEMBER_LOAD * capacity));
    }
  }

  /** Returns the exchanges a second that would arrive without the pace. */
  private double computeDemand(double pacedRate) {
    return pacedRate * Math.max(1, (queueMs - BURST_MS) / members.getRoundMs());
  }

  /**
   * Returns whether the capacity has risen so far that the demand fits. The queue would otherwise
   * outlast the overload by its own length.
   */
  private boolean updateQueuedCapacity(double capacity, long elapsedMs) {
    if (queueMs <= BURST_MS + MIN_PACE_MS || !Double.isFinite(queuedCapacity)) {
      queuedCapacity = capacity;
      return false;
    }
    boolean hasRisen = capacity > MIN_CAPACITY_RISE * queuedCapacity;
    // It follows a fall at once, since the first estimates of a saturated resource are too high.
    double weight =
        capacity < queuedCapacity / MIN_CAPACITY_RISE
            ? 1
            : Math.min(1, (double) elapsedMs / DEMAND_WINDOW_MS);
    queuedCapacity = queuedCapacity + weight * (capacity - queuedCapacity);
    // In a lull, the current load understates the demand, and a processor seems faster.
    double meanLoad = viewerRate.getPerSecond() + serverRate.getPerSecond();
    return hasRisen
        && computeDemand(Math.max(meanLoad, load.getPerSecond())) < JOIN_LOAD * capacity;
  }

  /** Returns the time to answer every viewer once. An excess would idle the resource later. */
  private double computeRoundMs(double capacity) {
    double viewerCapacity =
        Math.max(capacity / 2, MEMBER_LOAD * capacity - serverRate.getPerSecond());
    return members.getRoundMs() * Math.clamp(viewerDemand / viewerCapacity, 1.05, MAX_ROUND_LOAD);
  }
}
