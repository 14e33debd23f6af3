package com.sowatch.core.reachability;

import com.sowatch.core.Authenticator;
import com.sowatch.core.Batch;
import com.sowatch.core.lease.Lease;
import com.sowatch.core.member.Member;
import com.sowatch.protocol.Relay;
import com.sowatch.protocol.RendezvousNotice;
import java.util.ArrayList;
import java.util.List;

/**
 * Asks sources to punch toward their viewers, or to dial their relays. A notice is about a current
 * lease, and names only an address at which that lease's viewer or relay receives, so nobody can
 * direct a source at a third party.
 */
public final class NoticeIssuer {
  private static final int VIEWER_SPACING_MS = 1_000;
  private static final int VIEWER_BURST_MS = 10_000;

  /** For each of the source's slots. */
  private static final int SOURCE_SPACING_MS = 1_000;

  private static final int SOURCE_BURST_MS = 4_000;
  private static final int MAX_COUNTED_SLOTS = 16;

  private final PairRules rules;
  private final Authenticator authenticator;
  private List<Batch.AddressedNotice> notices = new ArrayList<>();

  public NoticeIssuer(PairRules rules, Authenticator authenticator) {
    this.authenticator = authenticator;
    this.rules = rules;
  }

  /**
   * Notifies the sources of the leases that the viewer's current exchange was granted.
   *
   * @param isRequested whether to notify those of its other leases too
   */
  public void issueNotices(Member viewer, boolean isRequested, long nowMs) {
    for (Lease lease : viewer.account.leases) {
      Member source = lease.source;
      if ((isRequested || lease.isFromLatestExchange())
          && lease.isOfCurrentIncarnation()
          && !lease.isRetired
          && source.isListable(nowMs)
          && source.path.isOriginAddressProved
          && needsNotice(viewer, lease, nowMs)
          && tryChargeNotice(viewer, source, nowMs)) {
        Lease relayLease = lease.findRelayLease();
        var notice =
            new RendezvousNotice(
                source.session.incarnation,
                lease.id,
                viewer.peerId,
                nowMs + source.supply.clockOffsetMs,
                relayLease == null
                    ? viewer.path.getOrigin()
                    : RelayTickets.getEndpoint(relayLease.source),
                relayLease == null
                    ? null
                    : RelayTickets.issueTicket(relayLease, Relay.SOURCE_END, authenticator, nowMs));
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

  private boolean needsNotice(Member viewer, Lease lease, long nowMs) {
    Lease relayLease = lease.findRelayLease();
    if (relayLease != null) {
      return lease.source.relay.canDial
          && !relayLease.isRetired
          && relayLease.source.isListable(nowMs);
    }
    return viewer.path.isOriginProved
        && !lease.isOnRelay()
        && rules.needsNotice(viewer, lease.source);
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
