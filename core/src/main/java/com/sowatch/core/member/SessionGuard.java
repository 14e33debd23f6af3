package com.sowatch.core.member;

import com.sowatch.core.Authenticator;
import com.sowatch.core.Sender;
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
  private static final int VIEWER_EXCHANGE_SPACING_MS = 50;
  private static final int SERVER_EXCHANGE_SPACING_MS = 1;
  private static final int BURST_MS = 5_000;

  private final long term;
  private final long startedMs;
  private final Authenticator authenticator;
  private List<ClockReading> inheritedClocks = List.of();

  public SessionGuard(long term, Authenticator authenticator, long nowMs) {
    this.term = term;
    this.authenticator = authenticator;
    startedMs = nowMs;
  }

  public Stamp issueStamp(Member member, Sender sender, long nowMs) {
    return new Stamp(
        term,
        nowMs,
        hasSameAddress(member, sender)
            ? member.session.cookie
            : authenticator.computeCookie(sender));
  }

  /** Also accepts the stamps of the terms that {@code readings} describe. */
  public void inheritStamps(List<ClockReading> readings) {
    inheritedClocks = List.copyOf(readings);
  }

  /**
   * Returns the earliest time at which {@code exchange} can have been sent; or {@link
   * Member#NEVER}, if it echoes no valid stamp that was sent to this address.
   */
  public long findEchoMs(Member member, Exchange exchange, Stamp current) {
    Stamp echo = exchange.echo();
    long echoMs = Member.NEVER;
    if (echo.term() == term) {
      boolean isPlausible = echo.timeMs() >= startedMs && echo.timeMs() <= current.timeMs();
      echoMs = isPlausible ? echo.timeMs() : Member.NEVER;
    } else if (isOrderedAfterRecord(member, exchange)) {
      for (ClockReading reading : inheritedClocks) {
        echoMs = reading.term() == echo.term() ? reading.toEarliestLocalMs(echo.timeMs()) : echoMs;
      }
    }
    return echo.cookie() == current.cookie() && echoMs > current.timeMs() - Timing.STAMP_VALIDITY_MS
        ? echoMs
        : Member.NEVER;
  }

  /**
   * A new leader has no exchange's sequence. But a source renumbers its holdings with each lower
   * offer, so the record shows whether an earlier leader has confirmed one since this offer.
   */
  private static boolean isOrderedAfterRecord(Member member, Exchange exchange) {
    long storedSequence = member.getHoldingsSequence(exchange.incarnation());
    return exchange.offer() != null
        && member.session.incarnation == exchange.incarnation()
        && storedSequence > 0
        && exchange.offer().update().sequence() >= storedSequence;
  }

  /** Returns whether the sender has since sent a later exchange, or a copy from another address. */
  public static boolean isSuperseded(Member member, Sender sender, Exchange exchange) {
    return member.session.incarnation == exchange.incarnation()
        && (exchange.sequence() < member.session.lastSequence
            || (exchange.sequence() == member.session.lastSequence
                && !hasSameAddress(member, sender)));
  }

  /**
   * Incarnations have no order. A process proves that it is the later one by echoing a stamp that
   * was issued after any that the known process echoed.
   */
  public static boolean isEchoRequired(Member member, Exchange exchange, long echoMs) {
    return member.session.hasIncarnation
        && member.session.incarnation != exchange.incarnation()
        && echoMs <= member.session.lastEchoedStampMs;
  }

  /** Charges one exchange by the generic cell rate algorithm; returns false if over the rate. */
  public static boolean tryChargeExchange(Member member, Role role, long nowMs) {
    if (member.session.rateLimitMs > nowMs + BURST_MS) {
      return false;
    }
    member.session.rateLimitMs =
        Math.max(member.session.rateLimitMs, nowMs)
            + (role == Role.SERVER ? SERVER_EXCHANGE_SPACING_MS : VIEWER_EXCHANGE_SPACING_MS);
    return true;
  }

  public static boolean hasSameAddress(Member member, Sender sender) {
    return member.session.sender != null
        && member.session.sender.getAddress().hasSameAddress(sender.getAddress());
  }
}
