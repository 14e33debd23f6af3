package com.sowatch.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Role;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.io.InputStream;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An HTTP server whose handlers block, each on its own virtual thread. Bodies are streams. A
 * request may take any time, but a client that stalls is disconnected.
 */
public final class HttpService implements AutoCloseable {
  static final int MAX_CONNECTION_COUNT = 4_096;

  private static final Logger LOG = LoggerFactory.getLogger(HttpService.class);
  private static final int BACKLOG = 1_024;

  static {
    // The JDK's server reads its settings from system properties, once.
    System.getProperties().putIfAbsent("sun.net.httpserver.nodelay", "true");
    System.getProperties().putIfAbsent("jdk.httpserver.maxConnections", "" + MAX_CONNECTION_COUNT);
    // With the default of 200, all further clients would need a TLS handshake for each request.
    System.getProperties()
        .putIfAbsent("sun.net.httpserver.maxIdleConnections", "" + MAX_CONNECTION_COUNT / 2);
  }

  private final HttpServer server;
  private final CredentialVerifier verifier;
  private final Duration clientTimeout;
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final List<RouteHandler> routes = new CopyOnWriteArrayList<>();

  /** Answers a call. {@link IllegalArgumentException} gives 400, {@link HttpError} its status. */
  @FunctionalInterface
  public interface Handler {
    void handleCall(HttpCall call) throws IOException, InterruptedException;
  }

  /** Checks bearer credentials. */
  @FunctionalInterface
  public interface CredentialVerifier {
    /** Returns the role of a valid, unexpired credential, else null. */
    @Nullable Role verifyCredential(String credential);
  }

  private record RouteHandler(String method, String pattern, Access access, Handler handler) {
    @Nullable Map<String, String> matchPath(String[] segments) {
      String[] expected = pattern.split("/", -1);
      if (expected.length != segments.length) {
        return null;
      }
      Map<String, String> parameters = new HashMap<>();
      for (int i = 0; i < expected.length; i++) {
        if (expected[i].startsWith("{") && !segments[i].isEmpty()) {
          parameters.put(
              expected[i].substring(1, expected[i].length() - 1),
              URLDecoder.decode(segments[i].replace("+", "%2B"), UTF_8));
        } else if (!expected[i].equals(segments[i])) {
          return null;
        }
      }
      return parameters;
    }
  }

  public HttpService(InetSocketAddress address, @Nullable TlsFiles tls, CredentialVerifier verifier)
      throws IOException {
    this(address, tls, verifier, IdleWatchdog.DEFAULT_TIMEOUT);
  }

  /**
   * Binds {@code address}. Requests wait until {@link #start}.
   *
   * @param tls null for plain HTTP, which is allowed on loopback only
   * @param clientTimeout the longest wait for the TLS handshake and the request's headers together,
   *     and for each 64 KiB of a body in either direction
   */
  public HttpService(
      InetSocketAddress address,
      @Nullable TlsFiles tls,
      CredentialVerifier verifier,
      Duration clientTimeout)
      throws IOException {
    this.verifier = verifier;
    this.clientTimeout = clientTimeout;
    if (tls != null) {
      HttpsServer httpsServer = HttpsServer.create();
      httpsServer.setHttpsConfigurator(new HttpsConfigurator(tls.createServerContext()));
      server = httpsServer;
    } else if (address.getAddress().isLoopbackAddress()) {
      server = HttpServer.create();
    } else {
      throw new IllegalArgumentException(
          Endpoint.fromSocketAddress(address) + " is not a loopback address, so it needs TLS");
    }
    try {
      server.bind(address, BACKLOG);
    } catch (BindException e) {
      throw new IOException(
          "cannot listen on " + Endpoint.fromSocketAddress(address) + ": " + e.getMessage(), e);
    }
    server.setExecutor(task -> executor.execute(() -> runServerTask(task)));
    server.createContext("/", this::handleExchange);
  }

  /** Adds a route. In {@code pattern}, {@code {name}} matches one path segment. */
  public void addRoute(String method, String pattern, Access access, Handler handler) {
    routes.add(new RouteHandler(method, pattern, access, handler));
  }

