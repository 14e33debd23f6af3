package com.sowatch.core.admission;

/**
 * A token bucket for the joins that pass while a packet limit is unproven. The usual joins leave it
 * full, and a crowd empties it before it reaches a limit, and while it waits. See
 * journal/bugs/core-3.md.
 */
final class JoinReserve {
  /** The tokens for each poll: several times the usual joins, and a third of a crowd's. */
  private static final double TOKENS_PER_POLL = 0.05;

  /** The bucket holds one second of these polls, which is about a fifth of the viewers. */
  private final MovingRate polls = new MovingRate(20_000);

  private double tokenCount;
  private long updatedMs;

  JoinReserve(long nowMs) {
    updatedMs = nowMs;
  }

  /** {@code pollsPerExchange} scales the load to what the viewers would send if they all polled. */
  void addSample(TrafficSample sample, double pollsPerExchange, boolean isRefilling, long nowMs) {
    long elapsedMs = Math.max(0, nowMs - updatedMs);
    updatedMs += elapsedMs;
    if (isRefilling) {
      double pollCount = pollsPerExchange * sample.exchangeCount;
      polls.addEvents(pollCount, elapsedMs);
      tokenCount += TOKENS_PER_POLL * pollCount;
    }
    int joinCount = sample.admittedJoinCount + sample.refusedJoinCount;
    tokenCount = Math.clamp(tokenCount - joinCount, 0, polls.getPerSecond());
  }

  /** Returns {@code admission} with the joins that the tokens allow. The pace stays. */
  Admission addJoins(Admission admission) {
    return new Admission(
        admission.paceMs(),
        admission.paceStepMs(),
        Math.max(admission.joinAllowance(), (int) tokenCount),
        Math.max(admission.joinsPerSecond(), TOKENS_PER_POLL * tokenCount),
        admission.utilization(),
        admission.queueMs());
  }
}
