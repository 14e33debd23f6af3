package com.sowatch.source.origin;

import com.sowatch.source.runtime.MonotonicClock;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManager;
import org.apache.hc.client5.http.protocol.HttpClientContext;
import org.apache.hc.core5.http.EndpointDetails;
import org.apache.hc.core5.util.TimeValue;

/**
 * Closes a pool's idle connections when a reused one stays silent. A change of network ends them
 * all without a reset, and each would cost a retry its timeout. Thread-safe.
 */
final class StaleConnectionEvictor {
  /** Beyond the latest response's delay. A viewer repeats no request sooner. */
  private static final int MAX_SILENCE_MS = 500;

  private final PoolingHttpClientConnectionManager pool;

  /** The requests without a response. */
  private final Map<HttpClientContext, Long> startTimesMs = new ConcurrentHashMap<>();

  /** The delay of the latest response on a reused connection. */
  private volatile long responseDelayMs;

  StaleConnectionEvictor(PoolingHttpClientConnectionManager pool) {
    this.pool = pool;
  }

  /** Call before the request takes a connection. */
  void recordStart(HttpClientContext context) {
    startTimesMs.forEach(this::evictIfSilent);
    startTimesMs.put(context, MonotonicClock.readMs());
  }

  void recordEnd(HttpClientContext context, boolean hasResponse) {
    long startMs = startTimesMs.getOrDefault(context, 0L);
    if (!hasResponse) {
      evictIfSilent(context, startMs);
    } else if (countResponses(context) > 1) {
      responseDelayMs = MonotonicClock.readMs() - startMs;
    }
    startTimesMs.remove(context);
  }

  /** Keeps the connections that have had a response well after {@code startMs}. */
  private void evictIfSilent(HttpClientContext context, long startMs) {
    long silenceMs = MonotonicClock.readMs() - startMs;
    if (silenceMs >= MAX_SILENCE_MS + responseDelayMs && countResponses(context) > 0) {
      pool.closeIdle(TimeValue.ofMilliseconds(silenceMs - MAX_SILENCE_MS));
    }
  }

  /** Returns the responses that the request's connection has received so far. */
  private static long countResponses(HttpClientContext context) {
    EndpointDetails details = context.getEndpointDetails();
    return details == null ? 0 : details.getResponseCount();
  }
}
