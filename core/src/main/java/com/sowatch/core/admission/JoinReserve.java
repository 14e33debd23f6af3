package com.sowatch.core.admission;

/**
 * A token bucket for the joins that pass while a packet limit is unproven. The usual joins leave it
 * full, and a crowd empties it before it reaches a limit, and while it waits. See
 * journal/bugs/core-3.md.
 */
final class JoinReserve {
  /** The tokens for each exchange: several times the usual joins, and a third of a crowd's. */
  private static final double TOKENS_PER_EXCHANGE = 0.05;

  /** The bucket holds one second of this rate, which is about a fifth of the viewers. */
  private final MovingRate exchanges = new MovingRate(20_000);

  private double tokenCount;
  private long updatedMs;

  JoinReserve(long nowMs) {
    updatedMs = nowMs;
  }

  void addSample(TrafficSample sample, boolean isRefilling, long nowMs) {
    long elapsedMs = Math.max(0, nowMs - updatedMs);
    updatedMs += elapsedMs;
    if (isRefilling) {
      exchanges.addEvents(sample.exchangeCount, elapsedMs);
      tokenCount += TOKENS_PER_EXCHANGE * sample.exchangeCount;
    }
    int joinCount = sample.admittedJoinCount + sample.refusedJoinCount;
    tokenCount = Math.clamp(tokenCount - joinCount, 0, exchanges.getPerSecond());
  }

  /** Returns {@code admission} with the joins that the tokens allow. The pace stays. */
  Admission addJoins(Admission admission) {
    return new Admission(
        admission.paceMs(),
        admission.paceStepMs(),
        Math.max(admission.joinAllowance(), (int) tokenCount),
        Math.max(admission.joinsPerSecond(), TOKENS_PER_EXCHANGE * tokenCount),
        admission.utilization(),
        admission.queueMs());
  }
}
