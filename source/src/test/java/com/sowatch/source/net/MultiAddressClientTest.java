package com.sowatch.source.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sowatch.protocol.io.ServiceRequests;
import com.sowatch.source.runtime.CloseStack;
import com.sowatch.source.tls.Certificates;
import com.sowatch.testing.ExpectedFailure;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ProxySelector;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The name {@code localhost} has two addresses here, and the service is at the second. */
class MultiAddressClientTest {
  private static final Duration LONG_DELAY = Duration.ofHours(1);
  private static final int MAX_RESPONSE_BYTES = 1_000;

  private final CloseStack resources = new CloseStack();
  private final InetAddress firstAddress = InetAddress.getLoopbackAddress();
  private MultiAddressClient client;
  private HttpsServer service;
  private int port;
  private int poolDelayMs;
  private boolean retriesServerErrors = true;
  private MultiAddressClient.Resolver resolver =
      host -> new InetAddress[] {firstAddress, service.getAddress().getAddress()};

  @AfterEach
  void closeResources() {
    resources.close();
  }

  @Test
  void secondAddressGetsTheRequestWithItsHostName() throws Exception {
    startService("localhost", LONG_DELAY);

    HttpResponse<byte[]> response = awaitResponse(sendRequest("body"));

    assertThat(response.body())
        .asString(UTF_8)
        .isEqualTo("POST /path?a=%2F localhost:" + port + " Bearer secret body");
    assertThat(response.sslSession()).isPresent();
  }

  @Test
  void certificateForTheAddressAloneIsRejected() throws Exception {
    startService("127.0.0.2", LONG_DELAY);

    assertThatThrownBy(() -> awaitResponse(sendRequest(""))).hasCauseInstanceOf(SSLException.class);
  }

  @Test
  void oversizedResponseIsRejected() throws Exception {
    startService("localhost", LONG_DELAY);

    assertThatThrownBy(() -> awaitResponse(sendRequest("x".repeat(MAX_RESPONSE_BYTES))))
        .hasMessageContaining("exceeds 1000 bytes");
  }

  @Test
  void silentAddressIsSkippedAfterTheAttemptDelay() throws Exception {
    startService("localhost", Duration.ofMillis(100));
    resources.push(new ServerSocket(port, 0, firstAddress));

    assertThat(awaitResponse(sendRequest("")).statusCode()).isEqualTo(200);
  }

  @Test
  void requestsAfterATimeoutBeginWithTheNextAddress() throws Exception {
    startService("localhost", LONG_DELAY);
    ServerSocket silent = resources.push(new ServerSocket(port, 0, firstAddress));
    CompletableFuture<?> unanswered = sendRequest("");
    Socket unused = resources.push(silent.accept());

    unanswered.cancel(true);

    assertThat(awaitResponse(sendRequest("")).statusCode()).isEqualTo(200);
    assertThat(awaitResponse(sendRequest("")).statusCode()).isEqualTo(200);
  }

  @ParameterizedTest
  @CsvSource({"true, 200", "false, 503"})
  void serverErrorAtTheFirstAddressIsRetriedIfAllowed(boolean isRetried, int expectedStatus)
      throws Exception {
    retriesServerErrors = isRetried;
    startService("localhost", LONG_DELAY);
    startUnavailableService();

    assertThat(awaitResponse(sendRequest("")).statusCode()).isEqualTo(expectedStatus);
    assertThat(awaitResponse(sendRequest("")).statusCode()).isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void serverErrorIsReturnedIfNoOtherAddressAnswers(boolean isSilent) throws Exception {
    startService("localhost", isSilent ? Duration.ofMillis(100) : LONG_DELAY);
    startUnavailableService();
    service.stop(0);
    if (isSilent) {
      resources.push(new ServerSocket(port, 0, service.getAddress().getAddress()));
    }

    assertThat(awaitResponse(sendRequest("")).statusCode()).isEqualTo(503);
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 410})
  void currentResponseIsPreferredToAStaleOne(int staleStatus) throws Exception {
    startService("localhost", LONG_DELAY);
    startFirstService(createStaleHandler(staleStatus));

    assertThat(awaitResponse(sendRequest("body")).body()).asString(UTF_8).endsWith("body");
  }

