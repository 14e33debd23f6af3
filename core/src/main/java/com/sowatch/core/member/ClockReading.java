package com.sowatch.core.member;

/**
 * Relates the stamps of another leadership of a shard to this process's clock. It is never stored,
 * because that clock does not survive a restart.
 *
 * @param localMs this process's time before it asked the leader of {@code term} for its time
 * @param leaderMs that leader's answer
 */
public record ClockReading(long term, long leaderMs, long localMs) {
  /**
   * Returns a local time that is no later than the leader's {@code stampMs}. It does not
   * extrapolate beyond the reading, which would add the error of a second clock's drift.
   */
  long toEarliestLocalMs(long stampMs) {
    return localMs - (leaderMs - Math.clamp(stampMs, Long.MIN_VALUE / 4, leaderMs));
  }
}
