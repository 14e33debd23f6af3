package com.sowatch.protocol.auth;

import com.sowatch.protocol.Ticket;
import java.nio.ByteBuffer;

/** A ticket as an HTTP header value: base64url of the 52 bytes that a datagram carries. */
public final class TicketText {
  private static final int CLAIMS_BYTES = 36;
  private static final int TICKET_BYTES = CLAIMS_BYTES + 16;

  private TicketText() {}

  public static String formatTicket(Ticket ticket) {
    ByteBuffer buffer = ByteBuffer.allocate(TICKET_BYTES).put(encodeClaims(ticket));
    return TextForm.encodeBytes(buffer.putLong(ticket.macHigh()).putLong(ticket.macLow()).array());
  }

  /** Parses without verifying; throws {@link IllegalArgumentException} if malformed. */
  public static Ticket parseTicket(String text) {
    return TextForm.decodeValue(
        "ticket",
        text,
        buffer ->
            new Ticket(
                buffer.getLong(),
                buffer.getLong(),
                buffer.getInt(),
                buffer.getLong(),
                buffer.getLong(),
                buffer.getLong(),
                buffer.getLong()));
  }

  /** Returns the bytes that the MAC covers. */
  static byte[] encodeClaims(Ticket ticket) {
    return ByteBuffer.allocate(CLAIMS_BYTES)
        .putLong(ticket.leaseId())
        .putLong(ticket.viewerId())
        .putInt(ticket.titleId())
        .putLong(ticket.sourceIncarnation())
        .putLong(ticket.expiryMs())
        .array();
  }
}
