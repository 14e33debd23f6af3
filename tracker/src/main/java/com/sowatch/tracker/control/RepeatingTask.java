package com.sowatch.tracker.control;

import com.sowatch.replication.ReplicationException;
import com.sowatch.replication.SchedulingDelay;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A thread that runs a step again and again, and survives its failures. */
public final class RepeatingTask implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RepeatingTask.class);
  private static final Duration MIN_WARNING_INTERVAL = Duration.ofSeconds(30);

  private final Thread thread;
  private final Semaphore wakeUps = new Semaphore(0);
  private volatile boolean isClosed;

  /** One run of the task. */
  @FunctionalInterface
  public interface Step {
    void runStep() throws IOException, InterruptedException;
  }

  public RepeatingTask(String name, Duration interval, Step step) {
    thread = Thread.ofPlatform().name(name).daemon().unstarted(() -> runSteps(interval, step));
  }

  public void start() {
    thread.start();
  }

  /** Makes the next step start without waiting for the interval. */
  public void wakeUp() {
    wakeUps.release();
  }

  /** Interrupts the current step and waits for it. */
  @Override
  public void close() {
    isClosed = true;
    thread.interrupt();
    try {
      thread.join();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void runSteps(Duration interval, Step step) {
    long nextWarningNs = System.nanoTime();
    while (!isClosed) {
      try {
        try {
          step.runStep();
        } catch (IOException | RuntimeException e) {
          if (!isClosed && System.nanoTime() - nextWarningNs >= 0) {
            nextWarningNs = System.nanoTime() + MIN_WARNING_INTERVAL.toNanos();
            boolean isExpected = e instanceof IOException || e instanceof ReplicationException;
            LOG.warn("{}: {}", thread.getName(), e.getMessage(), isExpected ? null : e);
          }
        }
        long waitMs =
            SchedulingDelay.stretchInterval(
                interval.toMillis(), SchedulingDelay.PROCESS.getTypicalMs());
        if (wakeUps.tryAcquire(waitMs, TimeUnit.MILLISECONDS)) {
          wakeUps.drainPermits();
        }
      } catch (InterruptedException _) {
        return;
      }
    }
  }
}
