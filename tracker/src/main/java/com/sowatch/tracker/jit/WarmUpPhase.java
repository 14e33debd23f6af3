package com.sowatch.tracker.jit;

import com.sowatch.source.runtime.MonotonicClock;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * The time in which a process that has joined a loaded cluster compiles its code, and is neither
 * ready nor given a shard. Thread-safe. See journal/warm-start.md.
 */
public final class WarmUpPhase {
  /** Compiled code belongs to the process. */
  public static final WarmUpPhase PROCESS = new WarmUpPhase(CompilerThreads::isBusy);

  /** The interpreter keeps up with a smaller shard. */
  static final int MIN_RECORD_COUNT = 10_000;

  /** On one core the compiler stays busy for a minute, mostly with code that matters little. */
  private static final int MAX_WAIT_MS = 300;

  private static final int POLL_INTERVAL_MS = 20;

  private enum State {
    PENDING,
    RUNNING,
    ENDED
  }

  private final AtomicReference<State> state = new AtomicReference<>(State.PENDING);
  private final BooleanSupplier isCompilerBusy;

  WarmUpPhase(BooleanSupplier isCompilerBusy) {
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
    state.set(State.ENDED);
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
    return state.get() != State.ENDED;
  }
}
