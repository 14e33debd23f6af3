package com.sowatch.core.member;

import static com.sowatch.core.flat.Rows.NEVER;

import com.sowatch.core.Authenticator;
import com.sowatch.core.Sender;
import com.sowatch.core.flat.Rows;
import com.sowatch.core.flat.TimeColumn;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.Stamp;
import com.sowatch.protocol.Timing;
import java.util.List;

/**
 * Decides whether an exchange is current: neither a replay nor from a replaced process, and within
 * the sender's rate. It also issues the stamps whose echo proves that a source is live.
 */
public final class SessionGuard {
  public static final int VIEWER_EXCHANGE_SPACING_MS = 50;
  public static final int BURST_MS = 5_000;

  private static final int SERVER_EXCHANGE_SPACING_MS = 1;

  /** The generic cell rate algorithm's state. */
  private static final TimeColumn CHARGED_UNTIL_MS = MemberLayout.SESSION_GUARD.addTime();

  private final Rows rows;
  private final Members members;
  private final Sessions sessions;
  private final Holdings holdings;
  private final long term;
  private final long startedMs;
  private final Authenticator authenticator;
  private List<ClockReading> inheritedClocks = List.of();

  public SessionGuard(
      long term,
      Rows rows,
      Members members,
      Sessions sessions,
      Holdings holdings,
      Authenticator authenticator,
      long nowMs) {
    this.rows = rows;
    this.members = members;
    this.sessions = sessions;
    this.holdings = holdings;
    this.term = term;
    this.authenticator = authenticator;
    startedMs = nowMs;
  }

  public Stamp issueStamp(int member, Sender sender, long nowMs) {
    return new Stamp(
        term,
        nowMs,
        hasSameAddress(member, sender)
            ? sessions.getCookie(member)
            : authenticator.computeCookie(sender));
  }

  /** Also accepts the stamps of the terms that {@code readings} describe. */
  public void inheritStamps(List<ClockReading> readings) {
    inheritedClocks = List.copyOf(readings);
  }

  /**
   * Returns the earliest time at which {@code exchange} can have been sent; or {@link Rows#NEVER},
   * if it echoes no valid stamp that was sent to this address.
   */
  public long findEchoMs(int member, Exchange exchange, Stamp current) {
    Stamp echo = exchange.echo();
    long echoMs = NEVER;
    if (echo.term() == term) {
      boolean isPlausible = echo.timeMs() >= startedMs && echo.timeMs() <= current.timeMs();
      echoMs = isPlausible ? echo.timeMs() : NEVER;
    } else if (isOrderedAfterRecord(member, exchange)) {
      for (ClockReading reading : inheritedClocks) {
        echoMs = reading.term() == echo.term() ? reading.toEarliestLocalMs(echo.timeMs()) : echoMs;
      }
    }
    return echo.cookie() == current.cookie() && echoMs > current.timeMs() - Timing.STAMP_VALIDITY_MS
        ? echoMs
        : NEVER;
  }

  /**
   * A new leader has no exchange's sequence. But a source renumbers its holdings with each lower
   * offer, so the record shows whether an earlier leader has confirmed one since this offer.
   */
  private boolean isOrderedAfterRecord(int member, Exchange exchange) {
    long storedSequence = holdings.getSequence(member, exchange.incarnation());
    return exchange.offer() != null
        && sessions.getIncarnation(member) == exchange.incarnation()
        && storedSequence > 0
        && exchange.offer().update().sequence() >= storedSequence;
  }

  /** Returns whether the sender has since sent a later exchange, or a copy from another address. */
  public boolean isSuperseded(int member, Sender sender, Exchange exchange) {
    return sessions.getIncarnation(member) == exchange.incarnation()
        && (exchange.sequence() < sessions.getLastSequence(member)
            || (exchange.sequence() == sessions.getLastSequence(member)
                && !hasSameAddress(member, sender)));
  }

  /**
   * Incarnations have no order. A process proves that it is the later one by echoing a stamp that
   * was issued after any that the known process echoed.
   */
  public boolean isEchoRequired(int member, Exchange exchange, long echoMs) {
    return sessions.hasIncarnation(member)
        && sessions.getIncarnation(member) != exchange.incarnation()
        && echoMs <= sessions.getLastEchoedStampMs(member);
  }

  /** Charges one exchange by the generic cell rate algorithm; returns false if over the rate. */
  public boolean tryChargeExchange(int member, Role role, long nowMs) {
    long chargedUntilMs = rows.get(member, CHARGED_UNTIL_MS);
    if (chargedUntilMs > nowMs + BURST_MS) {
      return false;
    }
    int spacingMs = role == Role.SERVER ? SERVER_EXCHANGE_SPACING_MS : VIEWER_EXCHANGE_SPACING_MS;
    rows.set(member, CHARGED_UNTIL_MS, Math.max(chargedUntilMs, nowMs) + spacingMs);
    return true;
  }

  /** Forgets the exchanges that have been charged to the member. */
  public void resetRate(int member) {
    rows.set(member, CHARGED_UNTIL_MS, NEVER);
  }

  public boolean hasSameAddress(int member, Sender sender) {
    return sessions.isHeard(member) && members.hasAddress(member, sender.getAddress());
  }
}
