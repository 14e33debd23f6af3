package com.sowatch.tracker.map;

import com.google.common.base.Throwables;
import com.sowatch.http.HttpError;
import com.sowatch.http.HttpService.Handler;
import java.io.IOException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;

/**
 * Runs a bounded number of handlers on platform threads. Map handlers compute for seconds, and on
 * virtual threads, which are not preempted, they would stall the other admin requests.
 */
final class HandlerPool {
  private final ExecutorService executor;
  private final int maxCallCount;
  private final Semaphore permits;

  HandlerPool(ExecutorService executor, int maxCallCount) {
    this.executor = executor;
    this.maxCallCount = maxCallCount;
    this.permits = new Semaphore(maxCallCount);
  }

  Handler wrapHandler(Handler handler) {
    return call -> {
      if (!permits.tryAcquire()) {
        call.setResponseHeader("Retry-After", "5");
        throw new HttpError(503, maxCallCount + " requests of this kind are already in progress");
      }
      try {
        awaitResult(
            executor.submit(() -> {
              handler.handleCall(call);
              return call;
            }));
      } finally {
        permits.release();
      }
    };
  }

  private static void awaitResult(Future<?> result) throws IOException, InterruptedException {
    try {
      result.get();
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
}
