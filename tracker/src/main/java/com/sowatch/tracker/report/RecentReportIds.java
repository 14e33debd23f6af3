package com.sowatch.tracker.report;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.agrona.collections.LongHashSet;

/** The latest 3/4 to 4/4 of a capacity of report ids, in 16 bytes each. Thread-safe. */
final class RecentReportIds {
  private static final int STRIPE_COUNT = 64;
  private static final int GENERATION_COUNT = 4;

  /** Serving threads seldom need the same lock. */
  private final class Stripe {
    /** Newest first. */
    private final Deque<LongHashSet> generations = new ArrayDeque<>(List.of(new LongHashSet()));

    /** When each generation but the newest was full, in the same order. */
    private final Deque<Long> endTimesMs = new ArrayDeque<>();

    synchronized void addId(long id) {
      if (generations.getFirst().size() == generationSize) {
        endTimesMs.addFirst(clock.getAsLong());
        if (generations.size() < GENERATION_COUNT) {
          generations.addFirst(new LongHashSet());
        } else {
          historyStartMs.accumulateAndGet(endTimesMs.removeLast(), Math::max);
          generations.addFirst(generations.removeLast());
          generations.getFirst().clear();
        }
      }
      generations.getFirst().add(id);
    }

    synchronized boolean containsId(long id) {
      return generations.stream().anyMatch(generation -> generation.contains(id));
    }
  }

  private final int generationSize;
  private final LongSupplier clock;
  private final AtomicLong historyStartMs;
  private final List<Stripe> stripes = Stream.generate(Stripe::new).limit(STRIPE_COUNT).toList();

  RecentReportIds(int capacity, LongSupplier clock) {
    generationSize = capacity / STRIPE_COUNT / GENERATION_COUNT;
    this.clock = clock;
    historyStartMs = new AtomicLong(clock.getAsLong());
  }

  void addId(long id) {
    getStripe(id).addId(id);
  }

  boolean containsId(long id) {
    return getStripe(id).containsId(id);
  }

  /** Returns for how long back it has every id. */
  long getHistoryMs() {
    return clock.getAsLong() - historyStartMs.get();
  }

  private Stripe getStripe(long id) {
    return stripes.get((int) (id >>> 32) & (STRIPE_COUNT - 1));
  }
}
