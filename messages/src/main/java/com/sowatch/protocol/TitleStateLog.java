package com.sowatch.protocol;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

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

  /** A server asks four times a second, and a command withdraws one name. */
  private static final int MAX_EARLY_WITHDRAWAL_COUNT = 10;

  private static final Comparator<Entry> ORDER =
      Comparator.comparingLong(Entry::revision).thenComparingInt(entry -> entry.state.titleId());

  /** A title's state, and the revision of the control table that last changed it. */
  public record Entry(long revision, TitleState state) {}

  /** Creates a log in which every unavailable state has a deadline. */
  public TitleStateLog(List<Entry> entries) {
    this(entries, entries.stream().filter(entry -> !entry.state.isAvailable()).toList());
  }

  public TitleStatePage readPage(TitleStateQuery query, boolean isStale) {
    return switch (query.id()) {
      case TitleStateQuery.WITHDRAWALS_ID -> readPage(withdrawals, List.of(), query, isStale);
      case TitleStateQuery.LATEST_ID -> readPage(entries, getLatestWithdrawals(), query, isStale);
      default -> readPage(entries, List.of(), query, isStale);
    };
  }

  /** A server of 92c502a9 never asks for withdrawals alone, however large its backlog is. */
  private List<Entry> getLatestWithdrawals() {
    int count = withdrawals.size();
    return withdrawals.subList(Math.max(0, count - MAX_EARLY_WITHDRAWAL_COUNT), count);
  }

  /** A page that is not the last ends with the later ones of {@code urgentEntries}. */
  private static TitleStatePage readPage(
      List<Entry> entries, List<Entry> urgentEntries, TitleStateQuery query, boolean isStale) {
    if (entries.isEmpty()) {
      return new TitleStatePage(new TitleStateQuery(query.id(), 0, 0), true, isStale, List.of());
    }
    var position = new Entry(query.afterRevision(), new TitleState(query.afterTitleId(), 0, true));
    int nextIndex = Math.abs(Collections.binarySearch(entries, position, ORDER) + 1);
    int startIndex = Math.max(0, Math.min(nextIndex, entries.size() - MIN_STATE_COUNT));
    int endIndex = Math.min(entries.size(), startIndex + TitleStatePage.MAX_STATE_COUNT);
    if (endIndex < entries.size()) {
      endIndex -= urgentEntries.size();
    }
    Entry last = entries.get(endIndex - 1);
    Stream<Entry> laterEntries =
        urgentEntries.stream().filter(entry -> ORDER.compare(entry, last) > 0);
    return new TitleStatePage(
        new TitleStateQuery(query.id(), last.revision, last.state.titleId()),
        endIndex == entries.size(),
        isStale,
        Stream.concat(entries.subList(startIndex, endIndex).stream(), laterEntries)
            .map(Entry::state)
            .toList());
  }
}
