package com.sowatch.core.member;

import com.sowatch.core.flat.FlagColumn;
import com.sowatch.core.flat.IntColumn;
import com.sowatch.core.flat.LongColumn;
import com.sowatch.core.flat.RowLayout;
import com.sowatch.core.flat.Rows;
import com.sowatch.core.flat.SparseColumn;
import com.sowatch.core.flat.TimeColumn;
import com.sowatch.protocol.AddressFamily;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Offer;
import java.util.Objects;

/** What each source offered this leader in its latest exchange with a fresh echo, slots aside. */
public final class Supplies {
  private static final int MAX_RECENT_DEMAND = 65_535;

  /** A sample that is lower by more than this is of another clock, or shows drift. */
  private static final int MAX_OFFER_DELAY_MS = 400;

  /** A retransmission that a replica then holds is at most this late. */
  private static final int MAX_SUSPECTED_DELAY_MS = 4_095;

  private static final int OFFSET_DECAY_MS = 10;

  private static final RowLayout.Segment SEGMENT = MemberLayout.SUPPLIES;
  private static final TimeColumn LISTABLE_UNTIL_MS = SEGMENT.addTime();
  private static final TimeColumn HEARTBEAT_DUE_MS = SEGMENT.addTime();
  private static final TimeColumn OVERDUE_MS = SEGMENT.addTime();
  private static final TimeColumn FOLLOWED_UNTIL_MS = SEGMENT.addTime();
  private static final TimeColumn SHORTFALL_UNTIL_MS = SEGMENT.addTime();
  private static final LongColumn CLOCK_OFFSET_MS = SEGMENT.addLong();
  private static final IntColumn SLOT_KILOBITS_PER_SECOND = SEGMENT.addInt(32);
  private static final IntColumn PORT = SEGMENT.addInt(16);
  private static final IntColumn RECENT_DEMAND = SEGMENT.addInt(16);
  private static final IntColumn LOAD_PERCENT = SEGMENT.addInt(7);
  private static final IntColumn SUSPECTED_DELAY_MS = SEGMENT.addInt(12);
  private static final FlagColumn IS_CLOCK_CONFIRMED = SEGMENT.addFlag();
  private static final FlagColumn IS_NEEDED_IN_ISP = SEGMENT.addFlag();
  private static final FlagColumn HAS_ALTERNATE_ENDPOINT = SEGMENT.addFlag();

  private final Rows rows;
  private final Members members;

  /** A dual-stack server's endpoint in the family that it does not send from. */
  private final SparseColumn<Endpoint> alternateEndpoints;

  public Supplies(Rows rows, Members members) {
    this.rows = rows;
    this.members = members;
    alternateEndpoints = new SparseColumn<>(rows, HAS_ALTERNATE_ENDPOINT);
  }

  public void recordOffer(int source, Offer offer, long nowMs) {
    rows.set(source, PORT, offer.port());
    rows.set(source, SLOT_KILOBITS_PER_SECOND, offer.slotKilobitsPerSecond());
    rows.set(source, LOAD_PERCENT, offer.loadPercent());
    // A delayed offer makes the sample too low, so the offset follows a fall only slowly.
    long sampleMs = offer.clockMs() - nowMs;
    long excessMs = rows.get(source, CLOCK_OFFSET_MS) - OFFSET_DECAY_MS - sampleMs;
    boolean isDelayed = excessMs > 0 && excessMs <= MAX_OFFER_DELAY_MS;
    rows.set(source, CLOCK_OFFSET_MS, sampleMs + (isDelayed ? excessMs : 0));
    boolean isSuspect =
        excessMs > MAX_OFFER_DELAY_MS
            && excessMs <= MAX_SUSPECTED_DELAY_MS
            && isClockConfirmed(source);
    rows.set(source, SUSPECTED_DELAY_MS, isSuspect ? (int) excessMs : 0);
    rows.set(
        source,
        IS_CLOCK_CONFIRMED,
        excessMs >= -MAX_OFFER_DELAY_MS && excessMs <= MAX_OFFER_DELAY_MS);
    alternateEndpoints.set(source, offer.alternateEndpoint());
  }

  /** Sets when the source will have missed a heartbeat, and when also its repetition. */
  public void expectHeartbeat(int source, long dueMs, long overdueMs) {
    rows.set(source, HEARTBEAT_DUE_MS, dueMs);
    rows.set(source, OVERDUE_MS, overdueMs);
  }

