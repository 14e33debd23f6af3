package com.sowatch.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.sowatch.protocol.Json;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsExchange;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;

/** One request and its response. The response is sent by exactly one of the methods for it. */
public final class HttpCall {
  private static final int MAX_JSON_BYTES = 1 << 20;

  private final HttpExchange exchange;
  private final Map<String, String> pathParameters;
  private final Duration clientTimeout;

  HttpCall(HttpExchange exchange, Map<String, String> pathParameters, Duration clientTimeout) {
    this.exchange = exchange;
    this.pathParameters = pathParameters;
    this.clientTimeout = clientTimeout;
  }

  public String getMethod() {
    return exchange.getRequestMethod();
  }

  /** Returns the first value of a request header, or null. */
  public @Nullable String findRequestHeader(String name) {
    return exchange.getRequestHeaders().getFirst(name);
  }

  public InputStream getRequestBody() {
    return exchange.getRequestBody();
  }

  public InetSocketAddress getRemoteAddress() {
    return exchange.getRemoteAddress();
  }

  public boolean isSecure() {
    return exchange instanceof HttpsExchange;
  }

  public void setResponseHeader(String name, String value) {
    exchange.getResponseHeaders().set(name, value);
  }

  /** Returns the stream for the body that {@link #sendHeaders} has announced. */
  public OutputStream getResponseBody() {
    return exchange.getResponseBody();
  }

  /** Returns the decoded segment that {@code {name}} in the route's pattern matched. */
  public String getPathParameter(String name) {
    return requireNonNull(pathParameters.get(name), name);
  }

  /** Returns the decoded value of the first query parameter called {@code name}, or null. */
  public @Nullable String getQueryParameter(String name) {
    for (String[] parts : splitQuery()) {
      if (parts[0].equals(name)) {
        return parts.length == 1 ? "" : URLDecoder.decode(parts[1], UTF_8);
      }
    }
    return null;
  }

  /** Throws 400 if the query has a parameter that is not in {@code expectedNames}. */
  public void checkQueryNames(List<String> expectedNames) throws HttpError {
    for (String[] parts : splitQuery()) {
      if (!expectedNames.contains(parts[0])) {
        throw new HttpError(
            400, "the parameter '" + parts[0] + "' is unknown; expected " + expectedNames);
      }
    }
  }

  /** Returns the encoded name of each parameter, followed by its value if it has one. */
  private List<String[]> splitQuery() {
    String query = requireNonNullElse(exchange.getRequestURI().getRawQuery(), "");
    return Arrays.stream(query.split("&"))
        .filter(pair -> !pair.isEmpty())
        .map(pair -> pair.split("=", 2))
        .toList();
  }

  /** Returns the unverified text after {@code Authorization: Bearer}, or null. */
  public @Nullable String findBearerCredential() {
    String header = exchange.getRequestHeaders().getFirst("Authorization");
    String[] parts = header == null ? new String[0] : header.strip().split(" +", 2);
    return parts.length == 2 && parts[0].equalsIgnoreCase("Bearer") ? parts[1] : null;
  }

  /** Parses a request body of up to 1 MiB. */
  public <T> T readJson(Class<T> type) throws IOException {
    byte[] body = exchange.getRequestBody().readNBytes(MAX_JSON_BYTES + 1);
    if (body.length > MAX_JSON_BYTES) {
      throw new HttpError(413, "the request body exceeds " + MAX_JSON_BYTES + " bytes");
    }
    try {
      T value =
          Json.MAPPER
              .readerFor(type)
              .with(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
              .readValue(body);
      if (value == null) {
        throw new HttpError(400, "the request body is null; expected an object");
      }
      return value;
    } catch (JacksonException e) {
      throw new HttpError(400, "invalid request body: " + Json.describeError(e));
    }
  }

  /** As {@link HttpExchange#sendResponseHeaders}, which can block on the client, with a timeout. */
  public void sendHeaders(int status, long bodyLength) throws IOException {
    IdleWatchdog.runActionWithTimeout(
        clientTimeout, () -> exchange.sendResponseHeaders(status, bodyLength));
  }

  public void sendJson(Object body) throws IOException {
    sendJson(200, body);
  }

  public void sendJson(int status, Object body) throws IOException {
    sendBytes(status, "application/json", Json.toBytes(body));
  }

  public void sendBytes(int status, String contentType, byte[] body) throws IOException {
    exchange.getResponseHeaders().set("Content-Type", contentType);
    sendHeaders(status, body.length == 0 ? -1 : body.length);
    exchange.getResponseBody().write(body);
  }

  /**
   * Starts a response of unknown length. It ends when the handler returns. If the handler throws,
   * the connection is closed, so the client cannot mistake a part for the whole.
   */
  public OutputStream startStream(String contentType) throws IOException {
    exchange.getResponseHeaders().set("Content-Type", contentType);
    sendHeaders(200, 0);
    return exchange.getResponseBody();
  }
}
