package com.sowatch.core.member;

import com.sowatch.core.table.RetentionEpoch;
import org.jspecify.annotations.Nullable;

/** The durable state of a source, which {@link MemberRegistry} logs. */
public final class SourceRecord {
  public boolean hasRecord;

  /** The number of the {@link RetentionEpoch} in which the record was last written. */
  byte epochNumber;

  public long holdingsIncarnation;
  long holdingsSequence;

  /** A peer's holdings, for {@link PieceRanges}. */
  public long[] ranges = PieceRanges.NONE;

  /** A server's holdings, once it has reported any. */
  public @Nullable TitleSet titles;

  boolean isBanned;

  /** A peer's, once a lease on it has ended or a viewer has accused it. */
  @Nullable LeaseHistory history;

  /** When {@link FailureRecords} next rewrites the peer's record; the maximum if it has none. */
  long failuresRefreshMs = Long.MAX_VALUE;

  /** Returns whether the viewer is among the latest whose leases on this peer have ended. */
  public boolean hasEndedLeaseOf(long viewerId) {
    return history != null && history.containsViewer(viewerId);
  }

  int getExtraHistoryCount() {
    return history == null ? 0 : history.getExtraCount();
  }

  /** Forgets a peer's state. */
  void clear() {
    hasRecord = false;
    holdingsSequence = 0;
    ranges = PieceRanges.NONE;
    isBanned = false;
    history = null;
  }

  LeaseHistory getOrAddHistory() {
    if (history == null) {
      history = new LeaseHistory();
    }
    return history;
  }
}
