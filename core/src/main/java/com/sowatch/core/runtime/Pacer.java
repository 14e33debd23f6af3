package com.sowatch.core.runtime;

import com.sowatch.protocol.Timing;

/**
 * Keeps the load of one resource below its capacity, with virtual queues. Each is measured in the
 * time that the resource would need to empty it. See journal/pacing.md.
 *
 * <p>A refusal costs most of an answer, so members are never refused. Each reply instead tells its
 * viewer to return when the queue of all exchanges has drained. That spaces the returns evenly at
 * the target rate, whatever the number of viewers, and costs no datagram.
 */
final class Pacer {
  /** Members get all but this share of the capacity, and joins stop at twice this reserve. */
  static final double RESERVE = 0.05;

  static final int MAX_PACE_MS = 60_000;

  /** A queue up to this long is a burst, and has no effect. */
  private static final int BURST_MS = 1_000;

  /** Joins are admitted by the load of about this time. It also bounds the queue of refusals. */
  private static final double WINDOW_MS = 2.0 * BURST_MS;

  /** A join also stands for its heartbeats, which arrive only seconds later. */
  private static final int JOIN_WEIGHT = 2;

  /** The join share while the queue of refusals is full. */
  private static final double MIN_JOIN_SHARE = 0.0025;

  private double memberQueueMs;
  private double refusalQueueMs;
  private double recentExchangeCount;
  private long updatedMs;

  Pacer(long nowMs) {
    updatedMs = nowMs;
  }

  /**
   * Reserves time for the members that cannot get through. The queue alone grows only by what
   * arrives, which is never much more than the capacity.
   */
  void recordMemberLoss(double lossShare) {
    double roundMs = Timing.PIECE_DEADLINE_MS / Math.max(1 - lossShare, 0.25);
    memberQueueMs = Math.max(memberQueueMs, BURST_MS + roundMs);
  }

  /** Stops nearly all joins at their descriptors. Each that is lost stays, and retries. */
  void recordJoinLoss() {
    refusalQueueMs = WINDOW_MS;
  }

  /**
   * Adds {@code sample} to the queues.
   *
   * @param costMs the inverse of the capacity
   */
  Admission addSample(TrafficSample sample, double costMs, long nowMs) {
    long elapsedMs = Math.max(0, nowMs - updatedMs);
    updatedMs += elapsedMs;

    // A pace does not slow the first joins of new viewers, so they take at most half from members.
    int memberCount = sample.exchangeCount - sample.refusedJoinCount;
    int pacedCount = memberCount + Math.min(sample.refusedJoinCount, Math.max(1, memberCount));
    memberQueueMs += pacedCount * costMs / (1 - RESERVE) - elapsedMs;
    memberQueueMs = Math.clamp(memberQueueMs, 0, BURST_MS + MAX_PACE_MS);
    int paceMs = (int) Math.max(0, memberQueueMs - BURST_MS);

    // An average, because a queue would let the number of members overshoot before it had filled.
    recentExchangeCount *= Math.exp(-elapsedMs / WINDOW_MS);
    recentExchangeCount += sample.exchangeCount + (JOIN_WEIGHT - 1) * sample.admittedJoinCount;
    double spareShare =
        paceMs > 0 ? 0 : Math.max(0, 1 - 2 * RESERVE - recentExchangeCount * costMs / WINDOW_MS);
    int joinAllowance =
        spareShare == 0 ? 0 : (int) Math.ceil(spareShare * WINDOW_MS / (JOIN_WEIGHT * costMs));

    // Refusals may use half of the reserve. With the resource idle, the share doubles each second.
    refusalQueueMs += sample.refusedJoinCount * costMs - (RESERVE / 2 + spareShare / 4) * elapsedMs;
    refusalQueueMs = Math.clamp(refusalQueueMs, 0, WINDOW_MS);
    return new Admission(
        paceMs, joinAllowance, Math.pow(MIN_JOIN_SHARE, refusalQueueMs / WINDOW_MS));
  }
}
