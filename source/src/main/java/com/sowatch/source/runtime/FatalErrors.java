package com.sowatch.source.runtime;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends a long-running process at an {@link Error} in any thread, so that its supervisor restarts
 * it. It would otherwise stay ready, without the thread or timer that has died. Loops survive
 * exceptions themselves.
 */
public final class FatalErrors {
  private static final Logger LOGGER = LoggerFactory.getLogger(FatalErrors.class);

  /** The status of the JVM's own {@code ExitOnOutOfMemoryError}. */
  private static final int EXIT_STATUS = 3;

  private FatalErrors() {}

  /**
   * Passes a failure that a future or an event loop would swallow to the thread's uncaught
   * exception handler. An application that embeds the SDK keeps its own handler.
   */
  public static void reportFailure(Throwable failure) {
    Thread thread = Thread.currentThread();
    thread.getUncaughtExceptionHandler().uncaughtException(thread, failure);
  }

  /** Returns a task for an executor that would swallow an {@link Error} of {@code task}. */
  public static Runnable guardTask(Runnable task) {
    return () -> {
      try {
        task.run();
      } catch (Error e) {
        reportFailure(e);
      }
    };
  }

  public static void installHandler() {
    Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> {
      try {
        LOGGER.error("The thread '{}' has failed", thread.getName(), failure);
      } finally {
        if (failure instanceof Error) {
          // An orderly stop could wait forever for the dead thread.
          Runtime.getRuntime().halt(EXIT_STATUS);
        }
      }
    });
  }
}
