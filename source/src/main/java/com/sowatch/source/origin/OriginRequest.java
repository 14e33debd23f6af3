package com.sowatch.source.origin;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sowatch.protocol.content.TitleOrigins;
import com.sowatch.protocol.io.ServiceRequests;
import com.sowatch.protocol.io.Urls;
import com.sowatch.source.origin.OriginException.Fault;
import com.sowatch.source.runtime.MonotonicClock;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.SocketException;
import java.net.URI;
import java.net.UnknownHostException;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import org.apache.hc.client5.http.ClientProtocolException;
import org.apache.hc.client5.http.classic.methods.HttpUriRequestBase;
import org.apache.hc.client5.http.protocol.HttpClientContext;
import org.apache.hc.client5.http.utils.DateUtils;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.EndpointDetails;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpHeaders;
import org.apache.hc.core5.http.MalformedChunkCodingException;
import org.apache.hc.core5.http.NoHttpResponseException;

/**
 * One request, with its redirects. Its methods block, and throw only {@link OriginException}. Any
 * thread may close it, which ends them.
 */
public final class OriginRequest implements AutoCloseable {
  private static final int MAX_REDIRECT_COUNT = 5;
  private static final Set<Integer> REDIRECT_STATUSES = Set.of(301, 302, 303, 307, 308);
  private static final Pattern CONTENT_RANGE_PATTERN =
      Pattern.compile("(?i)bytes ([0-9]{1,18})-([0-9]{1,18})/(?:([0-9]{1,18})|\\*)");

  private static final Pattern COMPRESSION_PATTERN =
      Pattern.compile("(?i)\\b(?:gzip|deflate|br|zstd|compress)\\b");

  /** A response that trickles gets twice the client's timeout, and the time for this rate. */
  private static final int MIN_BYTES_PER_MS = 4;

  private static final int TYPICAL_FILE_BYTES = 1 << 20;

  private final OriginClient client;
  private final URI url;
  private final Map<String, String> headers =
      new HashMap<>(
          Map.of(HttpHeaders.ACCEPT_ENCODING, "identity", HttpHeaders.USER_AGENT, "sowatch"));

  /** Completes when the request is closed, and fails when it times out. */
  private final CompletableFuture<Boolean> end = new CompletableFuture<>();

  private URI finalUrl;
  private InputStream body = InputStream.nullInputStream();
  private long remainingBytes;
  private long fileLength = -1;
  private int lastStatus;
  private volatile long connectedMs = -1;
  private Runnable reuseListener = () -> {};

  OriginRequest(OriginClient client, URI url) {
    this.client = client;
    this.url = url;
    finalUrl = url;
  }

  /** Sends {@code value} with the first request, and never with one that follows a redirect. */
  public OriginRequest setAuthorization(String value) {
    headers.put(HttpHeaders.AUTHORIZATION, value);
    return this;
  }

  /** {@code listener} runs when the request is sent on a pooled connection, which may be dead. */
  public void setReuseListener(Runnable listener) {
    reuseListener = listener;
  }

  /** Returns when the request was sent on a connection, by {@link MonotonicClock}; or -1. */
  public long getConnectedMs() {
    return connectedMs;
  }

  /** Returns the status of the latest response, or 0. */
  public int getStatus() {
    return lastStatus;
  }

  /** Returns the URL that gave the response, after any redirects. It may contain secrets. */
  public URI getFinalUrl() {
    return finalUrl;
  }

  /** Returns the length of the whole file by the response to {@link #openRange}, or -1. */
  public long getFileLength() {
    return fileLength;
  }

  /**
   * Waits for a response with exactly these bytes, or with none if the file is empty. {@link
   * #readBytes} then supplies them.
   */
  public void openRange(long offset, int length) throws OriginException {
    openRange(offset, length, false);
  }

  private void openRange(long offset, int maxLength, boolean mayBeShorter) throws OriginException {
    headers.put(HttpHeaders.RANGE, "bytes=" + offset + "-" + (offset + maxLength - 1));
    ClassicHttpResponse response = sendRequest("GET", maxLength);
    int status = response.getCode();
    Matcher range = CONTENT_RANGE_PATTERN.matcher(findHeader(response, HttpHeaders.CONTENT_RANGE));
    long bodyLength = response.getEntity() == null ? 0 : response.getEntity().getContentLength();
    if (offset == 0 && (status == 416 || (status == 200 && bodyLength == 0))) {
      fileLength = 0;
      return;
    }
    if (status == 416) {
      throw new OriginException(Fault.CHANGED, url, "has changed: a file is shorter than it was");
    }
    long statedLength =
        range.matches() && range.group(3) != null ? Long.parseLong(range.group(3)) : bodyLength;
    long length = mayBeShorter && statedLength > 0 ? Math.min(maxLength, statedLength) : maxLength;
    if (status == 200 && offset == 0 && bodyLength == length) {
      fileLength = length;
    } else if (status == 206 && range.matches() && Long.parseLong(range.group(1)) == offset) {
      fileLength = range.group(3) == null ? -1 : Long.parseLong(range.group(3));
      if (Long.parseLong(range.group(2)) != offset + length - 1) {
        throw fileLength >= 0 && fileLength < offset + length
            ? new OriginException(Fault.CHANGED, url, "has changed: a file is shorter than it was")
            : describeIgnoredRange();
      }
    } else {
      throw status == 200 || status == 206 ? describeIgnoredRange() : describeStatus(response);
    }
    if (!findCompression(response).isEmpty()) {
      throw new OriginException(
          Fault.NO_RANGES,
          url,
          "compresses a media file with "
              + findCompression(response)
              + ", so its byte ranges are of no use");
    }
    remainingBytes = length;
  }

