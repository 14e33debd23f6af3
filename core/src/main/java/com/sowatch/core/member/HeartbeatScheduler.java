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

  // The earlier return delay of a source and of another viewer, and the step to the later one.
  private static final int SOURCE_RETURN_DELAY_MS = 3_800;
  private static final int VIEWER_RETURN_DELAY_MS = 11_000;
  private static final int RETURN_SPREAD_MS = 4_200;

  /** By then, a source has returned after one lost heartbeat. */
  public static final int MAX_SOURCE_DELAY_MS = SOURCE_RETURN_DELAY_MS + RETURN_SPREAD_MS;

  /** With fewer pieces to spare at its source, a viewer needs the next range extension. */
  private static final int IDLE_SPARE_PIECE_COUNT = 5;

  private final Ranker ranker;
  private final RandomGenerator random;

  public HeartbeatScheduler(Ranker ranker, RandomGenerator random) {
    this.ranker = ranker;
    this.random = random;
  }

  /**
   * Returns the {@code returnDelayMs} of an acknowledgement. If a sudden overload drops two thirds
   * of all heartbeats, their senders return in the following intervals, evenly and sources first.
   * See journal/return-times.md.
   *
   * @param dueMs the time until the next exchange
   */
  public int chooseReturnDelayMs(Member member, boolean isSource, int dueMs) {
    if (member.isServer) {
      return 0;
    }
    int delayMs = isSource ? SOURCE_RETURN_DELAY_MS : VIEWER_RETURN_DELAY_MS;
    // A source that can stay listed through one loss does.
    boolean isStampShort =
        isSource && dueMs > VIEWER_INTERVAL_MS + JITTER_MS && dueMs < 2 * VIEWER_INTERVAL_MS;
    return isStampShort || random.nextBoolean() ? delayMs : delayMs + RETURN_SPREAD_MS;
  }

  /** Returns the silence after which a source is overdue: one lost heartbeat does not suffice. */
  public static int computeOverdueMs(int dueMs, int returnDelayMs) {
    return dueMs + (returnDelayMs == 0 ? dueMs * 3 / 4 : returnDelayMs) + 2 * JITTER_MS;
  }

  /** A server talks to every shard, so its interval grows with their number. */
  public int chooseIntervalMs(Member member, int shardCount) {
    int meanMs = member.isServer ? 4_000 : VIEWER_INTERVAL_MS;
    return meanMs + random.nextInt(-JITTER_MS, JITTER_MS + 1);
  }

  /** Returns how long a viewer has nothing to gain from an exchange. Call it after the ranker. */
  public int findIdleMs(Member viewer, boolean isSource, @Nullable Demand demand, long nowMs) {
    long idleMs = Timing.REFRESH_MS;
    if (isSource) {
      idleMs = nowMs < viewer.supply.followedUntilMs ? 0 : Timing.REFRESH_MS / 2;
    }
    if (demand == null) {
      return viewer.account.leases.length == 0 ? (int) idleMs : 0;
    }
    long refreshMs = Timing.REFRESH_MS;
    for (Lease lease : viewer.account.leases) {
      if (lease.isRetired) {
        continue;
      }
      if (lease.source.isServer) {
        idleMs = Math.min(idleMs, VIEWER_INTERVAL_MS);
      } else {
        long spareCount = ranker.findEndPiece(lease.source) - demand.getEndPiece();
        if (spareCount < 2) {
          lease.source.supply.followedUntilMs = nowMs + Timing.STAMP_VALIDITY_MS;
        }
        idleMs = Math.min(idleMs, spareCount * Timing.PIECE_DEADLINE_MS + VIEWER_INTERVAL_MS);
        if (ranker.scoreSource(lease.source) > Ranker.COSTLY_SCORE) {
          idleMs = Math.min(idleMs, Timing.REFRESH_MS / 2);
        }
      }
      long renewedMs = lease.expiryMs - LeaseLedger.CHARGED_MS;
      refreshMs = Math.min(refreshMs, renewedMs + Timing.REFRESH_MS - nowMs);
    }
    if (idleMs <= 0 || refreshMs <= 0 || ClaimBroker.hasActiveClaim(viewer, nowMs)) {
      return 0;
    }
    // Equal steps end at the refresh.
    return (int) (refreshMs / Math.max(1, Math.ceilDiv(refreshMs - 1_000, idleMs)));
  }
}
