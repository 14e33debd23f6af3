package com.sowatch.admin;

import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps {@link JoinRates} current while they are asked for, and never blocks. Thread-safe. */
public final class JoinRateCache {
  private static final Logger LOGGER = LoggerFactory.getLogger(JoinRateCache.class);
  private static final int REFRESH_AGE_MS = 250;

  /** Trackers that do not answer must not keep viewers from joining. */
  private static final int MAX_AGE_MS = 10_000;

  private record Entry(JoinRates rates, long fetchedMs) {}

  private final Callable<JoinRates> source;
  private final Executor executor;
  private final LongSupplier clockMs;
  private final AtomicBoolean isRefreshing = new AtomicBoolean();
  private volatile Entry entry;
  private volatile long nextRefreshMs = Long.MIN_VALUE;

  /** {@code executor} runs the calls of {@code source}, one at a time. */
  public JoinRateCache(Callable<JoinRates> source, Executor executor, LongSupplier clockMs) {
    this.source = source;
    this.executor = executor;
    this.clockMs = clockMs;
    entry = new Entry(JoinRates.OPEN, clockMs.getAsLong());
  }

  /** Returns the latest rates, and starts to fetch newer ones if that is due. */
  public JoinRates getRates() {
    long nowMs = clockMs.getAsLong();
    if (nowMs >= nextRefreshMs && isRefreshing.compareAndSet(false, true)) {
      executor.execute(this::refreshRates);
    }
    Entry latest = entry;
    return nowMs - latest.fetchedMs() < MAX_AGE_MS ? latest.rates() : JoinRates.OPEN;
  }

  private void refreshRates() {
    try {
      entry = new Entry(source.call(), clockMs.getAsLong());
    } catch (Exception e) {
      LOGGER.debug("Cannot fetch the join rates", e);
    } finally {
      nextRefreshMs = clockMs.getAsLong() + REFRESH_AGE_MS;
      isRefreshing.set(false);
    }
  }
}
