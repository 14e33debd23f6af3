package com.sowatch.core.member;

import com.sowatch.core.hint.HintQueue;
import com.sowatch.core.index.ServerIndex;
import com.sowatch.core.lease.ClaimBroker;
import com.sowatch.core.lease.Lease;
import com.sowatch.core.lease.LeaseLedger;
import com.sowatch.core.ranking.Ranker;
import com.sowatch.protocol.Cadence;
import com.sowatch.protocol.Capabilities;
import com.sowatch.protocol.Demand;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Timing;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the longest time until a member's next exchange. A viewer that accepts hints sends only
 * to stay listed, to refresh, and when its source's range runs out. Any other polls.
 */
public final class HeartbeatScheduler {
  /** The times of an acknowledgement. */
  public record Schedule(int intervalMs, int returnDelayMs) {}

  /** Polling viewers send earlier when a piece completes, so they typically take one piece. */
  public static final int POLLING_INTERVAL_MS = 4_500;

  /** With the first return, this fits a stamp's validity. */
  public static final int SOURCE_INTERVAL_MS = 10_000;

  public static final int JITTER_MS = 250;

  /** Within the time by which a viewer with a full buffer wants its next lease. */
  private static final int IDLE_INTERVAL_MS = 13_000;

  public static final int MAX_INTERVAL_MS = Timing.REFRESH_MS + 4 * JITTER_MS;

  /** A viewer makes an exchange a refresh if that is due within this time. */
  private static final int REFRESH_ADVANCE_MS = 1_500;

  // The earlier return delay of a source and of another viewer, and the step to the later one.
  private static final int SOURCE_RETURN_DELAY_MS = 3_800;
  private static final int VIEWER_RETURN_DELAY_MS = 11_000;
  private static final int RETURN_SPREAD_MS = 4_200;

  /** Just after the reply timeout. */
  private static final int MIN_RETURN_DELAY_MS = Timing.REPLY_TIMEOUT_MS + 200;

  /** By then, a source has returned after one lost heartbeat. */
  public static final int MAX_SOURCE_SILENCE_MS =
      SOURCE_INTERVAL_MS + MIN_RETURN_DELAY_MS + 2 * JITTER_MS;

  /** With fewer pieces to spare at its source, a polling viewer needs the next range extension. */
  private static final int IDLE_SPARE_PIECE_COUNT = 5;

  // How long before its turn a viewer asks for the first piece that its source has not reported.
  private static final int MIN_RANGE_ADVANCE_MS = 4_900;
  private static final int MAX_RANGE_ADVANCE_MS = 12_000;

  /** With this delay, a source still stays listed through one lost heartbeat. */
  private static final int MAX_STANDBY_DELAY_MS = 4_000;

  private final Ranker ranker;
  private final ServerIndex servers;
  private final HintQueue hints;
  private final RandomGenerator random;
  private int standbyDelayMs;

