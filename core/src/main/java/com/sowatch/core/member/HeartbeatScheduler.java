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

  /** With this delay, a source still stays listed through one lost heartbeat. */
  private static final int MAX_STANDBY_DELAY_MS = 4_000;

  private final Ranker ranker;
  private final RandomGenerator random;
  private int standbyDelayMs;

  public HeartbeatScheduler(Ranker ranker, RandomGenerator random) {
    this.ranker = ranker;
    this.random = random;
  }

  /**
   * Sets the length of the pacer's queue. It slows the peers without a demand first, since viewers
   * whose next join is refused stay as such. See journal/bugs/K15.md.
   */
  public void setQueueMs(int queueMs) {
    standbyDelayMs = Math.min(2 * queueMs, MAX_STANDBY_DELAY_MS);
  }

  /** Returns what an overload adds to the interval of a peer without a demand. */
  public int getStandbyDelayMs() {
    return standbyDelayMs;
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
