package com.sowatch.cli.history;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/** Forwards requests to one tracker, and loses or delays some writes. */
final class FaultyProxy {
  /** Shorter than a pause, so that a request waits in the paused tracker's socket. */
  static final Duration TIMEOUT = Duration.ofMillis(1_500);

  static final Duration DELAY = Duration.ofSeconds(2);

  enum Fault {
    NONE,
    LOST_RESPONSE,
    /** The connection is closed at once, and the tracker gets the request after {@link #DELAY}. */
    DELAYED_REQUEST
  }

  final URI url;
  final AtomicInteger activeRequestCount = new AtomicInteger();
  volatile Supplier<Fault> faults = () -> Fault.NONE;
  volatile Duration timeout = TIMEOUT;
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final URI trackerUrl;

  FaultyProxy(URI trackerUrl) throws IOException {
    this.trackerUrl = trackerUrl;
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext("/", this::forwardRequest);
    server.start();
    url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  private void forwardRequest(HttpExchange exchange) throws IOException {
    activeRequestCount.incrementAndGet();
    try (exchange) {
      HttpRequest.Builder request =
          HttpRequest.newBuilder(trackerUrl.resolve(exchange.getRequestURI()))
              .timeout(timeout)
              .method(
                  exchange.getRequestMethod(),
                  HttpRequest.BodyPublishers.ofByteArray(exchange.getRequestBody().readAllBytes()));
      exchange
          .getRequestHeaders()
          .forEach((name, values) -> {
            if (name.toLowerCase(Locale.ROOT).matches("authorization|content-type|sowatch-.*")) {
              request.header(name, values.getFirst());
            }
          });
      Fault fault = exchange.getRequestMethod().equals("GET") ? Fault.NONE : faults.get();
      if (fault == Fault.DELAYED_REQUEST) {
        exchange.close();
        Thread.sleep(DELAY);
      }
      var response = client.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
      if (fault == Fault.NONE) {
        exchange.sendResponseHeaders(response.statusCode(), 0);
        exchange.getResponseBody().write(response.body());
      }
    } catch (InterruptedException e) {
      throw new IOException(e);
    } finally {
      activeRequestCount.decrementAndGet();
    }
  }
}
