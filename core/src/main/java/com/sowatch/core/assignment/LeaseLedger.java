package com.sowatch.core.assignment;

import static com.sowatch.core.flat.Rows.NONE;

import com.sowatch.core.flat.ExpiryWheel;
import com.sowatch.core.hint.HintQueue;
import com.sowatch.core.index.SwarmRegistry;
import com.sowatch.core.lease.Claims;
import com.sowatch.core.lease.EndpointLedger;
import com.sowatch.core.lease.Leases;
import com.sowatch.core.lease.RelayWindows;
import com.sowatch.core.lease.SlotAccounts;
import com.sowatch.core.member.Members;
import com.sowatch.core.member.Sessions;
import com.sowatch.core.reputation.LeaseHistories;
import com.sowatch.core.state.MemberTables;
import com.sowatch.core.table.RetentionEpoch;
import com.sowatch.protocol.HeldLease;
import com.sowatch.protocol.LeaseWindow;
import com.sowatch.protocol.Ticket;
import com.sowatch.protocol.Timing;
import com.sowatch.protocol.Usage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Grants, renews and ends leases. Grants and releases are logged, and a lease's first renewal in a
 * {@link RetentionEpoch}. A new leader counts a full lease from the latest time at which a
 * predecessor can have committed a renewal: the takeover, or the start of an epoch that the lease's
 * record predates.
 */
public final class LeaseLedger {
  public static final int CHARGED_MS = Timing.LEASE_MS + Timing.DRIFT_MARGIN_MS;

  private static final int MAX_EXPIRIES_PER_TICK = 2_000;

  /** With twice the live leases, far more than ordinary turnover leaves in {@link #expiries}. */
  private static final int MIN_PURGED_LEASE_COUNT = 10_000;

  private static final int COUNTER_BITS = 35;

  private final RelayWindows relayWindows;
  private final HintQueue hints;
  private final Members members;
  private final Sessions sessions;
  private final SlotAccounts slots;
  private final EndpointLedger endpoints;
  private final Leases leases;
  private final Claims claims;
  private final LeaseHistories histories;
  private final RetentionEpoch epoch;
  private final SwarmRegistry swarms;
  private final ExpiryWheel expiries;
  private final long termStartMs;
  private final long idPrefix;
  private long idCounter;
  private long maxLeaseCount = Long.MAX_VALUE;

  /** Call once {@code tables} has been loaded. */
  public LeaseLedger(
      int shardId, long term, MemberTables tables, SwarmRegistry swarms, long nowMs) {
    relayWindows = tables.relayWindows;
    hints = tables.hints;
    members = tables.members;
    sessions = tables.sessions;
    slots = tables.slots;
    endpoints = tables.endpoints;
    leases = tables.leases;
    claims = tables.claims;
    histories = tables.histories;
    epoch = tables.epoch;
    this.swarms = swarms;
    expiries = new ExpiryWheel(leases.getRows(), nowMs);
    termStartMs = nowMs;
    // A source tells its leases apart by id, so ids are unique across shards and recent terms.
    idPrefix = ((long) shardId << Ticket.SHARD_ID_SHIFT) | ((term & 0xffff) << COUNTER_BITS);
    for (int lease = NONE + 1; lease <= leases.getCount(); lease++) {
      if (leases.getId(lease) >>> COUNTER_BITS == idPrefix >>> COUNTER_BITS) {
        idCounter = Math.max(idCounter, leases.getId(lease) & (Leases.RELAY_ID_BIT - 1));
      }
    }
  }

  /** Returns what {@code usage} reports for a lease, whether it keeps or releases it. */
  public static int findDeliveredKibibytes(Usage usage, long leaseId) {
    HeldLease held = findHeldLease(usage.leases(), leaseId);
    held = held == null ? findHeldLease(usage.releasedLeases(), leaseId) : held;
    return held == null ? 0 : held.deliveredKibibytes();
  }

