package com.sowatch.client.logic;

import com.sowatch.protocol.Stamp;

/**
 * Finds when a shard decided a reply, on the viewer's clock. A reply's arrival says little, since a
 * commit or a queue delays it after the decision. Its stamp has the leader's time instead, and the
 * exchange that has reached the leader fastest relates the two clocks.
 */
final class DecisionClock {
  /** The estimate follows clocks whose rates differ by up to one part in this many. */
  private static final int DRIFT_DIVISOR = 500;

  /** Later than any reply's arrival. */
  private static final long UNKNOWN_MS = Long.MAX_VALUE / 2;

  private int shardId = -1;
  private long term;
  private long sampledMs;

  /** The leader's clock minus the viewer's, too high by the shortest way to the leader. */
  private long offsetMs;

  /**
   * Returns the time of the decision less that shortest way; at least {@code firstSentMs}. The
   * first exchange of a new term has usually been repeated or held, so its result is {@link
   * #UNKNOWN_MS}.
   */
  long recordStamp(int newShardId, Stamp stamp, long firstSentMs) {
    long sampleMs = stamp.timeMs() - firstSentMs;
    boolean isNewTerm = newShardId == shardId && stamp.term() != term;
    boolean isSameClock = newShardId == shardId && !isNewTerm;
    long driftMs = Math.max(0, firstSentMs - sampledMs) / DRIFT_DIVISOR;
    offsetMs = isSameClock ? Math.min(sampleMs, offsetMs + driftMs) : sampleMs;
    shardId = newShardId;
    term = stamp.term();
    sampledMs = firstSentMs;
    return isNewTerm ? UNKNOWN_MS : stamp.timeMs() - offsetMs;
  }
}
