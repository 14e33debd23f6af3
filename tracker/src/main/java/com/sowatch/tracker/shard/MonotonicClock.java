package com.sowatch.tracker.shard;

/** The time that shards see. */
final class MonotonicClock {
  private MonotonicClock() {}

  static long readMs() {
    return Math.floorDiv(System.nanoTime(), 1_000_000);
  }
}
