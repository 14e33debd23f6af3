package com.sowatch.protocol.auth;

import com.sowatch.protocol.LeaseWindow;
import com.sowatch.protocol.Ticket;
import java.nio.ByteBuffer;

/**
 * A ticket as an HTTP header value: base64url of its fields, without the window of a whole slot.
 */
public final class TicketText {
  private static final int CLAIMS_BYTES = 36;
  private static final int WINDOW_BYTES = 2;
  private static final int MAC_BYTES = 16;

  private TicketText() {}

  public static String formatTicket(Ticket ticket) {
    byte[] claims = encodeClaims(ticket);
    ByteBuffer buffer = ByteBuffer.allocate(claims.length + MAC_BYTES).put(claims);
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
                buffer.remaining() > MAC_BYTES
                    ? new LeaseWindow(buffer.get(), buffer.get())
                    : LeaseWindow.WHOLE,
                buffer.getLong(),
                buffer.getLong()));
  }

  /** Returns the bytes that the MAC covers. */
  static byte[] encodeClaims(Ticket ticket) {
    LeaseWindow window = ticket.window();
    ByteBuffer buffer =
        ByteBuffer.allocate(CLAIMS_BYTES + (window.isWhole() ? 0 : WINDOW_BYTES))
            .putLong(ticket.leaseId())
            .putLong(ticket.subject())
            .putInt(ticket.titleId())
            .putLong(ticket.sourceIncarnation())
            .putLong(ticket.expiryMs());
    if (!window.isWhole()) {
      buffer.put((byte) window.firstCell()).put((byte) window.cellCount());
    }
    return buffer.array();
  }
}