  /** Reads at least one byte of the range, and returns their number; -1 after the last one. */
  public int readBytes(byte[] bytes, int offset, int maxCount) throws OriginException {
    if (remainingBytes == 0) {
      return -1;
    }
    try {
      int count = body.read(bytes, offset, (int) Math.min(maxCount, remainingBytes));
      if (count < 0) {
        throw new EOFException("the response is truncated");
      }
      remainingBytes -= count;
      // Reading the end returns the connection to the pool.
      if (remainingBytes == 0 && body.read() >= 0) {
        throw new IOException("the response is longer than its range");
      }
      return count;
    } catch (IOException | IllegalStateException e) {
      throw describeFailure(e);
    }
  }

  /** Returns the whole of the range. */
  public byte[] readRange(long offset, int length) throws OriginException {
    openRange(offset, length);
    return readRemainingBytes();
  }

  /** Returns the first {@code maxLength} bytes of the file, or all of a shorter one. */
  public byte[] readStart(int maxLength) throws OriginException {
    openRange(0, maxLength, true);
    return readRemainingBytes();
  }

  private byte[] readRemainingBytes() throws OriginException {
    byte[] bytes = new byte[(int) remainingBytes];
    for (int filledCount = 0; filledCount < bytes.length; ) {
      filledCount += readBytes(bytes, filledCount, bytes.length - filledCount);
    }
    return bytes;
  }

  /**
   * Returns the whole file, which may be sent in gzip. {@code listener} gets each read's length.
   */
  public byte[] readFile(int maxBytes, IntConsumer listener) throws OriginException {
    headers.put(HttpHeaders.ACCEPT_ENCODING, "gzip");
    ClassicHttpResponse response = sendRequest("GET", TYPICAL_FILE_BYTES);
    if (response.getCode() != 200) {
      throw describeStatus(response);
    }
    var output = new ByteArrayOutputStream();
    try (InputStream input =
        findCompression(response).equalsIgnoreCase("gzip")
            ? new GZIPInputStream(new UnclosedInput(body))
            : new UnclosedInput(body)) {
      byte[] buffer = new byte[16_384];
      for (int count; (count = input.read(buffer)) >= 0; ) {
        if (count > maxBytes - output.size()) {
          throw new IOException("the file exceeds " + maxBytes + " bytes");
        }
        output.write(buffer, 0, count);
        listener.accept(count);
      }
      var unused = body.read();
      return output.toByteArray();
    } catch (IOException | IllegalStateException e) {
      throw describeFailure(e);
    }
  }

  /** Sends a HEAD request, which leaves a connection in the pool whatever its status is. */
  public void warmConnection() throws OriginException {
    var unused = sendRequest("HEAD", 0);
  }

  /** Sends a POST without a body, and returns the response's status. */
  public int sendPost() throws OriginException {
    return sendRequest("POST", 0).getCode();
  }

  /** Closes the connection, unless the response has been read to its end. */
  @Override
  public void close() {
    end.complete(true);
  }

  private ClassicHttpResponse sendRequest(String method, int expectedBytes) throws OriginException {
    var unused =
        end.orTimeout(
            2 * client.timeout.toMillis() + expectedBytes / MIN_BYTES_PER_MS,
            TimeUnit.MILLISECONDS);
    URI target = url;
    for (int redirectCount = 0; ; redirectCount++) {
      if (!client.policy.allowsUrl(target)) {
        throw new OriginException(
            Fault.FORBIDDEN_HOST,
            url,
            "leads to "
                + Urls.formatOrigin(target)
                + ", which is not among the title's allowed hosts");
      }
      ClassicHttpResponse response = sendMessage(method, target);
      if (!REDIRECT_STATUSES.contains(response.getCode())) {
        finalUrl = target;
        return response;
      }
      if (redirectCount == MAX_REDIRECT_COUNT) {
        throw new OriginException(
            Fault.UNAVAILABLE, url, "redirects more than " + MAX_REDIRECT_COUNT + " times");
      }
      headers.remove(HttpHeaders.AUTHORIZATION);
      target = followRedirect(target, response);
    }
  }

