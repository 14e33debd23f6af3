package com.sowatch.protocol;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * The titles that have changed since their registration, by revision and then by id. Immutable.
 *
 * @param withdrawals those of {@code entries} that have a deadline, and so must not wait behind the
 *     changes of a whole library
 */
public record TitleStateLog(List<Entry> entries, List<Entry> withdrawals) {
  /**
   * After a rollback, a query's position may be beyond these latest entries, so it gets them too.
   */
  private static final int MIN_STATE_COUNT = 16;

  private static final Comparator<Entry> ORDER =
      Comparator.comparingLong(Entry::revision).thenComparingInt(entry -> entry.state.titleId());

  /** A title's state, and the revision of the control table that last changed it. */
  public record Entry(long revision, TitleState state) {}

  /** Creates a log in which every unavailable state has a deadline. */
  public TitleStateLog(List<Entry> entries) {
    this(entries, entries.stream().filter(entry -> !entry.state.isAvailable()).toList());
  }

  public TitleStatePage readPage(TitleStateQuery query, boolean isStale) {
    return readPage(
        query.id() == TitleStateQuery.WITHDRAWALS_ID ? withdrawals : entries, query, isStale);
  }

  private static TitleStatePage readPage(
      List<Entry> entries, TitleStateQuery query, boolean isStale) {
    if (entries.isEmpty()) {
      return new TitleStatePage(new TitleStateQuery(query.id(), 0, 0), true, isStale, List.of());
    }
    var position = new Entry(query.afterRevision(), new TitleState(query.afterTitleId(), 0, true));
    int nextIndex = Math.abs(Collections.binarySearch(entries, position, ORDER) + 1);
    int startIndex = Math.max(0, Math.min(nextIndex, entries.size() - MIN_STATE_COUNT));
    int endIndex = Math.min(entries.size(), startIndex + TitleStatePage.MAX_STATE_COUNT);
    Entry last = entries.get(endIndex - 1);
    return new TitleStatePage(
        new TitleStateQuery(query.id(), last.revision, last.state.titleId()),
        endIndex == entries.size(),
        isStale,
        entries.subList(startIndex, endIndex).stream().map(Entry::state).toList());
  }
}
