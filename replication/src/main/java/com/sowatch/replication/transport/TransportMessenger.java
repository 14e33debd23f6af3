package com.sowatch.replication.transport;

import com.sowatch.replication.Messenger;
import com.sowatch.replication.ReplicationException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;

/** Keeps the caller's handlers and continuations off the event loops, and bounds their work. */
public final class TransportMessenger implements Messenger {
  private static final String NAME_PREFIX = "messenger/";
  private static final int MAX_PENDING_BYTES = 128 << 20;

  /** Charged for each request, so that at most 2,048 are being handled. */
  private static final int REQUEST_OVERHEAD_BYTES = 64 << 10;

  private final Transport transport;
  private final Lane lane;
  private final Executor executor;
  private final Semaphore availableBytes = new Semaphore(MAX_PENDING_BYTES);

  public TransportMessenger(Transport transport, Lane lane, Executor executor) {
    this.lane = lane;
    this.transport = transport;
    this.executor = executor;
  }

  @Override
  public void registerHandler(String name, Handler handler) {
    registerHandler(name, handler, executor);
  }

  @Override
  public void registerNonBlockingHandler(String name, Handler handler) {
    registerHandler(name, handler, Runnable::run);
  }

  private void registerHandler(String name, Handler handler, Executor handlerExecutor) {
    transport.registerHandler(
        NAME_PREFIX + name,
        (senderId, request) -> {
          int chargedBytes = request.length + REQUEST_OVERHEAD_BYTES;
          if (!availableBytes.tryAcquire(chargedBytes)) {
            throw new ReplicationException("too many requests are pending");
          }
          return CompletableFuture.completedFuture(request)
              .thenComposeAsync(_ -> handler.handleRequest(senderId, request), handlerExecutor)
              .whenComplete((_, _) -> availableBytes.release(chargedBytes));
        });
  }

  @Override
  public CompletableFuture<byte[]> sendRequest(
      int nodeId, String name, byte[] request, Duration timeout) {
    return sendRequestWithoutHandoff(nodeId, name, request, timeout)
        .whenCompleteAsync((_, _) -> {}, executor);
  }

  @Override
  public CompletableFuture<byte[]> sendRequestWithoutHandoff(
      int nodeId, String name, byte[] request, Duration timeout) {
    return transport.sendRequest(nodeId, lane, NAME_PREFIX + name, request, timeout);
  }
}
