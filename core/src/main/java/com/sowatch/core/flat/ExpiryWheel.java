package com.sowatch.core.flat;

import static com.sowatch.core.flat.Rows.NONE;

import java.util.Arrays;
import java.util.function.IntConsumer;

/**
 * A coarse timing wheel of rows, which are not cancelled or moved one by one. A row is due at or
 * after the time that it was scheduled for; if its deadline has moved on since, the visitor
 * schedules it again. Extending a deadline, which every exchange does, is therefore one store.
 */
public final class ExpiryWheel {
  private static final int BUCKET_MS = 256;
  private static final int BUCKET_COUNT = 256;
  private static final long[] NO_REFERENCES = {};

  private final Rows rows;
  private final long[][] buckets = new long[BUCKET_COUNT][];
  private final int[] bucketSizes = new int[BUCKET_COUNT];

  /** The number of the bucket that is visited next, and its entries that have been visited. */
  private long cursor;

  private int visitedCount;
  private int entryCount;

  public ExpiryWheel(Rows rows, long nowMs) {
    this.rows = rows;
    cursor = Math.floorDiv(nowMs, BUCKET_MS);
    Arrays.fill(buckets, NO_REFERENCES);
  }

  /** Includes the entries of removed rows. */
  public int getEntryCount() {
    return entryCount;
  }

  /** Schedules a visit. A time beyond the wheel's span is visited early. */
  public void schedule(int row, long timeMs) {
    long bucket =
        Math.clamp(Math.floorDiv(timeMs, BUCKET_MS), cursor + 1, cursor + BUCKET_COUNT - 1);
    int index = Math.floorMod(bucket, BUCKET_COUNT);
    int size = bucketSizes[index]++;
    if (size == buckets[index].length) {
      buckets[index] = Arrays.copyOf(buckets[index], size + size / 2 + 16);
    }
    buckets[index][size] = rows.getReference(row);
    entryCount++;
  }

  /** Drops the entries of removed rows. Takes time in proportion to all entries. */
  public void purgeEntries() {
    entryCount = 0;
    for (int index = 0; index < BUCKET_COUNT; index++) {
      int start = index == Math.floorMod(cursor, BUCKET_COUNT) ? visitedCount : 0;
      buckets[index] =
          Arrays.stream(buckets[index], start, bucketSizes[index])
              .filter(reference -> rows.resolveReference(reference) != NONE)
              .toArray();
      bucketSizes[index] = buckets[index].length;
      entryCount += bucketSizes[index];
    }
    visitedCount = 0;
  }

  /** Takes up to {@code maxCount} due entries, so that a mass expiry delays no exchange. */
  public void visitDueRows(long nowMs, int maxCount, IntConsumer visitor) {
    for (int count = 0; cursor < Math.floorDiv(nowMs, BUCKET_MS) && count < maxCount; ) {
      int index = Math.floorMod(cursor, BUCKET_COUNT);
      if (visitedCount == bucketSizes[index]) {
        buckets[index] = NO_REFERENCES;
        bucketSizes[index] = 0;
        visitedCount = 0;
        cursor++;
        continue;
      }
      count++;
      entryCount--;
      int row = rows.resolveReference(buckets[index][visitedCount++]);
      if (row != NONE) {
        visitor.accept(row);
      }
    }
  }
}
