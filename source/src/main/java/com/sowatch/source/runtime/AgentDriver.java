package com.sowatch.source.runtime;

import com.sowatch.protocol.Numbers;
import io.netty.channel.EventLoop;
import java.nio.channels.ClosedChannelException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs an agent on one event loop: it polls after every event, and when the last poll asked. */
public final class AgentDriver {
  private static final Logger LOGGER = LoggerFactory.getLogger(AgentDriver.class);

  /** Also the delay after a poll that threw. */
  private static final long MAX_POLL_INTERVAL_MS = 5_000;

  private final EventLoop eventLoop;
  private final LongUnaryOperator poll;
  private @Nullable ScheduledFuture<?> timer;
  private boolean isStopped;

  /** {@code poll} takes the time, and returns when to poll next at the latest. */
  public AgentDriver(EventLoop eventLoop, LongUnaryOperator poll) {
    this.eventLoop = eventLoop;
    this.poll = poll;
  }

  /**
   * Queues {@code event}, which is given the time. Callable on any thread, also from within the
   * agent's callbacks.
   */
  public void postEvent(LongConsumer event) {
    var unused = submitEvent(event);
  }

  /** As {@link #postEvent}; the future fails if the event throws or the driver has stopped. */
  public CompletableFuture<@Nullable Void> submitEvent(LongConsumer event) {
    CompletableFuture<@Nullable Void> result = new CompletableFuture<>();
    try {
      eventLoop.execute(() -> runEvent(event, result));
    } catch (RejectedExecutionException e) {
      result.completeExceptionally(new ClosedChannelException());
    }
    return result;
  }

  /** Runs {@code lastEvent} and one more poll; later events are dropped. Blocks until then. */
  public void stop(LongConsumer lastEvent) {
    submitEvent(
            nowMs -> {
              isStopped = true;
              lastEvent.accept(nowMs);
            })
        .exceptionally(ignored -> null)
        .join();
  }

  private void runEvent(LongConsumer event, CompletableFuture<@Nullable Void> result) {
    if (isStopped) {
      result.completeExceptionally(new ClosedChannelException());
      return;
    }
    long nowMs = MonotonicClock.readMs();
    long nextMs = nowMs + MAX_POLL_INTERVAL_MS;
    try {
      event.accept(nowMs);
      nextMs = Numbers.clamp(poll.applyAsLong(nowMs), nowMs + 1, nextMs);
      result.complete(null);
    } catch (RuntimeException e) {
      LOGGER.error("An event of the agent failed", e);
      result.completeExceptionally(e);
    } catch (Error e) {
      FatalErrors.reportFailure(e);
      result.completeExceptionally(e);
    }
    if (timer != null) {
      timer.cancel(false);
    }
    if (!isStopped) {
      Runnable onTimer = () -> runEvent(ignored -> {}, new CompletableFuture<>());
      timer = eventLoop.schedule(onTimer, nextMs - MonotonicClock.readMs(), TimeUnit.MILLISECONDS);
    }
  }
}
