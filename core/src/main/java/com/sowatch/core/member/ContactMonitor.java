package com.sowatch.core.member;

import com.sowatch.core.Sender;
import com.sowatch.core.ServerContact;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Role;

/** Measures, for one term, which clients reach the leader and how many should. */
public final class ContactMonitor {
  private static final int MAX_ACTIVE_SILENCE_MS = 5_000;
  private static final int MIN_SILENCE_MS = 10_000;

  /** Longer than any interval of a viewer. */
  private static final int WINDOW_MS = 15_000;

  private final long termStartMs;
  private long lastExchangeMs = Member.NEVER;
  private boolean hasServer;

  // The distinct senders of the current window and of the previous one.
  private long windowStartMs;
  private int senderCount;
  private int previousSenderCount;

  /** {@code inheritedSenderCount} estimates the senders before the term. */
  public ContactMonitor(int inheritedSenderCount, long termStartMs) {
    this.termStartMs = termStartMs;
    windowStartMs = termStartMs;
    previousSenderCount = inheritedSenderCount;
  }

  public void recordInheritedMember(Member member) {
    hasServer |= member.isServer;
  }

  /** Call before the member's session is updated. */
  public void recordExchange(Member member, Sender sender, Exchange exchange, long nowMs) {
    advanceWindow(nowMs);
    if (exchange.wakeShardId() == null
        && (member.session.sender == null || member.session.lastExchangeMs < windowStartMs)) {
      senderCount++;
    }
    if (sender.getRole() == Role.SERVER) {
      hasServer = true;
      lastExchangeMs = nowMs;
    }
  }

  /** Returns the members that have lately sent heartbeats, which dormant peers do not. */
  public int getSenderCount(long nowMs) {
    advanceWindow(nowMs);
    return Math.max(senderCount, previousSenderCount);
  }

  private void advanceWindow(long nowMs) {
    if (nowMs >= windowStartMs + WINDOW_MS) {
      previousSenderCount = senderCount;
      senderCount = 0;
      windowStartMs = nowMs;
    }
  }

  public ServerContact getServerContact(long nowMs) {
    if (nowMs < lastExchangeMs + MAX_ACTIVE_SILENCE_MS) {
      return ServerContact.ACTIVE;
    }
    return hasServer && nowMs >= Math.max(termStartMs, lastExchangeMs) + MIN_SILENCE_MS
        ? ServerContact.SILENT
        : ServerContact.UNKNOWN;
  }
}
