package com.sowatch.core.lease;

import com.sowatch.core.hint.HintQueue;
import com.sowatch.core.index.SwarmRegistry;
import com.sowatch.core.member.ExpiryWheel;
import com.sowatch.core.member.LoggedMembers;
import com.sowatch.core.member.Member;
import com.sowatch.core.member.MemberRegistry;
import com.sowatch.core.table.RecordWriter;
import com.sowatch.core.table.RetentionEpoch;
import com.sowatch.core.table.ShardTable;
import com.sowatch.protocol.HeldLease;
import com.sowatch.protocol.LeaseWindow;
import com.sowatch.protocol.SlotTime;
import com.sowatch.protocol.Timing;
import com.sowatch.protocol.Usage;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Charges and frees slots. Grants and releases are logged, and a lease's first renewal in a {@link
 * RetentionEpoch}. A new leader counts a full lease from the latest time at which a predecessor can
 * have committed a renewal: the takeover, or the start of an epoch that the lease's record
 * predates.
 */
public final class LeaseLedger {
  public static final int CHARGED_MS = Timing.LEASE_MS + Timing.DRIFT_MARGIN_MS;
  private static final int MAX_EXPIRIES_PER_TICK = 2_000;

  /** With twice the live leases, far more than ordinary turnover leaves in {@link #expiries}. */
  private static final int MIN_PURGED_LEASE_COUNT = 10_000;

  private static final int RECORD_BYTES = 32;

  /** The window and the epoch's number follow. A reader that ignores them charges more. */
  private static final int WINDOW_BYTES = 2;

  /** Ends a retired lease's record. */
  private static final byte[] RETIRED_SUFFIX = {1};

  private static final byte[] NO_SUFFIX = {};

  private final RecordWriter writer;
  private final SwarmRegistry swarms;
  private final HintQueue hints;
  private final ExpiryWheel<Lease> expiries;
  private final MemberRegistry members;
  private final RetentionEpoch epoch;
  private final long termStartMs;
  private final long idPrefix;
  private long idCounter;
  private int leaseCount;
  private int scheduledCount;
  private long maxLeaseCount = Long.MAX_VALUE;

  public LeaseLedger(
      int shardId,
      ShardTable table,
      RecordWriter writer,
      MemberRegistry members,
      SwarmRegistry swarms,
      HintQueue hints,
      long term,
      long nowMs) {
    this.writer = writer;
    this.swarms = swarms;
    this.hints = hints;
    expiries = new ExpiryWheel<>(nowMs);
    // A source tells its leases apart by id, so ids are unique across shards and recent terms.
    idPrefix = ((long) shardId << 51) | ((term & 0xffff) << 35);
    this.members = members;
    epoch = members.getEpoch();
    termStartMs = nowMs;
    leaseCount = table.getRecordCount(ShardTable.Kind.LEASE);
    table.forEachRecord(
        ShardTable.Kind.LEASE,
        (id, _) -> {
          if (id >>> 35 == idPrefix >>> 35) {
            idCounter = Math.max(idCounter, id & (Lease.RELAY_ID_BIT - 1));
          }
        });
  }

  /**
   * Charges a lease of the table to its members, in place of its earlier record. {@link
   * #scheduleInheritedLeases} ends it.
   */
  public static void loadLease(LoggedMembers members, long id, ByteBuffer value) {
    Member source = members.getOrAddMember(value.getLong());
    Member viewer = members.getOrAddMember(value.getLong());
    for (Lease earlier : viewer.account.leases) {
      if (earlier.id == id) {
        detachLease(earlier);
      }
    }
    Lease lease =
        new Lease(id, source, viewer, value.getLong(), value.getLong(), readWindow(value));
    lease.epochNumber = value.hasRemaining() ? Byte.toUnsignedInt(value.get()) : Lease.NO_EPOCH;
    attachLease(lease);
    markRetired(lease, value.hasRemaining());
  }

  private static LeaseWindow readWindow(ByteBuffer value) {
    LeaseWindow window =
        value.hasRemaining() ? new LeaseWindow(value.get(), value.get()) : LeaseWindow.WHOLE;
    return window.isWhole() ? LeaseWindow.WHOLE : window;
  }

  /** Reverses {@link #loadLease}. */
  public static void unloadLease(LoggedMembers members, long id, ByteBuffer value) {
    Member viewer = members.getOrAddMember(value.getLong(value.position() + Long.BYTES));
    for (Lease lease : viewer.account.leases) {
      if (lease.id == id) {
        detachLease(lease);
        members.removeIfUnused(lease.source);
      }
    }
    members.removeIfUnused(viewer);
  }

  /** Call once for each inherited member. */
  public void scheduleInheritedLeases(Member viewer) {
    for (Lease lease : viewer.account.leases) {
      if (!lease.isScheduled) {
        if (lease.epochNumber == Lease.NO_EPOCH) {
          logLease(lease);
        }
        long renewedMs = termStartMs - epoch.getInheritedLeaseAgeMs(lease.epochNumber);
        // No lease outlasts its source's budget.
        long reclaimMs = members.getLastExchangeMs(lease.source) + Timing.BUDGET_RECLAIM_MS;
        lease.expiryMs = Math.max(lease.expiryMs, Math.min(renewedMs, reclaimMs) + CHARGED_MS);
        scheduleLease(lease);
      }
    }
  }

