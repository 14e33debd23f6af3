package com.sowatch.server;

import com.google.common.base.Throwables;
import com.sowatch.server.content.ContentDirectory;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Scans a content directory on threads that it can abandon at a hung file. */
final class ContentScanner implements AutoCloseable {
  private static final int CHECK_INTERVAL_MS = 250;

  private final ContentDirectory content;

  /** A virtual thread that a disk blocks would keep its carrier from the health routes. */
  private final ExecutorService executor =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("scanner").daemon().factory());

  ContentScanner(ContentDirectory content) {
    this.content = content;
  }

  /** Returns once the scan has ended, or was abandoned. Call from one thread at a time. */
  void scanFiles() throws IOException {
    Future<Boolean> scan =
        executor.submit(() -> {
          content.scanFiles();
          return true;
        });
    boolean hasEnded = false;
    while (!hasEnded) {
      try {
        hasEnded = scan.get(CHECK_INTERVAL_MS, TimeUnit.MILLISECONDS);
      } catch (TimeoutException _) {
        hasEnded = content.abandonBlockedScan();
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        return;
      } catch (ExecutionException e) {
        Throwables.throwIfUnchecked(Objects.requireNonNull(e.getCause()));
        throw (IOException) e.getCause();
      }
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}
