package com.sowatch.core.member;

import static com.sowatch.core.flat.Rows.NEVER;
import static com.sowatch.core.flat.Rows.NONE;

import com.sowatch.core.flat.FlagColumn;
import com.sowatch.core.flat.IntColumn;
import com.sowatch.core.flat.LongColumn;
import com.sowatch.core.flat.RowLayout;
import com.sowatch.core.flat.Rows;
import com.sowatch.core.flat.SparseColumn;
import com.sowatch.core.flat.TimeColumn;
import com.sowatch.protocol.Cadence;

/** Where each viewer is in its title, as its demands show, and whom it fetches early for. */
public final class Playbacks {
  private static final int LEADING_DURATION_MS = 120_000;

  private static final RowLayout.Segment SEGMENT = MemberLayout.PLAYBACKS;
  private static final LongColumn ORIGIN_MS = SEGMENT.addLong(NEVER);
  private static final TimeColumn SHORTAGE_MS = SEGMENT.addTime();
  private static final TimeColumn SUPPLIED_UNTIL_MS = SEGMENT.addTime();
  private static final TimeColumn LEADING_UNTIL_MS = SEGMENT.addTime();
  private static final IntColumn FETCHED_TITLE_ID = SEGMENT.addInt(21, Members.NO_TITLE);
  private static final IntColumn FETCHED_PIECE = SEGMENT.addInt(20);
  private static final FlagColumn IS_COPIER = SEGMENT.addFlag();
  private static final FlagColumn HAS_RECIPIENT = SEGMENT.addFlag();

  private final Rows rows;
  private final SparseColumn<Long> recipients;

  public Playbacks(Rows rows) {
    this.rows = rows;
    recipients = new SparseColumn<>(rows, HAS_RECIPIENT);
  }

  /**
   * Returns when piece 0 was due, had playback never been interrupted. Earlier is further ahead.
   */
  public long getOriginMs(int viewer) {
    return rows.get(viewer, ORIGIN_MS);
  }

  public void updateOrigin(int viewer, int firstPiece, Cadence cadence, long nowMs) {
    rows.set(
        viewer, ORIGIN_MS, nowMs + cadence.startMs() - (long) firstPiece * cadence.intervalMs());
  }

  /** Returns when the viewer last had to fetch from outside its ISP. */
  public long getShortageMs(int viewer) {
    return rows.get(viewer, SHORTAGE_MS);
  }

  public void recordShortage(int viewer, long nowMs) {
    rows.set(viewer, SHORTAGE_MS, nowMs);
  }

  /** Returns the viewer further ahead for which this one fetches its own later pieces. */
  public int findRecipient(int viewer) {
    Long reference = recipients.get(viewer);
    return reference == null ? NONE : rows.resolveReference(reference);
  }

  public void setRecipient(int viewer, int recipient) {
    recipients.set(viewer, recipient == NONE ? null : rows.getReference(recipient));
  }

  /** Returns whether another viewer fetches early for this one. */
  public boolean isSupplied(int viewer, long nowMs) {
    return nowMs < rows.get(viewer, SUPPLIED_UNTIL_MS);
  }

  public void setSuppliedUntilMs(int viewer, long timeMs) {
    rows.set(viewer, SUPPLIED_UNTIL_MS, timeMs);
  }

  /** Has the viewer keep a deep buffer, so that others in lockstep can follow it. */
  public void sendAhead(int viewer, long nowMs) {
    rows.set(viewer, LEADING_UNTIL_MS, nowMs + LEADING_DURATION_MS);
  }

  /** Returns whether others are waiting for the viewer's pieces. */
  public boolean isLeading(int viewer, long nowMs) {
    return nowMs < rows.get(viewer, LEADING_UNTIL_MS);
  }

  /** Returns whether the latest exchange asked for a copy order, or for a source of one. */
  public boolean isCopier(int viewer) {
    return rows.get(viewer, IS_COPIER);
  }

  public void setCopier(int viewer, boolean isCopier) {
    rows.set(viewer, IS_COPIER, isCopier);
  }

  /**
   * Returns the title of its latest demand, unless that was for a copy or it has become dormant.
   */
  public int getFetchedTitleId(int viewer) {
    return rows.get(viewer, FETCHED_TITLE_ID);
  }

  public void setFetchedTitleId(int viewer, int titleId) {
    rows.set(viewer, FETCHED_TITLE_ID, titleId);
  }

  public int getFetchedPiece(int viewer) {
    return rows.get(viewer, FETCHED_PIECE);
  }

  public void setFetchedPiece(int viewer, int piece) {
    rows.set(viewer, FETCHED_PIECE, piece);
  }
}