  /** Call once for each inherited member. */
  public void scheduleInheritedLeases(int viewer) {
    for (int lease = leases.getFirst(viewer); lease != NONE; lease = leases.getNext(lease)) {
      if (!leases.isScheduled(lease)) {
        if (leases.getEpochNumber(lease) == Leases.NO_EPOCH) {
          logLease(lease);
        }
        long renewedMs = termStartMs - epoch.getInheritedLeaseAgeMs(leases.getEpochNumber(lease));
        // No lease outlasts its source's budget.
        long reclaimMs =
            sessions.getLastExchangeMs(leases.getSource(lease)) + Timing.BUDGET_RECLAIM_MS;
        long expiryMs = Math.min(renewedMs, reclaimMs) + CHARGED_MS;
        leases.setExpiryMs(lease, Math.max(leases.getExpiryMs(lease), expiryMs));
        scheduleLease(lease);
      }
    }
  }

  public int getLeaseCount() {
    return leases.getCount();
  }

  /** Returns the leases that wait for their expiry, released ones included. */
  public int getScheduledCount() {
    return expiries.getEntryCount();
  }

  public void setMaxLeaseCount(long count) {
    maxLeaseCount = count;
  }

  /**
   * Logs a change, or under a lower limit the next leader could renew other leases than this one.
   */
  public void setRetired(int lease, boolean isRetired) {
    if (leases.markRetired(lease, isRetired)) {
      logLease(lease);
    }
  }

  /** Releases the leases from the viewer's earlier exchanges that {@code heldLeases} omits. */
  public void releaseOmittedLeases(int viewer, List<HeldLease> heldLeases, long nowMs) {
    for (int lease = leases.getFirst(viewer); lease != NONE; ) {
      int next = leases.getNext(lease);
      if (leases.isOfCurrentIncarnation(lease)
          && leases.isFromEarlierExchange(lease)
          && findHeldLease(heldLeases, leases.getId(lease)) == null) {
        endLease(lease, nowMs);
      }
      lease = next;
    }
  }

  public void releaseExpiredLeases(long nowMs) {
    if (getScheduledCount() > MIN_PURGED_LEASE_COUNT + 3L * getLeaseCount()) {
      expiries.purgeEntries();
    }
    expiries.visitDueRows(
        nowMs,
        MAX_EXPIRIES_PER_TICK,
        lease -> {
          if (nowMs < leases.getExpiryMs(lease)) {
            scheduleLease(lease);
          } else {
            endLease(lease, nowMs);
          }
        });
  }

  /**
   * A peer can offer any number of slots, whereas the operator's servers bound their own leases.
   */
  boolean hasRoomForPeerLease() {
    return getLeaseCount() < maxLeaseCount;
  }

  int grantLease(int source, int viewer, LeaseWindow window, long nowMs) {
    idCounter = (idCounter + 1) & (Leases.RELAY_ID_BIT - 1);
    return addLease(idPrefix | idCounter, source, viewer, window, nowMs);
  }

  /** Routes the new {@code lease} through {@code relay}, in the same time of each frame. */
  void grantRelayLease(int lease, int relay, long nowMs) {
    LeaseWindow window =
        relayWindows.toRelayWindow(leases.getWindow(lease), leases.getSource(lease), relay);
    addLease(
        leases.getId(lease) | Leases.RELAY_ID_BIT, relay, leases.getViewer(lease), window, nowMs);
  }

  private int addLease(long id, int source, int viewer, LeaseWindow window, long nowMs) {
    if ((window.getCells() & ~slots.findFreeCells(source)) != 0) {
      throw new IllegalStateException(
          "source %d has leases %s and budget %s, which leave no room for %s"
              .formatted(
                  members.getPeerId(source),
                  slots.getLeasedTime(source),
                  slots.getBudget(source),
                  window));
    }
    if (!slots.isLeased(source)) {
      endpoints.logSource(source);
    }
    int lease = leases.addLease(id, source, viewer, window);
    logLease(lease);
    renewLease(lease, nowMs);
    scheduleLease(lease);
    swarms.updateIndexes(source, nowMs);
    return lease;
  }

