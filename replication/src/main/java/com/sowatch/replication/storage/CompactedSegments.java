package com.sowatch.replication.storage;

import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps deleted segments open for the reads that began before their compaction. JRaft checks an
 * index under its lock but reads the entry outside it, and takes a missing entry for corruption.
 * One thread adds and closes; any thread may search.
 */
final class CompactedSegments {
  /** Far longer than a thread waits for a CPU. The disk space is freed only afterwards. */
  static final Duration GRACE_PERIOD = Duration.ofSeconds(5);

  private record Item(Segment segment, long expiryNanos) {}

  private final Queue<Item> items = new ConcurrentLinkedQueue<>();

  void addSegment(Segment segment, long nowNanos) {
    items.add(new Item(segment, nowNanos + GRACE_PERIOD.toNanos()));
  }

  @Nullable Segment findSegment(long index) {
    return items.stream()
        .map(Item::segment)
        .filter(segment -> segment.containsIndex(index))
        .findFirst()
        .orElse(null);
  }

  /** A pause of the process or a slow disk can make a read outlast any grace period. */
  void closeExpired(long nowNanos, BooleanSupplier mayHaveReader) {
    while (!items.isEmpty()
        && nowNanos - items.element().expiryNanos() >= 0
        && !mayHaveReader.getAsBoolean()) {
      items.remove().segment().close();
    }
  }

  void closeAll() {
    items.forEach(item -> item.segment().close());
    items.clear();
  }
}
