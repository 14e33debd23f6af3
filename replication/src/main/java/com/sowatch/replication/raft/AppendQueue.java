package com.sowatch.replication.raft;

import com.sowatch.replication.ReplicationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/**
 * Sends the appends to one follower in order, and those of a catch-up at the rate of the {@link
 * CatchUpThrottle}. JRaft's window bounds their number. Thread-safe.
 */
final class AppendQueue {
  /** A follower that is only a little late gets smaller appends, which must not wait. */
  private static final int MIN_THROTTLED_BYTES = 64 << 10;

  /** JRaft's window of 32 MB for each group would fill the send queue that the groups share. */
  static final int MAX_PENDING_THROTTLED_COUNT = 4;

  private final Semaphore throttledPermits = new Semaphore(MAX_PENDING_THROTTLED_COUNT);
  private final CatchUpThrottle throttle;
  private final Executor workers;
  private CompletableFuture<?> lastSend = CompletableFuture.completedFuture(null);

  AppendQueue(CatchUpThrottle throttle, Executor workers) {
    this.throttle = throttle;
    this.workers = workers;
  }

  /**
   * Runs {@code send} now, or later on a worker. Only a later failure goes to {@code
   * failureHandler}.
   *
   * @param completion completes once the append has been answered or has failed
   */
  synchronized void submitAppend(
      int byteCount,
      boolean isLagging,
      Runnable send,
      CompletableFuture<?> completion,
      Consumer<ReplicationException> failureHandler) {
    boolean isThrottled = isLagging && byteCount >= MIN_THROTTLED_BYTES;
    if (!isThrottled && lastSend.isDone()) {
      send.run();
      return;
    }
    Runnable delayedSend =
        () -> {
          if (isThrottled) {
            throttledPermits.acquireUninterruptibly();
            var _ = completion.thenRun(throttledPermits::release);
            throttle.awaitSendTime(byteCount);
          }
          try {
            send.run();
          } catch (ReplicationException e) {
            failureHandler.accept(e);
          }
        };
    lastSend = lastSend.exceptionally(_ -> null).thenRunAsync(delayedSend, workers);
  }
}
