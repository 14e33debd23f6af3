package com.sowatch.core.member;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * A coarse timing wheel whose items are not cancelled or moved one by one. An item is visited at or
 * after the time that it was scheduled for; if its deadline has moved on since, the visitor
 * schedules it again. Extending a deadline, which every exchange does, is therefore one field
 * write.
 */
public final class ExpiryWheel<T> {
  private static final int BUCKET_MS = 256;
  private static final int BUCKET_COUNT = 256;

  private final List<ArrayDeque<T>> buckets =
      IntStream.range(0, BUCKET_COUNT).mapToObj(_ -> new ArrayDeque<T>()).toList();
  private long cursor;

  public ExpiryWheel(long nowMs) {
    cursor = Math.floorDiv(nowMs, BUCKET_MS);
  }

  /** Schedules a visit. A time beyond the wheel's span is visited early. */
  public void schedule(T item, long timeMs) {
    long bucket =
        Math.clamp(Math.floorDiv(timeMs, BUCKET_MS), cursor + 1, cursor + BUCKET_COUNT - 1);
    buckets.get(Math.floorMod(bucket, BUCKET_COUNT)).add(item);
  }

  /** Takes time in proportion to all items. */
  public void removeItems(Predicate<T> filter) {
    buckets.forEach(bucket -> bucket.removeIf(filter));
  }

  /** Visits up to {@code maxVisitCount} due items, so that a mass expiry delays no exchange. */
  public void visitDueItems(long nowMs, int maxVisitCount, Consumer<T> visitor) {
    int visitCount = 0;
    while (cursor < Math.floorDiv(nowMs, BUCKET_MS) && visitCount < maxVisitCount) {
      T item = buckets.get(Math.floorMod(cursor, BUCKET_COUNT)).poll();
      if (item == null) {
        cursor++;
      } else {
        visitCount++;
        visitor.accept(item);
      }
    }
  }
}
