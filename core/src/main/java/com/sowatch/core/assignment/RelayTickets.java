package com.sowatch.core.assignment;

import com.sowatch.core.Authenticator;
import com.sowatch.core.state.MemberTables;
import com.sowatch.protocol.Assignment;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.PathKind;
import com.sowatch.protocol.Relay;
import com.sowatch.protocol.Ticket;
import com.sowatch.protocol.Timing;

/** Issues the tickets with which the two ends of a relayed lease dial its relay. */
record RelayTickets(MemberTables tables, Authenticator authenticator) {
  /** The relay's rate exceeds its slot rate by this share, for TLS and for catching up. */
  private static final double RATE_FACTOR = 1.25;

  /** {@code end} is {@link Relay#VIEWER_END} or {@link Relay#SOURCE_END}. */
  Ticket issueTicket(int relayLease, int end, long nowMs) {
    int relay = tables.leases.getSource(relayLease);
    var ticket =
        new Ticket(
            tables.leases.getId(relayLease),
            (long) (RATE_FACTOR * tables.supplies.getSlotKilobitsPerSecond(relay)),
            end,
            tables.sessions.getIncarnation(relay),
            tables.supplies.toSourceMs(relay, nowMs + Timing.LEASE_MS),
            tables.leases.getWindow(relayLease),
            0,
            0);
    return authenticator.signTicket(tables.sessions.getSender(relay), ticket);
  }

  /** Returns {@code direct} as the viewer reaches it through the relay of {@code relayLease}. */
  Assignment routeAssignment(Assignment direct, int relayLease, long nowMs) {
    long relayId = tables.members.getPeerId(tables.leases.getSource(relayLease));
    return new Assignment(
        direct.sourceId(),
        false,
        getEndpoint(relayLease),
        direct.endPiece(),
        direct.ticket(),
        PathKind.TCP,
        null,
        direct.keyFingerprint(),
        direct.transferMs(),
        direct.leadSeconds(),
        direct.skippedPieceCount(),
        new Relay(relayId, issueTicket(relayLease, Relay.VIEWER_END, nowMs)));
  }

  Endpoint getEndpoint(int relayLease) {
    int relay = tables.leases.getSource(relayLease);
    return tables.members.getEndpoint(relay, tables.supplies.getPort(relay));
  }
}
