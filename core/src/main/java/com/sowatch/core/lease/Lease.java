package com.sowatch.core.lease;

import com.sowatch.core.member.Member;
import com.sowatch.core.table.RetentionEpoch;
import com.sowatch.protocol.Assignment;
import com.sowatch.protocol.LeaseWindow;
import org.jspecify.annotations.Nullable;

/**
 * One slot of {@code source} in a window, charged until {@code viewer} gives it up or it expires.
 */
public final class Lease {
  /** Why the latest list named a lease. */
  enum Role {
    PLAYBACK,
    /** It supplies the pieces that are due before a better lease's window opens. */
    BRIDGE,
    /** It adds capacity to fill a deep buffer. */
    PREFETCH,
    /** It is for the pieces from {@link #firstPiece} on, out of order. */
    EARLY
  }

  static final int NO_EPOCH = -1;

  /**
   * A relayed assignment is two leases. The one on the relay has the id of the one on the source
   * with this bit, so their records need no link, and a leader that knows no relays still charges
   * both.
   */
  static final long RELAY_ID_BIT = 1L << 34;

  public final long id;
  public final Member source;
  final Member viewer;
  public final long viewerIncarnation;

  /** The exchange that granted it. Only a later exchange can show that the viewer lacks it. */
  final long grantedSequence;

  /** The {@link RetentionEpoch#getLeaseNumber} in its record, or {@link #NO_EPOCH}. */
  int epochNumber = NO_EPOCH;

  public long expiryMs = Long.MIN_VALUE;

  /** The latest list left it out, but the viewer may still be using it. */
  public boolean isRetired;

  public boolean isReleased;

  /** An inherited lease is charged at once, but its expiry is scheduled later. */
  boolean isScheduled;

  /** The window of the latest ticket. */
  public LeaseWindow window;

  /** Contains {@link #window}, and the window of every ticket that may not have expired. */
  LeaseWindow chargedWindow;

  /** When the last ticket that is wider than {@link #window} has expired. */
  long narrowingEndMs;

  /** Whether a list has carried {@link #window}. */
  boolean isTicketCurrent = true;

  int firstPiece;
  Role role = Role.PLAYBACK;
  int leadMs = Assignment.DEFAULT_LEAD_MS;

  Lease(
      long id,
      Member source,
      Member viewer,
      long viewerIncarnation,
      long grantedSequence,
      LeaseWindow window) {
    this.window = window;
    chargedWindow = window;
    this.id = id;
    this.source = source;
    this.viewer = viewer;
    this.viewerIncarnation = viewerIncarnation;
    this.grantedSequence = grantedSequence;
  }

  /** Returns false for a lease of the viewer's earlier process, which only expiry can release. */
  public boolean isOfCurrentIncarnation() {
    return viewerIncarnation == viewer.session.incarnation;
  }

  /** Returns whether the latest list named it for the viewer's next pieces, and not briefly. */
  public boolean isForPlayback() {
    return role == Role.PLAYBACK && !isRetired && !isOnRelay() && isOfCurrentIncarnation();
  }

  public boolean isBridge() {
    return role == Role.BRIDGE && !isRetired;
  }

  /** Returns whether the viewer's latest exchange was granted it. */
  public boolean isFromLatestExchange() {
    return grantedSequence == viewer.session.lastSequence;
  }

  /** Returns whether {@link #source} only forwards the bytes of another lease. */
  public boolean isOnRelay() {
    return (id & RELAY_ID_BIT) != 0;
  }

  /** Returns the lease on the relay of this lease's path, or null if the path is direct. */
  public @Nullable Lease findRelayLease() {
    for (Lease other : viewer.account.leases) {
      if (other.id == (id | RELAY_ID_BIT) && other != this) {
        return other;
      }
    }
    return null;
  }

  public @Nullable Member findRelay() {
    Lease relayLease = findRelayLease();
    return relayLease == null ? null : relayLease.source;
  }
}
