package com.sowatch.tracker.shard;

import com.sowatch.tracker.shard.DataPlaneMetrics.DropCause;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * The requests that other threads have opened for one serving thread, which reads them as it would
 * read its socket. Thread-safe.
 */
final class RequestInbox {
  /**
   * Bounds the requests that have not been released, by the length of their datagrams. Ordinary
   * ones fill the runtime's queue first, which discards the oldest instead of the newest.
   */
  static final int MAX_BYTES = 12 << 20;

  private final Queue<List<OpenedRequest>> batches = new ConcurrentLinkedQueue<>();
  private final AtomicInteger byteCount = new AtomicInteger();
  private final Runnable listener;
  private final DataPlaneMetrics metrics;

  /** {@code listener} runs after each addition. */
  RequestInbox(Runnable listener, DataPlaneMetrics metrics) {
    this.listener = listener;
    this.metrics = metrics;
  }

  /**
   * Takes ownership of {@code requests}. Every list may need a server, so servers get more room.
   */
  void addRequests(List<OpenedRequest> requests) {
    int usedBytes = byteCount.get();
    if (usedBytes >= MAX_BYTES) {
      int requestCount = requests.size();
      requests.removeIf(request -> usedBytes >= 2 * MAX_BYTES || !request.claimsServerRole());
      metrics.drops.addCount(DropCause.SATURATED, requestCount - requests.size());
    }
    int addedBytes = 0;
    for (OpenedRequest request : requests) {
      addedBytes += request.length;
    }
    if (addedBytes > 0) {
      byteCount.addAndGet(addedBytes);
      batches.add(requests);
      listener.run();
    }
  }

  /** {@link #releaseRequest} must follow for each request. */
  void drainRequests(Consumer<OpenedRequest> consumer, long nowMs) {
    for (List<OpenedRequest> batch = batches.poll(); batch != null; batch = batches.poll()) {
      for (OpenedRequest request : batch) {
        request.receivedMs = nowMs;
        consumer.accept(request);
      }
    }
  }

  void releaseRequest(OpenedRequest request) {
    byteCount.addAndGet(-request.length);
  }
}
