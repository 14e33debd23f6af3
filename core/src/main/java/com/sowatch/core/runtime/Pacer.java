package com.sowatch.core.runtime;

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

  /** A queue up to this long is a burst, and has no effect. */
  private static final int BURST_MS = 1_000;

  private static final double LOAD_WINDOW_MS = 2.0 * BURST_MS;
  private static final int MAX_PACE_MS = 60_000;

  /** A join also stands for its heartbeats, which arrive only seconds later. */
  private static final int JOIN_WEIGHT = 2;

  /** Each burst of refusals divides the join share by this. */
  private static final int JOIN_SHARE_DIVISOR = 20;

  private double memberQueueMs;
  private double recentWorkMs;
  private double refusalQueueMs;
  private long updatedMs;

  Pacer(long nowMs) {
    updatedMs = nowMs;
  }

  /**
   * Adds {@code sample} to the queues.
   *
   * @param exchangeCostMs the inverse of the capacity
   * @param lossShare the share of datagrams that overload keeps from being handled
   */
  Admission addSample(TrafficSample sample, double exchangeCostMs, double lossShare, long nowMs) {
    long elapsedMs = Math.max(0, nowMs - updatedMs);
    updatedMs += elapsedMs;
    // The senders of lost datagrams will need a time too.
    double costMs = exchangeCostMs * (1 + lossShare);
    // A pace does not slow the first joins of new viewers, so they take at most half from members.
    int memberCount = sample.exchangeCount - sample.refusedJoinCount;
    int pacedCount = memberCount + Math.min(sample.refusedJoinCount, Math.max(1, memberCount));
    memberQueueMs =
        Math.clamp(
            memberQueueMs - elapsedMs + pacedCount * costMs / (1 - RESERVE),
            0,
            BURST_MS + MAX_PACE_MS);
    int weightedCount = sample.exchangeCount + (JOIN_WEIGHT - 1) * sample.admittedJoinCount;
    // An average, because a queue would let the number of members overshoot before it had filled.
    recentWorkMs = recentWorkMs * Math.exp(-elapsedMs / LOAD_WINDOW_MS) + weightedCount * costMs;
    refusalQueueMs =
        Math.clamp(
            refusalQueueMs - RESERVE * elapsedMs + sample.refusedJoinCount * costMs,
            0,
            2 * BURST_MS);
    int paceMs = (int) Math.max(0, memberQueueMs - BURST_MS);
    double spareWorkMs = (1 - 2 * RESERVE) * LOAD_WINDOW_MS - recentWorkMs;
    return new Admission(
        paceMs,
        paceMs > 0 || spareWorkMs <= 0 ? 0 : (int) Math.ceil(spareWorkMs / (JOIN_WEIGHT * costMs)),
        Math.pow(JOIN_SHARE_DIVISOR, -refusalQueueMs / BURST_MS));
  }
}
