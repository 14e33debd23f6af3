package com.sowatch.core.reachability;

import static com.sowatch.core.flat.Rows.NEVER;

import com.sowatch.core.flat.FlagColumn;
import com.sowatch.core.flat.IntColumn;
import com.sowatch.core.flat.Rows;
import com.sowatch.core.flat.SparseColumn;
import com.sowatch.core.member.MemberLayout;
import com.sowatch.protocol.Capabilities;
import com.sowatch.protocol.Connectivity;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.ViewerIds;
import org.agrona.collections.LongArrayList;

/** Each member's part in relayed paths. A suspension is logged, and a dormant peer's abilities. */
public final class Relays {
  /** A circuit also fails by its source or by a pair, so only a run of failures means the relay. */
  private static final int MAX_FAILURE_COUNT = 4;

  private static final int SUSPENSION_MS = 120_000;

  private static final IntColumn SLOT_COUNT = MemberLayout.RELAYS.addInt(16);
  private static final FlagColumn CAN_DIAL = MemberLayout.RELAYS.addFlag();
  private static final FlagColumn HAS_FAILURES = MemberLayout.RELAYS.addFlag();
  private static final FlagColumn WAS_SUSPENDED = MemberLayout.RELAYS.addFlag();

  private static final class Failures {
    /** The latest viewers, of different subjects, whose circuits have failed since a delivery. */
    final LongArrayList viewerIds = new LongArrayList();

    long suspendedUntilMs = NEVER;
  }

  private final Rows rows;
  private final SparseColumn<Failures> failuresByRelay;
  private boolean hasSeenRelay;

  public Relays(Rows rows) {
    this.rows = rows;
    failuresByRelay = new SparseColumn<>(rows, HAS_FAILURES);
  }

  public void updateMember(int member, Exchange exchange) {
    Connectivity connectivity = exchange.connectivity();
    setAbilities(
        member,
        exchange.hasCapability(Capabilities.RELAYED_PATHS),
        connectivity == null ? 0 : connectivity.relaySlotCount());
  }

  public void setAbilities(int member, boolean canDial, int slotCount) {
    rows.set(member, CAN_DIAL, canDial);
    rows.set(member, SLOT_COUNT, slotCount);
    hasSeenRelay |= slotCount > 0;
  }

  /** Returns whether any peer has offered to relay in this term. Until then, no search needs to. */
  public boolean hasSeenRelay() {
    return hasSeenRelay;
  }

  /** Returns whether the member can be an end of a relayed path. */
  public boolean canDial(int member) {
    return rows.get(member, CAN_DIAL);
  }

  /** Returns the transfers that the peer can forward at once. */
  public int getSlotCount(int peer) {
    return rows.get(peer, SLOT_COUNT);
  }

  /** A suspended relay gets no new circuit. Its standing as a source is not affected. */
  public boolean isSuspended(int relay, long nowMs) {
    return getRemainingSuspensionMs(relay, nowMs) > 0;
  }

  /** Returns 0 unless the relay is suspended. */
  public int getRemainingSuspensionMs(int relay, long nowMs) {
    Failures failures = rows.get(relay, WAS_SUSPENDED) ? failuresByRelay.get(relay) : null;
    return failures == null ? 0 : (int) (Math.max(failures.suspendedUntilMs, nowMs) - nowMs);
  }

  public void suspendRelay(int relay, int durationMs, long nowMs) {
    failuresByRelay.getOrAdd(relay, Failures::new).suspendedUntilMs = nowMs + durationMs;
    rows.set(relay, WAS_SUSPENDED, true);
  }

  public void recordFailure(int relay, long viewerId, long nowMs) {
    Failures failures = failuresByRelay.getOrAdd(relay, Failures::new);
    if (failures.viewerIds.longStream().noneMatch(id -> ViewerIds.haveSameSubject(id, viewerId))) {
      failures.viewerIds.addLong(viewerId);
      if (failures.viewerIds.size() == MAX_FAILURE_COUNT) {
        failures.viewerIds.removeAt(0);
        suspendRelay(relay, SUSPENSION_MS, nowMs);
      }
    }
  }

  public void recordDelivery(int relay) {
    if (rows.get(relay, WAS_SUSPENDED)) {
      failuresByRelay.getOrAdd(relay, Failures::new).viewerIds.clear();
    } else {
      failuresByRelay.set(relay, null);
    }
  }
}
