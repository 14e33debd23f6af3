package com.sowatch.source.net;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Permits one log line in 10 seconds, so that bad input cannot flood the log. Thread-safe. */
public final class LogThrottle {
  private static final long INTERVAL_NS = TimeUnit.SECONDS.toNanos(10);

  private final AtomicLong nextNs = new AtomicLong(System.nanoTime());

  public boolean tryAcquire() {
    long permittedNs = nextNs.get();
    long nowNs = System.nanoTime();
    return nowNs - permittedNs >= 0 && nextNs.compareAndSet(permittedNs, nowNs + INTERVAL_NS);
  }
}
