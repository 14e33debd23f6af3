package com.sowatch.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.sowatch.protocol.io.Json;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URLDecoder;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.ObjectWriter;

/** One request and its response. The response is sent by exactly one of the methods for it. */
public final class HttpCall {
  /** The length of a body that ends when the handler returns. */
  public static final long UNKNOWN_LENGTH = -1;

  private static final int MAX_JSON_BYTES = 1 << 20;
  private static final int MIN_STREAMED_ELEMENT_COUNT = 1_000;

  /** Leaves room for operators' requests while a whole fleet polls. */
  private static final int MAX_POLL_BLOCK_COUNT = ResponseBuffer.MAX_BLOCK_COUNT * 3 / 4;

  private static final ObjectWriter JSON_WRITER =
      Json.MAPPER.writer().without(StreamWriteFeature.AUTO_CLOSE_TARGET);

  private final HttpConnection connection;
  private final HttpRequest request;
  private final InetSocketAddress remoteAddress;
  private final boolean isSecure;
  private final RequestBody requestBody;
  private final CheckedInputStream checkedBody;
  private final HttpHeaders responseHeaders = new DefaultHttpHeaders();
  private String rawQuery = "";
  private boolean isPoll;
  private boolean isFollowerPoll;
  private Map<String, String> pathParameters = Map.of();
  private volatile @Nullable ResponseBody responseBody;
  private volatile @Nullable Thread cancellableThread;

  HttpCall(HttpConnection connection, HttpRequest request) {
    this.connection = connection;
    this.request = request;
    remoteAddress = (InetSocketAddress) connection.channel.remoteAddress();
    isSecure = connection.channel.pipeline().first() instanceof SslHandler;
    requestBody = new RequestBody(connection);
    checkedBody = new CheckedInputStream(requestBody, new CRC32C());
  }

  public String getMethod() {
    return request.method().name();
  }

  /** Returns the path and query as the client sent them. */
  public String getRequestTarget() {
    return request.uri();
  }

  /** Returns a request header, with the values of several lines joined by commas, or null. */
  public @Nullable String findRequestHeader(String name) {
    List<String> values = request.headers().getAll(name);
    return values.isEmpty() ? null : String.join(", ", values);
  }

  public InputStream getRequestBody() {
    return checkedBody;
  }

  /** Returns the checksum of the part of the body that the handler has read. */
  public long getBodyChecksum() {
    return checkedBody.getChecksum().getValue();
  }

  public InetSocketAddress getRemoteAddress() {
    return remoteAddress;
  }

  /** Returns whether the handshake verified a client certificate, which is still valid. */
  public boolean hasClientCertificate() {
    if (!(connection.channel.pipeline().first() instanceof SslHandler tls)) {
      return false;
    }
    try {
      // The handshake checks no date of a self-signed one.
      ((X509Certificate) tls.engine().getSession().getPeerCertificates()[0]).checkValidity();
      return true;
    } catch (SSLPeerUnverifiedException | CertificateException _) {
      return false;
    }
  }

  /** Returns whether the client has closed the connection, or its own half. */
  public boolean isInputClosed() {
    return ((DuplexChannel) connection.channel).isInputShutdown();
  }

  /**
   * Throws if the client of a read or a poll has closed the connection, as after its timeout. TCP
   * does not tell that from the close of one half.
   */
  public void checkClientConnected() throws HttpError {
    if (isRefusable() && isInputClosed()) {
      throw new HttpError(503, "the client has closed the connection");
    }
  }

  public boolean isSecure() {
    return isSecure;
  }

  /**
   * Interrupts the current thread as soon as the client closes the connection, or its own half. By
   * default a handler runs on, because an interrupt would also abort its writes to files.
   */
  public void interruptOnDisconnect() {
    cancellableThread = Thread.currentThread();
    if (!connection.channel.isActive()) {
      Thread.currentThread().interrupt();
    }
    connection.resumeInput();
  }

