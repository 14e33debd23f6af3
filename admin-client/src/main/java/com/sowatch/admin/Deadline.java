package com.sowatch.admin;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** The end of a command's wait. One request can outlast it, since it tries every tracker. */
public record Deadline(long endNs) {
  public static Deadline after(Duration timeout) {
    return new Deadline(System.nanoTime() + timeout.toNanos());
  }

  public boolean hasPassed() {
    return System.nanoTime() - endNs >= 0;
  }

  /** Interrupts {@code request} at the deadline. */
  public <T> T runRequest(Callable<T> request)
      throws IOException, InterruptedException, TimeoutException {
    if (hasPassed()) {
      throw new TimeoutException();
    }
    var task = new FutureTask<>(request);
    Thread.startVirtualThread(task);
    try {
      return task.get(endNs - System.nanoTime(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException e) {
      if (e.getCause() instanceof RuntimeException failure) {
        throw failure;
      }
      throw e.getCause() instanceof IOException failure ? failure : new IOException(e.getCause());
    } finally {
      task.cancel(true);
    }
  }
}