  public long getHeartbeatDueMs(int source) {
    return rows.get(source, HEARTBEAT_DUE_MS);
  }

  /** Returns whether a viewer is so close behind that it needs each new piece reported. */
  public boolean isFollowed(int source, long nowMs) {
    return nowMs < rows.get(source, FOLLOWED_UNTIL_MS);
  }

  public void setFollowedUntilMs(int source, long timeMs) {
    rows.set(source, FOLLOWED_UNTIL_MS, timeMs);
  }

  public long getListableUntilMs(int source) {
    return rows.get(source, LISTABLE_UNTIL_MS);
  }

  public void setListableUntilMs(int source, long timeMs) {
    rows.set(source, LISTABLE_UNTIL_MS, timeMs);
  }

  /** Ends the source's listing at {@code timeMs}, unless it ends earlier. */
  public void shortenListing(int source, long timeMs) {
    setListableUntilMs(source, Math.min(getListableUntilMs(source), timeMs));
  }

  /** Returns whether the source's listing ends before its next exchange is due. */
  public boolean isListedIntermittently(int source) {
    long untilMs = getListableUntilMs(source);
    return untilMs != Rows.NEVER && untilMs < getHeartbeatDueMs(source);
  }

  public boolean isOverdue(int source, long nowMs) {
    return nowMs >= rows.get(source, OVERDUE_MS);
  }

  public int getPort(int source) {
    return rows.get(source, PORT);
  }

  /** Returns 0 if the source takes only leases of whole slots. */
  public int getSlotKilobitsPerSecond(int source) {
    return rows.get(source, SLOT_KILOBITS_PER_SECOND);
  }

  public int getLoadPercent(int source) {
    return rows.get(source, LOAD_PERCENT);
  }

  /** Returns whether, at the peer's latest exchange, a viewer of its ISP lacked its slots. */
  public boolean isNeededInIsp(int peer) {
    return rows.get(peer, IS_NEEDED_IN_ISP);
  }

  public void setNeededInIsp(int peer, boolean isNeeded) {
    rows.set(peer, IS_NEEDED_IN_ISP, isNeeded);
  }

  /** Returns whether a near viewer's lease on {@code peer} leaves pieces to a costly source. */
  public boolean hasShortfall(int peer, long nowMs) {
    return nowMs < rows.get(peer, SHORTFALL_UNTIL_MS);
  }

  public void setShortfallUntilMs(int peer, long timeMs) {
    rows.set(peer, SHORTFALL_UNTIL_MS, timeMs);
  }

  /** Returns whether a viewer of this shard or of another waits for the peer's slots. */
  public boolean isAwaited(int peer) {
    return isNeededInIsp(peer) || getLoadPercent(peer) == 100;
  }

  /** Returns the time on the source's clock, too low by the delay of a recent exchange. */
  public long toSourceMs(int source, long leaderMs) {
    return leaderMs + rows.get(source, CLOCK_OFFSET_MS);
  }

  /**
   * Returns how far the source's clock is ahead, if a single low sample was of a delayed offer. It
   * may be too high, so no expiry may depend on it.
   */
  public long getLikelyOffsetMs(int source) {
    return rows.get(source, CLOCK_OFFSET_MS) + rows.get(source, SUSPECTED_DELAY_MS);
  }

  /** Returns whether the source's last two offers agree about its clock. */
  public boolean isClockConfirmed(int source) {
    return rows.get(source, IS_CLOCK_CONFIRMED);
  }

  public void addRecentDemand(int source, int weight) {
    rows.set(
        source,
        RECENT_DEMAND,
        Math.min(rows.get(source, RECENT_DEMAND) + weight, MAX_RECENT_DEMAND));
  }

  public int takeRecentDemand(int source) {
    int demand = rows.get(source, RECENT_DEMAND);
    rows.set(source, RECENT_DEMAND, 0);
    return demand;
  }

  public boolean isReachableFrom(int source, AddressFamily viewerFamily) {
    if (members.getFamily(source) == viewerFamily) {
      return true;
    }
    Endpoint alternate = alternateEndpoints.get(source);
    return alternate != null && alternate.getFamily() == viewerFamily;
  }

  /** Returns where a viewer connects to a source that {@link #isReachableFrom} its family. */
  public Endpoint getEndpoint(int source, AddressFamily viewerFamily) {
    return members.getFamily(source) == viewerFamily
        ? members.getEndpoint(source, getPort(source))
        : Objects.requireNonNull(alternateEndpoints.get(source));
  }
}
