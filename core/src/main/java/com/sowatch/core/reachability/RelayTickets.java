package com.sowatch.core.reachability;

import com.sowatch.core.Authenticator;
import com.sowatch.core.lease.Lease;
import com.sowatch.core.member.Member;
import com.sowatch.protocol.Assignment;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.PathKind;
import com.sowatch.protocol.Relay;
import com.sowatch.protocol.Ticket;
import com.sowatch.protocol.Timing;
import java.util.Objects;

/** Issues the tickets with which the two ends of a relayed lease dial its relay. */
public final class RelayTickets {
  /** The relay's rate exceeds its slot rate by this share, for TLS and for catching up. */
  private static final double RATE_FACTOR = 1.25;

  private RelayTickets() {}

  /** {@code end} is {@link Relay#VIEWER_END} or {@link Relay#SOURCE_END}. */
  public static Ticket issueTicket(
      Lease relayLease, int end, Authenticator authenticator, long nowMs) {
    Member relay = relayLease.source;
    var ticket =
        new Ticket(
            relayLease.id,
            (long) (RATE_FACTOR * relay.supply.slotKilobitsPerSecond),
            end,
            relay.session.incarnation,
            nowMs + relay.supply.clockOffsetMs + Timing.LEASE_MS,
            relayLease.window,
            0,
            0);
    return authenticator.signTicket(relay.getSender(), ticket);
  }

  /** Returns {@code direct} as the viewer reaches it through the relay of {@code relayLease}. */
  public static Assignment routeAssignment(
      Assignment direct, Lease relayLease, Authenticator authenticator, long nowMs) {
    Member relay = relayLease.source;
    return new Assignment(
        direct.sourceId(),
        false,
        getEndpoint(relay),
        direct.endPiece(),
        direct.ticket(),
        PathKind.TCP,
        null,
        direct.keyFingerprint(),
        direct.transferMs(),
        direct.leadSeconds(),
        direct.skippedPieceCount(),
        new Relay(relay.peerId, issueTicket(relayLease, Relay.VIEWER_END, authenticator, nowMs)));
  }

  static Endpoint getEndpoint(Member relay) {
    return Objects.requireNonNull(relay.findEndpoint(relay.family));
  }
}
