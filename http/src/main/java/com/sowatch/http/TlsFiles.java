package com.sowatch.http;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/**
 * A server's TLS identity, as PEM files.
 *
 * @param certificateFile the certificate, followed by any intermediate ones
 * @param keyFile the unencrypted private key
 */
public record TlsFiles(Path certificateFile, Path keyFile) {
  /** BoringSSL, because handshakes are most of the cost of a join; see journal/http-server.md. */
  SslContext createServerContext() throws IOException {
    try (InputStream certificates = Files.newInputStream(certificateFile);
        InputStream key = Files.newInputStream(keyFile)) {
      return SslContextBuilder.forServer(certificates, key)
          .sslProvider(SslProvider.OPENSSL)
          .build();
    } catch (IllegalArgumentException e) {
      throw new IOException(certificateFile + " and " + keyFile + ": " + e.getMessage(), e);
    }
  }

  /** Returns a context that trusts the certificates in {@code trustFile}, or else the JDK's. */
  public static SSLContext createClientContext(@Nullable Path trustFile) throws IOException {
    try {
      var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      factory.init(trustFile == null ? null : readTrustStore(trustFile));
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, factory.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IOException(trustFile + ": expected PEM certificates: " + e.getMessage(), e);
    }
  }

  /** Creates both files, with a self-signed certificate for the given names and addresses. */
  public void generateSelfSigned(List<String> hosts, Duration validity) throws IOException {
    SelfSignedCertificate.writeFiles(this, hosts, validity);
  }

  private static KeyStore readTrustStore(Path file) throws IOException, GeneralSecurityException {
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    try (InputStream input = Files.newInputStream(file)) {
      for (Certificate each : CertificateFactory.getInstance("X.509").generateCertificates(input)) {
        store.setCertificateEntry(Integer.toString(store.size()), each);
      }
    }
    if (store.size() == 0) {
      throw new CertificateException("the file has none");
    }
    return store;
  }
}