  /** The query of {@code source} is not carried over. */
  private URI followRedirect(URI source, ClassicHttpResponse response) throws OriginException {
    URI target;
    try {
      // A short body is read, so that its connection can be used again.
      var unused = body.readNBytes(4_096);
      // The parser makes a character of each byte, but browsers read UTF-8.
      byte[] location = findHeader(response, HttpHeaders.LOCATION).getBytes(ISO_8859_1);
      target = TitleOrigins.resolveReference(source, new String(location, UTF_8));
    } catch (IOException | IllegalArgumentException | IllegalStateException e) {
      throw describeFailure(e);
    }
    if (source.getScheme().equals("https") && !"https".equals(target.getScheme())) {
      throw new OriginException(
          Fault.FORBIDDEN_HOST, url, "redirects from https to " + Urls.formatOrigin(target));
    }
    return target;
  }

  private ClassicHttpResponse sendMessage(String method, URI target) throws OriginException {
    for (boolean isRepeated = false; ; isRepeated = true) {
      var message = new HttpUriRequestBase(method, target);
      headers.forEach(message::setHeader);
      var unused =
          end.whenCompleteAsync(
              (ignoredValue, ignoredError) -> message.cancel(), OriginClient.EXECUTOR);
      var context =
          new HttpClientContext() {
            @Override
            public void setEndpointDetails(EndpointDetails details) {
              super.setEndpointDetails(details);
              connectedMs = MonotonicClock.readMs();
              if (details.getResponseCount() > 0) {
                reuseListener.run();
              }
            }
          };
      try {
        ClassicHttpResponse response = client.openResponse(target, message, context);
        body =
            response.getEntity() == null
                ? InputStream.nullInputStream()
                : response.getEntity().getContent();
        lastStatus = response.getCode();
        return response;
      } catch (OriginClient.PrivateAddressException e) {
        throw new OriginException(
            Fault.FORBIDDEN_HOST,
            target,
            "has a public name and a private address, which is not among the title's allowed"
                + " hosts");
      } catch (IOException | IllegalStateException | IllegalArgumentException e) {
        // The origin may have closed an idle connection as the request was sent.
        boolean wasClosed = e instanceof NoHttpResponseException || e instanceof SocketException;
        if (isRepeated || !wasClosed || context.getEndpointDetails() == null || end.isDone()) {
          throw describeFailure(e);
        }
      }
    }
  }

  private OriginException describeIgnoredRange() {
    return new OriginException(
        Fault.NO_RANGES,
        url,
        "ignores byte ranges; it must answer a Range header with status 206 and that range");
  }

  private OriginException describeStatus(ClassicHttpResponse response) {
    int status = response.getCode();
    return switch (status) {
      case 401, 403 ->
          new OriginException(
              Fault.DENIED,
              url,
              "denies access with HTTP status "
                  + status
                  + "; a signature may be missing or expired");
      case 404, 410 ->
          new OriginException(Fault.MISSING, url, "lacks a file: HTTP status " + status);
      default ->
          new OriginException(
              Fault.UNAVAILABLE,
              url,
              "answers with HTTP status " + status,
              status == 429 || status == 503 ? parseRetryAfter(response) : null);
    };
  }

  private static Duration parseRetryAfter(ClassicHttpResponse response) {
    String text = findHeader(response, HttpHeaders.RETRY_AFTER);
    if (text.matches("[0-9]{1,9}")) {
      return Duration.ofSeconds(Long.parseLong(text));
    }
    Instant date = DateUtils.parseStandardDate(text);
    Instant now = Instant.now();
    return date == null || date.isBefore(now) ? Duration.ZERO : Duration.between(now, date);
  }

  /** The cause is left out, since a parser's message may quote a response that repeats the URL. */
  private OriginException describeFailure(Exception failure) {
    String text =
        ServiceRequests.describeFailure(
            failure instanceof IOException cause ? cause : new IOException(failure.getMessage()));
    if (end.isCompletedExceptionally() || failure instanceof InterruptedIOException) {
      text = "timed out";
    } else if (failure instanceof UnknownHostException) {
      text = "cannot resolve the host name";
    } else if (failure instanceof ClientProtocolException
        || failure instanceof MalformedChunkCodingException) {
      text = "the response is not valid HTTP";
    }
    return new OriginException(Fault.UNAVAILABLE, url, "failed: " + text);
  }

  /** Like browsers, this ignores other codings, such as the aws-chunked that some buckets store. */
  private static String findCompression(ClassicHttpResponse response) {
    Matcher name =
        COMPRESSION_PATTERN.matcher(
            Arrays.toString(response.getHeaders(HttpHeaders.CONTENT_ENCODING)));
    return name.find() ? name.group() : "";
  }

  private static String findHeader(ClassicHttpResponse response, String name) {
    Header header = response.getFirstHeader(name);
    return header == null ? "" : header.getValue();
  }

  /** Closing a body would read the rest of it. */
  private static final class UnclosedInput extends FilterInputStream {
    UnclosedInput(InputStream input) {
      super(input);
    }

    @Override
    public void close() {}
  }
}