  public void setResponseHeader(String name, String value) {
    responseHeaders.set(name, value);
  }

  /** Adds a line to a header that may have several. */
  public void addResponseHeader(String name, String value) {
    responseHeaders.add(name, value);
  }

  /** Returns the stream for the body that {@link #sendHeaders} has announced. */
  public OutputStream getResponseBody() {
    return requireNonNull(responseBody, "sendHeaders has not been called");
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
    return Arrays.stream(rawQuery.split("&"))
        .filter(pair -> !pair.isEmpty())
        .map(pair -> pair.split("=", 2))
        .toList();
  }

  /** Returns the unverified text after {@code Authorization: Bearer}, or null. */
  public @Nullable String findBearerCredential() {
    String header = findRequestHeader("Authorization");
    String[] parts = header == null ? new String[0] : header.strip().split(" +", 2);
    return parts.length == 2 && parts[0].equalsIgnoreCase("Bearer") ? parts[1] : null;
  }

  /** Parses a request body of up to 1 MiB. */
  public <T> T readJson(Class<T> type) throws IOException {
    byte[] body = checkedBody.readNBytes(MAX_JSON_BYTES + 1);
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

  /**
   * Starts the response. The handler must then write {@code bodyLength} bytes, except for a {@code
   * HEAD} request or status 304, where it may write none.
   */
  public synchronized void sendHeaders(int status, long bodyLength) throws IOException {
    if (isResponseStarted()) {
      throw new IOException("the response has already started");
    }
    var head =
        new DefaultHttpResponse(
            HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status), responseHeaders.copy());
    boolean isKeepAlive = request.decoderResult().isSuccess() && HttpUtil.isKeepAlive(request);
    boolean hasBody = status != 204 && status != 304 && !request.method().equals(HttpMethod.HEAD);
    if (bodyLength != UNKNOWN_LENGTH) {
      HttpUtil.setContentLength(head, bodyLength);
    } else if (request.protocolVersion().equals(HttpVersion.HTTP_1_0)) {
      isKeepAlive = false;
    } else if (hasBody) {
      HttpUtil.setTransferEncodingChunked(head, true);
    }
    HttpUtil.setKeepAlive(head.headers(), request.protocolVersion(), isKeepAlive);
    responseBody =
        new ResponseBody(connection, head, hasBody ? bodyLength : UNKNOWN_LENGTH, isKeepAlive);
  }

  /** Returns the part of a heap that the buffered responses of all listeners may take. */
  public static long computeMaxResponseBytes(long heapBytes) {
    return (long) ResponseBuffer.computeMaxBlockCount(heapBytes) * HttpConnection.BLOCK_BYTES;
  }

  public void sendJson(Object body) throws IOException {
    sendJson(200, body);
  }

  public void sendJson(int status, Object body) throws IOException {
    if (body instanceof Collection<?> elements && elements.size() >= MIN_STREAMED_ELEMENT_COUNT) {
      streamJson(status, elements);
      return;
    }
    if (!trySendBufferedJson(status, body)) {
      if (isRefusable()) {
        throw HttpError.createOverloadError("too many large responses are being sent");
      }
      streamJson(status, body);
    }
  }

  /**
   * Declares that the client repeats this request after a 503, whatever its method. A large
   * response is then refused while others fill their share of the heap.
   */
  void markAsPoll(boolean isFromFollower) {
    isPoll = true;
    isFollowerPoll = isFromFollower;
  }

  boolean isFollowerPoll() {
    return isFollowerPoll;
  }

  /** The response to a write must not be refused, since the write has taken effect. */
  private boolean isRefusable() {
    return isPoll || getMethod().equals("GET");
  }

