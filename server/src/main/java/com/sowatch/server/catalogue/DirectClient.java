package com.sowatch.server.catalogue;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.sowatch.protocol.KeyFingerprint;
import com.sowatch.protocol.ServerAddress;
import com.sowatch.source.http.PieceProtocol;
import com.sowatch.source.tls.PinnedTls;
import java.net.InetAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** Sends requests on the direct path of servers that have a key fingerprint. Thread-safe. */
public final class DirectClient implements AutoCloseable {
  /** By default, each server's client would keep its own pool of threads. */
  private static final Executor EXECUTOR =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("direct-client").daemon().factory());

  /** Each has a thread, so an unused one is shut down, once its requests have ended. */
  private final Cache<KeyFingerprint, HttpClient> clients =
      CacheBuilder.newBuilder()
          .expireAfterAccess(Duration.ofMinutes(1))
          .<KeyFingerprint, HttpClient>removalListener(
              removal -> Objects.requireNonNull(removal.getValue()).shutdown())
          .build();

  private final Duration connectTimeout;
  private final @Nullable InetAddress localAddress;

  public DirectClient(Duration connectTimeout) {
    this(connectTimeout, null);
  }

  /** Connects from {@code localAddress}, or from the routing table's choice if that is null. */
  public DirectClient(Duration connectTimeout, @Nullable InetAddress localAddress) {
    this.connectTimeout = connectTimeout;
    this.localAddress = localAddress;
  }

  public static HttpRequest.Builder createRequest(ServerAddress server, String path, String pass) {
    return HttpRequest.newBuilder(URI.create("https://" + server.endpoint() + path))
        .header("Authorization", PieceProtocol.PASS_PREFIX + pass);
  }

  public <T> CompletableFuture<HttpResponse<T>> sendRequest(
      ServerAddress server, HttpRequest request, HttpResponse.BodyHandler<T> handler) {
    clients.cleanUp();
    return clients
        .asMap()
        .computeIfAbsent(Objects.requireNonNull(server.keyFingerprint()), this::createClient)
        .sendAsync(request, handler);
  }

  @Override
  public void close() {
    clients.asMap().values().forEach(HttpClient::shutdownNow);
  }

  private HttpClient createClient(KeyFingerprint fingerprint) {
    return HttpClient.newBuilder()
        .version(HttpClient.Version.HTTP_1_1)
        .connectTimeout(connectTimeout)
        .localAddress(localAddress)
        .executor(EXECUTOR)
        .sslContext(PinnedTls.createJdkContext(fingerprint))
        .build();
  }
}
