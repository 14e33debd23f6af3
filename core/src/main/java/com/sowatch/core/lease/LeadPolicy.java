package com.sowatch.core.lease;

import com.sowatch.core.member.Member;
import com.sowatch.core.ranking.WindowPlanner;
import com.sowatch.protocol.Assignment;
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

  /** Longer than any window's, so that a near source is fully used before a costly one. */
  private static final int PREFERRED_LEAD_MS = 2 * LeaseWindow.FRAME_MS;

  private static final int PREFERRED_COSTLY_LEAD_MS = 10_000;

  private LeadPolicy() {}

  /** Returns the lead for a peer that is the viewer's only near source. */
  static int chooseScarceLeadMs(Member peer, WindowPlanner windows) {
    long leadMs = Math.min(windows.findSourceLeadMs(peer) - SOURCE_MARGIN_MS, SCARCE_LEAD_MS);
    leadMs = Math.min(Math.max(leadMs, windows.findEvictionLeadMs(peer)), windows.getMaxLeadMs());
    return (int) Math.max(leadMs, Assignment.DEFAULT_LEAD_MS);
  }

  /** Returns whether the buffer is well below the lease's lead. */
  static boolean isFetchingAhead(Lease lease, WindowPlanner windows) {
    return lease.leadMs > windows.getStartMs() + 2 * LeaseWindow.FRAME_MS;
  }

  /**
   * Returns the lead to put in a list.
   *
   * @param isPreferred whether the list also has a source of a costlier kind
   */
  static int getListedLeadMs(Lease lease, boolean isCostly, boolean isPreferred, int slotCount) {
    if (isPreferred) {
      return Math.max(lease.leadMs, isCostly ? PREFERRED_COSTLY_LEAD_MS : PREFERRED_LEAD_MS);
    }
    // No peer has these pieces, so viewers just behind can follow only this one.
    boolean isFollowable =
        lease.source.isServer && lease.role == Lease.Role.PLAYBACK && lease.viewer.record.hasRecord;
    if (isCostly && !isFollowable && lease.leadMs <= Assignment.DEFAULT_LEAD_MS) {
      return slotCount > 1 && lease.window.isWhole() ? 2 * COSTLY_LEAD_MS : COSTLY_LEAD_MS;
    }
    return lease.leadMs;
  }
}
