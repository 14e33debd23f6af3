package com.sowatch.source.origin;

import com.sowatch.protocol.io.Urls;
import com.sowatch.protocol.tls.ClientTls;
import com.sowatch.source.net.MultiAddressClient;
import com.sowatch.source.net.UnloggedConnection;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.URI;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.apache.hc.client5.http.SystemDefaultDnsResolver;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.DefaultHttpClientConnectionOperator;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManager;
import org.apache.hc.client5.http.protocol.HttpClientContext;
import org.apache.hc.client5.http.ssl.DefaultClientTlsStrategy;
import org.apache.hc.client5.http.ssl.HostnameVerificationPolicy;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.HttpHost;
import org.apache.hc.core5.io.CloseMode;
import org.apache.hc.core5.util.TimeValue;
import org.apache.hc.core5.util.Timeout;
import org.jspecify.annotations.Nullable;

/**
 * A pool of connections to the hosts of one {@link HostPolicy}. An address is checked by the lookup
 * that the connection uses, so a second answer of the DNS cannot bypass the policy. It keeps no
 * cookies and sends no referrer. Thread-safe.
 */
public final class OriginClient implements AutoCloseable {
  /** Runs requests, which block. */
  public static final Executor EXECUTOR =
      Executors.newCachedThreadPool(task -> {
        var thread = new Thread(task, "sowatch-origin");
        thread.setDaemon(true);
        return thread;
      });

  private static final int MAX_CONNECTION_COUNT = 64;

  /**
   * How a client connects.
   *
   * @param tls is asked for at the first connection that needs it, since it takes 0.1 s to create
   * @param localAddress null to let the kernel choose
   * @param timeout for a connection, and for each read
   */
  public record Settings(
      Supplier<SSLContext> tls,
      @Nullable InetAddress localAddress,
      MultiAddressClient.Resolver resolver,
      Duration timeout) {
    public Settings(Supplier<SSLContext> tls, @Nullable InetAddress localAddress) {
      this(tls, localAddress, InetAddress::getAllByName, Duration.ofSeconds(20));
    }

    /** Trusts the PEM certificates in {@code trustFile}, or the JDK's if it is null. */
    public static Settings fromTrustFile(@Nullable Path trustFile) throws IOException {
      if (trustFile == null) {
        return new Settings(ClientTls::createDefaultContext, null);
      }
      SSLContext context = ClientTls.createContext(trustFile);
      return new Settings(() -> context, null);
    }
  }

  /** A name that has only addresses that the policy forbids. */
  static final class PrivateAddressException extends UnknownHostException {
    private static final long serialVersionUID = 1;
  }

  final HostPolicy policy;
  final Duration timeout;

  private final Settings settings;
  private final CloseableHttpClient client;
  private final StaleConnectionEvictor evictor;

  /** Rotates a name's addresses, since a caller may give up before a silent one has timed out. */
  private final AtomicInteger failureCount = new AtomicInteger();

  private @Nullable DefaultClientTlsStrategy tlsStrategy;

  public OriginClient(HostPolicy policy, Settings settings) {
    this.policy = policy;
    this.settings = settings;
    timeout = settings.timeout;
    var resolver =
        new SystemDefaultDnsResolver() {
          @Override
          public InetAddress[] resolve(String host) throws UnknownHostException {
            return resolveHost(host);
          }
        };
    var operator =
        new DefaultHttpClientConnectionOperator(
            ignored -> createSocket(),
            null,
            resolver,
            scheme -> scheme.equals("https") ? getTlsStrategy() : null);
    var pool =
        new PoolingHttpClientConnectionManager(
            operator, null, null, null, UnloggedConnection::createBound);
    pool.setMaxTotal(MAX_CONNECTION_COUNT);
    pool.setDefaultMaxPerRoute(MAX_CONNECTION_COUNT);
    pool.setDefaultConnectionConfig(
        ConnectionConfig.custom()
            .setConnectTimeout(Timeout.of(timeout))
            .setSocketTimeout(Timeout.of(timeout))
            // A NAT may have dropped an older one without telling either end.
            .setIdleTimeout(Timeout.ofSeconds(50))
            .setValidateAfterInactivity(TimeValue.ofSeconds(1))
            .build());
    client = HttpClients.createMinimal(pool);
    evictor = new StaleConnectionEvictor(pool);
  }

  public OriginRequest createRequest(URI url) {
    return new OriginRequest(this, url);
  }

  @Override
  public void close() {
    client.close(CloseMode.IMMEDIATE);
  }

  ClassicHttpResponse openResponse(URI url, ClassicHttpRequest message, HttpClientContext context)
      throws IOException {
    evictor.recordStart(context);
    ClassicHttpResponse response = null;
    try {
      response =
          client.executeOpen(
              new HttpHost(url.getScheme(), Urls.parseHost(url), Urls.parsePort(url)),
              message,
              context);
      return response;
    } catch (IOException e) {
      if (context.getEndpointDetails() == null) {
        failureCount.incrementAndGet();
      }
      throw e;
    } finally {
      evictor.recordEnd(context, response != null);
    }
  }

  private InetAddress[] resolveHost(String host) throws UnknownHostException {
    List<InetAddress> addresses = new ArrayList<>(List.of(settings.resolver.resolveHost(host)));
    addresses.removeIf(address -> !policy.allowsAddress(host, address));
    if (addresses.isEmpty()) {
      throw new PrivateAddressException();
    }
    Collections.rotate(addresses, -failureCount.get());
    return addresses.toArray(InetAddress[]::new);
  }

  private Socket createSocket() throws IOException {
    var socket = new Socket(Proxy.NO_PROXY);
    try {
      if (settings.localAddress != null) {
        socket.bind(new InetSocketAddress(settings.localAddress, 0));
      }
      return socket;
    } catch (IOException e) {
      socket.close();
      throw e;
    }
  }

  private synchronized DefaultClientTlsStrategy getTlsStrategy() {
    if (tlsStrategy == null) {
      tlsStrategy =
          new DefaultClientTlsStrategy(
              settings.tls.get(), HostnameVerificationPolicy.BUILTIN, null);
    }
    return tlsStrategy;
  }
}
