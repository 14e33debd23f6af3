package com.sowatch.core.member;

import static com.sowatch.core.flat.Rows.NEVER;

import com.sowatch.core.flat.Rows;
import com.sowatch.core.flat.TimeColumn;

/**
 * Limits, over all peers of a shard, the work that is proportional to the size of a large record.
 * The limit on a sender's exchanges bounds only the work for ordinary records.
 */
public final class LargeRecordLimiter {
  /** A device usually has a few ranges in a shard. */
  public static final int MAX_ORDINARY_RANGE_COUNT = 256;

  public static final int RANGES_PER_MS = 100;

  /** A peer with a large record that sends more often yields to those that do not. */
  public static final int SPACING_MS = 2_000;

  private static final int BURST_MS = 2_000;

  /** One peer's rate: what an ordinary record costs at the limit on exchanges. */
  private static final int PEER_RANGES_PER_MS = 5;

  /** Lets a peer report the largest record without a pause. */
  private static final int PEER_BURST_MS = 30_000;

  // The generic cell rate algorithm's state, for one peer and for all.
  private static final TimeColumn CHARGED_UNTIL_MS = MemberLayout.LARGE_RECORD_LIMITER.addTime();
  private long chargedUntilMs = NEVER;

  private final Rows rows;

  public LargeRecordLimiter(Rows rows) {
    this.rows = rows;
  }

  /**
   * Charges an exchange to its sender's rate and the shared one; returns false if over either.
   *
   * @param elapsedMs the time since the peer's previous exchange
   */
  public boolean tryChargeExchange(int peer, int rangeCount, long elapsedMs, long nowMs) {
    if (rangeCount <= MAX_ORDINARY_RANGE_COUNT) {
      return true;
    }
    long peerMs = rows.get(peer, CHARGED_UNTIL_MS);
    if (peerMs > nowMs + PEER_BURST_MS
        || !tryChargeRanges(rangeCount, elapsedMs >= SPACING_MS, nowMs)) {
      return false;
    }
    rows.set(peer, CHARGED_UNTIL_MS, Math.max(peerMs, nowMs) + rangeCount / PEER_RANGES_PER_MS);
    return true;
  }

  /**
   * Charges a pass over {@code rangeCount} ranges; returns false if that is over the rate.
   *
   * @param hasPriority whether to use a reserve that other passes cannot exhaust
   */
  public boolean tryChargeRanges(int rangeCount, boolean hasPriority, long nowMs) {
    if (rangeCount <= MAX_ORDINARY_RANGE_COUNT) {
      return true;
    }
    // A smaller record has a deeper reserve, so a few large ones cannot shut it out.
    int reserveMs = BURST_MS * MAX_ORDINARY_RANGE_COUNT / rangeCount + (hasPriority ? BURST_MS : 0);
    if (chargedUntilMs > nowMs + BURST_MS + reserveMs) {
      return false;
    }
    chargedUntilMs = Math.max(chargedUntilMs, nowMs) + Math.ceilDiv(rangeCount, RANGES_PER_MS);
    return true;
  }
}