  public int getLeaseCount() {
    return leaseCount;
  }

  /** Returns the leases that wait for their expiry, released ones included. */
  public int getScheduledCount() {
    return scheduledCount;
  }

  public void setMaxLeaseCount(long count) {
    maxLeaseCount = count;
  }

  /**
   * A peer can offer any number of slots, whereas the operator's servers bound their own leases.
   */
  boolean hasRoomForPeerLease() {
    return leaseCount < maxLeaseCount;
  }

  Lease grantLease(Member source, Member viewer, LeaseWindow window, long nowMs) {
    idCounter = (idCounter + 1) & (Lease.RELAY_ID_BIT - 1);
    return addLease(idPrefix | idCounter, source, viewer, window, nowMs);
  }

  /** Routes the new {@code lease} through {@code relay}, in the same time of each frame. */
  void grantRelayLease(Lease lease, Member relay, long nowMs) {
    LeaseWindow window = RelayWindows.toRelayWindow(lease.window, lease.source, relay);
    addLease(lease.id | Lease.RELAY_ID_BIT, relay, lease.viewer, window, nowMs);
  }

  private Lease addLease(long id, Member source, Member viewer, LeaseWindow window, long nowMs) {
    if ((window.getCells() & ~source.findFreeCells()) != 0) {
      throw new IllegalStateException(
          "source %d has leases %s and budget %s, which leave no room for %s"
              .formatted(source.peerId, source.account.leased, source.supply.budget, window));
    }
    Lease lease =
        new Lease(
            id, source, viewer, viewer.session.incarnation, viewer.session.lastSequence, window);
    logLease(lease);
    attachLease(lease);
    leaseCount++;
    renewLease(lease, nowMs);
    scheduleLease(lease);
    swarms.updateIndexes(source, nowMs);
    return lease;
  }

  private void logLease(Lease lease) {
    LeaseWindow window = lease.chargedWindow;
    lease.epochNumber = epoch.getLeaseNumber();
    byte[] suffix = lease.isRetired ? RETIRED_SUFFIX : NO_SUFFIX;
    writer
        .putRecord(
            ShardTable.Kind.LEASE,
            lease.id,
            RECORD_BYTES + WINDOW_BYTES + Byte.BYTES + suffix.length)
        .putLong(lease.source.peerId)
        .putLong(lease.viewer.peerId)
        .putLong(lease.viewerIncarnation)
        .putLong(lease.grantedSequence)
        .put((byte) window.firstCell())
        .put((byte) window.cellCount())
        .put((byte) lease.epochNumber)
        .put(suffix);
  }

  /**
   * Issues later tickets for {@code window}, a part of the lease's. The rest stays charged until
   * the earlier tickets have expired, since the viewer may never get the new one.
   */
  void narrowLease(Lease lease, LeaseWindow window, long nowMs) {
    if (window.cellCount() < lease.window.cellCount()) {
      lease.window = window;
      lease.isTicketCurrent = false;
      lease.narrowingEndMs = lease.isScheduled ? lease.expiryMs : nowMs + CHARGED_MS;
      if (lease.findRelayLease() instanceof Lease relayLease) {
        LeaseWindow relayWindow =
            RelayWindows.toRelayWindow(window, lease.source, relayLease.source);
        if ((relayWindow.getCells() & ~relayLease.window.getCells()) == 0) {
          narrowLease(relayLease, relayWindow, nowMs);
        }
      }
    }
  }

  /** Makes the lease a whole slot, if the rest of that is free or still charged to it. */
  void widenLease(Lease lease, long nowMs) {
    Member source = lease.source;
    if ((source.findFreeCells() | lease.chargedWindow.getCells()) == -1L
        && !lease.isRetired
        && !lease.isOnRelay()
        && lease.findRelayLease() == null) {
      lease.window = LeaseWindow.WHOLE;
      lease.isTicketCurrent = false;
      chargeIssuedWindow(lease, nowMs);
    }
  }

  /** Frees the part of a narrowed lease that no ticket covers any longer. */
  void completeNarrowing(Lease lease, long nowMs) {
    if (lease.window.cellCount() < lease.chargedWindow.cellCount()
        && nowMs >= lease.narrowingEndMs
        && !lease.isRetired) {
      chargeIssuedWindow(lease, nowMs);
    }
  }

  private void chargeIssuedWindow(Lease lease, long nowMs) {
    lease.source.account.chargeWindow(lease.chargedWindow, false);
    lease.chargedWindow = lease.window;
    lease.source.account.chargeWindow(lease.chargedWindow, true);
    logLease(lease);
    swarms.updateIndexes(lease.source, nowMs);
  }

