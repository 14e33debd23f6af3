package com.sowatch.protocol;

import java.util.Comparator;

/**
 * A server's request for the {@link TitleStatePage} after a position in the catalogue's changes.
 *
 * @param id repeated in the page's {@code nextQuery}
 */
public record TitleStateQuery(int id, long afterRevision, int afterTitleId) {
  /** Asks for the changes of the revocations instead. */
  public static final int SUBJECTS_ID = 2;

  public static final Comparator<TitleStateQuery> POSITION_ORDER =
      Comparator.comparingLong(TitleStateQuery::afterRevision)
          .thenComparingInt(TitleStateQuery::afterTitleId);
}
