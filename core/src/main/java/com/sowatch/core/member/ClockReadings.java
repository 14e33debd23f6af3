package com.sowatch.core.member;

import java.util.List;
import java.util.TreeMap;

/** One replica's latest readings of its shard's recent leaders. Thread-safe. */
public final class ClockReadings {
  /** How often a replica takes a reading. An inherited stamp expires up to this much earlier. */
  public static final int INTERVAL_MS = 500;

  private static final int MAX_TERM_COUNT = 4;

  private final TreeMap<Long, ClockReading> readingsByTerm = new TreeMap<>();

  public synchronized void addReading(ClockReading reading) {
    readingsByTerm.put(reading.term(), reading);
    if (readingsByTerm.size() > MAX_TERM_COUNT) {
      readingsByTerm.pollFirstEntry();
    }
  }

  public synchronized List<ClockReading> getReadings() {
    return List.copyOf(readingsByTerm.values());
  }
}
