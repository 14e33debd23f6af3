package com.sowatch.core.assignment;

import static com.sowatch.core.flat.Rows.NEVER;
import static com.sowatch.core.flat.Rows.NONE;

import com.sowatch.core.hint.HintQueue;
import com.sowatch.core.index.ServerIndex;
import com.sowatch.core.lease.Availability;
import com.sowatch.core.lease.Claims;
import com.sowatch.core.lease.Leases;
import com.sowatch.core.lease.SlotAccounts;
import com.sowatch.core.member.Holdings;
import com.sowatch.core.member.Members;
import com.sowatch.core.member.Supplies;
import com.sowatch.core.ranking.Ranker;
import com.sowatch.core.reachability.Paths;
import com.sowatch.core.state.MemberTables;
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

  /** A woken peer stays listed through a repeated heartbeat, but not until its first return. */
  private static final int CACHE_INTERVAL_MS = 13_000;

  public static final int JITTER_MS = 250;

  /** Within the time by which a viewer with a full buffer wants its next lease. */
  private static final int IDLE_INTERVAL_MS = 13_000;

  public static final int MAX_INTERVAL_MS = Timing.REFRESH_MS + 4 * JITTER_MS;

  /** A refresh may be this late, if that saves an exchange. */
  private static final int REFRESH_DELAY_MS = 1_000;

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

  private final Members members;
  private final Holdings holdings;
  private final Supplies supplies;
  private final Paths paths;
  private final SlotAccounts slots;
  private final Leases leases;
  private final Claims claims;
  private final Availability availability;
  private final HintQueue hints;
  private final Ranker ranker;
  private final ServerIndex servers;
  private final RandomGenerator random;
  private final IntervalSpreader sourceSpreader = new IntervalSpreader(SOURCE_INTERVAL_MS);
  private final IntervalSpreader viewerSpreader = new IntervalSpreader(Timing.REFRESH_MS);
  private int standbyDelayMs;

  public HeartbeatScheduler(
      MemberTables tables, Ranker ranker, ServerIndex servers, RandomGenerator random) {
    members = tables.members;
    holdings = tables.holdings;
    supplies = tables.supplies;
    paths = tables.paths;
    slots = tables.slots;
    leases = tables.leases;
    claims = tables.claims;
    availability = tables.availability;
    hints = tables.hints;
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
      int member, Exchange exchange, boolean isSettled, int shardCount, int paceMs, long nowMs) {
    boolean isSource = exchange.offer() != null && paths.getReachability(member).canUpload();
    Demand demand = exchange.demand();
    if (demand != null) {
      markFollowedSources(member, demand, nowMs);
    }
    int jitterMs = random.nextInt(-JITTER_MS, JITTER_MS + 1);
    int intervalMs = POLLING_INTERVAL_MS + jitterMs + (demand == null ? standbyDelayMs : 0);
    boolean acceptsHints =
        exchange.hasCapability(Capabilities.HINTS) && paths.isOriginAddressProved(member);
    if (members.isServer(member)) {
      intervalMs = findServerIntervalMs(member, shardCount) + jitterMs;
    } else if (isSettled && acceptsHints && !exchange.isCopier()) {
      int maxMs = isSource ? findSourceIntervalMs(member, exchange, nowMs) : Timing.REFRESH_MS;
      int longMs = findLongIntervalMs(member, maxMs, demand, nowMs);
      if (longMs == maxMs
          && paceMs == 0
          && (maxMs == SOURCE_INTERVAL_MS || maxMs == Timing.REFRESH_MS)) {
        longMs =
            (maxMs == SOURCE_INTERVAL_MS ? sourceSpreader : viewerSpreader).takeIntervalMs(nowMs);
      }
      intervalMs =
          Math.max(
              intervalMs, longMs + (longMs > SOURCE_INTERVAL_MS && !isSource ? 4 : 1) * jitterMs);
    } else if (isSettled && !isSource && reportsNeeds(exchange)) {
      // No hint can reach it: it uses HTTPS, or has not echoed this leader's stamp.
      int longMs = findLongIntervalMs(member, Timing.REFRESH_MS, demand, nowMs);
      intervalMs = Math.max(intervalMs, Math.min(longMs, IDLE_INTERVAL_MS) + jitterMs);
    } else if (isSettled && !isSource) {
      intervalMs = Math.max(intervalMs, findIdleMs(member, demand, nowMs));
    }
    int dueMs = Math.max(intervalMs, paceMs);
    boolean isHintable = acceptsHints && paceMs == 0;
    int returnDelayMs =
        members.isServer(member) ? 0 : chooseReturnDelayMs(isSource, isHintable, dueMs);
    hints.allowHint(member, isHintable ? nowMs + intervalMs : NEVER);
    if (supplies.getListableUntilMs(member) != NEVER) {
      // One lost heartbeat does not make a source overdue.
      int graceMs = members.isServer(member) ? dueMs * 3 / 4 : returnDelayMs;
      long overdueMs = nowMs + dueMs + graceMs + 2 * JITTER_MS;
      supplies.expectHeartbeat(member, nowMs + dueMs + JITTER_MS, overdueMs);
      // Lost heartbeats must not leave a shard without servers. An overdue one is ranked last.
      if (!members.isServer(member)) {
        supplies.shortenListing(member, overdueMs);
      }
    }
    return new Schedule(intervalMs, returnDelayMs);
  }

  /**
   * Returns the longest interval that the viewers of {@code peer} allow. One without a lease that
   * reports a load, usually for its cached titles, is listed only after each of its refreshes. See
   * journal/woken-links.md.
   */
  private int findSourceIntervalMs(int peer, Exchange exchange, long nowMs) {
    if (supplies.isFollowed(peer, nowMs)) {
      return 0;
    }
    if (exchange.wakeShardId() == null) {
      return !slots.isLeased(peer) && supplies.getLoadPercent(peer) > 0
          ? Timing.REFRESH_MS
          : SOURCE_INTERVAL_MS;
    }
    return slots.isLeased(peer) && standbyDelayMs == 0 ? CACHE_INTERVAL_MS : SOURCE_INTERVAL_MS;
  }

  /** Returns whether a viewer sends early when it has a need, so that polls only find upgrades. */
  private static boolean reportsNeeds(Exchange exchange) {
    return exchange.hasCapability(Capabilities.HINTS) && exchange.echo().term() != 0;
  }

  /**
   * A server talks to every shard, so its interval grows with their number. In a large fleet, one
   * with slots to spare is neither needed soon after an election, nor waiting for a larger budget.
   */
  private int findServerIntervalMs(int server, int shardCount) {
    boolean hasSpareSlots = 2 * slots.countSpareCells(server) > slots.countBudgetCells(server);
    long fleetMs = hasSpareSlots ? 10L * servers.getServerCount() : 0;
    return Math.clamp(Math.max(160L * shardCount, fleetMs), 1_000, 4_000);
  }

  /**
   * If a sudden overload drops two thirds of all heartbeats, their senders return in the following
   * intervals, evenly and sources first. See journal/return-times.md.
   *
   * @param dueMs the time until the next exchange
   */
  private int chooseReturnDelayMs(boolean isSource, boolean isHintable, int dueMs) {
    // A long interval leaves little of a stamp or a lease.
    if (isHintable && dueMs >= Timing.MIN_SPARSE_INTERVAL_MS) {
      return MIN_RETURN_DELAY_MS;
    }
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
  private int findLongIntervalMs(int viewer, int maxMs, @Nullable Demand demand, long nowMs) {
    if (demand == null) {
      return leases.getFirst(viewer) == NONE ? Math.min(maxMs, IDLE_INTERVAL_MS) : 0;
    }
    long limitMs = maxMs;
    long refreshMs = Long.MAX_VALUE;
    for (int lease = leases.getFirst(viewer); lease != NONE; lease = leases.getNext(lease)) {
      if (leases.isOfCurrentIncarnation(lease)) {
        limitMs = Math.min(limitMs, findLeaseLimitMs(lease, demand, nowMs));
        refreshMs =
            leases.isRetired(lease) ? refreshMs : Math.min(refreshMs, findRefreshMs(lease, nowMs));
      }
    }
    if (limitMs <= 0 || refreshMs <= 0 || refreshMs == Long.MAX_VALUE) {
      return 0;
    }
    return (int) Math.min(limitMs, refreshMs + REFRESH_DELAY_MS);
  }

  /** Returns the time within which the shard must hear from the viewer of {@code lease}. */
  private long findLeaseLimitMs(int lease, Demand demand, long nowMs) {
    int source = leases.getSource(lease);
    if (members.isServer(source)) {
      // Peers come within reach as their ranges grow, which starts no search.
      return ranker.isInLockstep() ? 0 : Long.MAX_VALUE;
    }
    if (!availability.isListable(source, nowMs)) {
      // The source is between two exchanges, or has not been heard since an election.
      return leases.isRetired(lease) ? Long.MAX_VALUE : SOURCE_INTERVAL_MS;
    }
    if (leases.isRetired(lease) || leases.isBridge(lease)) {
      // Only an exchange frees the slot.
      return leases.isOnRelay(lease)
              || supplies.isAwaited(source)
              || claims.wasClaimed(source)
              || ranker.isContended(source)
          ? 0
          : Long.MAX_VALUE;
    }
    return leases.isForPlayback(lease) ? findCoveredMs(source, demand) : Long.MAX_VALUE;
  }

  /** Makes the playing sources that {@code viewer} is close behind report their pieces sooner. */
  private void markFollowedSources(int viewer, Demand demand, long nowMs) {
    for (int lease = leases.getFirst(viewer); lease != NONE; lease = leases.getNext(lease)) {
      int source = leases.getSource(lease);
      if (leases.isForPlayback(lease) && members.getWatchedTitleId(source) == demand.titleId()) {
        long coveredMs = findCoveredMs(source, demand);
        if (coveredMs < SOURCE_INTERVAL_MS + JITTER_MS) {
          if (!supplies.isFollowed(source, nowMs)
              && supplies.getHeartbeatDueMs(source) > nowMs + coveredMs) {
            hints.addHint(source, nowMs);
          }
          supplies.setFollowedUntilMs(source, nowMs + SOURCE_INTERVAL_MS + POLLING_INTERVAL_MS);
        }
      }
    }
  }

  /** Returns when the viewer must ask for what follows the pieces that {@code peer} holds. */
  private long findCoveredMs(int peer, Demand demand) {
    long pieceCount =
        (long) holdings.findEndPiece(peer, demand.titleId(), demand.firstPiece())
            - demand.firstPiece();
    Cadence cadence = demand.cadence();
    if (cadence == null) {
      return pieceCount * Timing.PIECE_DEADLINE_MS / demand.slotCount();
    }
    return cadence.startMs()
        + pieceCount * cadence.intervalMs()
        - Math.clamp(cadence.startMs(), MIN_RANGE_ADVANCE_MS, MAX_RANGE_ADVANCE_MS);
  }

  private long findRefreshMs(int lease, long nowMs) {
    return leases.getExpiryMs(lease) - LeaseLedger.CHARGED_MS + Timing.REFRESH_MS - nowMs;
  }

  /** Returns how long a polling viewer that is no source can skip its polls, or 0. */
  private int findIdleMs(int viewer, @Nullable Demand demand, long nowMs) {
    if (demand == null) {
      return leases.getFirst(viewer) == NONE ? IDLE_INTERVAL_MS : 0;
    }
    if (leases.countLeases(viewer) != demand.slotCount() || claims.hasActiveClaim(viewer, nowMs)) {
      return 0;
    }
    long idleMs = IDLE_INTERVAL_MS;
    for (int lease = leases.getFirst(viewer); lease != NONE; lease = leases.getNext(lease)) {
      if (leases.isRetired(lease)
          || members.isServer(leases.getSource(lease))
          || !availability.isListable(leases.getSource(lease), nowMs)
          || ranker.findEndPiece(leases.getSource(lease))
              < demand.getEndPiece() + IDLE_SPARE_PIECE_COUNT
          || ranker.scoreSource(leases.getSource(lease)) > Ranker.COSTLY_SCORE) {
        return 0;
      }
      idleMs = Math.min(idleMs, findRefreshMs(lease, nowMs));
    }
    return (int) Math.max(0, idleMs);
  }
}
