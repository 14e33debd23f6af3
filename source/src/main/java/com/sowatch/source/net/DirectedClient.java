package com.sowatch.source.net;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.InetAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSession;
import org.apache.hc.client5.http.classic.methods.HttpUriRequestBase;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.client5.http.protocol.HttpClientContext;
import org.apache.hc.client5.http.ssl.DefaultClientTlsStrategy;
import org.apache.hc.client5.http.ssl.HostnameVerificationPolicy;
import org.apache.hc.core5.concurrent.Cancellable;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.HttpHost;
import org.apache.hc.core5.io.CloseMode;
import org.apache.hc.core5.reactor.ssl.SSLBufferMode;
import org.apache.hc.core5.util.Timeout;

/**
 * Sends a request to a chosen address of its host. The {@code Host} header, SNI and the check of
 * the certificate use the host name, which the JDK's client cannot separate from the address.
 */
public final class DirectedClient implements AutoCloseable {
  private static final int MAX_CONNECTION_COUNT = 256;

  private final CloseableHttpClient client;
  private final Executor executor;

  /**
   * Copies the TLS settings of {@code template}. Each request blocks a thread of {@code executor}.
   */
  public DirectedClient(HttpClient template, Executor executor) {
    this.executor = executor;
    SSLParameters parameters = template.sslParameters();
    ConnectionConfig.Builder config = ConnectionConfig.custom();
    template.connectTimeout().map(Timeout::of).ifPresent(config::setConnectTimeout);
    client =
        HttpClients.createMinimal(
            PoolingHttpClientConnectionManagerBuilder.create()
                .setTlsSocketStrategy(
                    new DefaultClientTlsStrategy(
                        template.sslContext(),
                        parameters.getProtocols(),
                        parameters.getCipherSuites(),
                        SSLBufferMode.STATIC,
                        HostnameVerificationPolicy.BUILTIN,
                        null))
                .setDefaultConnectionConfig(config.build())
                .setConnectionFactory(UnloggedConnection::createBound)
                .setMaxConnPerRoute(MAX_CONNECTION_COUNT)
                .setMaxConnTotal(MAX_CONNECTION_COUNT)
                .build());
  }

  /** Cancelling the result closes the connection. */
  CompletableFuture<HttpResponse<byte[]>> sendAsync(
      InetAddress address, HttpRequest request, int maxResponseBytes) {
    return startRequest(
        address, request, (content, message) -> readBody(content, maxResponseBytes));
  }

  /** Like {@link HttpClient#send} with a streamed response, which the caller must close. */
  public HttpResponse<InputStream> sendRequest(InetAddress address, HttpRequest request)
      throws IOException {
    return awaitResult(
        this.<InputStream>startRequest(address, request, InterruptibleBody::new),
        request.timeout().map(Duration::toNanos).orElse(Long.MAX_VALUE));
  }

  @Override
  public void close() {
    client.close(CloseMode.IMMEDIATE);
  }

  private <T> CompletableFuture<HttpResponse<T>> startRequest(
      InetAddress address, HttpRequest request, BodyReader<T> reader) {
    URI uri = request.uri();
    var target = new HttpHost(uri.getScheme(), address, uri.getHost(), uri.getPort());
    var message = new HttpUriRequestBase(request.method(), uri);
    request
        .headers()
        .map()
        .forEach((name, values) -> values.forEach(value -> message.addHeader(name, value)));
    request
        .bodyPublisher()
        .filter(publisher -> publisher.contentLength() != 0)
        .ifPresent(publisher -> message.setEntity(new PublisherEntity(publisher)));
    var result = new CompletableFuture<HttpResponse<T>>();
    executor.execute(() -> {
      HttpClientContext context = HttpClientContext.create();
      try {
        ClassicHttpResponse response = client.executeOpen(target, message, context);
        HttpEntity entity = response.getEntity();
        InputStream content = entity == null ? InputStream.nullInputStream() : entity.getContent();
        result.complete(
            new Response<>(
                response.getCode(),
                request,
                convertHeaders(response.getHeaders()),
                reader.readBody(content, message),
                Optional.ofNullable(context.getSSLSession())));
      } catch (IOException | RuntimeException e) {
        result.completeExceptionally(e);
      }
    });
    var unused =
        result.whenCompleteAsync(
            (ignoredResponse, ignoredError) -> {
              if (result.isCompletedExceptionally()) {
                message.cancel();
              }
            },
            executor);
    return result;
  }

  private static byte[] readBody(InputStream content, int maxBytes) throws IOException {
    byte[] body = content.readNBytes(maxBytes + 1);
    if (body.length > maxBytes) {
      throw BoundedBody.createLimitException(maxBytes);
    }
    return body;
  }

  private static <T> T awaitResult(Future<T> future, long timeoutNs) throws IOException {
    try {
      return future.get(timeoutNs, TimeUnit.NANOSECONDS);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
    } catch (TimeoutException e) {
      throw new HttpTimeoutException("request timed out");
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted during an HTTP request");
    } finally {
      future.cancel(false);
    }
  }

  private static HttpHeaders convertHeaders(Header[] headers) {
    return HttpHeaders.of(
        Arrays.stream(headers)
            .collect(
                Collectors.groupingBy(
                    header -> header.getName().toLowerCase(Locale.ROOT),
                    Collectors.mapping(Header::getValue, Collectors.toList()))),
        (name, value) -> true);
  }

  /** Reading {@code content} to its end returns the connection to the pool. */
  private interface BodyReader<T> {
    T readBody(InputStream content, Cancellable message) throws IOException;
  }

  /** Reads on the executor, since an interrupt does not end a read from a socket. */
  private final class InterruptibleBody extends InputStream {
    private final InputStream content;
    private final Cancellable message;

    InterruptibleBody(InputStream content, Cancellable message) {
      this.content = content;
      this.message = message;
    }

    @Override
    public int read() throws IOException {
      return runRead(content::read);
    }

    @Override
    public int read(byte[] bytes, int offset, int maxCount) throws IOException {
      return runRead(() -> content.read(bytes, offset, maxCount));
    }

    /** Closing the content would read the rest of it. */
    @Override
    public void close() {
      message.cancel();
    }

    private int runRead(Callable<Integer> read) throws IOException {
      var task = new FutureTask<>(read);
      executor.execute(task);
      return awaitResult(task, Long.MAX_VALUE);
    }
  }

  private record Response<T>(
      int statusCode,
      HttpRequest request,
      HttpHeaders headers,
      T body,
      Optional<SSLSession> sslSession)
      implements HttpResponse<T> {
    @Override
    public Optional<HttpResponse<T>> previousResponse() {
      return Optional.empty();
    }

    @Override
    public URI uri() {
      return request.uri();
    }

    @Override
    public HttpClient.Version version() {
      return HttpClient.Version.HTTP_1_1;
    }
  }
}
