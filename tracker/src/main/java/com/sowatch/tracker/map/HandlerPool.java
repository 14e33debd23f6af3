package com.sowatch.tracker.map;

import com.google.common.base.Throwables;
import com.sowatch.http.HttpError;
import com.sowatch.http.HttpService.Handler;
import java.io.IOException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Runs a bounded number of handlers on platform threads. Map handlers compute for seconds, and on
 * virtual threads, which are not preempted, they would stall the other admin requests.
 */
final class HandlerPool {
  private static final long DISK_CHECK_INTERVAL_MS = 500;

  private final ExecutorService executor;
  private final int maxCallCount;
  private final Semaphore permits;

  HandlerPool(ExecutorService executor, int maxCallCount) {
    this.executor = executor;
    this.maxCallCount = maxCallCount;
    this.permits = new Semaphore(maxCallCount);
  }

  /** Throws status 503 while the disk counts as failed. */
  @FunctionalInterface
  interface DiskCheck {
    void checkDisk() throws HttpError;
  }

  Handler wrapHandler(Handler handler) {
    return wrapWriter(handler, () -> {});
  }

  /** On a hung disk, {@code handler} would block, and the client try no other tracker. */
  Handler wrapWriter(Handler handler, DiskCheck diskCheck) {
    return call -> {
      diskCheck.checkDisk();
      if (!permits.tryAcquire()) {
        call.setResponseHeader("Retry-After", "5");
        throw new HttpError(503, maxCallCount + " requests of this kind are already in progress");
      }
      try {
        awaitResult(
            executor.submit(() -> {
              handler.handleCall(call);
              return call;
            }),
            diskCheck);
      } finally {
        permits.release();
      }
    };
  }

  private static void awaitResult(Future<?> result, DiskCheck diskCheck)
      throws IOException, InterruptedException {
    try {
      while (!isDone(result)) {
        diskCheck.checkDisk();
      }
    } catch (ExecutionException e) {
      Throwable cause = e.getCause() == null ? e : e.getCause();
      Throwables.throwIfInstanceOf(cause, IOException.class);
      Throwables.throwIfInstanceOf(cause, InterruptedException.class);
      Throwables.throwIfInstanceOf(cause, RuntimeException.class);
      throw new IllegalStateException(cause);
    } finally {
      result.cancel(true);
    }
  }

  private static boolean isDone(Future<?> result) throws ExecutionException, InterruptedException {
    try {
      result.get(DISK_CHECK_INTERVAL_MS, TimeUnit.MILLISECONDS);
      return true;
    } catch (TimeoutException _) {
      return false;
    }
  }
}
