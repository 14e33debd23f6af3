package com.sowatch.core.lease;

import com.sowatch.core.index.SwarmRegistry;
import com.sowatch.core.member.ExpiryWheel;
import com.sowatch.core.member.LoggedMembers;
import com.sowatch.core.member.Member;
import com.sowatch.core.member.MemberRegistry;
import com.sowatch.core.table.RecordWriter;
import com.sowatch.core.table.ShardTable;
import com.sowatch.protocol.HeldLease;
import com.sowatch.protocol.Timing;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Charges and frees slots. Grants and releases are logged; renewals are not. A new leader counts a
 * full lease from its takeover for every lease that it inherits, which covers any renewal that its
 * predecessor could have committed.
 */
public final class LeaseLedger {
  public static final int CHARGED_MS = Timing.LEASE_MS + Timing.DRIFT_MARGIN_MS;
  private static final int MAX_EXPIRIES_PER_TICK = 2_000;
  private static final int RECORD_BYTES = 32;

  private final RecordWriter writer;
  private final SwarmRegistry swarms;
  private final ExpiryWheel<Lease> expiries;
  private final MemberRegistry members;
  private final long termStartMs;
  private final long idPrefix;
  private long idCounter;
  private int leaseCount;

  public LeaseLedger(
      int shardId,
      ShardTable table,
      RecordWriter writer,
      MemberRegistry members,
      SwarmRegistry swarms,
      long term,
      long nowMs) {
    this.writer = writer;
    this.swarms = swarms;
    expiries = new ExpiryWheel<>(nowMs);
    // A source tells its leases apart by id, so ids are unique across shards and recent terms.
    idPrefix = ((long) shardId << 51) | ((term & 0xffff) << 35);
    this.members = members;
    termStartMs = nowMs;
    leaseCount = table.getRecordCount(ShardTable.Kind.LEASE);
    table.forEachRecord(
        ShardTable.Kind.LEASE,
        (id, _) -> {
          if (id >>> 35 == idPrefix >>> 35) {
            idCounter = Math.max(idCounter, id - idPrefix);
          }
        });
  }

  /** Charges a lease of the table to its members. {@link #scheduleInheritedLeases} ends it. */
  public static void loadLease(LoggedMembers members, long id, ByteBuffer value) {
    Member source = members.getOrAddMember(value.getLong());
    Member viewer = members.getOrAddMember(value.getLong());
    attachLease(new Lease(id, source, viewer, value.getLong(), value.getLong()));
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
        // No lease outlasts its source's budget. Without this bound, terms that are shorter than a
        // lease would keep the leases of departed sources, and so their records, forever.
        long reclaimMs = members.getLastExchangeMs(lease.source) + Timing.BUDGET_RECLAIM_MS;
        lease.expiryMs = Math.max(lease.expiryMs, Math.min(termStartMs, reclaimMs) + CHARGED_MS);
        scheduleLease(lease);
      }
    }
  }

  public int getLeaseCount() {
    return leaseCount;
  }

  Lease grantLease(Member source, Member viewer, long nowMs) {
    if (source.account.leaseCount >= source.supply.budget) {
      throw new IllegalStateException(
          "source "
              + source.peerId
              + " has "
              + source.account.leaseCount
              + " leases and budget "
              + source.supply.budget);
    }
    idCounter = (idCounter + 1) & ((1L << 35) - 1);
    Lease lease =
        new Lease(
            idPrefix | idCounter,
            source,
            viewer,
            viewer.session.incarnation,
            viewer.session.lastSequence);
    writer
        .putRecord(ShardTable.Kind.LEASE, lease.id, RECORD_BYTES)
        .putLong(source.peerId)
        .putLong(viewer.peerId)
        .putLong(lease.viewerIncarnation)
        .putLong(lease.grantedSequence);
    attachLease(lease);
    leaseCount++;
    renewLease(lease, nowMs);
    scheduleLease(lease);
    swarms.updateIndexes(source, nowMs);
    return lease;
  }

  /** Returns whether renewing would keep the source within its lease limit. */
  static boolean isRenewable(Lease lease) {
    Member source = lease.source;
    SharedEndpoint shared = source.account.sharedEndpoint;
    if (shared != null
        && shared.leaseCount - (lease.isRetired ? 0 : shared.retiredLeaseCount)
            > Math.max(shared.leaseLimit, source.supply.leaseLimit)) {
      return false;
    }
    return source.account.leaseCount - (lease.isRetired ? 0 : source.account.retiredLeaseCount)
        <= source.supply.leaseLimit;
  }

  static void renewLease(Lease lease, long nowMs) {
    setRetired(lease, false);
    lease.expiryMs = nowMs + CHARGED_MS;
  }

  public static void setRetired(Lease lease, boolean isRetired) {
    if (lease.isRetired != isRetired) {
      lease.isRetired = isRetired;
      lease.source.account.addLeaseCounts(0, isRetired ? 1 : -1);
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

  /** The viewer can still accuse the lease's peer, such as after a partition. */
  private void endLease(Lease lease, long nowMs) {
    if (!lease.source.isServer) {
      lease.viewer.account.lastReleasedSourceId = lease.source.peerId;
    }
    releaseLease(lease, nowMs);
  }

  public static @Nullable HeldLease findHeldLease(List<HeldLease> heldLeases, Lease lease) {
    for (HeldLease held : heldLeases) {
      if (held.leaseId() == lease.id) {
        return held;
      }
    }
    return null;
  }

  public void releaseExpiredLeases(long nowMs) {
    expiries.visitDueItems(
        nowMs,
        MAX_EXPIRIES_PER_TICK,
        lease -> {
          if (lease.isReleased) {
            return;
          }
          if (nowMs < lease.expiryMs) {
            expiries.schedule(lease, lease.expiryMs);
          } else {
            if (!lease.source.isServer) {
              lease.source.account.recordExpiredLease(lease.viewer.peerId);
            }
            endLease(lease, nowMs);
          }
        });
  }

  private void scheduleLease(Lease lease) {
    lease.isScheduled = true;
    expiries.schedule(lease, lease.expiryMs);
  }

  private void releaseLease(Lease lease, long nowMs) {
    setRetired(lease, false);
    detachLease(lease);
    lease.isReleased = true;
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
    lease.source.account.addLeaseCounts(1, 0);
  }

  /** Replaces the viewer's array, so a caller may be iterating over the old one. */
  private static void detachLease(Lease lease) {
    Lease[] remaining = new Lease[lease.viewer.account.leases.length - 1];
    int remainingCount = 0;
    for (Lease other : lease.viewer.account.leases) {
      if (other != lease) {
        remaining[remainingCount++] = other;
      }
    }
    lease.viewer.account.leases = remainingCount == 0 ? LeaseAccount.NO_LEASES : remaining;
    lease.source.account.addLeaseCounts(-1, 0);
  }
}
