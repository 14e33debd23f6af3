package com.sowatch.core.member;

import com.sowatch.core.Sender;
import org.jspecify.annotations.Nullable;

/** A member's latest exchange with this leader. {@link SessionGuard} checks the next against it. */
public final class Session {
  public boolean hasIncarnation;
  public long incarnation;
  public long lastSequence;

  /**
   * Until this leader has an exchange, the latest time at which an earlier one can have had one.
   * {@link MemberRegistry#getLastExchangeMs} computes that on first use.
   */
  public long lastExchangeMs;

  public long lastEchoedStampMs = Member.NEVER;

  /** The start of the window in which the {@link ContactMonitor} counts the member. */
  long contactWindowMs = Member.NEVER;

  /** The second in which its {@link DueExchanges} counts the member. */
  long dueSecond = Member.NEVER;

  long rateLimitMs = Member.NEVER;
  long rangeLimitMs = Member.NEVER;
  public @Nullable Sender sender;
  public long cookie;
}