  /** Returns whether renewing would keep the source within its lease limit. */
  static boolean isRenewable(Lease lease) {
    LeaseAccount account = lease.source.account;
    SlotTime limit = lease.source.supply.leaseLimit;
    SharedEndpoint shared = account.sharedEndpoint;
    return isWithinLimit(lease, account.leased, account.retired, limit)
        && (shared == null
            || isWithinLimit(lease, shared.leased, shared.retired, limit.max(shared.leaseLimit)));
  }

  private static boolean isWithinLimit(
      Lease lease, SlotTime leased, SlotTime retired, SlotTime limit) {
    long cells = lease.chargedWindow.getCells();
    return (leased.findCellsAbove(limit) & cells) == 0
        || (!lease.isRetired && (leased.minus(retired).findCellsAbove(limit) & cells) == 0);
  }

  void renewLease(Lease lease, long nowMs) {
    if (lease.epochNumber != epoch.getLeaseNumber()) {
      logLease(lease);
    }
    setRetired(lease, false);
    lease.expiryMs = nowMs + CHARGED_MS;
    lease.isTicketCurrent = true;
  }

  /**
   * Logs a change, or under a lower limit the next leader could renew other leases than this one.
   */
  public void setRetired(Lease lease, boolean isRetired) {
    if (lease.isRetired != isRetired) {
      markRetired(lease, isRetired);
      logLease(lease);
    }
  }

  private static void markRetired(Lease lease, boolean isRetired) {
    if (lease.isRetired != isRetired) {
      lease.isRetired = isRetired;
      lease.source.account.retireWindow(lease.chargedWindow, isRetired);
    }
  }

  /** Releases the leases from the viewer's earlier exchanges that {@code heldLeases} omits. */
  public void releaseOmittedLeases(Member viewer, List<HeldLease> heldLeases, long nowMs) {
    for (Lease lease : viewer.account.leases) {
      if (lease.isOfCurrentIncarnation()
          && lease.grantedSequence < viewer.session.lastSequence
          && findHeldLease(heldLeases, lease) == null) {
        endLease(lease, nowMs);
      }
    }
  }

  private void endLease(Lease lease, long nowMs) {
    if (!lease.source.isServer && !lease.isOnRelay()) {
      members.recordEndedLease(lease.source, lease.viewer);
    }
    releaseLease(lease, nowMs);
  }

  /** Returns what {@code usage} reports for {@code lease}, whether it keeps or releases it. */
  public static int findDeliveredKibibytes(Usage usage, Lease lease) {
    HeldLease held = findHeldLease(usage.leases(), lease);
    held = held == null ? findHeldLease(usage.releasedLeases(), lease) : held;
    return held == null ? 0 : held.deliveredKibibytes();
  }

  private static @Nullable HeldLease findHeldLease(List<HeldLease> heldLeases, Lease lease) {
    for (HeldLease held : heldLeases) {
      if (held.leaseId() == lease.id) {
        return held;
      }
    }
    return null;
  }

  public void releaseExpiredLeases(long nowMs) {
    if (scheduledCount - leaseCount > MIN_PURGED_LEASE_COUNT + 2L * leaseCount) {
      expiries.removeItems(lease -> {
        scheduledCount -= lease.isReleased ? 1 : 0;
        return lease.isReleased;
      });
    }
    expiries.visitDueItems(
        nowMs,
        MAX_EXPIRIES_PER_TICK,
        lease -> {
          scheduledCount--;
          if (lease.isReleased) {
            return;
          }
          if (nowMs < lease.expiryMs) {
            scheduleLease(lease);
          } else {
            endLease(lease, nowMs);
          }
        });
  }

  private void scheduleLease(Lease lease) {
    lease.isScheduled = true;
    scheduledCount++;
    expiries.schedule(lease, lease.expiryMs);
  }

  private void releaseLease(Lease lease, long nowMs) {
    detachLease(lease);
    lease.isReleased = true;
    ClaimBroker.Claim claim = lease.source.claims.claim;
    if (claim != null && claim.lease() == lease && claim.isActive(nowMs)) {
      hints.addHint(claim.claimant(), nowMs);
    }
    if (lease.source.claims.claimableLease == lease) {
      lease.source.claims.claimableLease = null;
    }
    leaseCount--;
    writer.deleteRecord(ShardTable.Kind.LEASE, lease.id);
    swarms.updateIndexes(lease.source, nowMs);
  }

  private static void attachLease(Lease lease) {
    Member viewer = lease.viewer;
    viewer.account.leases = Arrays.copyOf(viewer.account.leases, viewer.account.leases.length + 1);
    viewer.account.leases[viewer.account.leases.length - 1] = lease;
    lease.source.account.chargeWindow(lease.chargedWindow, true);
  }

  /** Replaces the viewer's array, so a caller may be iterating over the old one. */
  private static void detachLease(Lease lease) {
    markRetired(lease, false);
    Lease[] remaining = new Lease[lease.viewer.account.leases.length - 1];
    int remainingCount = 0;
    for (Lease other : lease.viewer.account.leases) {
      if (other != lease) {
        remaining[remainingCount++] = other;
      }
    }
    lease.viewer.account.leases = remainingCount == 0 ? LeaseAccount.NO_LEASES : remaining;
    lease.source.account.chargeWindow(lease.chargedWindow, false);
  }
}
