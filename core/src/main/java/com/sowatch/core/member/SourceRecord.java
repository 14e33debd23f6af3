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

  @Nullable LeaseArchive archive;

  /** When {@link FailureRecords} next rewrites the peer's record; the maximum if it has none. */
  long failuresRefreshMs = Long.MAX_VALUE;

  /** Returns whether the viewer is known to have had a lease on this peer. */
  public boolean hasEndedLeaseOf(long viewerId) {
    return (history != null && history.containsViewer(viewerId))
        || (archive != null && archive.containsHash(LeaseHistory.hashViewer(viewerId)));
  }

  /** Returns whether the viewer may be among those that are forgotten. */
  public boolean mayHaveEndedLeaseOf(long viewerId) {
    return history != null && history.mayContainDisplacedViewer(viewerId);
  }

  /** Forgets a peer's state. */
  void clear() {
    hasRecord = false;
    holdingsSequence = 0;
    ranges = PieceRanges.NONE;
    isBanned = false;
    history = null;
    archive = null;
  }

  int getArchivedCount() {
    return archive == null ? 0 : archive.getViewerCount();
  }

  LeaseArchive getOrAddArchive() {
    if (archive == null) {
      archive = new LeaseArchive();
    }
    return archive;
  }

  LeaseHistory getOrAddHistory() {
    if (history == null) {
      history = new LeaseHistory();
    }
    return history;
  }
}
