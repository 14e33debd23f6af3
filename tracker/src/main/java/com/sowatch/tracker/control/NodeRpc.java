package com.sowatch.tracker.control;

import static java.util.Objects.requireNonNull;

import com.sowatch.protocol.io.Json;
import com.sowatch.replication.Messenger;
import com.sowatch.replication.ReplicationException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import tools.jackson.core.JacksonException;

/** Typed JSON requests between trackers. Handlers may block: each runs on a virtual thread. */
public final class NodeRpc implements AutoCloseable {
  private final Messenger messenger;
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();

  /** One kind of request. */
  public record Method<Q, R>(
      String name, Class<Q> requestType, Class<R> responseType, Duration timeout) {}

  /** Answers one kind of request. The message of an exception reaches the caller. */
  @FunctionalInterface
  public interface Handler<Q, R> {
    R handleRequest(Q request) throws Exception;
  }

  public NodeRpc(Messenger messenger) {
    this.messenger = messenger;
  }

  public <Q, R> void registerHandler(Method<Q, R> method, Handler<Q, R> handler) {
    messenger.registerNonBlockingHandler(
        method.name,
        (_, request) -> {
          var response = new CompletableFuture<byte[]>();
          executor.execute(() -> {
            try {
              Q parsed = Json.MAPPER.readValue(request, method.requestType);
              response.complete(Json.toBytes(handler.handleRequest(parsed)));
            } catch (Exception e) {
              response.completeExceptionally(e);
            }
          });
          return response;
        });
  }

  /** Sends a request and waits for the response; throws {@link ReplicationException} if none. */
  public <Q, R> R callNode(int nodeId, Method<Q, R> method, Q request) throws InterruptedException {
    return awaitResult(sendRequest(nodeId, method, request));
  }

  /** Sends a request to all of {@code nodeIds} at once, and returns the responses that arrive. */
  public <Q, R> SortedMap<Integer, R> callNodes(
      Collection<Integer> nodeIds, Method<Q, R> method, Q request) throws InterruptedException {
    return callEachNode(nodeIds, method, _ -> request);
  }

  /** Like {@link #callNodes}, with a request for each node id. */
  <Q, R> SortedMap<Integer, R> callEachNode(
      Collection<Integer> nodeIds, Method<Q, R> method, IntFunction<Q> requests)
      throws InterruptedException {
    Map<Integer, CompletableFuture<Optional<byte[]>>> pending = new HashMap<>();
    for (int nodeId : nodeIds) {
      pending.put(
          nodeId,
          messenger
              .sendRequestWithoutHandoff(
                  nodeId, method.name, Json.toBytes(requests.apply(nodeId)), method.timeout)
              .handle((response, _) -> Optional.ofNullable(response)));
    }
    SortedMap<Integer, R> responses = new TreeMap<>();
    for (var each : pending.entrySet()) {
      // Parsed here, because large responses would occupy the event loop.
      awaitResult(each.getValue())
          .flatMap(response -> parseResponse(method, response))
          .ifPresent(response -> responses.put(each.getKey(), response));
    }
    return responses;
  }

  /** Waits for {@code future}, and throws its failure as a {@link ReplicationException}. */
  public static <T> T awaitResult(Future<T> future) throws InterruptedException {
    try {
      return future.get();
    } catch (ExecutionException e) {
      throw new ReplicationException(String.valueOf(requireNonNull(e.getCause()).getMessage()), e);
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  /** A response that this release cannot read counts as none. */
  private static <R> Optional<R> parseResponse(Method<?, R> method, byte[] response) {
    try {
      return Optional.ofNullable(Json.MAPPER.readValue(response, method.responseType));
    } catch (JacksonException _) {
      return Optional.empty();
    }
  }

  /** Sends a request whose response does not matter. The result completes when the call ends. */
  <Q> CompletableFuture<?> notifyNode(int nodeId, Method<Q, ?> method, Q request) {
    return messenger
        .sendRequestWithoutHandoff(nodeId, method.name, Json.toBytes(request), method.timeout)
        .handle((_, _) -> true);
  }

  <Q, R> CompletableFuture<R> sendRequest(int nodeId, Method<Q, R> method, Q request) {
    return messenger
        .sendRequest(nodeId, method.name, Json.toBytes(request), method.timeout)
        .thenApply(response -> Json.MAPPER.readValue(response, method.responseType));
  }
}
