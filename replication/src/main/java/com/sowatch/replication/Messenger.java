package com.sowatch.replication;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Requests between nodes, on authenticated connections apart from those of heartbeats. */
public interface Messenger {
  /** The largest request or response. */
  int MAX_MESSAGE_BYTES = 16 << 20;

  /** Registers the handler of requests named {@code name}, which must not have one yet. */
  void registerHandler(String name, Handler handler);

  /**
   * Like {@link #registerHandler}, for a handler that takes microseconds and never blocks. It may
   * run on the event loop, which saves a thread's wake-up.
   */
  default void registerNonBlockingHandler(String name, Handler handler) {
    registerHandler(name, handler);
  }

  /**
   * Sends a request, at most once and without blocking; {@code nodeId} may be this node. The future
   * completes on a messenger thread. It fails with {@link ReplicationException} if the node is
   * unreachable or overloaded, the timeout passes, a size is exceeded or the handler fails.
   */
  CompletableFuture<byte[]> sendRequest(int nodeId, String name, byte[] request, Duration timeout);

  /**
   * Like {@link #sendRequest}, for a caller that only waits for the future, or whose continuations
   * take microseconds and never block. They may run on an event loop, which saves a wake-up.
   */
  default CompletableFuture<byte[]> sendRequestWithoutHandoff(
      int nodeId, String name, byte[] request, Duration timeout) {
    return sendRequest(nodeId, name, request, timeout);
  }

  /** Answers requests, on one of a few shared threads. Long work belongs on another executor. */
  @FunctionalInterface
  interface Handler {
    CompletableFuture<byte[]> handleRequest(int senderId, byte[] request);
  }
}
