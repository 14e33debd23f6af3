package com.sowatch.tracker.map;

import java.io.BufferedOutputStream;
import java.io.FilterInputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Idle timeouts for the streams of the JDK's HTTP client and server, which have none but do respond
 * to an interrupt.
 */
final class IdleWatchdog {
  /** Four times the keep-alive interval of an update stream. */
  static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(60);

  @FunctionalInterface
  interface BlockingCall<T> {
    T runCall() throws IOException;
  }

  private final Map<Thread, Long> deadlinesNs = new ConcurrentHashMap<>();

  /** Call periodically. */
  void interruptExpiredCalls() {
    for (Thread thread : deadlinesNs.keySet()) {
      deadlinesNs.computeIfPresent(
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

  <T> T runWithTimeout(Duration timeout, BlockingCall<T> call) throws IOException {
    deadlinesNs.put(Thread.currentThread(), System.nanoTime() + timeout.toNanos());
    try {
      return call.runCall();
    } catch (IOException e) {
      if (deadlinesNs.containsKey(Thread.currentThread())) {
        throw e;
      }
      throw new SocketTimeoutException("the connection was idle for " + timeout.toSeconds() + " s");
    } finally {
      if (deadlinesNs.remove(Thread.currentThread()) == null) {
        Thread.interrupted();
      }
    }
  }

  InputStream guardInput(InputStream input, Duration timeout) {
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

  /** Returns a buffered stream, which the caller must flush. */
  OutputStream guardOutput(OutputStream output) {
    OutputStream guarded =
        new FilterOutputStream(output) {
          @Override
          public void write(byte[] bytes, int offset, int count) throws IOException {
            runWithTimeout(
                DEFAULT_TIMEOUT,
                () -> {
                  out.write(bytes, offset, count);
                  out.flush();
                  return count;
                });
          }
        };
    return new BufferedOutputStream(guarded, 1 << 16);
  }
}
