package com.sowatch.core.member;

import static com.sowatch.core.flat.Rows.NEVER;

import com.sowatch.core.Sender;
import com.sowatch.core.ServerContact;
import com.sowatch.core.flat.Rows;
import com.sowatch.core.flat.TimeColumn;
import com.sowatch.protocol.Capabilities;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.Timing;

/** Measures, for one term, which clients' datagrams reach the leader and how many should. */
public final class ContactMonitor {
  private static final int MAX_ACTIVE_SILENCE_MS = 5_000;
  private static final int MIN_SILENCE_MS = 10_000;

  /** Longer than any interval of a polling viewer. */
  private static final int WINDOW_MS = 15_000;

  /** With a longer interval, a sender is sparse: many such may well be silent at the same time. */
  private static final int MAX_POLLING_INTERVAL_MS = 6_000;

  /** A sparse sender stays counted for up to twice this long after its exchange. */
  private static final int RECENT_MS = 1_000;

  /** The polling senders whose datagrams one sparse exchange a second equals. */
  private static final int SPARSE_WEIGHT = 4;

  /** The start of the window in which the member is counted. */
  private static final TimeColumn COUNTED_WINDOW_MS = MemberLayout.CONTACT_MONITOR.addTime();

  /** The start of the second in which {@link #sparseSenders} counts the member. */
  private static final TimeColumn COUNTED_DUE_MS = MemberLayout.CONTACT_MONITOR.addTime();

  private final Rows rows;
  private final long termStartMs;
  private long lastExchangeMs = NEVER;
  private long lastEchoMs = NEVER;
  private boolean hasServer;

  private final int inheritedSenderCount;
  private long httpsExchangeCount;

  // The senders whose latest exchange was in the current window, and in the previous one.
  private long windowStartMs;
  private long previousWindowStartMs;
  private int senderCount;
  private int previousSenderCount;

  private final DueExchanges sparseSenders;

  // The exchanges of sparse senders in the current period of RECENT_MS, and in the previous one.
  private long recentStartMs;
  private int recentCount;
  private int previousRecentCount;

  /** {@code inheritedSenderCount} estimates the senders before the term. */
  public ContactMonitor(Rows rows, int inheritedSenderCount, long termStartMs) {
    this.rows = rows;
    this.termStartMs = termStartMs;
    sparseSenders = new DueExchanges(termStartMs);
    recentStartMs = termStartMs;
    windowStartMs = termStartMs;
    previousWindowStartMs = termStartMs;
    this.inheritedSenderCount = inheritedSenderCount;
  }

  public void recordInheritedMember(boolean isServer) {
    hasServer |= isServer;
  }

  /**
   * Records an exchange that was applied.
   *
   * @param echoMs the result of {@link SessionGuard#findEchoMs}
   * @param intervalMs the time until the member's next exchange
   */
  public void recordExchange(
      int member, Sender sender, Exchange exchange, long echoMs, int intervalMs, long nowMs) {
    if (!sender.usesDatagrams()) {
      // A sender that has turned to HTTPS stays counted for a window: this leader may be the cause.
      httpsExchangeCount++;
      return;
    }
    advanceWindow(nowMs);
    if (rows.get(member, COUNTED_WINDOW_MS) == windowStartMs) {
      senderCount--;
    } else if (rows.get(member, COUNTED_WINDOW_MS) == previousWindowStartMs) {
      previousSenderCount--;
    }
    rows.set(member, COUNTED_WINDOW_MS, NEVER);
    sparseSenders.removeMember(rows.get(member, COUNTED_DUE_MS));
    rows.set(member, COUNTED_DUE_MS, NEVER);
    if (intervalMs > MAX_POLLING_INTERVAL_MS && exchange.hasCapability(Capabilities.HINTS)) {
      if (isHeartbeatExpected(exchange)) {
        rows.set(member, COUNTED_DUE_MS, sparseSenders.addMember(nowMs + intervalMs, nowMs));
        recentCount++;
      }
    } else if (sender.getRole() == Role.SERVER || isHeartbeatExpected(exchange)) {
      rows.set(member, COUNTED_WINDOW_MS, windowStartMs);
      senderCount++;
    }
    if (sender.getRole() == Role.SERVER) {
      hasServer = true;
      lastExchangeMs = nowMs;
      lastEchoMs = Math.max(lastEchoMs, echoMs);
    }
  }

  /** A viewer that leaves, or moves to another shard, has neither a demand nor a budget. */
  private static boolean isHeartbeatExpected(Exchange exchange) {
    return exchange.wakeShardId() == null
        && (exchange.demand() != null
            || (exchange.offer() != null && exchange.offer().budget() > 0));
  }

  /** Returns the members that wait for hints instead of polling, and are not dormant or gone. */
  public int countSparseSenders(long nowMs) {
    return sparseSenders.countMembers(nowMs);
  }

  /** See {@link com.sowatch.core.ShardContact#senderCount}. */
  public int getSenderCount(long nowMs) {
    advanceWindow(nowMs);
    int dueCount = sparseSenders.countOverdueMembers(nowMs) + recentCount + previousRecentCount;
    int sparseCount = Math.min(countSparseSenders(nowMs) / 2, SPARSE_WEIGHT * dueCount);
    return Math.max(
        senderCount + previousSenderCount + sparseCount, estimateInheritedSenders(nowMs));
  }

  /** Returns a lower bound. The table does not say which members use HTTPS, but their rate does. */
  private int estimateInheritedSenders(long nowMs) {
    long maxHttpsSenderCount = httpsExchangeCount * WINDOW_MS / Math.max(1, nowMs - termStartMs);
    return windowStartMs == termStartMs
        ? (int) Math.max(0, inheritedSenderCount - maxHttpsSenderCount)
        : 0;
  }

  private void advanceWindow(long nowMs) {
    if (nowMs >= recentStartMs + RECENT_MS) {
      previousRecentCount = nowMs < recentStartMs + 2 * RECENT_MS ? recentCount : 0;
      recentCount = 0;
      recentStartMs = nowMs;
    }
    if (nowMs >= windowStartMs + WINDOW_MS) {
      previousSenderCount = senderCount;
      senderCount = 0;
      previousWindowStartMs = windowStartMs;
      windowStartMs = nowMs;
    }
  }

  public ServerContact getServerContact(long nowMs) {
    // Servers whose replies are lost keep sending, but their echoes expire, and none is listed.
    if (hasServer && nowMs >= Math.max(termStartMs, lastEchoMs) + Timing.STAMP_VALIDITY_MS) {
      return ServerContact.SILENT;
    }
    if (nowMs < lastExchangeMs + MAX_ACTIVE_SILENCE_MS) {
      return ServerContact.ACTIVE;
    }
    return hasServer && nowMs >= Math.max(termStartMs, lastExchangeMs) + MIN_SILENCE_MS
        ? ServerContact.SILENT
        : ServerContact.UNKNOWN;
  }
}
