package com.sowatch.client;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.SocketTimeoutException;
import java.nio.channels.ClosedChannelException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Bridges the event loop's futures to the SDK's blocking methods. */
final class Futures {
  private Futures() {}

  /** Keeps the cause's type, by which applications catch it. Throws an unchecked cause. */
  static IOException unwrapFailure(ExecutionException failure) {
    if (failure.getCause() instanceof RuntimeException cause) {
      throw cause;
    }
    if (failure.getCause() instanceof Error cause) {
      throw cause;
    }
    return failure.getCause() instanceof IOException cause
        ? cause
        : new IOException(failure.getCause());
  }

  /** Waits for {@code future}, and cancels it after a timeout or an interrupt. */
  static <T extends @Nullable Object> T awaitResult(Future<T> future, Duration timeout)
      throws IOException {
    try {
      return future.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException e) {
      if (e.getCause() instanceof ClosedChannelException) {
        throw (IOException) new ClosedChannelException().initCause(e);
      }
      Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
      throw new IOException(cause.getMessage(), cause);
    } catch (TimeoutException e) {
      future.cancel(true);
      throw new SocketTimeoutException("timed out after " + timeout.toMillis() + " ms");
    } catch (InterruptedException e) {
      future.cancel(true);
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting");
    }
  }
}
