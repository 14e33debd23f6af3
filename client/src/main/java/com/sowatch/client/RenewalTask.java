package com.sowatch.client;

import com.sowatch.protocol.Numbers;
import com.sowatch.protocol.io.Urls;
import com.sowatch.source.net.LogThrottle;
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

  /** Leaves time for the requests within the 20 s in which playback must resume. */
  private static final int MAX_EXPIRED_BACKOFF_MS = 16_000;

  private static final int MIN_BACKOFF_MS = 500;

  final LongSupplier clockMs;
  private final String subject;
  private final LogThrottle warningThrottle = new LogThrottle();
  private long attemptMs;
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
    if (!isClosed && thread == null) {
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

  /** Ends a backoff {@code spacingMs} after the start of the failed attempt, at the latest. */
  final synchronized void limitBackoff(int spacingMs) {
    retryMs = Math.min(retryMs, attemptMs + spacingMs);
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
          if (!isClosed() && warningThrottle.tryAcquire()) {
            LOGGER.warn(
                "Cannot renew {}; retrying: {}",
                subject,
                Urls.redactUrls(String.valueOf(e.getMessage())));
          }
          extendBackoff();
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
        attemptMs = nowMs;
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
    if (nowMs >= getExpiryMs()) {
      backoffMs = Numbers.clamp(backoffMs * 3L / 2, MIN_BACKOFF_MS, MAX_EXPIRED_BACKOFF_MS);
      // The service may have returned while the attempt was waiting for its timeout.
      retryMs = attemptMs + backoffMs - drawJitterMs(backoffMs / 2);
    } else {
      backoffMs = 0;
      retryMs = Math.min(getExpiryMs(), nowMs + MAX_BACKOFF_MS - drawJitterMs(MAX_BACKOFF_MS / 2));
    }
  }
}
