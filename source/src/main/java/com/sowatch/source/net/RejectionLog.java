package com.sowatch.source.net;

import com.sowatch.protocol.auth.RejectedException;
import com.sowatch.protocol.auth.RejectionCause;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts rejected messages by cause, and logs each cause at a bounded rate. Thread-safe. */
public final class RejectionLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(RejectionLog.class);

  private final EnumCounters<RejectionCause> counts = new EnumCounters<>(RejectionCause.class);
  private final Map<RejectionCause, LogThrottle> throttles = new ConcurrentHashMap<>();

  public void recordRejection(RejectedException rejection, InetSocketAddress sender) {
    RejectionCause cause = rejection.getRejectionCause();
    counts.incrementCount(cause);
    if (throttles.computeIfAbsent(cause, ignored -> new LogThrottle()).tryAcquire()) {
      LOGGER.warn(
          "Rejected a message from {}: {} ({} {} so far)",
          sender,
          rejection.getMessage(),
          counts.getCount(cause),
          cause);
    }
  }

  public long getCount(RejectionCause cause) {
    return counts.getCount(cause);
  }
}
