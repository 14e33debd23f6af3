package com.sowatch.source.net;

import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;

/** One counter for each constant of an enum. Thread-safe. */
@SuppressWarnings("EnumOrdinal") // The ordinal is only an array index.
public final class EnumCounters<E extends Enum<E>> {
  private final LongAdder[] counters;

  public EnumCounters(Class<E> type) {
    counters = new LongAdder[type.getEnumConstants().length];
    Arrays.setAll(counters, ignored -> new LongAdder());
  }

  public void incrementCount(E key) {
    counters[key.ordinal()].increment();
  }

  public void addCount(E key, long count) {
    counters[key.ordinal()].add(count);
  }

  public long getCount(E key) {
    return counters[key.ordinal()].sum();
  }
}
