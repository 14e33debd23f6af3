package com.sowatch.client;

import java.io.IOException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A thread that renews something at the account service whenever it is due, and backs off after a
 * failure. The task's monitor guards its state and its subclass's.
 */
abstract class RenewalTask implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RenewalTask.class);

  /** A timed wait does not count a suspension of the device, so the clock is read this often. */
  static final int MAX_WAIT_MS = 1_000;

  private static final int MAX_BACKOFF_MS = 40_000;

  final LongSupplier clockMs;
  private final String subject;
  private long retryMs = Long.MIN_VALUE;
  private int backoffMs;
  private @Nullable Thread thread;
  private boolean isClosed;

  RenewalTask(String subject, LongSupplier clockMs) {
    this.subject = subject;
    this.clockMs = clockMs;
  }

  /** Returns when the next renewal is due. Called with the monitor held. */
  abstract long getDueMs();

  /** Returns when the current value expires. Called with the monitor held. */
  abstract long getExpiryMs();

  /** Blocks; called without the monitor. */
  abstract void renew() throws IOException;

  final synchronized void startThread() {
    if (!isClosed) {
      thread = DaemonThreads.start("sowatch-renewal", this::renewUntilClosed);
    }
  }

  /** Does not wait for a renewal in progress. */
  @Override
  public void close() {
    synchronized (this) {
      isClosed = true;
      notifyAll();
      if (thread != null) {
        thread.interrupt();
      }
    }
  }

  final synchronized boolean isClosed() {
    return isClosed;
  }

  /** Call after {@link #close}. */
  final void awaitThread() throws InterruptedException {
    Thread started;
    synchronized (this) {
      started = thread;
    }
    if (started != null) {
      started.join();
    }
  }

  /** Returns a random time from 0 to {@code maxMs}. */
  static long drawJitterMs(long maxMs) {
    return ThreadLocalRandom.current().nextLong(maxMs + 1);
  }

  private void renewUntilClosed() {
    try {
      while (waitUntilDue()) {
        try {
          renew();
          resetBackoff();
        } catch (IOException | RuntimeException e) {
          if (!isClosed()) {
            LOGGER.warn("Cannot renew {}; retrying: {}", subject, e.getMessage());
            extendBackoff();
          }
        }
      }
    } catch (InterruptedException e) {
      LOGGER.debug("The renewals of {} have ended", subject);
    }
  }

  private synchronized boolean waitUntilDue() throws InterruptedException {
    while (!isClosed) {
      long nowMs = clockMs.getAsLong();
      long dueMs = Math.max(getDueMs(), retryMs);
      if (dueMs <= nowMs) {
        return true;
      }
      wait(Math.min(dueMs - nowMs, MAX_WAIT_MS));
    }
    return false;
  }

  private synchronized void resetBackoff() {
    backoffMs = 0;
  }

  /** Only a viewer that cannot play retries quickly, as when its network returns after a wake. */
  private synchronized void extendBackoff() {
    long nowMs = clockMs.getAsLong();
    boolean isExpired = nowMs >= getExpiryMs();
    backoffMs = isExpired ? Math.min(Math.max(500, backoffMs * 3 / 2), MAX_BACKOFF_MS / 2) : 0;
    int delayMs = isExpired ? backoffMs : MAX_BACKOFF_MS;
    retryMs = nowMs + delayMs - drawJitterMs(delayMs / 2);
  }
}
