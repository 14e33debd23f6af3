package com.sowatch.source.net;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSession;
import org.apache.hc.client5.http.classic.methods.HttpUriRequestBase;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.client5.http.io.ManagedHttpClientConnection;
import org.apache.hc.client5.http.protocol.HttpClientContext;
import org.apache.hc.client5.http.ssl.DefaultClientTlsStrategy;
import org.apache.hc.client5.http.ssl.HostnameVerificationPolicy;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.HttpHost;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.http.impl.io.DefaultBHttpClientConnection;
import org.apache.hc.core5.http.impl.io.SocketHolder;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.apache.hc.core5.reactor.ssl.SSLBufferMode;
import org.jspecify.annotations.Nullable;

/**
 * Sends a request to a chosen address of its host. The {@code Host} header, SNI and the check of
 * the certificate use the host name, which the JDK's client cannot separate from the address.
 */
final class DirectedClient {
  private static final int MAX_CONNECTION_COUNT = 256;

  private final CloseableHttpClient client;
  private final int maxResponseBytes;
  private final Executor executor;

  /**
   * Copies the TLS settings of {@code template}. Each request blocks a thread of {@code executor}.
   */
  DirectedClient(HttpClient template, int maxResponseBytes, Executor executor) {
    this.maxResponseBytes = maxResponseBytes;
    this.executor = executor;
    SSLParameters parameters = template.sslParameters();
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
                .setConnectionFactory(UnloggedConnection::createBound)
                .setMaxConnPerRoute(MAX_CONNECTION_COUNT)
                .setMaxConnTotal(MAX_CONNECTION_COUNT)
                .build());
  }

  /** Cancelling the result closes the connection. */
  CompletableFuture<HttpResponse<byte[]>> sendAsync(
      InetAddress address, HttpRequest request, byte[] body) {
    URI uri = request.uri();
    var target = new HttpHost(uri.getScheme(), address, uri.getHost(), uri.getPort());
    var message = new HttpUriRequestBase(request.method(), uri);
    request
        .headers()
        .map()
        .forEach((name, values) -> values.forEach(value -> message.addHeader(name, value)));
    if (body.length > 0) {
      message.setEntity(new ByteArrayEntity(body, null));
    }
    var result = new CompletableFuture<HttpResponse<byte[]>>();
    executor.execute(() -> {
      HttpClientContext context = HttpClientContext.create();
      try {
        result.complete(
            client.execute(
                target,
                message,
                context,
                response ->
                    new Response(
                        response.getCode(),
                        request,
                        convertHeaders(response.getHeaders()),
                        readBody(response, message),
                        Optional.ofNullable(context.getSSLSession()))));
      } catch (IOException | RuntimeException e) {
        result.completeExceptionally(e);
      }
    });
    var unused =
        result.whenCompleteAsync(
            (ignoredResponse, ignoredError) -> {
              if (result.isCancelled()) {
                message.cancel();
              }
            },
            executor);
    return result;
  }

  private byte[] readBody(ClassicHttpResponse response, HttpUriRequestBase message)
      throws IOException {
    HttpEntity entity = response.getEntity();
    byte[] body =
        entity == null ? new byte[0] : entity.getContent().readNBytes(maxResponseBytes + 1);
    if (body.length > maxResponseBytes) {
      // Closing the response would read the rest of the body.
      message.cancel();
      throw BoundedBody.createLimitException(maxResponseBytes);
    }
    return body;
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

  /** The library's own connection writes requests, with their credentials, to its debug log. */
  private static final class UnloggedConnection extends DefaultBHttpClientConnection
      implements ManagedHttpClientConnection {
    private UnloggedConnection() {
      super(Http1Config.DEFAULT);
    }

    static UnloggedConnection createBound(@Nullable Socket socket) throws IOException {
      var connection = new UnloggedConnection();
      if (socket != null) {
        connection.bind(socket);
      }
      return connection;
    }

    @Override
    public @Nullable Socket getSocket() {
      SocketHolder holder = getSocketHolder();
      return holder == null ? null : holder.getSocket();
    }

    @Override
    public void passivate() {}

    @Override
    public void activate() {}
  }

  @SuppressWarnings("ArrayRecordComponent")
  private record Response(
      int statusCode,
      HttpRequest request,
      HttpHeaders headers,
      byte[] body,
      Optional<SSLSession> sslSession)
      implements HttpResponse<byte[]> {
    @Override
    public Optional<HttpResponse<byte[]>> previousResponse() {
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
