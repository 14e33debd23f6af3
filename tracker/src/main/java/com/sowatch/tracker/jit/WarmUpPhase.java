package com.sowatch.tracker.jit;

import com.sowatch.source.runtime.MonotonicClock;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * The time in which a process that has joined a loaded cluster compiles its code, and is neither
 * ready nor given a shard. Afterwards the compiler yields to the serving threads. Thread-safe. See
 * journal/warm-start.md.
 */
public final class WarmUpPhase {
  /** Compiled code belongs to the process. */
  public static final WarmUpPhase PROCESS =
      new WarmUpPhase(CompilerThreads::isBusy, CompilerThreads::lowerPriority);

  /** The interpreter keeps up with a smaller shard. */
  static final int MIN_RECORD_COUNT = 10_000;

  /** On one core the compiler stays busy for a minute, mostly with code that matters little. */
  private static final int MAX_DURATION_MS = 7_000;

  private static final int MAX_WAIT_MS = 200;

  private static final int POLL_INTERVAL_MS = 20;

  private enum State {
    PENDING,
    RUNNING,
    ENDED
  }

  private final AtomicReference<State> state = new AtomicReference<>(State.PENDING);
  private final BooleanSupplier isCompilerBusy;
  private final Runnable endAction;
  private volatile long endMs;

  /** {@code endAction} runs once, on its own thread. */
  WarmUpPhase(BooleanSupplier isCompilerBusy, Runnable endAction) {
    this.endAction = endAction;
    this.isCompilerBusy = isCompilerBusy;
  }

  public boolean isRunning() {
    return state.get() == State.RUNNING;
  }

  /** Runs {@code warmUp} on its own thread, once, when a replica has enough records. */
  public void startIfNeeded(int recordCount, Runnable warmUp) {
    if (recordCount >= MIN_RECORD_COUNT
        && state.get() == State.PENDING
        && state.compareAndSet(State.PENDING, State.RUNNING)) {
      endMs = MonotonicClock.readMs() + MAX_DURATION_MS;
      Thread.ofPlatform()
          .name("jit-warm-up")
          .daemon()
          .start(() -> {
            try {
              warmUp.run();
            } finally {
              endPhase();
            }
          });
    }
  }

  /** Call when the process starts to lead: its clients need the CPU, and warm it better. */
  public void endPhase() {
    if (state.getAndSet(State.ENDED) != State.ENDED) {
      Thread.ofPlatform().name("jit-priority").daemon().start(endAction);
    }
  }

  /**
   * Call between rounds of synthetic work, which would only compete with the compilation that the
   * earlier ones have requested. Returns whether to go on.
   */
  public boolean awaitCompiler() {
    long deadlineMs = MonotonicClock.readMs() + MAX_WAIT_MS;
    while (isRunning() && isCompilerBusy.getAsBoolean() && MonotonicClock.readMs() < deadlineMs) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(POLL_INTERVAL_MS));
    }
    return isRunning() && MonotonicClock.readMs() < endMs;
  }
}
