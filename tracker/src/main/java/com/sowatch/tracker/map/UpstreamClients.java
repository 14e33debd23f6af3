package com.sowatch.tracker.map;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sowatch.http.IdleWatchdog;
import com.sowatch.http.TlsFiles;
import com.sowatch.protocol.io.ServiceRequests;
import com.sowatch.protocol.tls.ClientTls;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.security.GeneralSecurityException;
import java.util.List;
import javax.net.ssl.SSLContext;
import org.apache.hc.client5.http.auth.StandardAuthScheme;
import org.apache.hc.client5.http.auth.UsernamePasswordCredentials;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.config.RequestConfig;
import org.apache.hc.client5.http.impl.DefaultRedirectStrategy;
import org.apache.hc.client5.http.impl.DefaultSchemePortResolver;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.client5.http.protocol.HttpClientContext;
import org.apache.hc.client5.http.routing.RoutingSupport;
import org.apache.hc.client5.http.ssl.DefaultClientTlsStrategy;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.HttpHost;
import org.apache.hc.core5.http.HttpRequest;
import org.apache.hc.core5.http.HttpResponse;
import org.apache.hc.core5.http.protocol.HttpContext;
import org.apache.hc.core5.util.Timeout;

/**
 * Creates the HTTP client of a {@link Subscription}. It is Apache's, because the JDK's lacks Digest
 * authentication, which RFC 7285 section 8.3.5 requires.
 */
final class UpstreamClients {
  private static final Timeout TIMEOUT = Timeout.of(IdleWatchdog.DEFAULT_TIMEOUT);
  private static final int MAX_REDIRECT_COUNT = 5;

  private UpstreamClients() {}

  static CloseableHttpClient createClient(Subscription subscription) throws IOException {
    HttpHost origin = findOrigin(subscription.directoryUrl());
    boolean isConfidential = ServiceRequests.isConfidential(subscription.directoryUrl());
    if (subscription.credential() != null && !isConfidential) {
      throw new IOException("a credential is sent beyond loopback only over https");
    }
    Subscription.Login login = subscription.login();
    return HttpClients.custom()
        .setConnectionManager(
            PoolingHttpClientConnectionManagerBuilder.create()
                .setTlsSocketStrategy(new DefaultClientTlsStrategy(createTlsContext(subscription)))
                .setDefaultConnectionConfig(
                    ConnectionConfig.custom()
                        .setConnectTimeout(TIMEOUT)
                        .setSocketTimeout(TIMEOUT)
                        .build())
                .build())
        // A connection would be stale by the next poll.
        .setConnectionReuseStrategy((_, _, _) -> false)
        .setDefaultRequestConfig(
            RequestConfig.custom()
                .setMaxRedirects(MAX_REDIRECT_COUNT)
                .setProtocolUpgradeEnabled(false)
                // Basic would show the password to the network.
                .setTargetPreferredAuthSchemes(
                    isConfidential
                        ? List.of(StandardAuthScheme.DIGEST, StandardAuthScheme.BASIC)
                        : List.of(StandardAuthScheme.DIGEST))
                .build())
        .setDefaultCredentialsProvider((scope, _) ->
            login != null
                    && origin.equals(
                        new HttpHost(scope.getProtocol(), scope.getHost(), scope.getPort()))
                ? new UsernamePasswordCredentials(login.username(), login.password().toCharArray())
                : null)
        .addRequestInterceptorLast((request, _, context) -> {
          if (subscription.credential() != null
              && origin.equals(HttpClientContext.cast(context).getHttpRoute().getTargetHost())) {
            request.setHeader("Authorization", "Bearer " + subscription.credential());
          }
        })
        .setRedirectStrategy(
            new DefaultRedirectStrategy() {
              @Override
              public URI getLocationURI(
                  HttpRequest request, HttpResponse response, HttpContext context)
                  throws HttpException {
                URI location = super.getLocationURI(request, response, context);
                if (request.getScheme().equals("https") && !location.getScheme().equals("https")) {
                  throw new HttpException("a redirect leads from https to " + location);
                }
                return location;
              }
            })
        .disableAuthCaching()
        .disableAutomaticRetries()
        .disableContentCompression()
        .disableCookieManagement()
        .build();
  }

  private static HttpHost findOrigin(URI url) {
    return RoutingSupport.normalize(HttpHost.create(url), DefaultSchemePortResolver.INSTANCE);
  }

  private static SSLContext createTlsContext(Subscription subscription) throws IOException {
    String trusted = subscription.trustedCertificates();
    Subscription.ClientCertificate identity = subscription.clientCertificate();
    try {
      SslContextBuilder builder =
          SslContextBuilder.forClient()
              .sslProvider(SslProvider.JDK)
              .trustManager(
                  ClientTls.createTrustManager(trusted == null ? null : openText(trusted)));
      if (identity != null) {
        builder.keyManager(
            TlsFiles.openPemText(identity.certificates()), TlsFiles.openPemText(identity.key()));
      }
      return ((JdkSslContext) builder.build()).context();
    } catch (GeneralSecurityException e) {
      throw new IOException(
          "trusted_certificates: expected PEM certificates: " + e.getMessage(), e);
    }
  }

  private static InputStream openText(String text) {
    return new ByteArrayInputStream(text.getBytes(UTF_8));
  }
}