  void renewLease(int lease, long nowMs) {
    if (leases.getEpochNumber(lease) != epoch.getLeaseNumber()) {
      logLease(lease);
    }
    setRetired(lease, false);
    leases.recordTicket(lease, nowMs + CHARGED_MS);
  }

  /**
   * Issues later tickets for {@code window}, a part of the lease's. The rest stays charged until
   * the earlier tickets have expired, since the viewer may never get the new one.
   */
  void narrowLease(int lease, LeaseWindow window, long nowMs) {
    if (window.cellCount() < leases.getWindow(lease).cellCount()) {
      long endMs = leases.isScheduled(lease) ? leases.getExpiryMs(lease) : nowMs + CHARGED_MS;
      leases.setWindow(lease, window, endMs);
      int relayLease = leases.findRelayLease(lease);
      if (relayLease != NONE) {
        LeaseWindow relayWindow =
            relayWindows.toRelayWindow(
                window, leases.getSource(lease), leases.getSource(relayLease));
        if ((relayWindow.getCells() & ~leases.getWindow(relayLease).getCells()) == 0) {
          narrowLease(relayLease, relayWindow, nowMs);
        }
      }
    }
  }

  /**
   * Gives the lease and its relay {@code window}, if that contains the window of every earlier
   * ticket, and the rest of it is free.
   */
  void widenLease(int lease, LeaseWindow window, long nowMs) {
    int source = leases.getSource(lease);
    if (leases.isOnRelay(lease) || !canWiden(lease, window, slots.findFreeCells(source))) {
      return;
    }
    int relayLease = leases.findRelayLease(lease);
    if (relayLease != NONE) {
      int relay = leases.getSource(relayLease);
      LeaseWindow relayWindow = relayWindows.toRelayWindow(window, source, relay);
      if (slots.haveSameEndpoint(source, relay)
          || !canWiden(relayLease, relayWindow, relayWindows.findFreeCells(relay, relay))) {
        return;
      }
      leases.setWindow(relayLease, relayWindow, nowMs);
      chargeIssuedWindow(relayLease, nowMs);
    }
    leases.setWindow(lease, window, nowMs);
    chargeIssuedWindow(lease, nowMs);
  }

  private boolean canWiden(int lease, LeaseWindow window, long freeCells) {
    long chargedCells = leases.getChargedWindow(lease).getCells();
    return !leases.isRetired(lease)
        && (chargedCells & ~window.getCells()) == 0
        && (window.getCells() & ~(chargedCells | freeCells)) == 0;
  }

  /** Frees the part of a narrowed lease that no ticket covers any longer. */
  void completeNarrowing(int lease, long nowMs) {
    if (leases.isNarrowingComplete(lease, nowMs) && !leases.isRetired(lease)) {
      chargeIssuedWindow(lease, nowMs);
    }
  }

  private void chargeIssuedWindow(int lease, long nowMs) {
    leases.chargeWindow(lease);
    logLease(lease);
    swarms.updateIndexes(leases.getSource(lease), nowMs);
  }

  private void logLease(int lease) {
    leases.writeRecord(lease, epoch.getLeaseNumber());
  }

  private void scheduleLease(int lease) {
    leases.markScheduled(lease);
    expiries.schedule(lease, leases.getExpiryMs(lease));
  }

  private void endLease(int lease, long nowMs) {
    int source = leases.getSource(lease);
    if (!members.isServer(source) && !leases.isOnRelay(lease)) {
      histories.recordEndedLease(source, leases.getViewer(lease));
    }
    int claimant = claims.recordRelease(lease, nowMs);
    if (claimant != NONE) {
      hints.addHint(claimant, nowMs);
    }
    leases.removeLease(lease);
    swarms.updateIndexes(source, nowMs);
  }

  private static @Nullable HeldLease findHeldLease(List<HeldLease> heldLeases, long leaseId) {
    for (int i = 0; i < heldLeases.size(); i++) {
      if (heldLeases.get(i).leaseId() == leaseId) {
        return heldLeases.get(i);
      }
    }
    return null;
  }
}
