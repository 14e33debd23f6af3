package com.sowatch.http;

import com.sowatch.source.runtime.FatalErrors;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * Idle timeouts for the streams of the JDK's HTTP client, which has none but closes the connection
 * on an interrupt.
 */
public final class IdleWatchdog {
  /** Four times the keep-alive interval of an ALTO update stream. */
  public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(60);

  private static final long SCAN_INTERVAL_MS = 250;
  private static final Map<Thread, Long> DEADLINES_NS = new ConcurrentHashMap<>();

  static {
    var _ =
        Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("idle-watchdog").daemon().factory())
            .scheduleWithFixedDelay(
                FatalErrors.guardTask(IdleWatchdog::interruptExpiredCalls),
                0,
                SCAN_INTERVAL_MS,
                TimeUnit.MILLISECONDS);
  }

  private IdleWatchdog() {}

  /** An operation that waits for the other end of a connection. */
  @FunctionalInterface
  public interface BlockingCall<T> {
    T runCall() throws IOException;
  }

  /** Runs {@code call}. Inside another such call, only the outer timeout applies. */
  public static <T> T runWithTimeout(Duration timeout, BlockingCall<T> call) throws IOException {
    if (hasDeadline()) {
      return call.runCall();
    }
    setDeadline(timeout);
    try {
      return call.runCall();
    } catch (IOException e) {
      if (hasDeadline()) {
        throw e;
      }
      throw new SocketTimeoutException("the connection stalled for " + timeout.toSeconds() + " s");
    } finally {
      clearDeadline();
    }
  }

  /** Returns a stream in which each read waits for at most {@code timeout}. */
  public static InputStream guardInput(InputStream input, Duration timeout) {
    return new FilterInputStream(input) {
      @Override
      public int read() throws IOException {
        return runWithTimeout(timeout, in::read);
      }

      @Override
      public int read(byte[] bytes, int offset, int maxCount) throws IOException {
        return runWithTimeout(timeout, () -> in.read(bytes, offset, maxCount));
      }
    };
  }

  /** Interrupts the current thread after {@code timeout}, unless it clears the deadline first. */
  private static void setDeadline(Duration timeout) {
    DEADLINES_NS.put(Thread.currentThread(), System.nanoTime() + timeout.toNanos());
  }

  /** Also clears the interrupt of a deadline that has expired. */
  private static void clearDeadline() {
    if (DEADLINES_NS.remove(Thread.currentThread()) == null) {
      Thread.interrupted();
    }
  }

  private static boolean hasDeadline() {
    // Unlike containsKey, this waits for a removal in progress, whose interrupt arrives first.
    return DEADLINES_NS.computeIfPresent(Thread.currentThread(), (_, deadlineNs) -> deadlineNs)
        != null;
  }

  private static void interruptExpiredCalls() {
    for (Thread thread : DEADLINES_NS.keySet()) {
      DEADLINES_NS.computeIfPresent(
          thread,
          (_, deadlineNs) -> {
            if (System.nanoTime() - deadlineNs < 0) {
              return deadlineNs;
            }
            thread.interrupt();
            return null;
          });
    }
  }
}
