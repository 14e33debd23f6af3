package com.sowatch.core.assignment;

import com.sowatch.core.lease.LeaseRole;
import com.sowatch.core.lease.Leases;
import com.sowatch.core.member.Holdings;
import com.sowatch.core.member.Members;
import com.sowatch.core.ranking.WindowPlanner;
import com.sowatch.core.state.MemberTables;
import com.sowatch.protocol.Assignment;
import com.sowatch.protocol.Demand;
import com.sowatch.protocol.LeaseWindow;

/**
 * Decides how far ahead of playback a viewer fetches from each source. A seek or a departure wastes
 * the buffer, so it is short for a costly source and deep for the last near one, which may leave.
 * See journal/early-fetching.md.
 */
final class LeadPolicy {
  /** A viewer fills a deep buffer at up to this multiple of its bitrate. */
  static final int PREFETCH_FACTOR = 2;

  /** The lead of a viewer that others in lockstep are to follow. */
  static final int LEADER_LEAD_MS = 60_000;

  private static final int SCARCE_LEAD_MS = 300_000;

  /** A source that is still playing must stay this far ahead, to have a piece for each list. */
  private static final int SOURCE_MARGIN_MS = 3 * LeaseWindow.FRAME_MS;

  private static final int COSTLY_LEAD_MS = 2_000;

  /**
   * Longer than any window's, so that a near source is fully used before a costly one. It also lets
   * the viewer wait for the first window of its next near source.
   */
  private static final int NEAR_LEAD_MS = 2 * LeaseWindow.FRAME_MS;

  private static final int PREFERRED_COSTLY_LEAD_MS = 10_000;

  private final Members members;
  private final Holdings holdings;
  private final Leases leases;
  private final WindowPlanner windows;

  LeadPolicy(MemberTables tables, WindowPlanner windows) {
    members = tables.members;
    holdings = tables.holdings;
    leases = tables.leases;
    this.windows = windows;
  }

  /** Returns the lead for a peer that is the viewer's only near source. */
  int chooseScarceLeadMs(int peer) {
    long leadMs = Math.min(windows.findSourceLeadMs(peer) - SOURCE_MARGIN_MS, SCARCE_LEAD_MS);
    leadMs = Math.min(Math.max(leadMs, windows.findEvictionLeadMs(peer)), windows.getMaxLeadMs());
    return (int) Math.max(leadMs, Assignment.DEFAULT_LEAD_MS);
  }

  /** Returns whether the buffer is well below the lease's lead. */
  boolean isFetchingAhead(int lease) {
    return leases.getLeadMs(lease) > windows.getStartMs() + 2 * LeaseWindow.FRAME_MS;
  }

  /**
   * Returns the lead to put in a list.
   *
   * @param isPreferred whether the list also has a source of a costlier kind
   * @param isProvisional whether the search left out peers that may have the pieces
   */
  int getListedLeadMs(
      int lease, boolean isCostly, boolean isPreferred, boolean isProvisional, Demand demand) {
    if (isPreferred) {
      return Math.max(leases.getLeadMs(lease), isCostly ? PREFERRED_COSTLY_LEAD_MS : NEAR_LEAD_MS);
    }
    // No peer has these pieces, so viewers just behind can follow only this one.
    boolean isFollowable =
        !isProvisional
            && members.isServer(leases.getSource(lease))
            && leases.getRole(lease) == LeaseRole.PLAYBACK
            && holdings.hasRecord(leases.getViewer(lease));
    if (isCostly && !isFollowable && leases.getLeadMs(lease) <= Assignment.DEFAULT_LEAD_MS) {
      return demand.slotCount() > 1 && demand.cadence() == null
          ? 2 * COSTLY_LEAD_MS
          : COSTLY_LEAD_MS;
    }
    return isCostly
        ? leases.getLeadMs(lease)
        : Math.max(leases.getLeadMs(lease), Math.min(NEAR_LEAD_MS, windows.getMaxLeadMs()));
  }
}
