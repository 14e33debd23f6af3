package com.sowatch.tracker.control;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Lets readers wait for a confirmation of the local copy that started after their call. Concurrent
 * readers share one, so their number does not load the control group. Thread-safe.
 */
final class ReadBarrier {
  private long startedCount;
  private long confirmedCount;
  private long requiredCount;

  /** Returns whether the copy was confirmed within {@code timeout}. */
  synchronized boolean awaitConfirmation(Duration timeout) throws InterruptedException {
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    long attemptNumber = startedCount + 1;
    requiredCount = attemptNumber;
    notifyAll();
    while (confirmedCount < attemptNumber && System.nanoTime() - deadlineNs < 0) {
      TimeUnit.NANOSECONDS.timedWait(this, deadlineNs - System.nanoTime());
    }
    return confirmedCount >= attemptNumber;
  }

  /** Waits until a reader needs an attempt. One thread makes all attempts. */
  synchronized void startAttempt() throws InterruptedException {
    while (requiredCount <= confirmedCount) {
      wait();
    }
    startedCount++;
  }

  /** Records that the latest attempt has succeeded. */
  synchronized void confirmAttempt() {
    confirmedCount = startedCount;
    notifyAll();
  }
}
