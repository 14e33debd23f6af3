package com.sowatch.source.net;

import com.sowatch.protocol.io.ServiceRequests;
import com.sowatch.source.runtime.MonotonicClock;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.URI;
import java.net.UnknownHostException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Sends HTTP requests that may be repeated to each address of a host name until one answers. The
 * JDK's client connects only to the first address. Thread-safe.
 */
public final class MultiAddressClient {
  /** Runs name resolution and {@link DirectedClient}, which block. */
  private static final Executor EXECUTOR =
      Executors.newCachedThreadPool(task -> {
        var thread = new Thread(task, "sowatch-http");
        thread.setDaemon(true);
        return thread;
      });

  /** The account service's statuses that do not depend on load. */
  private static final Set<Integer> FINAL_STATUSES = Set.of(200, 401, 404, 410);

  /** The JDK's client closes a connection that has been idle for this long, at the latest. */
  private static final long MAX_POOLED_MS = 1_200_000;

  private static final AtomicInteger UNCACHED_LOOKUP_COUNT = new AtomicInteger();

  /** Looks up the addresses of a host name. */
  public interface Resolver {
    InetAddress[] resolveHost(String host) throws UnknownHostException;
  }

  private final HttpClient httpClient;
  private final Duration attemptDelay;
  private final boolean retriesServerErrors;
  private final int maxResponseBytes;
  private final Resolver resolver;
  private final Map<String, InetAddress> preferredAddressByAuthority = new ConcurrentHashMap<>();
  private @Nullable DirectedClient directedClient;

  /**
   * Until then, silence may mean that a pooled connection has died. Otherwise it more likely means
   * overload, which repetitions would make permanent.
   */
  private volatile long repetitionEndMs = Long.MIN_VALUE;

  /** Postpones repetitions after a slow response, for the same reason. */
  private volatile long extraDelayMs;

  /**
   * Uses {@code httpClient} for a name's first address and behind a proxy, and its TLS settings for
   * the other addresses.
   *
   * @param attemptDelay the time without a response after which the next address is also asked
   * @param retriesServerErrors whether a status from 500, or a proxy's refusal, also leads to the
   *     next address. It is then returned only if no other address answers better within twice
   *     {@code attemptDelay}. A response with {@link ServiceRequests#STALE_HEADER} then waits
   *     {@code attemptDelay} for a current one, and a request without any response is repeated,
   *     also at addresses that the JVM has not cached.
   */
  public MultiAddressClient(
      HttpClient httpClient,
      Duration attemptDelay,
      boolean retriesServerErrors,
      int maxResponseBytes) {
    this(
        httpClient, attemptDelay, retriesServerErrors, maxResponseBytes, InetAddress::getAllByName);
  }

  MultiAddressClient(
      HttpClient httpClient,
      Duration attemptDelay,
      boolean retriesServerErrors,
      int maxResponseBytes,
      Resolver resolver) {
    this.httpClient = httpClient;
    this.attemptDelay = attemptDelay;
    this.retriesServerErrors = retriesServerErrors;
    this.maxResponseBytes = maxResponseBytes;
    this.resolver = resolver;
  }

  /** Has no timeout. Cancelling the result aborts the request. */
  public CompletableFuture<HttpResponse<byte[]>> sendAsync(
      HttpRequest.Builder builder, String method, byte[] body) {
    HttpRequest request =
        builder
            .version(HttpClient.Version.HTTP_1_1)
            .method(method, HttpRequest.BodyPublishers.ofByteArray(body))
            .build();
    var result = new CompletableFuture<HttpResponse<byte[]>>();
    var unused =
        CompletableFuture.runAsync(() -> new Call(request, result).startAttempt(0), EXECUTOR)
            .exceptionally(error -> {
              result.completeExceptionally(error);
              return null;
            });
    return result;
  }

  /** Returns no address if only {@code httpClient} can handle {@code uri}, or report its error. */
  public static List<InetAddress> resolveAddresses(
      HttpClient httpClient, Resolver resolver, URI uri) {
    ProxySelector proxies = httpClient.proxy().orElseGet(ProxySelector::getDefault);
    if (proxies != null
        && proxies.select(uri).stream().anyMatch(p -> p.type() == Proxy.Type.HTTP)) {
      return List.of();
    }
    try {
      return List.of(resolver.resolveHost(uri.getHost()));
    } catch (UnknownHostException e) {
      return List.of();
    }
  }

  /**
   * Returns a new spelling of {@code host}. Names are case-insensitive, but the JVM's address
   * cache, which only JVM-wide settings control, is not.
   */
  private static String varyCase(String host) {
    int mask = UNCACHED_LOOKUP_COUNT.getAndIncrement() << 1 | 1;
    char[] characters = host.toCharArray();
    for (int i = 0; i < characters.length; i++) {
      char character = characters[i];
      if (Character.isLetter(character)) {
        if ((mask & 1) != 0) {
          characters[i] =
              Character.isUpperCase(character)
                  ? Character.toLowerCase(character)
                  : Character.toUpperCase(character);
        }
        mask >>>= 1;
      }
    }
    return new String(characters);
  }

