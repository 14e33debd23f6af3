package com.sowatch.core.assignment;

import com.sowatch.core.flat.LongColumn;
import com.sowatch.core.flat.Rows;
import com.sowatch.core.member.MemberLayout;
import com.sowatch.protocol.Timing;

/**
 * Predicts when a peer's viewers will renew its leases, which needs the peer to be listable. A peer
 * that sends just before each renewal needs half as many heartbeats as one that is always listable.
 * See journal/woken-links.md.
 */
final class RenewalTimes {
  // The ages of a list between which its viewer asks for the next.
  static final int MIN_RENEWAL_AGE_MS = Timing.REFRESH_MS - 1_000;
  private static final int MAX_RENEWAL_AGE_MS = Timing.REFRESH_MS + 2_000;

  /** Time to repeat a lost heartbeat before the renewal. */
  static final int HEARTBEAT_ADVANCE_MS = 1_000;

  private static final int MAX_AGE_SECONDS = MAX_RENEWAL_AGE_MS / 1_000;

  /** Bit {@code s % 64} is set if a list has named the peer in second {@code s}. */
  private static final LongColumn LISTED_SECONDS = MemberLayout.RENEWAL_TIMES.addLong();

  private final Rows rows;

  RenewalTimes(Rows rows) {
    this.rows = rows;
  }

  void recordListing(int peer, long nowMs) {
    rows.set(peer, LISTED_SECONDS, rows.get(peer, LISTED_SECONDS) | (1L << toSecond(nowMs)));
  }

  /**
   * Returns the longest interval with which {@code peer} is listable at each renewal, or 0 if none
   * is expected. Call for each exchange of the peer, since it also forgets old listings.
   */
  int findIntervalMs(int peer, long listableUntilMs, boolean isAligned, long nowMs) {
    long firstSecond = toSecond(nowMs) - MAX_AGE_SECONDS;
    long seconds =
        Long.rotateRight(rows.get(peer, LISTED_SECONDS), (int) firstSecond)
            & ((2L << MAX_AGE_SECONDS) - 1);
    rows.set(peer, LISTED_SECONDS, Long.rotateLeft(seconds, (int) firstSecond));
    long uncoveredMs = Long.MAX_VALUE;
    long coveredMs = Long.MAX_VALUE;
    for (; seconds != 0; seconds &= seconds - 1) {
      long listedMs = 1_000 * (firstSecond + Long.numberOfTrailingZeros(seconds));
      long delayMs = listedMs + MIN_RENEWAL_AGE_MS - HEARTBEAT_ADVANCE_MS - nowMs;
      if (listedMs + MAX_RENEWAL_AGE_MS >= listableUntilMs) {
        uncoveredMs = Math.min(uncoveredMs, delayMs);
      } else if (delayMs > -2_000) {
        coveredMs = Math.min(coveredMs, delayMs);
      }
    }
    int maxMs = HeartbeatScheduler.MAX_INTERVAL_MS;
    if (!isAligned) {
      return (int) Math.min(uncoveredMs, Timing.REFRESH_MS);
    }
    if (uncoveredMs != Long.MAX_VALUE) {
      return (int) uncoveredMs;
    }
    if (coveredMs == Long.MAX_VALUE) {
      return 0;
    }
    // If the leader changes between a heartbeat and a renewal, the viewer loses the peer.
    return (int)
        (coveredMs >= HeartbeatScheduler.POLLING_INTERVAL_MS
            ? coveredMs
            : Math.min(coveredMs + Timing.REFRESH_MS, maxMs));
  }

  private static long toSecond(long timeMs) {
    return Math.floorDiv(timeMs, 1_000);
  }
}
