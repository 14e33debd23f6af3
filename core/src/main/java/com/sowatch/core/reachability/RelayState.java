package com.sowatch.core.reachability;

import com.sowatch.core.member.Member;
import com.sowatch.protocol.Capabilities;
import com.sowatch.protocol.Exchange;

/** A member's part in relayed paths. Nothing here is logged: each exchange restates it. */
public final class RelayState {
  /** A circuit also fails by its source or by a pair, so only a run of failures means the relay. */
  private static final int MAX_FAILURE_COUNT = 4;

  private static final int SUSPENSION_MS = 120_000;

  /** Whether it can be an end of a relayed path. */
  public boolean canDial;

  /** The transfers that it can forward at once. */
  public int slotCount;

  /** The circuits of different viewers that have failed since the last delivery. */
  private int failureCount;

  private long lastViewerId;
  private long suspendedUntilMs = Member.NEVER;

  public void update(Exchange exchange) {
    canDial = exchange.hasCapability(Capabilities.RELAYED_PATHS);
    slotCount = exchange.connectivity() == null ? 0 : exchange.connectivity().relaySlotCount();
  }

  /** A suspended relay gets no new circuit. Its standing as a source is not affected. */
  public boolean isSuspended(long nowMs) {
    return nowMs < suspendedUntilMs;
  }

  public void recordFailure(long viewerId, long nowMs) {
    if (viewerId != lastViewerId && ++failureCount >= MAX_FAILURE_COUNT) {
      suspendedUntilMs = nowMs + SUSPENSION_MS;
    }
    lastViewerId = viewerId;
  }

  public void recordDelivery() {
    failureCount = 0;
  }
}