  /** Returns a client with an empty pool. On Java 17, only the garbage collector closes one. */
  private HttpClient copyHttpClient() {
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .sslContext(httpClient.sslContext())
            .sslParameters(httpClient.sslParameters())
            .followRedirects(httpClient.followRedirects())
            .executor(EXECUTOR);
    httpClient.proxy().ifPresent(builder::proxy);
    httpClient.authenticator().ifPresent(builder::authenticator);
    httpClient.cookieHandler().ifPresent(builder::cookieHandler);
    httpClient.connectTimeout().ifPresent(builder::connectTimeout);
    return builder.build();
  }

  private synchronized DirectedClient getDirectedClient() {
    if (directedClient == null) {
      directedClient = new DirectedClient(httpClient, EXECUTOR);
    }
    return directedClient;
  }

  /** The attempts at one request, beginning with the address that answered last. */
  private final class Call {
    private final HttpRequest request;
    private final CompletableFuture<HttpResponse<byte[]>> result;
    private final List<InetAddress> addresses;
    private final int attemptLimit;
    private final int firstIndex;
    private final boolean isRepeatable = MonotonicClock.readMs() < repetitionEndMs;
    private final Set<Integer> pendingIndexes = ConcurrentHashMap.newKeySet();
    private int startedCount;
    private int failedCount;
    private @Nullable Throwable reportedError;
    private @Nullable HttpResponse<byte[]> errorResponse;
    private @Nullable HttpResponse<byte[]> staleResponse;

    Call(HttpRequest request, CompletableFuture<HttpResponse<byte[]>> result) {
      this.request = request;
      this.result = result;
      addresses = resolveAddresses(httpClient, resolver, request.uri());
      attemptLimit = Math.max(1, addresses.size());
      InetAddress preferred = preferredAddressByAuthority.get(request.uri().getRawAuthority());
      firstIndex = preferred == null ? 0 : Math.max(0, addresses.indexOf(preferred));
      var unused =
          result.whenComplete((ignoredResponse, error) -> {
            if (error != null) {
              preferUntriedAddress();
            }
          });
    }

    synchronized void startAttempt(int attemptIndex) {
      if (result.isDone() || attemptIndex != startedCount || attemptIndex == attemptLimit) {
        return;
      }
      startedCount++;
      int index = (firstIndex + attemptIndex) % attemptLimit;
      pendingIndexes.add(index);
      var unusedResult =
          sendToIndex(index)
              .whenCompleteAsync(
                  (response, error) -> {
                    pendingIndexes.remove(index);
                    if (error == null) {
                      onResponse(index, response);
                    } else {
                      onFailure(error);
                    }
                  },
                  EXECUTOR);
      if (startedCount < attemptLimit) {
        runAfter(attemptDelay, () -> startAttempt(attemptIndex + 1));
      } else if (retriesServerErrors) {
        runAfter(attemptDelay, () -> repeatRequest(this::sendToIndex));
        runAfter(attemptDelay.multipliedBy(3), () -> repeatRequest(this::sendOnNewConnection));
      }
    }

    private CompletableFuture<HttpResponse<byte[]>> sendToIndex(int index) {
      return measureResponse(
          index == 0
              ? cancelWithResult(
                  httpClient.sendAsync(request, BoundedBody.createHandler(maxResponseBytes)))
              : sendToAddress(addresses.get(index)));
    }

    private <T> CompletableFuture<T> measureResponse(CompletableFuture<T> attempt) {
      long startMs = MonotonicClock.readMs();
      return attempt.thenApply(response -> {
        long nowMs = MonotonicClock.readMs();
        long delayMs = attemptDelay.toMillis();
        // Both repetitions must still precede the account client's timeout of ten attempt delays.
        extraDelayMs = nowMs - startMs < delayMs ? 0 : Math.min(2 * (nowMs - startMs), 6 * delayMs);
        repetitionEndMs = nowMs + MAX_POOLED_MS;
        return response;
      });
    }

    private CompletableFuture<HttpResponse<byte[]>> sendToAddress(InetAddress address) {
      return cancelWithResult(getDirectedClient().sendAsync(address, request, maxResponseBytes));
    }

    /** A pool may have any number of dead connections. Only the JDK's client can use a proxy. */
    private CompletableFuture<HttpResponse<byte[]>> sendOnNewConnection(int index) {
      if (addresses.isEmpty()) {
        return measureResponse(
            cancelWithResult(
                copyHttpClient().sendAsync(request, BoundedBody.createHandler(maxResponseBytes))));
      }
      var client = new DirectedClient(httpClient, EXECUTOR);
      var unused = result.whenCompleteAsync((response, error) -> client.close(), EXECUTOR);
      return measureResponse(client.sendAsync(addresses.get(index), request, maxResponseBytes));
    }

    private <T> CompletableFuture<T> cancelWithResult(CompletableFuture<T> attempt) {
      var unused = result.whenComplete((response, error) -> attempt.cancel(true));
      return attempt;
    }

