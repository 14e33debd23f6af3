package com.sowatch.source.runtime;

/** The clock that a source's agent and its upload server share; tickets expire on it. */
public final class MonotonicClock {
  private static final long ORIGIN_NS = System.nanoTime();

  private MonotonicClock() {}

  public static long readMs() {
    return (System.nanoTime() - ORIGIN_NS) / 1_000_000;
  }
}
