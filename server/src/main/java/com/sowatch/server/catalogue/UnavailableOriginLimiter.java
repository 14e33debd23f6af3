package com.sowatch.server.catalogue;

import com.sowatch.protocol.content.TitleOrigins;
import com.sowatch.source.origin.OriginException;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;

/**
 * Lets only one copy at a time try origins that were last unavailable. An attempt at a silent host
 * takes 40 s, so such titles would otherwise occupy every copying thread. Thread-safe.
 */
final class UnavailableOriginLimiter {
  /** Reads a title from its origins. */
  interface CopyTask {
    void run() throws IOException, InterruptedException;
  }

  /** Each element has the hosts of one title's origins. */
  private final Set<String> unavailableHosts = ConcurrentHashMap.newKeySet();

  private final Semaphore retryPermit = new Semaphore(1);

  /** Runs {@code task}, or throws at once if {@code origins} must wait for another attempt. */
  void runCopy(TitleOrigins origins, CopyTask task) throws IOException, InterruptedException {
    String hosts = origins.toString();
    boolean isRetry = unavailableHosts.contains(hosts);
    if (isRetry && !retryPermit.tryAcquire()) {
      throw new IOException(hosts + " was unavailable, and another copy is trying such an origin");
    }
    try {
      task.run();
      unavailableHosts.remove(hosts);
    } catch (OriginException e) {
      if (e.getFault() == OriginException.Fault.UNAVAILABLE) {
        unavailableHosts.add(hosts);
      } else {
        unavailableHosts.remove(hosts);
      }
      throw e;
    } finally {
      if (isRetry) {
        retryPermit.release();
      }
    }
  }
}
