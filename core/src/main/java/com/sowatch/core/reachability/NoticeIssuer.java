package com.sowatch.core.reachability;

import com.sowatch.core.Batch;
import com.sowatch.core.lease.Lease;
import com.sowatch.core.member.Member;
import com.sowatch.protocol.RendezvousNotice;
import java.util.ArrayList;
import java.util.List;

/**
 * Asks sources to punch toward their viewers. A notice is about a current lease, and names only an
 * endpoint at which that lease's viewer receives, so nobody can direct punches at a third party.
 */
public final class NoticeIssuer {
  private static final int VIEWER_SPACING_MS = 1_000;
  private static final int VIEWER_BURST_MS = 10_000;

  /** For each of the source's slots. */
  private static final int SOURCE_SPACING_MS = 1_000;

  private static final int SOURCE_BURST_MS = 4_000;
  private static final int MAX_COUNTED_SLOTS = 16;

  private final PairRules rules;
  private List<Batch.AddressedNotice> notices = new ArrayList<>();

  public NoticeIssuer(PairRules rules) {
    this.rules = rules;
  }

  /**
   * Notifies the sources of the leases that the viewer's current exchange was granted.
   *
   * @param isRequested whether to notify those of its other leases too
   */
  public void issueNotices(Member viewer, boolean isRequested, long nowMs) {
    if (!viewer.path.isOriginProved) {
      return;
    }
    for (Lease lease : viewer.account.leases) {
      Member source = lease.source;
      if ((isRequested || lease.isFromLatestExchange())
          && lease.isOfCurrentIncarnation()
          && !lease.isRetired
          && source.isListable(nowMs)
          && source.path.isOriginAddressProved
          && rules.needsNotice(viewer, source)
          && tryChargeNotice(viewer, source, nowMs)) {
        var notice =
            new RendezvousNotice(
                source.session.incarnation,
                lease.id,
                viewer.peerId,
                nowMs + source.supply.clockOffsetMs,
                viewer.path.getOrigin());
        notices.add(new Batch.AddressedNotice(source.getSender(), notice));
      }
    }
  }

  /** Returns the notices since the previous call. */
  public List<Batch.AddressedNotice> takeNotices() {
    if (notices.isEmpty()) {
      return List.of();
    }
    List<Batch.AddressedNotice> taken = notices;
    notices = new ArrayList<>();
    return taken;
  }

  private static boolean tryChargeNotice(Member viewer, Member source, long nowMs) {
    if (viewer.path.viewerNoticeMs >= nowMs + VIEWER_BURST_MS
        || source.path.sourceNoticeMs >= nowMs + SOURCE_BURST_MS) {
      return false;
    }
    int slotCount = Math.clamp(source.supply.leaseLimit.getMaxCount(), 1, MAX_COUNTED_SLOTS);
    viewer.path.viewerNoticeMs = Math.max(viewer.path.viewerNoticeMs, nowMs) + VIEWER_SPACING_MS;
    source.path.sourceNoticeMs =
        Math.max(source.path.sourceNoticeMs, nowMs) + SOURCE_SPACING_MS / slotCount;
    return true;
  }
}