  @ParameterizedTest
  @CsvSource({"200, 503, 200", "503, 200, 200", "410, 200, 410", "200, 410, 200"})
  void firstStaleResponseIsReturnedIfNoneIsCurrent(
      int firstStatus, int secondStatus, int expectedStatus) throws Exception {
    startService("localhost", LONG_DELAY);
    startFirstService(createStaleHandler(firstStatus));
    service.createContext("/path", createStaleHandler(secondStatus));

    assertThat(awaitResponse(sendRequest("")).statusCode()).isEqualTo(expectedStatus);
    assertThat(awaitResponse(sendRequest("")).statusCode()).isEqualTo(expectedStatus);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 300})
  void unansweredRequestIsRepeatedOnAnotherConnection(int previousResponseMs) throws Exception {
    poolDelayMs = previousResponseMs;
    resolver = host -> new InetAddress[] {firstAddress};
    startService("localhost", Duration.ofMillis(100));
    var requestCount = new AtomicInteger();
    startFirstService(exchange -> {
      if (requestCount.incrementAndGet() > 1) {
        exchange.sendResponseHeaders(200, -1);
      }
    });
    poolConnection();

    assertThat(awaitResponse(sendRequest("")).statusCode()).isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newAddressIsFoundWhileTheOldOneIsCached(boolean isSilent) throws Exception {
    // Like the JVM's cache, this has an entry for the exact spelling only.
    resolver =
        host ->
            new InetAddress[] {
              host.equals("localhost") ? firstAddress : service.getAddress().getAddress()
            };
    startService("localhost", isSilent ? Duration.ofMillis(100) : LONG_DELAY);
    if (isSilent) {
      resources.push(new ServerSocket(port, 0, firstAddress));
    }

    assertThat(awaitResponse(sendRequest("")).statusCode()).isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(ints = {404, 502})
  void newAddressIsFoundWhileTheOldOneRefuses(int status) throws Exception {
    resolver =
        host ->
            new InetAddress[] {
              host.equals("localhost") ? firstAddress : service.getAddress().getAddress()
            };
    startService("localhost", LONG_DELAY);
    startFirstService(exchange -> exchange.sendResponseHeaders(status, -1));

    assertThat(awaitResponse(sendRequest("")).statusCode()).isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(ints = {403, 404, 429})
  void refusalByAProxyLeadsToTheNextAddress(int status) throws Exception {
    startService("localhost", LONG_DELAY);
    startFirstService(exchange -> exchange.sendResponseHeaders(status, -1));

    assertThat(awaitResponse(sendRequest("")).statusCode()).isEqualTo(200);
  }

  @ParameterizedTest
  @CsvSource({"Not Found, 200", "{\"error\": \"the title is deleted\"}, 404"})
  void staleResponseOverrulesOnlyThe404OfAProxy(String body, int expectedStatus) throws Exception {
    resolver =
        host ->
            new InetAddress[] {
              host.equals("localhost") ? firstAddress : service.getAddress().getAddress()
            };
    startService("localhost", LONG_DELAY);
    service.createContext("/path", createStaleHandler(200));
    startFirstService(exchange -> {
      exchange.sendResponseHeaders(404, body.length());
      exchange.getResponseBody().write(body.getBytes(UTF_8));
      exchange.close();
    });

    assertThat(awaitResponse(sendRequest("")).statusCode()).isEqualTo(expectedStatus);
  }

  @Test
  void rateLimitedRepetitionDoesNotFailTheRequest() throws Exception {
    resolver = host -> new InetAddress[] {firstAddress};
    startService("localhost", Duration.ofSeconds(2));
    List<HttpExchange> exchanges = new CopyOnWriteArrayList<>();
    startFirstService(exchange -> {
      exchanges.add(exchange);
      if (exchanges.size() == 2) {
        exchange.sendResponseHeaders(429, -1);
      } else if (exchanges.size() == 3) {
        exchanges.get(0).sendResponseHeaders(200, -1);
      }
    });
    poolConnection();

    assertThat(awaitResponse(sendRequest("")).statusCode()).isEqualTo(200);
  }

  /** The first request is never repeated, and the second only after the postponement. */
  @ParameterizedTest
  @CsvSource({"100, 1", "500, 2"})
  void slowServiceGetsNoRepetitionsFromANewClient(int attemptDelayMs, int sentCount)
      throws Exception {
    resolver = host -> new InetAddress[] {firstAddress};
    startService("localhost", Duration.ofMillis(attemptDelayMs));
    var requestCount = new AtomicInteger();
    var responder = Executors.newSingleThreadScheduledExecutor();
    resources.<AutoCloseable>push(responder::shutdownNow);
    startFirstService(exchange -> {
      requestCount.incrementAndGet();
      var unused =
          responder.schedule(
              () -> {
                exchange.sendResponseHeaders(200, -1);
                return true;
              },
              1,
              TimeUnit.SECONDS);
    });

    for (int index = 0; index < sentCount; index++) {
      awaitResponse(sendRequest(""));
    }

    assertThat(requestCount).hasValue(sentCount);
  }

  @Test
  void requestOutlastsAPoolOfDeadConnections() throws Exception {
    resolver = host -> new InetAddress[] {firstAddress};
    startService("localhost", Duration.ofMillis(100));
    startFirstService(createDyingPoolHandler());
    for (var response : Stream.generate(() -> sendRequest("")).limit(4).toList()) {
      awaitResponse(response);
    }

    assertThat(awaitResponse(sendRequest("")).statusCode()).isEqualTo(200);
  }

  @Test
  void requestOutlastsAPoolOfDeadConnectionsToAProxy() throws Exception {
    HttpServer proxy = HttpServer.create(new InetSocketAddress(firstAddress, 0), 0);
    proxy.createContext("/", createDyingPoolHandler());
    proxy.start();
    resources.<AutoCloseable>push(() -> proxy.stop(0));
    HttpClient httpClient =
        HttpClient.newBuilder().proxy(ProxySelector.of(proxy.getAddress())).build();
    client = new MultiAddressClient(httpClient, Duration.ofMillis(100), true, MAX_RESPONSE_BYTES);
    URI uri = URI.create("http://localhost:" + proxy.getAddress().getPort() + "/path");
    Supplier<CompletableFuture<HttpResponse<byte[]>>> sender =
        () -> client.sendAsync(HttpRequest.newBuilder(uri), "GET", new byte[0]);
    for (var response : Stream.generate(sender).limit(4).toList()) {
      awaitResponse(response);
    }

    assertThat(awaitResponse(sender.get()).statusCode()).isEqualTo(200);
  }

  /** Answers four concurrent requests, and afterwards none on their connections. */
  private static HttpHandler createDyingPoolHandler() {
    List<HttpExchange> pooled = new CopyOnWriteArrayList<>();
    Set<InetSocketAddress> deadAddresses = ConcurrentHashMap.newKeySet();
    return exchange -> {
      if (pooled.size() < 4) {
        pooled.add(exchange);
        deadAddresses.add(exchange.getRemoteAddress());
        for (HttpExchange held : pooled.size() == 4 ? pooled : List.<HttpExchange>of()) {
          held.sendResponseHeaders(200, -1);
        }
      } else if (!deadAddresses.contains(exchange.getRemoteAddress())) {
        exchange.sendResponseHeaders(200, -1);
      }
    };
  }

  @Test
  @ExpectedFailure("repeated-requests")
  void firstRequestOutlastsAHungBackend() throws Exception {
    resolver = host -> new InetAddress[] {firstAddress};
    startService("localhost", Duration.ofMillis(100));
    var requestCount = new AtomicInteger();
    startFirstService(exchange -> {
      if (requestCount.incrementAndGet() > 1) {
        exchange.sendResponseHeaders(200, -1);
      }
    });

    assertThat(sendRequest("")).succeedsWithin(Duration.ofSeconds(2));
  }

  private void poolConnection() throws Exception {
    URI uri = URI.create("https://localhost:" + port + "/pool");
    awaitResponse(client.sendAsync(HttpRequest.newBuilder(uri), "GET", new byte[0]));
  }

  private static HttpHandler createStaleHandler(int status) {
    return exchange -> {
      exchange.getResponseHeaders().set(ServiceRequests.STALE_HEADER, "true");
      exchange.getResponseHeaders().set("Connection", "close");
      exchange.sendResponseHeaders(status, -1);
    };
  }

  private void startUnavailableService() throws IOException {
    startFirstService(exchange -> exchange.sendResponseHeaders(503, -1));
  }

  private void startFirstService(HttpHandler handler) throws IOException {
    HttpsServer server = HttpsServer.create(new InetSocketAddress(firstAddress, port), 0);
    server.setHttpsConfigurator(service.getHttpsConfigurator());
    server.createContext("/", handler);
    server.createContext(
        "/pool",
        exchange -> {
          LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(poolDelayMs));
          exchange.sendResponseHeaders(200, -1);
        });
    server.start();
    resources.<AutoCloseable>push(() -> server.stop(0));
  }

  private CompletableFuture<HttpResponse<byte[]>> sendRequest(String body) {
    URI uri = URI.create("https://localhost:" + port + "/path?a=%2F");
    return client.sendAsync(
        HttpRequest.newBuilder(uri).header("Authorization", "Bearer secret"),
        "POST",
        body.getBytes(UTF_8));
  }

  private static <T> T awaitResponse(CompletableFuture<T> response) throws Exception {
    return response.get(30, TimeUnit.SECONDS);
  }

  private void startService(String certifiedHost, Duration attemptDelay) throws Exception {
    KeyPair keys = KeyPairGenerator.getInstance("EC").generateKeyPair();
    X509Certificate certificate =
        Certificates.createSelfSigned(keys, List.of(certifiedHost), Duration.ofDays(1));
    InetAddress secondAddress = InetAddress.getByName("127.0.0.2");
    HttpsServer server = HttpsServer.create(new InetSocketAddress(secondAddress, 0), 0);
    server.setHttpsConfigurator(
        new HttpsConfigurator(
            buildContext(SslContextBuilder.forServer(keys.getPrivate(), certificate))));
    server.createContext(
        "/",
        exchange -> {
          byte[] echo =
              String.join(
                      " ",
                      exchange.getRequestMethod(),
                      exchange.getRequestURI().toString(),
                      exchange.getRequestHeaders().getFirst("Host"),
                      exchange.getRequestHeaders().getFirst("Authorization"),
                      new String(exchange.getRequestBody().readAllBytes(), UTF_8))
                  .getBytes(UTF_8);
          exchange.sendResponseHeaders(200, echo.length);
          exchange.getResponseBody().write(echo);
          exchange.close();
        });
    server.start();
    resources.<AutoCloseable>push(() -> server.stop(0));
    service = server;
    port = server.getAddress().getPort();
    HttpClient httpClient =
        HttpClient.newBuilder()
            .sslContext(buildContext(SslContextBuilder.forClient().trustManager(certificate)))
            .build();
    client =
        new MultiAddressClient(
            httpClient, attemptDelay, retriesServerErrors, MAX_RESPONSE_BYTES, resolver);
  }

  private static SSLContext buildContext(SslContextBuilder builder) throws SSLException {
    return ((JdkSslContext) builder.sslProvider(SslProvider.JDK).build()).context();
  }
}
