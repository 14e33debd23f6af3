package com.sowatch.core.member;

import com.sowatch.core.lease.ClaimBroker;
import com.sowatch.core.lease.Lease;
import com.sowatch.core.lease.LeaseLedger;
import com.sowatch.core.ranking.Ranker;
import com.sowatch.protocol.Demand;
import com.sowatch.protocol.Timing;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Chooses the longest time until a member's next exchange. */
public final class HeartbeatScheduler {
  /** Viewers send earlier when a piece completes, so the typical interval is one piece. */
  public static final int VIEWER_INTERVAL_MS = 4_500;

  public static final int JITTER_MS = 250;

  /** Within a stamp's validity, so that a viewer that becomes a source has a fresh echo. */
  public static final int IDLE_INTERVAL_MS = 13_000;

  /** With fewer pieces to spare at its source, a viewer needs the next range extension. */
  private static final int IDLE_SPARE_PIECE_COUNT = 5;

  private final Ranker ranker;
  private final RandomGenerator random;

  public HeartbeatScheduler(Ranker ranker, RandomGenerator random) {
    this.ranker = ranker;
    this.random = random;
  }

  /**
   * Returns the silence after which a source is overdue: one lost heartbeat, which the source
   * repeats after three quarters of {@code intervalMs}, does not suffice.
   */
  public static int computeOverdueMs(int intervalMs) {
    return intervalMs + intervalMs * 3 / 4 + 2 * JITTER_MS;
  }

  /** A server talks to every shard, so its interval grows with their number. */
  public int chooseIntervalMs(Member member, int shardCount) {
    int meanMs = member.isServer ? Math.clamp(shardCount * 160L, 1_000, 4_000) : VIEWER_INTERVAL_MS;
    return meanMs + random.nextInt(-JITTER_MS, JITTER_MS + 1);
  }

  /**
   * Returns how long a viewer that is no source has nothing to gain from an exchange, or 0. Call it
   * after the ranker has answered {@code demand}.
   */
  public int findIdleMs(Member viewer, @Nullable Demand demand, long nowMs) {
    if (demand == null) {
      return viewer.account.leases.length == 0 ? IDLE_INTERVAL_MS : 0;
    }
    if (viewer.account.leases.length != demand.slotCount()
        || ClaimBroker.hasActiveClaim(viewer, nowMs)) {
      return 0;
    }
    long idleMs = IDLE_INTERVAL_MS;
    for (Lease lease : viewer.account.leases) {
      if (lease.isRetired
          || lease.source.isServer
          || !lease.source.isListable(nowMs)
          || ranker.findEndPiece(lease.source) < demand.getEndPiece() + IDLE_SPARE_PIECE_COUNT
          || ranker.scoreSource(lease.source) > Ranker.COSTLY_SCORE) {
        return 0;
      }
      long renewedMs = lease.expiryMs - LeaseLedger.CHARGED_MS;
      idleMs = Math.min(idleMs, renewedMs + Timing.REFRESH_MS - nowMs);
    }
    return (int) Math.max(0, idleMs);
  }
}
