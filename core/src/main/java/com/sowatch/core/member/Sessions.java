package com.sowatch.core.member;

import com.sowatch.core.Sender;
import com.sowatch.core.flat.FlagColumn;
import com.sowatch.core.flat.LongColumn;
import com.sowatch.core.flat.ObjectColumn;
import com.sowatch.core.flat.RowLayout;
import com.sowatch.core.flat.Rows;
import com.sowatch.core.flat.TimeColumn;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Stamp;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Each member's latest exchange with this leader. {@link SessionGuard} checks the next against it.
 */
public final class Sessions {
  private static final RowLayout.Segment SEGMENT = MemberLayout.SESSIONS;
  private static final LongColumn INCARNATION = SEGMENT.addLong();
  private static final LongColumn LAST_SEQUENCE = SEGMENT.addLong();
  private static final LongColumn COOKIE = SEGMENT.addLong();
  private static final TimeColumn LAST_EXCHANGE_MS = SEGMENT.addTime();
  private static final TimeColumn LAST_ECHOED_STAMP_MS = SEGMENT.addTime();
  private static final FlagColumn HAS_INCARNATION = SEGMENT.addFlag();
  private static final FlagColumn IS_HEARD = SEGMENT.addFlag();

  private final Rows rows;
  private final ObjectColumn<Sender> senders;

  public Sessions(Rows rows) {
    this.rows = rows;
    senders = new ObjectColumn<>(rows);
  }

  /** {@code echoMs} is the result of {@link SessionGuard#findEchoMs}. */
  public void recordExchange(
      int member, Sender sender, Exchange exchange, Stamp stamp, long echoMs) {
    // Replacing an equal sender would make the collector copy one object for each exchange.
    if (!sender.equals(senders.get(member))) {
      senders.set(member, sender);
    }
    setIncarnation(member, exchange.incarnation());
    setLastExchangeMs(member, stamp.timeMs());
    rows.set(member, IS_HEARD, true);
    rows.set(member, LAST_SEQUENCE, exchange.sequence());
    rows.set(member, COOKIE, stamp.cookie());
    rows.set(member, LAST_ECHOED_STAMP_MS, Math.max(getLastEchoedStampMs(member), echoMs));
  }

  /** Returns whether this leader has accepted an exchange of the member. */
  public boolean isHeard(int member) {
    return rows.get(member, IS_HEARD);
  }

  public @Nullable Sender findSender(int member) {
    return senders.get(member);
  }

  public Sender getSender(int member) {
    return Objects.requireNonNull(senders.get(member), "the member is unheard in this term");
  }

  public long getIncarnation(int member) {
    return rows.get(member, INCARNATION);
  }

  public void setIncarnation(int member, long incarnation) {
    rows.set(member, HAS_INCARNATION, true);
    rows.set(member, INCARNATION, incarnation);
  }

  public long getLastSequence(int member) {
    return rows.get(member, LAST_SEQUENCE);
  }

  /**
   * Until this leader has an exchange, the latest time at which an earlier one can have had one.
   */
  public long getLastExchangeMs(int member) {
    return rows.get(member, LAST_EXCHANGE_MS);
  }

  public void setLastExchangeMs(int member, long timeMs) {
    rows.set(member, LAST_EXCHANGE_MS, timeMs);
  }

  boolean hasIncarnation(int member) {
    return rows.get(member, HAS_INCARNATION);
  }

  long getCookie(int member) {
    return rows.get(member, COOKIE);
  }

  long getLastEchoedStampMs(int member) {
    return rows.get(member, LAST_ECHOED_STAMP_MS);
  }
}
