package com.sowatch.protocol;

/**
 * The open peer that forwards an assignment's bytes, and the viewer's lease on it.
 *
 * <p>A relay's ticket opens no title. Its title id names the end of the circuit that may present
 * it, and its subject is the rate at which the relay forwards within the window.
 */
public record Relay(long relayId, Ticket ticket) {
  /** The title id of the ticket that the viewer presents to the relay. */
  public static final int VIEWER_END = -1;

  /** The title id of the ticket that the source presents to the relay. */
  public static final int SOURCE_END = -2;

  /** The most relayed assignments in one list. */
  public static final int MAX_COUNT_PER_LIST = 2;

  /** A list with relays must have room for them in one datagram. */
  public static final int MAX_LIST_SIZE = Limits.MAX_LIST_SIZE - 1;

  /** A relay holds bytes this long for their window, and otherwise ends the circuit. */
  private static final int MAX_WINDOW_WAIT_MS = 1_000;

  /** Returns the rate that a relay's {@code ticket} allows. */
  public static double getBytesPerMs(Ticket ticket) {
    return ticket.subject() / 8.0;
  }

  /** Returns the time until a relay may forward under {@code ticket}, or -1 if that is too long. */
  public static int findWaitMs(Ticket ticket, long nowMs) {
    LeaseWindow window = ticket.window();
    int waitMs =
        window.getRemainingMs(nowMs) > 0 ? 0 : LeaseWindow.FRAME_MS - window.getAgeMs(nowMs);
    return waitMs <= MAX_WINDOW_WAIT_MS && nowMs + waitMs < ticket.expiryMs() ? waitMs : -1;
  }
}
