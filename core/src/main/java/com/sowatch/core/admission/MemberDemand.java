package com.sowatch.core.admission;

import com.sowatch.protocol.Timing;

/** What the admitted members send, or will send once an outage has ended. */
final class MemberDemand {
  /** Polling viewers send this much sooner than their interval, when a piece completes. */
  private static final int EARLY_MS = 500;

  private static final int SNAPSHOT_INTERVAL_MS = 3_000;

  /** Once half of the members are back from an outage, the others follow within this time. */
  private static final int RETURN_MS = 20_000;

  /** Members that are silent for longer have left, or their shard has moved. */
  private static final int MAX_OUTAGE_MS = 60_000;

  private final MovingRate intervalCounts = new MovingRate(10_000);
  private final MovingRate intervalSumsMs = new MovingRate(10_000);
  private final MovingRate recentRate = new MovingRate(1_000);
  private final MovingRate meanRate = new MovingRate(10_000);

  // Two snapshots of the mean rate. The earlier precedes any outage that has just been noticed.
  private double earlierRate;
  private double laterRate;
  private long snapshotMs = Long.MIN_VALUE / 2;

  private double returningRate;
  private long outageStartMs;
  private long returnEndMs;

  void addSample(TrafficSample sample, boolean isPaced, long elapsedMs, long nowMs) {
    intervalCounts.addEvents(sample.intervalCount, elapsedMs);
    intervalSumsMs.addEvents(sample.intervalSumMs, elapsedMs);
    int memberCount = sample.exchangeCount - sample.admittedJoinCount - sample.refusedJoinCount;
    recentRate.addEvents(memberCount, elapsedMs);
    meanRate.addEvents(memberCount, elapsedMs);
    if (returningRate == 0 && !isPaced && recentRate.getPerSecond() < earlierRate / 4) {
      returningRate = earlierRate;
      outageStartMs = nowMs;
    }
    if (returningRate > 0) {
      if (recentRate.getPerSecond() < returningRate / 2 && nowMs < outageStartMs + MAX_OUTAGE_MS) {
        returnEndMs = nowMs + RETURN_MS;
      }
      returningRate += sample.admittedJoinCount * 1_000 / getRoundMs();
      returningRate = nowMs < returnEndMs ? returningRate : 0;
    }
    if (nowMs >= snapshotMs + SNAPSHOT_INTERVAL_MS) {
      snapshotMs = nowMs;
      earlierRate = laterRate;
      laterRate = meanRate.getPerSecond();
    }
  }

  /** Returns the time in which each viewer sends about once, unless it is paced. */
  double getRoundMs() {
    double intervalMs = intervalSumsMs.getCount() / Math.max(1, intervalCounts.getCount());
    return Math.max(Timing.PIECE_DEADLINE_MS, intervalMs - EARLY_MS);
  }

  /** Returns the exchanges a second to expect after a current outage, or 0 without one. */
  double getReturningRate() {
    return returningRate;
  }
}