  private boolean trySendBufferedJson(int status, Object body) throws IOException {
    try (var buffer =
        new ResponseBuffer(isPoll ? MAX_POLL_BLOCK_COUNT : ResponseBuffer.MAX_BLOCK_COUNT)) {
      try {
        JSON_WRITER.writeValue(buffer, body);
      } catch (JacksonException e) {
        if (buffer.isRefused()) {
          return false;
        }
        throw e;
      }
      setResponseHeader("Content-Type", "application/json");
      sendHeaders(status, buffer.getByteCount());
      buffer.writeTo(getResponseBody());
      if (buffer.hasReservedBlocks()) {
        // The reservation also covers the copies that wait for the socket.
        requireNonNull(responseBody).awaitWrites(0);
      }
      return true;
    }
  }

  private void streamJson(int status, Object body) throws IOException {
    setResponseHeader("Content-Type", "application/json");
    sendHeaders(status, UNKNOWN_LENGTH);
    try {
      Json.MAPPER.writeValue(getResponseBody(), body);
    } catch (JacksonException e) {
      throw new IOException("cannot write the response", e);
    }
  }

  public void sendError(Exception failure) throws IOException {
    if (failure instanceof HttpError error && error.getRetryDelay() != null) {
      setResponseHeader("Retry-After", Long.toString(error.getRetryDelay().toSeconds()));
    }
    String message = Objects.requireNonNullElse(failure.getMessage(), failure.toString());
    String code = failure instanceof HttpError error ? error.getCode() : null;
    sendJson(HttpError.findStatus(failure), new HttpError.Body(message, code));
  }

  public void sendBytes(int status, String contentType, byte[] body) throws IOException {
    setResponseHeader("Content-Type", contentType);
    sendHeaders(status, body.length);
    getResponseBody().write(body);
  }

  /**
   * Starts a response of unknown length. It ends when the handler returns. If the handler throws,
   * the connection is closed, so the client cannot mistake a part for the whole.
   */
  public OutputStream startStream(String contentType) throws IOException {
    setResponseHeader("Content-Type", contentType);
    sendHeaders(200, UNKNOWN_LENGTH);
    return getResponseBody();
  }

  /** Validates the request, and returns the encoded path of its target. */
  String parseRawPath() throws HttpError {
    if (request.decoderResult().isFailure()) {
      // The decoder's message quotes the input.
      throw switch (request.decoderResult().cause()) {
        case TooLongHttpLineException _ -> new HttpError(414, "the request line is too long");
        case TooLongHttpHeaderException _ -> new HttpError(431, "the headers are too long");
        default -> new HttpError(400, "the request is not valid HTTP/1.1");
      };
    }
    // Some players do not percent-encode UTF-8.
    String target = new String(request.uri().getBytes(ISO_8859_1), UTF_8);
    if (!target.startsWith("/")) {
      URI absoluteTarget = URI.create(target);
      if (absoluteTarget.getRawAuthority() == null) {
        throw new HttpError(400, "the request target is neither a path nor a URL");
      }
      // RFC 9112 section 3.2.2.
      request.headers().set(HttpHeaderNames.HOST, absoluteTarget.getRawAuthority());
      rawQuery = requireNonNullElse(absoluteTarget.getRawQuery(), "");
      return absoluteTarget.getRawPath().isEmpty() ? "/" : absoluteTarget.getRawPath();
    }
    var parts = new QueryStringDecoder(target);
    rawQuery = parts.rawQuery();
    return parts.rawPath();
  }

  void setPathParameters(Map<String, String> parameters) {
    pathParameters = parameters;
  }

  RequestBody getRequestBuffer() {
    return requestBody;
  }

  boolean isCancellable() {
    return cancellableThread != null;
  }

  public boolean isResponseStarted() {
    return responseBody != null;
  }

  void finishResponse() throws IOException {
    ResponseBody body = responseBody;
    if (body == null) {
      throw new IOException("the handler sent no response");
    }
    body.finishBody();
  }

  void closeConnection() {
    connection.closeChannel();
  }

  void onDisconnect() {
    requestBody.abortInput();
    Thread thread = cancellableThread;
    if (thread != null) {
      thread.interrupt();
    }
  }
}
