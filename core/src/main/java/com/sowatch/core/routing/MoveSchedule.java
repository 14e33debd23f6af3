package com.sowatch.core.routing;

import static com.sowatch.core.flat.Rows.NONE;

import com.sowatch.core.state.MemberTables;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.Timing;

/** Spreads the moves of a split or a merge over one refresh period. */
public final class MoveSchedule {
  private MoveSchedule() {}

  /**
   * Returns whether to check that the titles of {@code member} still belong to this shard. One
   * without a lease sends no refresh, so one of its heartbeats in each period counts as such. Call
   * before {@code exchange} is applied.
   */
  public static boolean isCheckDue(MemberTables tables, int member, Exchange exchange, long nowMs) {
    if (exchange.purpose() != Purpose.HEARTBEAT) {
      return exchange.purpose() == Purpose.REFRESH;
    }
    if (tables.leases.getFirst(member) != NONE || exchange.isCopier()) {
      return false;
    }
    int phaseMs = Math.floorMod(exchange.incarnation(), Timing.REFRESH_MS);
    return Math.floorMod(nowMs + phaseMs, Timing.REFRESH_MS)
        < nowMs - tables.sessions.getLastExchangeMs(member);
  }
}