    /** A pooled connection may have died silently. It is busy, so a repetition gets another. */
    private void repeatRequest(IntFunction<CompletableFuture<HttpResponse<byte[]>>> sender) {
      if (!result.isDone()) {
        if (isRepeatable) {
          runAfter(Duration.ofMillis(extraDelayMs), () -> sendToPendingIndexes(sender));
        }
        var unused = sendToNewAddresses();
      }
    }

    private void sendToPendingIndexes(IntFunction<CompletableFuture<HttpResponse<byte[]>>> sender) {
      if (!result.isDone()) {
        for (int index : pendingIndexes) {
          var unused = sender.apply(index).thenAcceptAsync(this::onRepeatedResponse, EXECUTOR);
        }
      }
    }

    /** Blocks for a lookup. The result completes when each new address has answered or failed. */
    private CompletableFuture<Void> sendToNewAddresses() {
      return CompletableFuture.allOf(
          resolveAddresses(httpClient, host -> resolver.resolveHost(varyCase(host)), request.uri())
              .stream()
              .filter(address -> !addresses.contains(address) && !result.isDone())
              .map(address ->
                  sendToAddress(address).thenAcceptAsync(this::onRepeatedResponse, EXECUTOR))
              .toArray(CompletableFuture<?>[]::new));
    }

    /** A service or proxy may refuse the repetition of a request that is about to succeed. */
    private void onRepeatedResponse(HttpResponse<byte[]> response) {
      if (!FINAL_STATUSES.contains(response.statusCode()) || isProxyRefusal(response)) {
        return;
      }
      if (isStale(response)) {
        recordStaleResponse(response);
      } else {
        result.complete(response);
      }
    }

    /** A proxy whose service has died or moved may answer 403 or 404, as well as 502. */
    private static boolean isProxyRefusal(HttpResponse<byte[]> response) {
      int status = response.statusCode();
      return status != 200
          && status != 401
          && status != 410
          && !ServiceRequests.isApiError(response.body());
    }

    private boolean isStale(HttpResponse<byte[]> response) {
      return retriesServerErrors
          && response.statusCode() < 500
          && response.headers().firstValue(ServiceRequests.STALE_HEADER).isPresent();
    }

    private synchronized void recordStaleResponse(HttpResponse<byte[]> response) {
      if (staleResponse == null) {
        staleResponse = response;
        runAfter(attemptDelay, this::completeWithFallback);
      }
    }

    private synchronized void onResponse(int index, HttpResponse<byte[]> response) {
      int status = response.statusCode();
      boolean isRetried = retriesServerErrors && (status >= 500 || isProxyRefusal(response));
      // Stale services may disagree, so later requests stay with the one that answered first.
      if (staleResponse == null || !(isRetried || isStale(response))) {
        preferAddress(isRetried || status == 502 || status == 503 ? index + 1 : index);
      }
      if (isRetried) {
        onServerError(response);
      } else if (isStale(response)) {
        recordStaleResponse(response);
        continueAfterFailure();
      } else {
        result.complete(response);
      }
    }

    private synchronized void onServerError(HttpResponse<byte[]> response) {
      errorResponse = response;
      // A silent address must not turn a prompt refusal into the caller's timeout.
      runAfter(attemptDelay.multipliedBy(2), this::completeWithFallback);
      continueAfterFailure();
    }

    private synchronized void onFailure(Throwable error) {
      // A rejected certificate, for example, explains more than an address without a listener.
      if (reportedError == null || isConnectFailure(reportedError)) {
        reportedError = error;
      }
      continueAfterFailure();
    }

    private void continueAfterFailure() {
      if (++failedCount < attemptLimit) {
        startAttempt(startedCount);
      } else if (retriesServerErrors
          && (staleResponse == null || staleResponse.statusCode() != 200)) {
        askNewAddresses();
      } else {
        completeWithFallback();
      }
    }

    private void askNewAddresses() {
      if (!result.isDone()) {
        EXECUTOR.execute(() -> {
          var unused =
              sendToNewAddresses().whenComplete((ignored, error) -> completeWithFallback());
        });
        runAfter(attemptDelay.multipliedBy(2), this::completeWithFallback);
      }
    }

    private synchronized void completeWithFallback() {
      if (staleResponse != null) {
        result.complete(staleResponse);
      } else if (errorResponse != null) {
        result.complete(errorResponse);
      } else {
        result.completeExceptionally(Objects.requireNonNull(reportedError));
      }
    }

    private static void runAfter(Duration delay, Runnable task) {
      CompletableFuture.delayedExecutor(delay.toMillis(), TimeUnit.MILLISECONDS, EXECUTOR)
          .execute(task);
    }

    private void preferUntriedAddress() {
      int index;
      synchronized (this) {
        index = firstIndex + startedCount;
      }
      preferAddress(index);
    }

    private void preferAddress(int index) {
      if (attemptLimit > 1) {
        preferredAddressByAuthority.put(
            request.uri().getRawAuthority(), addresses.get(index % attemptLimit));
      }
    }

    private static boolean isConnectFailure(@Nullable Throwable error) {
      return error != null
          && (error instanceof ConnectException || isConnectFailure(error.getCause()));
    }
  }
}