  public HeartbeatScheduler(
      Ranker ranker, ServerIndex servers, HintQueue hints, RandomGenerator random) {
    this.hints = hints;
    this.servers = servers;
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

  /**
   * Chooses when {@code member} sends next, and records when it will have failed to. Call it after
   * the ranker has answered the exchange's demand.
   *
   * @param isSettled false if the member has to send again for a list or to be listed
   */
  public Schedule scheduleExchange(
      Member member, Exchange exchange, boolean isSettled, int shardCount, int paceMs, long nowMs) {
    boolean isSource = exchange.offer() != null;
    Demand demand = exchange.demand();
    if (demand != null) {
      markFollowedSources(member, demand, nowMs);
    }
    int jitterMs = random.nextInt(-JITTER_MS, JITTER_MS + 1);
    int intervalMs = POLLING_INTERVAL_MS + jitterMs + (demand == null ? standbyDelayMs : 0);
    boolean acceptsHints =
        exchange.hasCapability(Capabilities.HINTS) && member.path.isOriginAddressProved();
    if (member.isServer) {
      intervalMs = findServerIntervalMs(member, shardCount) + jitterMs;
    } else if (isSettled && acceptsHints && !exchange.isCopier()) {
      int longMs = findLongIntervalMs(member, isSource, demand, nowMs);
      intervalMs = Math.max(intervalMs, longMs + (longMs > SOURCE_INTERVAL_MS ? 4 : 1) * jitterMs);
    } else if (isSettled && !isSource) {
      intervalMs = Math.max(intervalMs, findIdleMs(member, demand, nowMs));
    }
    int dueMs = Math.max(intervalMs, paceMs);
    int returnDelayMs = member.isServer ? 0 : chooseReturnDelayMs(isSource, dueMs);
    HintQueue.allowHint(member, acceptsHints && paceMs == 0 ? nowMs + intervalMs : Member.NEVER);
    if (member.supply.listableUntilMs != Member.NEVER) {
      Supply supply = member.supply;
      supply.heartbeatDueMs = nowMs + dueMs + JITTER_MS;
      // One lost heartbeat does not make a source overdue.
      supply.overdueMs =
          nowMs + dueMs + (member.isServer ? dueMs * 3 / 4 : returnDelayMs) + 2 * JITTER_MS;
      // Lost heartbeats must not leave a shard without servers. An overdue one is ranked last.
      if (!member.isServer) {
        supply.listableUntilMs = Math.min(supply.listableUntilMs, supply.overdueMs);
      }
    }
    return new Schedule(intervalMs, returnDelayMs);
  }

  /**
   * A server talks to every shard, so its interval grows with their number. In a large fleet, one
   * with slots to spare is neither needed soon after an election, nor waiting for a larger budget.
   */
  private int findServerIntervalMs(Member server, int shardCount) {
    boolean hasSpareSlots =
        2 * server.account.leased.countCells() < server.supply.budget.countCells();
    long fleetMs = hasSpareSlots ? 10L * servers.getServerCount() : 0;
    return Math.clamp(Math.max(160L * shardCount, fleetMs), 1_000, 4_000);
  }

  /**
   * If a sudden overload drops two thirds of all heartbeats, their senders return in the following
   * intervals, evenly and sources first. See journal/return-times.md.
   *
   * @param dueMs the time until the next exchange
   */
  private int chooseReturnDelayMs(boolean isSource, int dueMs) {
    // A source that can stay listed until its first return does.
    if (isSource
        && dueMs > POLLING_INTERVAL_MS + JITTER_MS
        && dueMs <= SOURCE_INTERVAL_MS + JITTER_MS) {
      return dueMs < 2 * POLLING_INTERVAL_MS ? SOURCE_RETURN_DELAY_MS : MIN_RETURN_DELAY_MS;
    }
    int delayMs = isSource ? SOURCE_RETURN_DELAY_MS : VIEWER_RETURN_DELAY_MS;
    return random.nextBoolean() ? delayMs : delayMs + RETURN_SPREAD_MS;
  }

  /** Returns how long a viewer that accepts hints has nothing to gain from an exchange. */
  private int findLongIntervalMs(
      Member viewer, boolean isSource, @Nullable Demand demand, long nowMs) {
    long limitMs = isSource ? SOURCE_INTERVAL_MS : Timing.REFRESH_MS;
    if (isSource && nowMs < viewer.supply.followedUntilMs) {
      limitMs = 0;
    }
    if (demand == null) {
      return viewer.account.leases.length == 0 ? (int) Math.min(limitMs, IDLE_INTERVAL_MS) : 0;
    }
    long refreshMs = Long.MAX_VALUE;
    for (Lease lease : viewer.account.leases) {
      if (lease.isOfCurrentIncarnation()) {
        limitMs = Math.min(limitMs, findLeaseLimitMs(lease, demand, nowMs));
        refreshMs = lease.isRetired ? refreshMs : Math.min(refreshMs, findRefreshMs(lease, nowMs));
      }
    }
    if (limitMs <= 0 || refreshMs <= 0 || refreshMs == Long.MAX_VALUE) {
      return 0;
    }
    // Equal steps end at the refresh.
    long stepCount = Math.max(1, Math.ceilDiv(refreshMs - REFRESH_ADVANCE_MS, limitMs));
    return (int) Math.min(limitMs, refreshMs / stepCount);
  }

  /** Returns the time within which the shard must hear from the viewer of {@code lease}. */
  private long findLeaseLimitMs(Lease lease, Demand demand, long nowMs) {
    Member source = lease.source;
    if (source.isServer) {
      return Long.MAX_VALUE;
    }
    if (lease.isRetired || lease.isBridge()) {
      // Only an exchange frees the slot.
      return source.claims.claim != null || ranker.isContended(source) ? 0 : Long.MAX_VALUE;
    }
    if (!source.isListable(nowMs)) {
      // After an election, the source has not been heard yet.
      return SOURCE_INTERVAL_MS;
    }
    return lease.isForPlayback() ? findCoveredMs(source, demand) : Long.MAX_VALUE;
  }

  /** Makes the playing sources that {@code viewer} is close behind report their pieces sooner. */
  private void markFollowedSources(Member viewer, Demand demand, long nowMs) {
    for (Lease lease : viewer.account.leases) {
      Member source = lease.source;
      if (lease.isForPlayback() && source.watchedTitleId == demand.titleId()) {
        long coveredMs = findCoveredMs(source, demand);
        if (coveredMs < SOURCE_INTERVAL_MS + JITTER_MS) {
          if (nowMs >= source.supply.followedUntilMs
              && source.supply.heartbeatDueMs > nowMs + coveredMs) {
            hints.addHint(source, nowMs);
          }
          source.supply.followedUntilMs = nowMs + SOURCE_INTERVAL_MS + POLLING_INTERVAL_MS;
        }
      }
    }
  }

  /** Returns when the viewer must ask for what follows the pieces that {@code peer} holds. */
  private static long findCoveredMs(Member peer, Demand demand) {
    long pieceCount =
        peer.findEndPiece(demand.titleId(), demand.firstPiece()) - demand.firstPiece();
    Cadence cadence = demand.cadence();
    if (cadence == null) {
      return pieceCount * Timing.PIECE_DEADLINE_MS / demand.slotCount();
    }
    return cadence.startMs()
        + pieceCount * cadence.intervalMs()
        - Math.clamp(cadence.startMs(), MIN_RANGE_ADVANCE_MS, MAX_RANGE_ADVANCE_MS);
  }

  private static long findRefreshMs(Lease lease, long nowMs) {
    return lease.expiryMs - LeaseLedger.CHARGED_MS + Timing.REFRESH_MS - nowMs;
  }

  /** Returns how long a polling viewer that is no source can skip its polls, or 0. */
  private int findIdleMs(Member viewer, @Nullable Demand demand, long nowMs) {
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
      idleMs = Math.min(idleMs, findRefreshMs(lease, nowMs));
    }
    return (int) Math.max(0, idleMs);
  }
}