  /** Returns the access of each route, by {@code "METHOD pattern"}. */
  public Map<String, Access> listRoutes() {
    return routes.stream()
        .collect(Collectors.toMap(each -> each.method + " " + each.pattern, each -> each.access));
  }

  public void start() {
    server.start();
  }

  public InetSocketAddress getLocalAddress() {
    return server.getAddress();
  }

  /** Closes every connection and interrupts the running handlers. */
  @Override
  public void close() {
    server.stop(0);
    executor.shutdownNow();
  }

  /** The server's task reads a request's headers, calls {@link #handleExchange} and cleans up. */
  private void runServerTask(Runnable task) {
    IdleWatchdog.setDeadline(clientTimeout);
    try {
      ForwardOnlyResolverProvider.runWithoutReverseLookups(task);
    } finally {
      IdleWatchdog.clearDeadline();
    }
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    IdleWatchdog.clearDeadline();
    try {
      InputStream requestBody = exchange.getRequestBody();
      TimedBodies.replaceStreams(exchange, clientTimeout);
      sendResponse(exchange);
      // HttpExchange.close would hide a failure from the server, which then counts the connection
      // against MAX_CONNECTION_COUNT forever. The request is drained first: afterwards, the TLS
      // layer could buffer the client's next request, where the server never notices it.
      IdleWatchdog.runActionWithTimeout(clientTimeout, requestBody::close);
      exchange.getResponseBody().close();
    } finally {
      IdleWatchdog.setDeadline(clientTimeout);
    }
  }

  private void sendResponse(HttpExchange exchange) throws IOException {
    exchange.getResponseHeaders().set("X-Content-Type-Options", "nosniff");
    try {
      dispatchRequest(exchange);
    } catch (IOException | InterruptedException | RuntimeException e) {
      if (exchange.getResponseCode() != -1) {
        // Throwing closes the connection without the final chunk.
        throw new IOException("the response is incomplete", e);
      }
      int status =
          switch (e) {
            case HttpError error -> error.getStatus();
            case IllegalArgumentException _ -> 400;
            case InterruptedException _ -> 503;
            default -> 500;
          };
      if (status == 500 && e instanceof RuntimeException) {
        LOG.error("{} failed", exchange.getRequestURI().getRawPath(), e);
      }
      String message = Objects.requireNonNullElse(e.getMessage(), e.toString());
      new HttpCall(exchange, Map.of(), clientTimeout).sendJson(status, new HttpError.Body(message));
    }
  }

  private void dispatchRequest(HttpExchange exchange) throws IOException, InterruptedException {
    String[] segments = exchange.getRequestURI().getRawPath().split("/", -1);
    List<String> allowedMethods = new ArrayList<>();
    for (RouteHandler route : routes) {
      Map<String, String> parameters = route.matchPath(segments);
      if (parameters == null) {
        continue;
      }
      if (route.method.equals(exchange.getRequestMethod())) {
        checkAccess(exchange, route.access);
        route.handler.handleCall(new HttpCall(exchange, parameters, clientTimeout));
        return;
      }
      allowedMethods.add(route.method);
    }
    if (allowedMethods.isEmpty()) {
      throw new HttpError(404, "no such route");
    }
    exchange.getResponseHeaders().set("Allow", String.join(", ", allowedMethods));
    throw new HttpError(405, "expected one of the methods " + allowedMethods);
  }

  private void checkAccess(HttpExchange exchange, Access access) throws HttpError {
    if (access == Access.PUBLIC) {
      return;
    }
    String credential = new HttpCall(exchange, Map.of(), clientTimeout).findBearerCredential();
    Role role = credential == null ? null : verifier.verifyCredential(credential);
    if (role == null) {
      exchange.getResponseHeaders().set("WWW-Authenticate", "Bearer");
      throw new HttpError(
          401, "the credential is missing, expired or not from this cluster's keys");
    }
    if (!access.allowsRole(role)) {
      throw new HttpError(403, "the credential has the role " + role + "; expected " + access);
    }
  }
}
