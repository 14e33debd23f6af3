package com.sowatch.client;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs calls on a state directory on other threads, and waits for them with a timeout, since no
 * interrupt ends a call to a hung disk. Thread-safe.
 */
final class DiskCalls {
  /** The call may still be running. */
  static final class HungDiskException extends IOException {
    private static final long serialVersionUID = 1;

    HungDiskException(Path directory, int timeoutMs) {
      super("the disk of " + directory + " has not answered for " + timeoutMs + " ms");
    }
  }

  private final Path directory;
  private final int timeoutMs;

  /** The latest call that has timed out. None starts until it ends, which bounds the threads. */
  private volatile @Nullable FutureTask<?> overdueCall;

  DiskCalls(Path directory, int timeoutMs) {
    this.directory = directory;
    this.timeoutMs = timeoutMs;
  }

  <T> T runCall(Callable<T> call) throws IOException {
    return runCall(call, () -> 0);
  }

  /** The timeout starts again whenever {@code progressCounter} has changed during it. */
  <T> T runCall(Callable<T> call, LongSupplier progressCounter) throws IOException {
    FutureTask<?> overdue = overdueCall;
    if (overdue != null && !overdue.isDone()) {
      throw new HungDiskException(directory, timeoutMs);
    }
    var task = new FutureTask<>(call);
    Thread thread = DaemonThreads.start("sowatch-disk-call", task);
    while (true) {
      long progress = progressCounter.getAsLong();
      try {
        return task.get(timeoutMs, TimeUnit.MILLISECONDS);
      } catch (TimeoutException e) {
        if (progressCounter.getAsLong() == progress) {
          overdueCall = task;
          thread.interrupt();
          throw new HungDiskException(directory, timeoutMs);
        }
      } catch (InterruptedException e) {
        abortCall(thread);
        throw new InterruptedIOException("interrupted while waiting for " + directory);
      } catch (ExecutionException e) {
        throw Futures.unwrapFailure(e);
      }
    }
  }

  /** Waits for the call's end, since the caller may unlock the directory. Keeps the interrupt. */
  private void abortCall(Thread thread) {
    thread.interrupt();
    try {
      thread.join(timeoutMs);
    } catch (InterruptedException e) {
      // The flag is set below.
    }
    Thread.currentThread().interrupt();
  }
}
