package com.sowatch.http;

import com.sowatch.protocol.tls.ClientTls;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * A server's TLS identity, as PEM files.
 *
 * @param certificateFile the certificate, followed by any intermediate ones
 * @param keyFile the unencrypted private key
 */
public record TlsFiles(Path certificateFile, Path keyFile) {
  /** BoringSSL, because handshakes are most of the cost of a join; see journal/http-server.md. */
  SslContext createServerContext(@Nullable Path clientTrustFile) throws IOException {
    X509Certificate[] clientAnchors =
        clientTrustFile == null
            ? null
            : readCertificates(clientTrustFile).toArray(X509Certificate[]::new);
    try (InputStream certificates = Files.newInputStream(certificateFile);
        InputStream key = Files.newInputStream(keyFile)) {
      return SslContextBuilder.forServer(certificates, key)
          .sslProvider(SslProvider.OPENSSL)
          .clientAuth(clientAnchors == null ? ClientAuth.NONE : ClientAuth.OPTIONAL)
          .trustManager(clientAnchors)
          .build();
    } catch (IllegalArgumentException | SSLException e) {
      throw new IOException(
          "%s and %s: expected PEM with an RSA, ECDSA or Ed25519 key: %s"
              .formatted(certificateFile, keyFile, e.getMessage()),
          e);
    }
  }

  /** Returns the earliest expiry in the chain of the file's first certificate. */
  public Instant readExpiry() throws IOException {
    Instant expiry = Instant.MAX;
    for (X509Certificate certificate : readCertificates(certificateFile)) {
      expiry = Collections.min(List.of(expiry, certificate.getNotAfter().toInstant()));
      if (certificate.getIssuerX500Principal().equals(certificate.getSubjectX500Principal())) {
        break;
      }
    }
    return expiry;
  }

  /** Creates both files, with a self-signed certificate for the given names and addresses. */
  public void generateSelfSigned(List<String> hosts, Duration validity) throws IOException {
    SelfSignedCertificate.writeFiles(this, hosts, validity);
  }

  private static List<X509Certificate> readCertificates(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return ClientTls.readCertificates(input);
    } catch (CertificateException e) {
      throw new IOException(file + ": expected PEM certificates: " + e.getMessage(), e);
    }
  }
}
