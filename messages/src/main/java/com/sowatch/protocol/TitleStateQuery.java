package com.sowatch.protocol;

import java.util.Comparator;

/**
 * A server's request for the {@link TitleStatePage} after a position in the catalogue's changes.
 *
 * @param id repeated in the page's {@code nextQuery}
 */
public record TitleStateQuery(int id, long afterRevision, int afterTitleId) {
  /** Asks for the titles' changes after the server's copy of the catalogue. */
  public static final int LATEST_ID = 0;

  /** Asks for the changes of the revocations instead. */
  public static final int SUBJECTS_ID = 2;

  /** Asks only for withdrawals and deletions of names. A tracker of 92c502a9 sends all changes. */
  public static final int WITHDRAWALS_ID = 3;

  public static final Comparator<TitleStateQuery> POSITION_ORDER =
      Comparator.comparingLong(TitleStateQuery::afterRevision)
          .thenComparingInt(TitleStateQuery::afterTitleId);
}
