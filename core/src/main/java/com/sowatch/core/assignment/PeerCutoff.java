package com.sowatch.core.assignment;

import static com.sowatch.core.flat.Rows.NONE;

import com.sowatch.core.ShardPolicy;
import com.sowatch.core.hint.HintQueue;
import com.sowatch.core.index.SwarmRegistry;
import com.sowatch.core.lease.Availability;
import com.sowatch.core.lease.Leases;
import com.sowatch.core.lease.SlotAccounts;
import com.sowatch.core.member.Members;
import com.sowatch.core.member.Supplies;
import com.sowatch.core.state.MemberTables;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.RangeExtension;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.LongArrayList;

/** Ends the leases on peers within 20 s of the operator's turning those peers off. */
public final class PeerCutoff {
  /** Leaves time for the exchange, and for the transfer that is running then. */
  private static final int EXCHANGE_DEADLINE_MS = 13_000;

  private final Members members;
  private final Supplies supplies;
  private final SlotAccounts slots;
  private final Leases leases;
  private final Availability availability;
  private final HintQueue hints;
  private final SwarmRegistry swarms;

  /** References to the members whose next exchange would be too late. */
  private final LongArrayList lateViewers = new LongArrayList();

  private ShardPolicy policy = ShardPolicy.DEFAULT;

  public PeerCutoff(MemberTables tables, SwarmRegistry swarms) {
    members = tables.members;
    supplies = tables.supplies;
    slots = tables.slots;
    leases = tables.leases;
    availability = tables.availability;
    hints = tables.hints;
    this.swarms = swarms;
  }

  /** Call once the swarms have {@code newPolicy}. */
  public void setPolicy(ShardPolicy newPolicy, long nowMs) {
    boolean isChanged =
        !newPolicy.peers().equals(policy.peers())
            || !newPolicy.serverOnlyIsps().equals(policy.serverOnlyIsps());
    policy = newPolicy;
    if (isChanged) {
      members.forEachMember(viewer -> {
        if (isUnlistedWhileLeased(viewer)
            || (hints.getDueMs(viewer) > nowMs + EXCHANGE_DEADLINE_MS
                && hasForbiddenLease(viewer))) {
          lateViewers.addLong(members.getReference(viewer));
        }
      });
    }
  }

  /** Call before other hints take the budget. */
  public void sendHints(long nowMs) {
    while (!lateViewers.isEmpty() && hints.hasBudget()) {
      int viewer = members.resolveReference(lateViewers.popLong());
      if (viewer != NONE && (isUnlistedWhileLeased(viewer) || hasForbiddenLease(viewer))) {
        hints.addHint(viewer, nowMs);
      }
    }
  }

  /**
   * Returns an empty range for each forbidden lease. A list would retire them, but a viewer that
   * goes to an origin gets none.
   */
  List<RangeExtension> endLeases(int viewer, long nowMs) {
    List<RangeExtension> extensions = new ArrayList<>();
    for (int lease = leases.getFirst(viewer); lease != NONE; lease = leases.getNext(lease)) {
      if (isForbidden(viewer, lease)
          && availability.isListable(leases.getSource(lease), nowMs)
          && extensions.size() < Limits.MAX_LIST_SIZE) {
        extensions.add(new RangeExtension(leases.getId(lease), 0));
      }
    }
    return extensions;
  }

  boolean hasForbiddenLease(int viewer) {
    for (int lease = leases.getFirst(viewer); lease != NONE; lease = leases.getNext(lease)) {
      if (isForbidden(viewer, lease)) {
        return true;
      }
    }
    return false;
  }

  /** {@link #endLeases} can name a peer only while it is listed. */
  private boolean isUnlistedWhileLeased(int peer) {
    return slots.isLeased(peer) && supplies.isListedIntermittently(peer);
  }

  private boolean isForbidden(int viewer, int lease) {
    int relay = leases.findRelay(lease);
    return !leases.isOnServer(lease)
        && !leases.isOnRelay(lease)
        && (swarms.isServerOnly(viewer, members.getWatchedTitleId(viewer))
            || swarms.isServerOnly(leases.getSource(lease))
            || (relay != NONE && swarms.isServerOnly(relay)));
  }
}
