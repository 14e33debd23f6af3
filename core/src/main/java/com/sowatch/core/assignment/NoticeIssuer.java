package com.sowatch.core.assignment;

import static com.sowatch.core.flat.Rows.NONE;

import com.sowatch.core.Authenticator;
import com.sowatch.core.Batch;
import com.sowatch.core.flat.Rows;
import com.sowatch.core.flat.TimeColumn;
import com.sowatch.core.lease.Leases;
import com.sowatch.core.member.MemberLayout;
import com.sowatch.core.reachability.Paths;
import com.sowatch.core.state.MemberTables;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Reachability;
import com.sowatch.protocol.Relay;
import com.sowatch.protocol.RendezvousNotice;
import com.sowatch.protocol.Signal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks sources to punch toward their viewers, or to dial their relays, and forwards signals. A
 * notice is about a current lease, and names only an address at which that lease's viewer or relay
 * receives, so nobody can direct a source at a third party.
 */
public final class NoticeIssuer {
  private static final int VIEWER_SPACING_MS = 1_000;
  private static final int VIEWER_BURST_MS = 10_000;

  /** For each of the source's slots. */
  private static final int SOURCE_SPACING_MS = 1_000;

  private static final int SOURCE_BURST_MS = 4_000;
  private static final int MAX_COUNTED_SLOTS = 16;

  private static final int SIGNAL_SPACING_MS = 125;
  private static final int SIGNAL_BURST_MS = 4_000;

  // The generic cell rate algorithm's state, for notices to, about and from a member.
  private static final TimeColumn SOURCE_CHARGED_MS = MemberLayout.NOTICE_ISSUER.addTime();
  private static final TimeColumn VIEWER_CHARGED_MS = MemberLayout.NOTICE_ISSUER.addTime();
  private static final TimeColumn SIGNAL_CHARGED_MS = MemberLayout.NOTICE_ISSUER.addTime();

  private final MemberTables tables;
  private final Rows rows;
  private final Paths paths;
  private final Leases leases;
  private final RelayTickets relayTickets;
  private List<Batch.AddressedNotice> notices = new ArrayList<>();

  public NoticeIssuer(MemberTables tables, Authenticator authenticator) {
    relayTickets = new RelayTickets(tables, authenticator);
    this.tables = tables;
    rows = tables.rows;
    paths = tables.paths;
    leases = tables.leases;
  }

  /**
   * Notifies the sources of the leases that the viewer's current exchange was granted.
   *
   * @param isRequested whether to notify those of its other leases too
   */
  public void issueNotices(int viewer, boolean isRequested, long nowMs) {
    for (int lease = leases.getFirst(viewer); lease != NONE; lease = leases.getNext(lease)) {
      int source = leases.getSource(lease);
      if ((isRequested || leases.isFromLatestExchange(lease))
          && leases.isOfCurrentIncarnation(lease)
          && !leases.isRetired(lease)
          && tables.availability.isListable(source, nowMs)
          && paths.isOriginAddressProved(source)
          && needsNotice(viewer, lease, nowMs)
          && tryChargeNotice(viewer, source, nowMs)) {
        int relayLease = leases.findRelayLease(lease);
        var notice =
            new RendezvousNotice(
                tables.sessions.getIncarnation(source),
                leases.getId(lease),
                tables.members.getPeerId(viewer),
                tables.supplies.toSourceMs(source, nowMs),
                relayLease == NONE ? paths.getOrigin(viewer) : relayTickets.getEndpoint(relayLease),
                relayLease == NONE
                    ? null
                    : relayTickets.issueTicket(relayLease, Relay.SOURCE_END, nowMs));
        notices.add(new Batch.AddressedNotice(tables.sessions.getSender(source), notice));
      }
    }
  }

  /**
   * Addresses the signal of one end of a current lease to the other end, or returns null. Its
   * candidates can then name only the sender's own address, or their common private network.
   */
  public Batch.@Nullable AddressedNotice routeSignal(long senderId, Signal signal, long nowMs) {
    int sender = tables.members.findMember(senderId);
    if (sender == NONE || !canExchangeSignals(sender) || !tryChargeSignal(sender, nowMs)) {
      return null;
    }
    int recipient = findOtherEnd(sender, signal);
    if (recipient == NONE || !canExchangeSignals(recipient)) {
      return null;
    }
    Endpoint origin = paths.getOrigin(sender);
    return new Batch.AddressedNotice(
        tables.sessions.getSender(recipient),
        signal.withCandidates(
            origin.withPort(signal.endpoint().port()),
            origin.hasSameAddress(paths.getOrigin(recipient)) ? signal.localCandidate() : null));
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

  private boolean canExchangeSignals(int member) {
    return paths.getReachability(member) == Reachability.WEBRTC
        && paths.isOriginAddressProved(member);
  }

  private int findOtherEnd(int sender, Signal signal) {
    int viewer = tables.members.findMember(signal.viewerId());
    int lease = viewer == NONE ? NONE : leases.getFirst(viewer);
    while (lease != NONE && leases.getId(lease) != signal.leaseId()) {
      lease = leases.getNext(lease);
    }
    if (lease == NONE || leases.isRetired(lease) || !leases.isOfCurrentIncarnation(lease)) {
      return NONE;
    }
    int source = leases.getSource(lease);
    if (sender == viewer) {
      return source;
    }
    return sender == source ? viewer : NONE;
  }

  private boolean tryChargeSignal(int sender, long nowMs) {
    long chargedMs = rows.get(sender, SIGNAL_CHARGED_MS);
    if (chargedMs >= nowMs + SIGNAL_BURST_MS) {
      return false;
    }
    rows.set(sender, SIGNAL_CHARGED_MS, Math.max(chargedMs, nowMs) + SIGNAL_SPACING_MS);
    return true;
  }

  private boolean needsNotice(int viewer, int lease, long nowMs) {
    int relayLease = leases.findRelayLease(lease);
    if (relayLease != NONE) {
      return tables.relays.canDial(leases.getSource(lease))
          && !leases.isRetired(relayLease)
          && tables.availability.isListable(leases.getSource(relayLease), nowMs);
    }
    return paths.isOriginProved(viewer)
        && !leases.isOnRelay(lease)
        && tables.pairRules.needsNotice(viewer, leases.getSource(lease));
  }

  private boolean tryChargeNotice(int viewer, int source, long nowMs) {
    long viewerMs = rows.get(viewer, VIEWER_CHARGED_MS);
    long sourceMs = rows.get(source, SOURCE_CHARGED_MS);
    if (viewerMs >= nowMs + VIEWER_BURST_MS || sourceMs >= nowMs + SOURCE_BURST_MS) {
      return false;
    }
    int slotCount = Math.clamp(tables.slots.getMaxLeaseLimit(source), 1, MAX_COUNTED_SLOTS);
    rows.set(viewer, VIEWER_CHARGED_MS, Math.max(viewerMs, nowMs) + VIEWER_SPACING_MS);
    rows.set(source, SOURCE_CHARGED_MS, Math.max(sourceMs, nowMs) + SOURCE_SPACING_MS / slotCount);
    return true;
  }
}
