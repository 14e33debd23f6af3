package com.sowatch.source.runtime;

import java.util.concurrent.CountDownLatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends a long-running command in order. */
public final class Shutdown {
  private static final Logger LOG = LoggerFactory.getLogger(Shutdown.class);

  private Shutdown() {}

  /**
   * Blocks until SIGTERM or SIGINT, then closes {@code service} before the process exits. An {@link
   * Error} in any thread ends the process at once.
   */
  public static void runUntilSignal(AutoCloseable service) throws InterruptedException {
    FatalErrors.installHandler();
    var closed = new CountDownLatch(1);
    Runnable hook =
        () -> {
          try {
            service.close();
          } catch (Exception e) {
            LOG.error("the shutdown was incomplete", e);
          }
          closed.countDown();
        };
    Runtime.getRuntime().addShutdownHook(new Thread(hook, "shutdown"));
    closed.await();
  }
}
